package segment

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// Bounds on what one run remembers.
const (
	maxMemoPredicates = 16
	maxMemoRows       = 64
	maxMemoRowSize    = 4 << 10
)

// runMemo holds the results of recent predicates on a run, and the few rows that fetches took from evicted batches. A
// busy shard has far more batches than fit in the cache, and without it every query for a rare word would decode one
// for each hit, twice. It is safe for concurrent use.
type runMemo struct {
	mutex sync.Mutex
	// predicates is ordered by last use.
	predicates []*predicateMemo
	rows       map[rowReference][]byte
	rowsSize   int
}

// predicateMemo has one bit per row in each bitmap. A bit of matched is valid once that of tested is set.
type predicateMemo struct {
	text            string
	tested, matched rowBitmap
}

type rowBitmap []atomic.Uint64

func (b rowBitmap) hasRow(rowIndex uint16) bool { return b[rowIndex/64].Load()>>(rowIndex%64)&1 != 0 }

// addRows sets the bits of ascending rows.
func (b rowBitmap) addRows(rows []uint16) {
	var word uint64
	for index, rowIndex := range rows {
		if word |= 1 << (rowIndex % 64); index+1 == len(rows) || rows[index+1]/64 != rowIndex/64 {
			b[rowIndex/64].Or(word)
			word = 0
		}
	}
}

func (p *predicateMemo) getMemorySize() int { return 96 + len(p.text) + 16*len(p.tested) }

// getPredicate returns the memo of the predicate with text, and the number of bytes by which that grew m.
func (m *runMemo) getPredicate(text string, rowCount int) (found *predicateMemo, growth int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	index := slices.IndexFunc(m.predicates, func(p *predicateMemo) bool { return p.text == text })
	if index >= 0 {
		found = m.predicates[index]
		m.predicates = slices.Delete(m.predicates, index, index+1)
	} else {
		found = &predicateMemo{strings.Clone(text), make(rowBitmap, (rowCount+63)/64), make(rowBitmap, (rowCount+63)/64)}
		if growth = found.getMemorySize(); len(m.predicates) == maxMemoPredicates {
			growth -= m.predicates[0].getMemorySize()
			m.predicates = slices.Delete(m.predicates, 0, 1)
		}
	}
	m.predicates = append(m.predicates, found)
	return found, growth
}

func (m *runMemo) getRow(reference rowReference) (values []byte, ok bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	values, ok = m.rows[reference]
	return values, ok
}

// addRow keeps a copy of values, and returns the number of bytes by which that grew m.
func (m *runMemo) addRow(reference rowReference, values []byte) (growth int) {
	if len(values) > maxMemoRowSize {
		return 0
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previousSize := m.rowsSize
	if m.rows == nil || len(m.rows) == maxMemoRows {
		m.rows, m.rowsSize = map[rowReference][]byte{}, 0
	}
	m.rows[reference], m.rowsSize = slices.Clone(values), m.rowsSize+64+len(values)
	return m.rowsSize - previousSize
}

// selectRunRows is selectRows for a run of a journal whose own records may have the field.
func (m *predicateMatcher) selectRunRows(reader *partReader, rows []uint16, expected bool) ([]uint16, error) {
	run, order := reader.journal, reader.journal.order
	if order.testedRowCounts == nil {
		return m.selectRecords(reader, rows, expected)
	}
	columnIndex := slices.IndexFunc(order.block.columns, func(c columnLayout) bool { return m.isField(order.dictionary.fields[c.fieldIndex]) })
	if columnIndex < 0 || order.isSmallColumn(order.block.decoded[columnIndex].Load()) {
		return m.selectBlockRows(reader, rows, expected)
	}
	memo, growth := order.memo.getPredicate(m.Text, len(order.references))
	run.growOrder(growth)
	m.untested = keepRows(append(m.untested[:0], rows...), func(rowIndex uint16) bool { return !memo.tested.hasRow(rowIndex) })
	if len(m.untested) > 0 {
		selectRows := m.selectRecords
		if m.block == reader.block || order.prefersColumn(columnIndex, len(m.untested)) {
			selectRows = m.selectBlockRows
		}
		matched, err := selectRows(reader, slices.Clone(m.untested), true)
		if err != nil {
			return nil, err
		}
		memo.matched.addRows(matched)
		memo.tested.addRows(m.untested)
	}
	reader.pacer.AddWork(3 * len(rows))
	return keepRows(rows, func(rowIndex uint16) bool { return memo.matched.hasRow(rowIndex) == expected }), nil
}
