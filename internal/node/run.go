package node

import (
	"context"
	"fmt"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/gofrs/flock"
	"github.com/prometheus/procfs"

	"github.com/tovana/tollway/internal/rpc"
	"github.com/tovana/tollway/internal/schedule"
	"github.com/tovana/tollway/internal/security"
	"github.com/tovana/tollway/internal/vfs"
)

// Run serves a node on this machine's disk and network, and tunes the process for it. Each of options can replace
// parts of the environment.
func Run(ctx context.Context, config Config, options ...func(*Environment)) error {
	if err := config.checkExposure(); err != nil {
		return err
	}
	files, err := vfs.NewOS(config.DataDirectory)
	if err != nil {
		return err
	}
	lock := flock.New(filepath.Join(config.DataDirectory, "lock"))
	if isLocked, err := lock.TryLock(); err != nil {
		return err
	} else if !isLocked {
		return fmt.Errorf("data directory %s is in use by another process", config.DataDirectory)
	}
	defer lock.Close()
	network := rpc.TCP{BindHost: config.BindHost}
	environment := Environment{FS: files, PeerNetwork: network, ClientNetwork: network, Now: time.Now, CoreCount: runtime.GOMAXPROCS(0)}
	environment.CheckSaturation = (&cpuMonitor{procDirectory: procfs.DefaultMountPoint, sampleInterval: admissionSampleInterval}).checkSaturation
	environment.GetUtilization = (&cpuMonitor{procDirectory: procfs.DefaultMountPoint, sampleInterval: placementSampleInterval}).getUtilization
	if config.MaxCoreCount > 0 {
		environment.CoreCount = min(environment.CoreCount, config.MaxCoreCount)
	}
	if config.SecretsDirectory != "" {
		if environment.Secrets, err = security.Load(config.SecretsDirectory); err != nil {
			return err
		}
	}
	environment.MarkBusy = schedule.AdjustProcessors(ctx, environment.CoreCount)
	// The runtime's limit is soft, and omits the mapped executable.
	debug.SetMemoryLimit(config.MemoryBytes - config.MemoryBytes/16)
	for _, option := range options {
		option(&environment)
	}
	return Serve(ctx, config, environment)
}
