package node

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"time"

	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/schedule"
	"github.com/tovana/tollway/internal/vfs"
)

const (
	identityFile    = "identity.json"
	identityVersion = 1
	diskRetryDelay  = time.Second
)

// identity names the owner of a data directory. File IDs mean nothing in another cluster or on another node, whose
// catalog would declare them dead.
type identity struct {
	Version   int        `json:"version"`
	ClusterID string     `json:"cluster_id"`
	NodeID    row.NodeID `json:"node_id"`
}

// encode returns one line of JSON that ends with a checksum of the fields.
func (i identity) encode() []byte {
	fields, _ := json.Marshal(i) // Numbers and strings always encode.
	return fmt.Appendf(nil, "%s,\"crc32\":%d}\n", fields[:len(fields)-1], crc32.ChecksumIEEE(fields))
}

var errDamagedIdentity = errors.New(identityFile + " does not match its checksum")

// readIdentity returns the zero identity for a new data directory, and with any error.
func readIdentity(files vfs.FS) (stored identity, err error) {
	content, err := vfs.ReadFile(files, identityFile)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return identity{}, nil
	case err != nil:
		return identity{}, fmt.Errorf("read %s: %w", identityFile, err)
	case json.Unmarshal(content, &stored) != nil || !bytes.Equal(content, stored.encode()):
		return identity{}, errDamagedIdentity
	case stored.Version != identityVersion:
		return identity{}, fmt.Errorf("format version of %s is %d, expected %d", identityFile, stored.Version, identityVersion)
	}
	return stored, nil
}

// storeIdentity retries until ctx ends, so that a node whose disk is full starts by itself once there is space.
func (n *node) storeIdentity(ctx context.Context, clusterID string, id row.NodeID) error {
	content := identity{identityVersion, clusterID, id}.encode()
	return n.waitForDisk(ctx, func() error { return vfs.WriteFileAtomically(n.FS, identityFile, content) })
}

// waitForDisk repeats write until it succeeds or ctx ends.
func (n *node) waitForDisk(ctx context.Context, write func() error) error {
	for {
		err := write()
		if err == nil {
			return nil
		}
		n.Logger.Error("cannot write to the data directory; the node waits for its disk", "error", err)
		if !schedule.Sleep(ctx, diskRetryDelay) {
			return err
		}
	}
}
