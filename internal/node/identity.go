package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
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

// readIdentity returns the zero identity for a new data directory.
func readIdentity(files vfs.FS) (stored identity, err error) {
	content, err := vfs.ReadFile(files, identityFile)
	if errors.Is(err, fs.ErrNotExist) {
		return identity{}, nil
	}
	if err == nil {
		err = json.Unmarshal(content, &stored)
	}
	if err == nil && stored.Version != identityVersion {
		err = fmt.Errorf("format version is %d, expected %d", stored.Version, identityVersion)
	}
	if err != nil {
		return identity{}, fmt.Errorf("read %s: %w", identityFile, err)
	}
	return stored, nil
}

// storeIdentity retries until ctx ends, so that a node whose disk is full starts by itself once there is space.
func (n *node) storeIdentity(ctx context.Context, clusterID string, id row.NodeID) error {
	content, err := json.Marshal(identity{identityVersion, clusterID, id})
	if err != nil {
		return err
	}
	return n.waitForDisk(ctx, func() error { return vfs.WriteFileAtomically(n.FS, identityFile, append(content, '\n')) })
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
