package cli

import (
	"context"

	"github.com/tovana/tollway/internal/compare"
)

type compareCommand struct {
	Options compare.Options `embed:""`
}

func (c *compareCommand) Run(ctx context.Context, streams Streams) error {
	ctx, stop := cancelOnSignal(ctx)
	defer stop()
	return compare.Run(ctx, c.Options, streams.Stdout)
}
