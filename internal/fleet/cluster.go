// Package fleet runs a cluster, or one machine's nodes of a larger one, with each node as its own `tollway serve` process.
package fleet

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tovana/tollway/internal/schedule"
	"github.com/tovana/tollway/internal/security"
)

const (
	// stopTimeout is the time between SIGTERM and SIGKILL.
	stopTimeout = 8 * time.Second

	readinessTimeout     = 2 * time.Second
	minReadinessInterval = 20 * time.Millisecond
	maxReadinessInterval = 250 * time.Millisecond
)

// Options describes a cluster.
type Options struct {
	// Executable is the tollway binary; empty means the running executable.
	Executable string
	// Subcommand takes the flags of serve; empty means serve.
	Subcommand    string
	DataDirectory string
	// NodeCount and BasePort are fixed when DataDirectory is first used. 0 means the stored value, else the default.
	NodeCount, BasePort int
	// Host is the name of this machine in the nodes' addresses, and is fixed too. The default is loopback.
	Host string
	// Seeds, unless empty, makes the nodes part of the cluster with these initial voters. The catalog then assigns the
	// nodes' IDs, and an ID in this package only counts the nodes of this machine.
	Seeds []string
	// These are the flags of serve. Like Seeds, they are stored, and a resume keeps those that it does not set.
	BindHost, FailureDomain, SecretsDirectory string
	IsInsecure                                bool
	// GeneratesSecrets creates or renews a secrets directory in DataDirectory, instead of using SecretsDirectory.
	GeneratesSecrets bool
	// ServeArguments are further flags of every node. They are stored, and a resume keeps those that it does not set.
	ServeArguments []string
	// OnExit, if not nil, is called when a node exits for any reason other than Kill, Terminate or Stop.
	OnExit func(id int, err error)
}

// NodeInfo is one node's entry in cluster.json.
type NodeInfo struct {
	ID  int `json:"id"`
	PID int `json:"pid"`
	// HTTP is a base URL and GRPC is HOST:PORT.
	HTTP          string `json:"http"`
	GRPC          string `json:"grpc"`
	DataDirectory string `json:"data_dir"`
	// Command restarts the node.
	Command []string `json:"command"`
}

// Cluster is a set of node processes. Its methods are safe for concurrent use.
type Cluster struct {
	// Nodes[i] has ID i+1. Restart writes PID; the other fields are constant.
	Nodes []NodeInfo
	// SecretsDirectory is empty unless the cluster is secured.
	SecretsDirectory string

	directory  string
	lockFile   *os.File
	onExit     func(id int, err error)
	httpClient *http.Client

	mutex     sync.Mutex
	processes []*process // by index in Nodes
	isStopped bool
}

// Start creates or resumes the cluster in options.DataDirectory. It returns once every node is ready and cluster.json
// is written. ctx bounds only the start; on an error no node is left running.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	if options.DataDirectory == "" {
		return nil, errors.New("a data directory is required")
	}
	directory, err := filepath.Abs(options.DataDirectory)
	if err != nil {
		return nil, err
	}
	lockFile, err := lockDirectory(directory)
	if err != nil {
		return nil, err
	}
	c := &Cluster{directory: directory, lockFile: lockFile, onExit: options.OnExit}
	if err := c.startNodes(ctx, options); err != nil {
		return nil, errors.Join(err, c.stop(syscall.SIGKILL))
	}
	return c, nil
}

func (c *Cluster) startNodes(ctx context.Context, options Options) error {
	if err := os.Remove(filepath.Join(c.directory, clusterFileName)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	executable, err := findExecutable(options.Executable)
	if err != nil {
		return err
	}
	settings, err := loadSettings(c.directory, options)
	if err != nil {
		return err
	}
	if err := settings.checkPorts(); err != nil {
		return err
	}
	if options.GeneratesSecrets {
		settings.SecretsDirectory, settings.IsInsecure = filepath.Join(c.directory, "secrets"), false
		if err := security.Generate(settings.SecretsDirectory, strings.Fields(settings.Host), security.DefaultValidity); err != nil {
			return err
		}
	}
	tlsConfig := new(tls.Config)
	if c.SecretsDirectory = settings.SecretsDirectory; c.SecretsDirectory != "" {
		if tlsConfig.RootCAs, err = security.ReadCAFile(filepath.Join(c.SecretsDirectory, security.CAFile)); err != nil {
			return err
		}
	}
	c.httpClient = &http.Client{Timeout: readinessTimeout, Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: tlsConfig}}
	// The layout is stored before any node can record a peer address; new flags only once the nodes have accepted them.
	if err := writeJSONFile(c.directory, settingsFileName, settings); err != nil {
		return err
	}
	settings.ServeArguments = mergeFlags(settings.ServeArguments, options.ServeArguments)
	for id := 1; id <= settings.NodeCount; id++ {
		node := settings.describeNode(executable, cmp.Or(options.Subcommand, "serve"), c.directory, id)
		process, err := c.startProcess(&node)
		if err != nil {
			return err
		}
		c.Nodes, c.processes = append(c.Nodes, node), append(c.processes, process)
	}
	if err := c.WaitReady(ctx); err != nil {
		return err
	}
	if err := writeJSONFile(c.directory, settingsFileName, settings); err != nil {
		return err
	}
	return writeJSONFile(c.directory, clusterFileName, clusterFile{c.Nodes})
}

// findExecutable returns an absolute path, so that a node's command works from any directory.
func findExecutable(name string) (string, error) {
	if name == "" {
		return os.Executable()
	}
	path, err := exec.LookPath(name)
	if err != nil {
		return "", err
	}
	return filepath.Abs(path)
}

