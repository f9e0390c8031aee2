package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/vfs"
)

const (
	identityFile    = "identity.json"
	identityVersion = 1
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

func writeIdentity(files vfs.FS, clusterID string, node row.NodeID) error {
	content, err := json.Marshal(identity{identityVersion, clusterID, node})
	if err != nil {
		return err
	}
	return vfs.WriteFileAtomically(files, identityFile, append(content, '\n'))
}
