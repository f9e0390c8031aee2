package fleet

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/tovana/tollway/internal/vfs"
)

// Defaults of a new cluster.
const (
	DefaultNodeCount = 5
	DefaultBasePort  = 7400
)

const (
	clusterFileName  = "cluster.json"
	settingsFileName = "settings.json"
	lockFileName     = "up.lock"
)

type clusterFile struct {
	Nodes []NodeInfo `json:"nodes"`
}

// settings is what a resume reuses.
type settings struct {
	NodeCount      int      `json:"nodes"`
	BasePort       int      `json:"base_port"`
	ServeArguments []string `json:"serve_arguments,omitempty"`
}

// ReadClusterFile returns the nodes in dataDirectory's cluster.json.
func ReadClusterFile(dataDirectory string) ([]NodeInfo, error) {
	var file clusterFile
	err := readJSONFile(dataDirectory, clusterFileName, &file)
	return file.Nodes, err
}

// lockDirectory creates directory and locks it until the returned file is closed or this process exits.
func lockDirectory(directory string) (*os.File, error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(directory, lockFileName), os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		file.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, fmt.Errorf("data directory %s is in use by another `tollway up`", directory)
		}
		return nil, fmt.Errorf("lock %s: %w", file.Name(), err)
	}
	return file, nil
}

// loadSettings returns the stored settings, or those of a new cluster. A nodeCount or basePort of 0 is unspecified.
func loadSettings(directory string, nodeCount, basePort int) (settings, error) {
	var stored settings
	switch err := readJSONFile(directory, settingsFileName, &stored); {
	case errors.Is(err, os.ErrNotExist):
		return settings{NodeCount: cmp.Or(nodeCount, DefaultNodeCount), BasePort: cmp.Or(basePort, DefaultBasePort)}, nil
	case err != nil:
		return stored, err
	case nodeCount != 0 && nodeCount != stored.NodeCount:
		return stored, fmt.Errorf("the cluster in %s has --nodes %d and cannot resume with --nodes %d", directory, stored.NodeCount, nodeCount)
	case basePort != 0 && basePort != stored.BasePort:
		return stored, fmt.Errorf("the cluster in %s has --base-port %d and cannot resume with --base-port %d", directory, stored.BasePort, basePort)
	}
	return stored, nil
}

// mergeFlags returns the stored flags that given does not set, followed by given. Without it, a resume that omits
// --retention would fall back to the default and could delete history.
func mergeFlags(stored, given []string) []string {
	isGiven := map[string]bool{}
	for _, argument := range given {
		name, _, _ := strings.Cut(argument, "=")
		isGiven[name] = true
	}
	var merged []string
	isReplaced := false // applies to a flag and the value that follows it
	for _, argument := range stored {
		if name, _, _ := strings.Cut(argument, "="); strings.HasPrefix(name, "--") {
			isReplaced = isGiven[name]
		}
		if !isReplaced {
			merged = append(merged, argument)
		}
	}
	return append(merged, given...)
}

func readJSONFile(directory, name string, value any) error {
	path := filepath.Join(directory, name)
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, value); err != nil {
		return fmt.Errorf("decode %s: %w", path, err)
	}
	return nil
}

func writeJSONFile(directory, name string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	fs, err := vfs.NewOS(directory)
	if err != nil {
		return err
	}
	return vfs.WriteFileAtomically(fs, name, append(data, '\n'))
}
