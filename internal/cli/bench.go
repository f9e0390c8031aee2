package cli

import (
	"context"

	"github.com/tovana/tollway/internal/bench"
)

type benchCommand struct {
	Options bench.Options `embed:""`
}

func (c *benchCommand) Run(ctx context.Context, streams Streams) error {
	ctx, stop := cancelOnSignal(ctx)
	defer stop()
	return bench.Run(ctx, c.Options, streams.Stdout)
}
