package segment

import (
	"cmp"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/tovana/tollway/internal/row"
)

// maxDefinitionSetSize is the size at which a definitionPool starts another set.
const maxDefinitionSetSize = 256 << 10

// journalBatch is one batch of a shard, or the late rows of a section.
type journalBatch struct {
	order cacheSlot[batchOrder]
	// body has the values of the rows. It is ten times as large as order, and is evicted first.
	body   cacheSlot[[]byte]
	offset uint32
	// sectionIndex is that of the first row.
	sectionIndex uint32
	wasDecoded   atomic.Bool
	header       row.BatchHeader
}

// batchOrder lists the rows of a batch by key and position. It has no pointer per row for the garbage collector to follow.
type batchOrder struct {
	rows []batchRow
	// definitions has the batch's own origins, and a prefix of the shapes and shared records of set.
	definitions
	set *definitionSet
	// shapeBits has the bit of each shape code in rows. Its last bit also stands for all greater codes.
	shapeBits uint64

	mutex sync.Mutex
	// fetchedValues holds, by row index, copies of the few rows that fetches took from an evicted body.
	fetchedValues map[int][]byte
}

type batchRow struct {
	time                         int64
	index, originCode, shapeCode uint32
	// valuesOffset locates the length-prefixed values in the body.
	valuesOffset uint32
}

func (r *batchRow) getValues(body []byte) []byte {
	values, _, _ := row.CutBytes(body[r.valuesOffset:])
	return values
}

func (o *batchOrder) getOrigin(rowIndex int) *origin { return &o.origins[o.rows[rowIndex].originCode] }

func (o *batchOrder) getKey(rowIndex int) row.Key {
	r := &o.rows[rowIndex]
	return o.origins[r.originCode].getKey(r.time, r.index)
}

// findRow returns the index of the first of rows whose key is at least key, or rows.end.
func (o *batchOrder) findRow(rows indexRange, key *row.Key) int {
	return rows.start + sort.Search(rows.end-rows.start, func(offset int) bool {
		time := o.rows[rows.start+offset].time
		return time > key.Time || time == key.Time && o.getKey(rows.start+offset).Compare(*key) >= 0
	})
}

func (o *batchOrder) compareRows(left, right batchRow) int {
	if left.time != right.time {
		return cmp.Compare(left.time, right.time)
	}
	leftKey, rightKey := o.origins[left.originCode].getKey(0, left.index), o.origins[right.originCode].getKey(0, right.index)
	return cmp.Or(leftKey.Compare(rightKey), cmp.Compare(left.valuesOffset, right.valuesOffset))
}

// sortRows sorts rows that are in order of position. Most rows of a request are in key order already, so it sorts only
// the others, and merges them in.
func (o *batchOrder) sortRows() {
	rows, others, sortedCount := o.rows, make([]batchRow, 0, 32), min(1, len(o.rows))
	for _, r := range rows[sortedCount:] {
		if last := &rows[sortedCount-1]; last.time < r.time || last.time == r.time && last.index < r.index && last.originCode == r.originCode {
			rows[sortedCount], sortedCount = r, sortedCount+1
		} else {
			others = append(others, r)
		}
	}
	slices.SortFunc(others, o.compareRows)
	for index, r := range slices.Backward(others) {
		lesserCount, _ := slices.BinarySearchFunc(rows[:sortedCount], r, o.compareRows)
		copy(rows[lesserCount+index+1:], rows[lesserCount:sortedCount])
		rows[lesserCount+index], sortedCount = r, lesserCount
	}
}

// definitionPool gives equal shapes and shared records of the batches of a shard equal codes, so that they are stored
// once and a scan examines them once. It is safe for concurrent use.
type definitionPool struct {
	mutex      sync.Mutex
	set        *definitionSet
	translator translator
}

// rowGroup is consecutive rows whose codes refer to the same definitions.
type rowGroup struct {
	*definitions
	rows []batchRow
}

// newOrder returns the order of rows, which groups divide, and its memory size. It changes rows in place.
func (p *definitionPool) newOrder(rows []batchRow, groups ...rowGroup) (order *batchOrder, size int) {
	p.mutex.Lock()
	if p.set == nil || p.set.size > maxDefinitionSetSize {
		p.set = new(definitionSet)
	}
	order, previousSize := &batchOrder{rows: rows, set: p.set}, p.set.size
	for _, group := range groups {
		p.translator.reset(group.definitions, p.set)
		for index := range group.rows {
			r := &group.rows[index]
			r.originCode, r.shapeCode = p.translator.translateOrigin(r.originCode), p.translator.translateShape(r.shapeCode)
			order.shapeBits |= 1 << min(r.shapeCode, 63)
		}
	}
	order.definitions, size = p.set.definitions, 160+24*len(rows)+p.set.size-previousSize
	p.set.origins, p.set.size, p.translator.source = nil, p.set.size-definitionOverhead*len(order.origins), nil
	p.mutex.Unlock()
	order.sortRows()
	return order, size
}

// batchDecoder holds the reusable memory for decoding batches.
type batchDecoder struct {
	row.Batch
	definitions definitions
	// hashes has those of the shapes, and then those of the shared records.
	hashes []uint64
}

var batchDecoderPool = sync.Pool{New: func() any { return new(batchDecoder) }}

// listRows returns the rows of the decoded batch, with codes in d.definitions. It reports whether they agree with the header.
func (d *batchDecoder) listRows(position row.Position) (rows []batchRow, isValid bool) {
	defined, hashes := definitions{append(d.definitions.shapes[:0], d.Shapes...), d.definitions.shared[:0], d.definitions.origins[:0]}, d.hashes[:0]
	for _, shape := range d.Shapes {
		hashes = append(hashes, row.HashShape(shape))
	}
	for code, shared := range d.Shared {
		hashes = append(hashes, row.HashRecord(row.HashShape(shared.Shape), shared.Values))
		defined.origins = append(defined.origins, origin{d.Sequence, position, d.Node, uint32(code)})
		defined.shared = append(defined.shared, sharedRecord{uint32(len(defined.shapes)), shared.Values})
		defined.shapes = append(defined.shapes, shared.Shape)
	}
	d.definitions, d.hashes, rows, isValid = defined, hashes, make([]batchRow, len(d.Rows)), true
	var rowHashSum uint64
	for rowIndex := range d.Rows {
		r := &d.Rows[rowIndex]
		rows[rowIndex] = batchRow{r.Time, r.Index, r.Shared, r.Shape, r.ValuesOffset}
		rowHashSum += row.HashRow(r.Time, r.Index, hashes[len(d.Shapes)+int(r.Shared)], row.HashRecord(hashes[r.Shape], r.Values))
		isValid = isValid && d.MinTime <= r.Time && r.Time <= d.MaxTime && r.Index < row.MaxRequestRows
	}
	return rows, isValid && rowHashSum == d.RowHashSum
}
