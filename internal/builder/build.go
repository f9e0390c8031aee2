package builder

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tovana/tollway/internal/catalog"
	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/schedule"
	"github.com/tovana/tollway/internal/segment"
)

const (
	// sliceSize is the decoded size of the share of a journal that one goroutine builds.
	sliceSize = 256 << 20
	// strideSize is the decoded size after which a slice has read the same fraction of every shard. Shards fill at
	// similar rates, so this keeps the parts of one window nearly disjoint in time.
	strideSize = 4 << 20
	// minLateness is the least distance from a window at which a row goes to a part for late or future rows.
	minLateness = 2 * time.Second
)

// buildParts writes, verifies and stores the parts of a build, and returns them by index.
func (b *builder) buildParts(ctx context.Context, generation *catalog.Generation, build *catalog.Build) ([]catalog.PartInfo, error) {
	input, err := generation.GetBuildInput(build.Windows, build.Inputs)
	if err != nil {
		return nil, err
	}
	lateness := int64(max(generation.Settings.SealInterval/2, minLateness))
	boundaries := []int64{input.Output.OpenTime - lateness, max(input.Output.OpenTime, input.Output.CloseTime) + lateness}
	output := &output{builder: b, build: build, nodes: generation.Copysets[build.Copyset].Nodes}
	workers, ctx := errgroup.WithContext(ctx)
	startSlice := func(read func(*slice) error) {
		workers.Go(func() error { return b.buildSlice(ctx, boundaries, output, read) })
	}
	if input.Journal == nil {
		startSlice(func(s *slice) error { return b.readParts(ctx, s, generation, input.Parts) })
	} else {
		size := input.Journal.SumSeals().DecodedSize
		sliceCount := size/sliceSize + 1
		stridesPerSlice := size/sliceCount/strideSize + 1
		for index := range sliceCount {
			startSlice(func(s *slice) error {
				return b.readJournal(ctx, s, input.Journal, index*stridesPerSlice, (index+1)*stridesPerSlice, sliceCount*stridesPerSlice)
			})
		}
	}
	err = workers.Wait()
	return output.parts, err
}

// slice encodes a share of a build's rows. It holds a pool slot only while it computes.
type slice struct {
	*segment.Builder
	*workspace
	pool *schedule.Pool
	task *schedule.Task
}

func (s *slice) compute(ctx context.Context, work func() error) (err error) {
	if s.task, err = s.pool.Start(ctx, schedule.Build); err != nil {
		return err
	}
	defer s.task.Finish()
	return work()
}

func (b *builder) buildSlice(ctx context.Context, boundaries []int64, output *output, read func(*slice) error) error {
	w, err := b.workspaces.acquireWorkspace(ctx)
	if err != nil {
		return err
	}
	defer b.workspaces.releaseWorkspace(w)
	s := &slice{workspace: w, pool: b.Pool}
	s.Builder = segment.NewBuilder(segment.BuilderOptions{
		Boundaries: boundaries,
		Workspace:  &w.Workspace,
		Yield:      func() { s.task.Yield() },
		Emit: func(content []byte, info catalog.PartInfo) error {
			return s.task.Block(func() error { return output.storePart(ctx, content, info) })
		},
	})
	if err := read(s); err != nil {
		return err
	}
	return s.compute(ctx, s.Finish)
}

// readJournal adds the strides [firstStride, endStride) of strideCount equal fractions of each shard.
func (b *builder) readJournal(ctx context.Context, s *slice, journal *catalog.Journal, firstStride, endStride, strideCount uint64) error {
	for stride := firstStride; stride < endStride; stride++ {
		for _, shard := range journal.Shards {
			length := uint64(shard.Seal.Length)
			from, to := uint32(length*stride/strideCount), uint32(length*(stride+1)/strideCount)
			if from == to {
				continue
			}
			s.batches, s.batchEnds = s.batches[:0], s.batchEnds[:0]
			err := b.Journals.ReadShard(ctx, shard, from, to, func(_ uint32, batch []byte) error {
				s.batches = append(s.batches, batch...)
				s.batchEnds = append(s.batchEnds, len(s.batches))
				return nil
			})
			if err == nil {
				err = s.compute(ctx, func() error { return s.addBatches(row.Position{Shard: shard.ID, Offset: from}) })
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *slice) addBatches(position row.Position) error {
	start := 0
	for _, end := range s.batchEnds {
		if err := s.AddBatch(position, s.batches[start:end]); err != nil {
			return err
		}
		start = end
		position.Offset++
		s.task.Yield()
	}
	return nil
}

func (b *builder) readParts(ctx context.Context, s *slice, generation *catalog.Generation, parts []*catalog.Part) error {
	slices.SortFunc(parts, func(a, b *catalog.Part) int { return cmp.Compare(a.Info.Summary.MaxTime, b.Info.Summary.MaxTime) })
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
			return s.AddPart(opened)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
