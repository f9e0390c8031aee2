package segment

import (
	"math/bits"

	"github.com/tovana/tollway/internal/filter"
)

// fieldReader locates one field in the records of a journal's batches, for one goroutine.
type fieldReader struct {
	shapeBindings
	// set is that of the last opened batch.
	set *definitionSet
}

func (f *fieldReader) setField(field filter.Field) { f.field, f.shapes, f.set = field, nil, nil }

// openBatch makes the codes of order valid for getPositions. It returns the batch's body, or nil if no own record has the field.
func (f *fieldReader) openBatch(loader *journalLoader, batch *journalBatch, order *batchOrder) (body []byte, err error) {
	if f.set != order.set || len(f.shapes) < len(order.shapes) {
		f.set = order.set
		f.reset(f.field, order.shapes)
	}
	for shapeBits := order.shapeBits; shapeBits != 0 && f.field.Scope != filter.ScopeNode; shapeBits &= shapeBits - 1 {
		if code := bits.TrailingZeros64(shapeBits); code == 63 || len(f.getPositions(uint32(code))) > 0 {
			return loader.loadBody(batch)
		}
	}
	return nil, nil
}
