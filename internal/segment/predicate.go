package segment

import (
	"encoding/binary"
	"slices"

	"github.com/tovana/tollway/internal/filter"
	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/segment/column"
)

// verdict is the memoized result of a predicate.
type verdict uint8

const (
	verdictUnknown verdict = iota
	verdictFalse
	verdictTrue
)

func newVerdict(isMatch bool) verdict {
	if isMatch {
		return verdictTrue
	}
	return verdictFalse
}

// literalSearchRatio is how many entries a search for a literal covers in the time of one Predicate.Matches.
const literalSearchRatio = 4

// predicateMatcher evaluates a predicate at most once per column entry and shared record.
type predicateMatcher struct {
	*filter.Predicate
	buffer []byte

	dictionary *dictionary
	bindings   shapeBindings
	// hasOwnField is false if no own record of the dictionary has the field.
	hasOwnField bool
	// originVerdicts and sharedVerdicts are indexed by code. They are empty if no shared record can match.
	originVerdicts, sharedVerdicts []verdict

	block *block
	// rowCount counts the rows of block that have been given to the matcher.
	rowCount int
	columns  []columnMatcher
	// shapes is indexed like block.shapes, and runs holds their runs of the predicate's field.
	shapes []shapeMatcher
	runs   []valueRun
}

type columnMatcher struct {
	columnIndex int
	// canMatch is false if no value can match. values and verdicts are set if the kind can.
	canMatch   bool
	values     *column.Column
	verdicts   []verdict
	isSearched bool
}

type shapeMatcher struct {
	// runs have a columnIndex in predicateMatcher.columns.
	runs             []valueRun
	isBound          bool
	isSharedShadowed bool
}

func (m *predicateMatcher) selectRows(reader *partReader, rows []uint16, expected bool) ([]uint16, error) {
	m.bindDictionary(reader.dictionary)
	if m.hasOwnField && reader.journal != nil {
		return m.selectRecords(reader, rows, expected)
	}
	if m.hasOwnField {
		if err := m.bindBlock(reader); err != nil {
			return nil, err
		}
		// A column that cannot match still shadows the shared records.
		if m.searchColumns(reader, len(rows)) || len(m.columns) > 0 && len(m.originVerdicts) > 0 {
			return m.selectColumnValues(reader, rows, expected), nil
		}
	}
	switch {
	case len(m.originVerdicts) > 0:
		reader.pacer.AddWork(2 * len(rows))
		originCodes, verdicts, expectedVerdict := reader.block.originCodes, m.originVerdicts, newVerdict(expected)
		for _, rowIndex := range rows {
			if code := originCodes[rowIndex]; verdicts[code] == verdictUnknown {
				m.testOrigin(reader, code)
			}
		}
		return keepRows(rows, func(rowIndex uint16) bool { return verdicts[originCodes[rowIndex]] == expectedVerdict }), nil
	case expected:
		return rows[:0], nil
	}
	return rows, nil
}

// selectColumnValues is selectRows for a block of a part that has columns of the field.
func (m *predicateMatcher) selectColumnValues(reader *partReader, rows []uint16, expected bool) []uint16 {
	b, keptCount := reader.block, 0
	for _, rowIndex := range rows {
		isMatch, layout := false, b.rows[rowIndex]
		shape := &m.shapes[layout.shapeIndex]
		if !shape.isBound {
			m.bindShape(layout.shapeIndex)
		}
		for _, run := range shape.runs {
			c := &m.columns[run.columnIndex]
			entryIndex := c.values.GetEntryIndex(run.start + uint32(layout.rank))
			if c.verdicts[entryIndex] == verdictUnknown {
				value := c.values.GetEntry(entryIndex, b.times[rowIndex], &m.buffer)
				c.verdicts[entryIndex] = newVerdict(m.Matches(value))
				reader.pacer.AddWork(20 + 4*len(value.Data))
			}
			if isMatch = c.verdicts[entryIndex] == verdictTrue; isMatch {
				break
			}
		}
		if len(m.originVerdicts) > 0 && !isMatch && !shape.isSharedShadowed {
			isMatch = m.matchesOrigin(reader, b.originCodes[rowIndex])
		}
		if rows[keptCount] = rowIndex; isMatch == expected {
			keptCount++
		}
	}
	reader.pacer.AddWork(8 * len(rows))
	return rows[:keptCount]
}

// selectRecords is selectRows for a run of a journal whose own records have the field.
func (m *predicateMatcher) selectRecords(reader *partReader, rows []uint16, expected bool) ([]uint16, error) {
	references, keptCount := reader.journal.order.references, 0
	for _, rowIndex := range rows {
		isMatch, positions := false, m.bindings.getPositions(uint32(references[rowIndex].shapeCode))
		if len(positions) > 0 {
			values, err := reader.journal.loadValues(references[rowIndex])
			if err != nil {
				return nil, err
			}
			isMatch = m.matchesRecord(reader, positions, values)
		}
		if len(m.originVerdicts) > 0 && !isMatch && (len(positions) == 0 || m.Scope != filter.ScopeBare) {
			isMatch = m.matchesOrigin(reader, reader.block.originCodes[rowIndex])
		}
		if rows[keptCount] = rowIndex; isMatch == expected {
			keptCount++
		}
	}
	return rows[:keptCount], nil
}

