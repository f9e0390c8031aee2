package cli

import (
	"context"
	"log/slog"

	"github.com/tovana/tollway/internal/chaos"
	"github.com/tovana/tollway/internal/chaos/inject"
	"github.com/tovana/tollway/internal/clientenv"
)

type chaosCommand struct {
	Options chaos.Options `embed:""`
}

func (c *chaosCommand) Run(ctx context.Context, streams Streams) error {
	clientenv.UnsetVariables() // The checks run commands, and the temporary cluster has no TLS.
	ctx, stop := cancelOnSignal(ctx)
	defer stop()
	return chaos.Run(ctx, c.Options, streams.Stdout)
}

// chaosNodeCommand is serve with fault injection. Only chaos starts it.
type chaosNodeCommand struct {
	Serve serveCommand `embed:""`
}

func (c *chaosNodeCommand) Run(ctx context.Context, streams Streams) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	logger := slog.New(slog.NewJSONHandler(streams.Stderr, nil))
	return c.Serve.runNode(ctx, streams, inject.WrapEnvironment(ctx, c.Serve.DataDirectory, logger))
}
