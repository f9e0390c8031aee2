package builder

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/tovana/tollway/internal/catalog"
	"github.com/tovana/tollway/internal/segment"
)

// writePage stores the page that lists the parts of entries.
func (b *builder) writePage(ctx context.Context, generation *catalog.Generation, entries []*catalog.Part, output *output) error {
	parts, err := b.listPartsByTime(ctx, generation, entries)
	if err != nil {
		return err
	}
	content, info := catalog.EncodePage(parts)
	return output.storePart(ctx, content, info)
}

func (b *builder) listPartsByTime(ctx context.Context, generation *catalog.Generation, entries []*catalog.Part) ([]*catalog.Part, error) {
	parts, err := b.Store.ExpandPages(ctx, generation, entries)
	slices.SortStableFunc(parts, func(a, b *catalog.Part) int { return cmp.Compare(a.Info.Summary.MinTime, b.Info.Summary.MinTime) })
	return parts, err
}

// mergeParts adds the blocks of all parts in order of time. The output parts then overlap little, even if every
// input spans the same days.
func (b *builder) mergeParts(ctx context.Context, s *slice, generation *catalog.Generation, entries []*catalog.Part) error {
	parts, err := b.listPartsByTime(ctx, generation, entries)
	if err != nil {
		return err
	}
	var blocks []segment.BlockView
	addBlocksThrough := func(maxTime int64) (err error) {
		slices.SortStableFunc(blocks, func(a, b segment.BlockView) int { return cmp.Compare(a.MinTime, b.MinTime) })
		for err == nil && len(blocks) > 0 && blocks[0].MinTime <= maxTime {
			err, blocks = s.AddPart(blocks[0].Part), blocks[1:]
		}
		return err
	}
	for _, part := range parts {
		content, err := b.Store.ReadPart(ctx, generation, part)
		if content == nil {
			return err
		}
		err = s.compute(ctx, func() error {
			opened, err := segment.OpenPart(bytes.NewReader(content), part.Info, segment.NewCache(0))
			if err != nil {
				return err
			}
			blocks = append(blocks, opened.SplitBlocks()...)
			return addBlocksThrough(part.Info.Summary.MinTime)
		})
		if err != nil {
			return err
		}
	}
	return s.compute(ctx, func() error { return addBlocksThrough(math.MaxInt64) })
}
