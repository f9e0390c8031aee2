package segment

import (
	"github.com/tovana/tollway/internal/failure"
	"github.com/tovana/tollway/internal/row"
)

func newMissingRowError(key *row.Key) error {
	return failure.Errorf(failure.Missing, "source has no row with key %+v", *key)
}

// seekKey loads the block with the first copy of key and returns its row index.
func (r *partReader) seekKey(key *row.Key) (int, error) {
	if !r.spansKey(key) {
		blockIndex, err := r.findBlock(*key)
		if err != nil {
			return 0, err
		}
		if blockIndex == len(r.part.blocks) || r.part.blocks[blockIndex].minTime > key.Time {
			return 0, newMissingRowError(key)
		}
		if err := r.loadBlock(blockIndex); err != nil {
			return 0, err
		}
	}
	if r.fetchedCount++; r.fetchedCount == minIdleFetchedRows {
		r.blockUse = useFetch
	}
	if rowIndex := r.findKey(key); rowIndex >= 0 {
		return rowIndex, nil
	}
	return 0, newMissingRowError(key)
}

// spansKey reports whether no block but the current one can have the first copy of key.
func (r *partReader) spansKey(key *row.Key) bool {
	if r.block == nil {
		return false
	}
	times, last := r.block.times, len(r.block.times)-1
	return times[0] < key.Time && key.Time < times[last] || r.getKey(0).Compare(*key) < 0 && key.Compare(r.getKey(last)) <= 0
}