func (m *predicateMatcher) matchesRecord(reader *partReader, positions []fieldPosition, values []byte) bool {
	for _, position := range positions {
		var value row.Value
		value, values = position.cutValue(values)
		if reader.pacer.AddWork(50 + 2*len(value.Data)); m.Matches(value) {
			return true
		}
	}
	return false
}

func (m *predicateMatcher) isField(f field) bool {
	return string(f.name) == m.Name && isInScope(m.Scope, f.section)
}

func (m *predicateMatcher) bindDictionary(d *dictionary) {
	if m.dictionary == d {
		return
	}
	m.dictionary, m.originVerdicts = d, m.originVerdicts[:0]
	m.hasOwnField = slices.ContainsFunc(d.fields, func(f field) bool { return f.section != row.SectionResource && m.isField(f) })
	m.bindings.reset(filter.Field{Scope: m.Scope, Name: m.Name}, d.shapes)
	if m.Scope == filter.ScopeNode || slices.ContainsFunc(d.sharedFields, m.isField) {
		m.originVerdicts, m.sharedVerdicts = resize(m.originVerdicts, len(d.origins)), resize(m.sharedVerdicts, len(d.shared))
		clear(m.originVerdicts)
		clear(m.sharedVerdicts)
	}
}

// bindBlock loads the columns of the predicate's field, if the reader has moved to another block.
func (m *predicateMatcher) bindBlock(reader *partReader) (err error) {
	if m.block == reader.block {
		return nil
	}
	m.block, m.rowCount, m.columns, m.runs = reader.block, 0, m.columns[:0], m.runs[:0]
	for columnIndex := range m.block.columns {
		f := reader.getField(columnIndex)
		if !m.isField(f) {
			continue
		}
		c := columnMatcher{columnIndex: columnIndex}
		if _, c.canMatch = m.GetRequiredTokens(f.kind); c.canMatch {
			if c.values, err = reader.loadScannedColumn(columnIndex); err != nil {
				return err
			}
			c.verdicts = make([]verdict, c.values.EntryCount)
		}
		m.columns = append(m.columns, c)
	}
	if reader.pacer.AddWork(5 * len(m.block.columns)); len(m.columns) > 0 {
		m.shapes = resize(m.shapes, len(m.block.shapes))
		clear(m.shapes)
	}
	return nil
}

func (m *predicateMatcher) bindShape(shapeIndex uint16) {
	shape, start := &m.shapes[shapeIndex], len(m.runs)
	for _, run := range m.block.shapes[shapeIndex].runs {
		for index := range m.columns {
			if c := &m.columns[index]; c.columnIndex == int(run.columnIndex) {
				if shape.isSharedShadowed = m.Scope == filter.ScopeBare; c.canMatch {
					m.runs = append(m.runs, valueRun{uint32(index), run.start})
				}
			}
		}
	}
	shape.runs, shape.isBound = m.runs[start:], true
}

// searchColumns rules out the entries that lack the required text, in one search of each column of which enough
// is needed with rowCount more rows. It reports whether any column can still match.
func (m *predicateMatcher) searchColumns(reader *partReader, rowCount int) (canMatch bool) {
	m.rowCount += rowCount
	literal, fragment := m.GetRequiredLiteral(), m.GetRequiredFragment()
	for index := range m.columns {
		c := &m.columns[index]
		if c.canMatch && !c.isSearched && len(fragment) > 0 && c.values.Kind == row.KindString && literalSearchRatio*m.rowCount >= c.values.GetSearchCost() {
			c.isSearched, c.canMatch = true, false
			for entryIndex := range c.verdicts {
				c.verdicts[entryIndex] = verdictFalse
			}
			c.values.FindCandidates(literal, fragment, func(entryIndex uint32) { c.verdicts[entryIndex], c.canMatch = verdictUnknown, true })
			reader.pacer.AddWork(c.values.GetMemorySize() / 4)
		}
		canMatch = canMatch || c.canMatch
	}
	return canMatch
}

// matchesOrigin reports whether the shared record of an origin matches, or for ScopeNode its node.
func (m *predicateMatcher) matchesOrigin(reader *partReader, originCode uint16) bool {
	if m.originVerdicts[originCode] == verdictUnknown {
		m.testOrigin(reader, originCode)
	}
	return m.originVerdicts[originCode] == verdictTrue
}

func (m *predicateMatcher) testOrigin(reader *partReader, originCode uint16) {
	o := &m.dictionary.origins[originCode]
	if m.Scope == filter.ScopeNode {
		m.buffer = binary.AppendVarint(m.buffer[:0], int64(o.node))
		m.originVerdicts[originCode] = newVerdict(m.Matches(row.Value{Kind: row.KindInt, Data: m.buffer}))
		return
	}
	if shared := &m.dictionary.shared[o.sharedCode]; m.sharedVerdicts[o.sharedCode] == verdictUnknown {
		m.sharedVerdicts[o.sharedCode] = newVerdict(m.matchesRecord(reader, m.bindings.getPositions(shared.shapeCode), shared.values))
	}
	m.originVerdicts[originCode] = m.sharedVerdicts[o.sharedCode]
}