func (s settings) describeNode(executable, subcommand, directory string, id int) NodeInfo {
	name, httpAddress := "node-"+strconv.Itoa(id), s.getAddress(id, httpPortOffset)
	node := NodeInfo{
		ID: id, HTTP: "http://" + httpAddress, GRPC: s.getAddress(id, grpcPortOffset), DataDirectory: filepath.Join(directory, name),
		Command: []string{executable, subcommand},
	}
	addFlag := func(flag, value string) {
		if value != "" {
			node.Command = append(node.Command, flag, value)
		}
	}
	failureDomain := s.FailureDomain
	if len(s.Seeds) == 0 { // In a fleet, the catalog assigns IDs, and the default failure domain is the machine.
		addFlag("--node-id", strconv.Itoa(id))
		failureDomain = cmp.Or(failureDomain, name)
	}
	addFlag("--data-dir", node.DataDirectory)
	addFlag("--http", httpAddress)
	addFlag("--grpc", node.GRPC)
	addFlag("--peer", s.getAddress(id, peerPortOffset))
	addFlag("--bind", s.BindHost)
	addFlag("--seeds", strings.Join(s.getSeeds(), ","))
	addFlag("--failure-domain", failureDomain)
	addFlag("--secrets-dir", s.SecretsDirectory)
	if s.SecretsDirectory != "" {
		node.HTTP = "https://" + httpAddress
	}
	if s.IsInsecure {
		node.Command = append(node.Command, "--insecure")
	}
	node.Command = append(node.Command, s.ServeArguments...)
	return node
}

// HTTPAddresses returns the base URL of every node, in ID order.
func (c *Cluster) HTTPAddresses() []string {
	addresses := make([]string, len(c.Nodes))
	for index := range c.Nodes {
		addresses[index] = c.Nodes[index].HTTP
	}
	return addresses
}

func (c *Cluster) getProcess(id int) (*process, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getProcessLocked(id)
}

func (c *Cluster) getProcessLocked(id int) (*process, error) {
	if id < 1 || id > len(c.processes) {
		return nil, fmt.Errorf("node ID %d is outside the range 1 to %d", id, len(c.processes))
	}
	return c.processes[id-1], nil
}

// Signal sends signal to a node.
func (c *Cluster) Signal(id int, signal os.Signal) error {
	process, err := c.getProcess(id)
	if err != nil {
		return err
	}
	return process.handle.Signal(signal)
}

// Kill sends SIGKILL to a node and waits until it has exited.
func (c *Cluster) Kill(id int) error {
	process, err := c.getProcess(id)
	if err != nil {
		return err
	}
	return process.stop(syscall.SIGKILL)
}

// Terminate sends SIGTERM to a node, and SIGKILL after 8 s. It returns an error unless the node exits with code 0.
func (c *Cluster) Terminate(id int) error {
	process, err := c.getProcess(id)
	if err != nil {
		return err
	}
	if err := process.stop(syscall.SIGTERM); err != nil || process.exitErr.state.Success() {
		return err
	}
	return process.exitErr
}

// Restart starts a node again, after killing it if it is running, and updates cluster.json. It does not wait until
// the node is ready.
func (c *Cluster) Restart(id int) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isStopped {
		return fmt.Errorf("restart node %d: the cluster is stopped", id)
	}
	process, err := c.getProcessLocked(id)
	if err != nil {
		return err
	}
	if err := process.stop(syscall.SIGKILL); err != nil {
		return err
	}
	if process, err = c.startProcess(&c.Nodes[id-1]); err != nil {
		return err
	}
	c.processes[id-1] = process
	return writeJSONFile(c.directory, clusterFileName, clusterFile{c.Nodes})
}

// WaitReady waits until the given nodes, or all if none is given, have answered /readyz with status 200. It fails as
// soon as one of them has exited.
func (c *Cluster) WaitReady(ctx context.Context, ids ...int) error {
	if len(ids) == 0 {
		for index := range c.Nodes {
			ids = append(ids, index+1)
		}
	}
	// A node that is ready stays watched: its exit can keep the others from ever becoming ready.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var group errgroup.Group
	for _, id := range ids {
		process, err := c.getProcess(id)
		if err != nil {
			return err
		}
		go func() {
			select {
			case <-process.exited:
				cancel(process.exitErr)
			case <-ctx.Done():
			}
		}()
		group.Go(func() error { return c.pollReadiness(ctx, id, process) })
	}
	err := group.Wait()
	if exitErr, ok := errors.AsType[*exitError](context.Cause(ctx)); ok {
		return exitErr
	}
	return err
}

func (c *Cluster) pollReadiness(ctx context.Context, id int, process *process) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.Nodes[id-1].HTTP+"/readyz", nil)
	if err != nil {
		return err
	}
	for interval := minReadinessInterval; ; interval = min(2*interval, maxReadinessInterval) {
		if response, err := c.httpClient.Do(request); err == nil {
			response.Body.Close()
			if response.StatusCode == http.StatusOK {
				return nil
			}
		} else if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted {
			return fmt.Errorf("clients would refuse the certificate of node %d: %w", id, err)
		}
		if !schedule.Sleep(ctx, interval) {
			return fmt.Errorf("node %d is not ready (its log is %s): %w", id, process.logPath, ctx.Err())
		}
	}
}

// Stop sends SIGTERM to every node and SIGKILL to those still running after 8 s, waits until all have exited, and
// releases the data directory. Further calls do nothing.
func (c *Cluster) Stop() error { return c.stop(syscall.SIGTERM) }

func (c *Cluster) stop(signal syscall.Signal) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isStopped {
		return nil
	}
	c.isStopped = true
	var group errgroup.Group
	for _, process := range c.processes {
		group.Go(func() error { return process.stop(signal) })
	}
	return errors.Join(group.Wait(), c.lockFile.Close())
}
