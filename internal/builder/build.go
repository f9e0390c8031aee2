package builder

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tovana/tollway/internal/catalog"
	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/schedule"
	"github.com/tovana/tollway/internal/segment"
)

const (
	// strideSize is the decoded size after which a slice has read the same fraction of every shard. Shards fill at
	// similar rates, so this keeps the parts of one window nearly disjoint in time.
	strideSize = 4 << 20
	// minLateness is the least distance from a window at which a row goes to a part for late or future rows.
	minLateness = 2 * time.Second
)

// buildParts writes, verifies and stores the parts of one slice of a build, and returns them by index.
func (b *builder) buildParts(ctx context.Context, generation *catalog.Generation, build *catalog.Build, sliceIndex int) ([]catalog.PartInfo, error) {
	input, err := generation.GetBuildInput(build.Windows, build.Inputs)
	if err != nil {
		return nil, err
	}
	w, err := b.workspaces.acquireWorkspace(ctx)
	if err != nil {
		return nil, err
	}
	defer b.workspaces.releaseWorkspace(w)
	lateness := int64(max(generation.Settings.SealInterval/2, minLateness))
	output := &output{builder: b, build: build, sliceIndex: sliceIndex, nodes: generation.Copysets[build.Slices[sliceIndex].Copyset].Nodes}
	s := &slice{workspace: w, pool: b.Pool, index: uint64(sliceIndex), count: uint64(len(build.Slices))}
	s.Builder = segment.NewBuilder(segment.BuilderOptions{
		Boundaries: []int64{input.Output.OpenTime - lateness, max(input.Output.OpenTime, input.Output.CloseTime) + lateness},
		Workspace:  &w.Workspace,
		Yield:      func() { s.task.Yield() },
		Emit: func(content []byte, info catalog.PartInfo) error {
			return s.task.Block(func() error { return output.storePart(ctx, content, info) })
		},
	})
	if input.Journal != nil {
		err = b.readJournal(ctx, s, input.Journal)
	} else {
		err = b.readParts(ctx, s, generation, input.Parts)
	}
	if err == nil {
		err = s.compute(ctx, s.Finish)
	}
	return output.parts, err
}

// slice encodes a share of a build's rows. It holds a pool slot only while it computes.
type slice struct {
	*segment.Builder
	*workspace
	pool *schedule.Pool
	task *schedule.Task
	// index is the slice's position among the count slices of its build.
	index, count uint64
}

func (s *slice) compute(ctx context.Context, work func() error) (err error) {
	if s.task, err = s.pool.Start(ctx, schedule.Build); err != nil {
		return err
	}
	defer s.task.Finish()
	return work()
}

// readJournal adds the slice's fraction of each shard.
func (b *builder) readJournal(ctx context.Context, s *slice, journal *catalog.Journal) error {
	stridesPerSlice := journal.SumSeals().DecodedSize/s.count/strideSize + 1
	strideCount := s.count * stridesPerSlice
	for stride := s.index * stridesPerSlice; stride < (s.index+1)*stridesPerSlice; stride++ {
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

// readParts adds the slice's fraction of the parts.
func (b *builder) readParts(ctx context.Context, s *slice, generation *catalog.Generation, parts []*catalog.Part) error {
	slices.SortFunc(parts, func(a, b *catalog.Part) int { return cmp.Compare(a.Info.Summary.MaxTime, b.Info.Summary.MaxTime) })
	partCount := uint64(len(parts))
	for _, part := range parts[partCount*s.index/s.count : partCount*(s.index+1)/s.count] {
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
