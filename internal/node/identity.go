package node

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"strings"
	"time"

	"github.com/tovana/tollway/internal/failure"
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

const checksumKey = `,"crc32":`

// encode returns one line of JSON that ends with a checksum of the fields.
func (i identity) encode() []byte {
	fields, _ := json.Marshal(i) // Numbers and strings always encode.
	return addChecksum(string(fields[:len(fields)-1]))
}

// addChecksum completes a JSON object that lacks its closing brace.
func addChecksum(fields string) []byte {
	return fmt.Appendf(nil, "%s%s%d}\n", fields, checksumKey, crc32.ChecksumIEEE([]byte(fields+"}")))
}

var errDamagedIdentity = errors.New(identityFile + " does not match its checksum")

// readIdentity returns the zero identity for a new data directory, and with any error.
func readIdentity(files vfs.FS) (stored identity, err error) {
	content, err := vfs.ReadFile(files, identityFile)
	// The checksum covers the stored bytes, because another version can have other fields.
	switch fields, _, _ := strings.Cut(string(content), checksumKey); {
	case errors.Is(err, fs.ErrNotExist):
		return identity{}, nil
	case err != nil:
		return identity{}, fmt.Errorf("read %s: %w", identityFile, err)
	case !bytes.Equal(content, addChecksum(fields)):
		return identity{}, errDamagedIdentity
	}
	err = json.Unmarshal(content, &stored)
	if err := cmp.Or(failure.CheckVersion(identityFile, stored.Version, identityVersion), err); err != nil {
		return identity{}, err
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
