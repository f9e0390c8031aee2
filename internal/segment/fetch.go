package segment

import (
	"github.com/tovana/tollway/internal/failure"
	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/segment/pacing"
)

// Fetch calls visit with the row of each of keys, which are in either scan order, until visit returns false. The row
// is valid only during the call. An absent key is a failure.Missing error.
func Fetch(source Source, keys []row.Key, visit func(row.Row) bool) error {
	if prefix, isJournal := source.(*journalPrefix); isJournal {
		return prefix.fetchRows(keys, new(pacing.Pacer), func(key *row.Key, shared, own row.Record) bool {
			return visit(row.Row{Key: *key, Shared: shared, Own: own})
		})
	}
	find, values := source.(*Part).newRowFinder(new(pacing.Pacer)), make([]byte, 0, 1024)
	for index := range keys {
		reader, rowIndex, err := find.requireRow(&keys[index])
		if err != nil {
			return err
		}
		own, err := reader.readRecord(rowIndex, &values)
		if err != nil {
			return err
		}
		if !visit(row.Row{Key: keys[index], Shared: reader.getShared(rowIndex), Own: own}) {
			break
		}
	}
	return nil
}

// rowFinder returns the index of key's row in the current block of a reader, or -1.
type rowFinder func(key *row.Key) (*partReader, int, error)

func (find rowFinder) requireRow(key *row.Key) (*partReader, int, error) {
	reader, rowIndex, err := find(key)
	if err == nil && rowIndex < 0 {
		err = newMissingRowError(key)
	}
	return reader, rowIndex, err
}

func newMissingRowError(key *row.Key) error {
	return failure.Errorf(failure.Missing, "source has no row with key %+v", *key)
}

func (p *Part) newRowFinder(pacer *pacing.Pacer) rowFinder {
	reader := partReader{part: p, cache: p.cache, pacer: pacer}
	return func(key *row.Key) (*partReader, int, error) {
		rowIndex, err := reader.seekKey(key)
		return &reader, rowIndex, err
	}
}

// readRecord returns the own record of a row of the current block. Values from columns are assembled in buffer.
func (r *partReader) readRecord(rowIndex int, buffer *[]byte) (row.Record, error) {
	assembled, err := r.readRow(rowIndex, (*buffer)[:0])
	*buffer = assembled.values
	return row.Record{Shape: r.dictionary.shapes[assembled.shapeCode], Values: assembled.values}, err
}

// seekKey loads the block with the first copy of key and returns its row index, or -1 if the part has no such row.
func (r *partReader) seekKey(key *row.Key) (int, error) {
	if b := r.block; b == nil || key.Time <= b.times[0] || key.Time >= b.times[len(b.times)-1] {
		blockIndex, err := r.findBlock(*key)
		if err != nil || blockIndex == len(r.part.blocks) || r.part.blocks[blockIndex].minTime > key.Time {
			return -1, err
		}
		if err := r.loadBlock(blockIndex); err != nil {
			return -1, err
		}
	}
	return r.findKey(key), nil
}
