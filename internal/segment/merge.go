package segment

import (
	"cmp"
	"math"
	"slices"
)

// Merger adds the blocks of several parts to a Builder in order of time. The output parts then overlap little, even
// if every input spans the same days, and only the inputs that span the current time need to be in memory.
type Merger struct {
	Builder *Builder
	// pending holds views of the parts, each with one block.
	pending []*Part
}

// AddPart takes the next part in order of minimum time, and retains it until its last block is added.
func (m *Merger) AddPart(part *Part) error {
	for index := range part.blocks {
		m.pending = append(m.pending, &Part{file: part.file, info: part.info, cache: part.cache, metadata: part.metadata, blocks: part.blocks[index : index+1]})
	}
	return m.addBlocksThrough(part.info.Summary.MinTime)
}

// Flush adds the remaining blocks.
func (m *Merger) Flush() error { return m.addBlocksThrough(math.MaxInt64) }

func (m *Merger) addBlocksThrough(maxTime int64) error {
	slices.SortStableFunc(m.pending, func(a, b *Part) int { return cmp.Compare(a.blocks[0].minTime, b.blocks[0].minTime) })
	for len(m.pending) > 0 && m.pending[0].blocks[0].minTime <= maxTime {
		if err := m.Builder.AddPart(m.pending[0]); err != nil {
			return err
		}
		m.pending[0], m.pending = nil, m.pending[1:]
	}
	return nil
}
