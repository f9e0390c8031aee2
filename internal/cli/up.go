package cli

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/tovana/tollway/internal/fleet"
)

// upCommand has no kong defaults: nil means that a resumed cluster keeps its stored value.
type upCommand struct {
	DataDirectory    string         `name:"data-dir" required:"" type:"path" placeholder:"DIR" help:"Directory of the cluster. An existing cluster is resumed with its stored settings."`
	NodeCount        *int           `name:"nodes" placeholder:"5" help:"Number of nodes."`
	BasePort         *int           `placeholder:"7400" help:"Node i listens on BASE+10*(i-1) for HTTP, +1 for gRPC and +2 for peers."`
	GroupCount       *int           `name:"groups" placeholder:"24" help:"Number of groups; fixed when the cluster is created."`
	SealInterval     *time.Duration `placeholder:"20s" help:"Time for which a journal is active."`
	Retention        *time.Duration `placeholder:"336h" help:"Age at which rows are deleted."`
	JournalRetention *time.Duration `placeholder:"30s" help:"Time for which a journal is kept after its Segment is published."`
	PinTimeout       *time.Duration `placeholder:"30s" help:"Time for which a query holds its generation between pages."`
	MemoryMiB        *uint32        `name:"memory-mib" placeholder:"2048" help:"Memory limit of each node, in MiB."`
	LogLevel         *string        `enum:"debug,info,warn,error" placeholder:"info" help:"Least severe level in the nodes' logs: ${enum}."`
	ReadyTimeout     time.Duration  `default:"5m" help:"Time within which every node must be ready."`
}

func (c *upCommand) Validate() error {
	switch {
	case c.NodeCount != nil && *c.NodeCount < 1:
		return fmt.Errorf("--nodes is %d; expected at least 1", *c.NodeCount)
	case c.BasePort != nil && *c.BasePort < 1:
		return fmt.Errorf("--base-port is %d; expected at least 1", *c.BasePort)
	}
	return nil
}

func (c *upCommand) Run(ctx context.Context, streams Streams) error {
	ctx, stop := cancelOnSignal(ctx)
	defer stop()
	startCtx, cancel := context.WithTimeout(ctx, c.ReadyTimeout)
	defer cancel()
	exits := make(chan error)
	cluster, err := fleet.Start(startCtx, fleet.Options{
		DataDirectory:  c.DataDirectory,
		NodeCount:      getValueOrZero(c.NodeCount),
		BasePort:       getValueOrZero(c.BasePort),
		ServeArguments: c.getServeArguments(),
		OnExit: func(_ int, err error) {
			select {
			case exits <- err:
			case <-ctx.Done():
			}
		},
	})
	if err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	printNodes(streams.Stdout, cluster)
	fmt.Fprintf(streams.Stdout, "Ready. The nodes are listed in %s. Press Ctrl-C to stop them.\n", filepath.Join(c.DataDirectory, "cluster.json"))
	for {
		select {
		case err := <-exits:
			streams.printMessage("%v", err)
		case <-ctx.Done():
			return cluster.Stop()
		}
	}
}

func (c *upCommand) getServeArguments() []string {
	arguments := appendFlag(nil, "--groups", c.GroupCount)
	arguments = appendFlag(arguments, "--seal-interval", c.SealInterval)
	arguments = appendFlag(arguments, "--retention", c.Retention)
	arguments = appendFlag(arguments, "--journal-retention", c.JournalRetention)
	arguments = appendFlag(arguments, "--pin-timeout", c.PinTimeout)
	arguments = appendFlag(arguments, "--memory-mib", c.MemoryMiB)
	return appendFlag(arguments, "--log-level", c.LogLevel)
}

func appendFlag[T any](arguments []string, name string, value *T) []string {
	if value == nil {
		return arguments
	}
	return append(arguments, name, fmt.Sprint(*value))
}

func getValueOrZero(value *int) int {
	if value == nil {
		return 0
	}
	return *value
}

func printNodes(output io.Writer, cluster *fleet.Cluster) {
	nodes := newTable("NODE", "PID", "HTTP", "OTLP/GRPC")
	for _, node := range cluster.Nodes {
		nodes.addRow(node.ID, node.PID, node.HTTP, node.GRPC)
	}
	fmt.Fprint(output, nodes)
}
