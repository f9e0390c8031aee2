package node

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tovana/tollway/internal/rpc"
	"github.com/tovana/tollway/internal/rpc/memnet"
	"github.com/tovana/tollway/internal/vfs"
	"github.com/tovana/tollway/internal/vfs/memfs"
)

// A process that is killed just after its join must leave a record of its start. Otherwise the next one takes the
// skipped incarnation for a sign of an old disk, and two such nodes make a seal record a gap where no row is lost.
func TestStartIsDurableBeforeJoin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		files, network := memfs.New(), memnet.New(1).Host("node")
		readErr := errors.New("the node proposed no join")
		checkDisk := sync.OnceFunc(func() {
			_, readErr = vfs.ReadFile(files.Clone().Crash(nil), "journals/manifest")
			cancel()
		})
		err := Serve(ctx, Config{
			HTTPAddress: "node:1", GRPCAddress: "node:2", PeerAddress: "node:3", GroupCount: 1,
			SealInterval: time.Second, Retention: time.Hour, Logger: slog.New(slog.DiscardHandler),
		}, Environment{
			FS: files, PeerNetwork: network, ClientNetwork: network, Now: time.Now, CoreCount: 1,
			Interceptor: func(_ rpc.Stage, method string) error {
				if method == "control.propose" {
					checkDisk()
				}
				return nil
			},
		})
		if err := errors.Join(err, readErr); err != nil {
			t.Error(err)
		}
	})
}
