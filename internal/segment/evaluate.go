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

// evaluator applies an expression to the blocks of one partReader, with the result of Expression.MatchesRow.
type evaluator struct {
	expression *filter.Expression
	// operands and matcher are created on first use.
	operands []evaluator
	matcher  *predicateMatcher
}

// selectRows keeps, in place, the ascending row indexes for which the expression has the expected result.
func (e *evaluator) selectRows(reader *partReader, rows []uint16, expected bool) ([]uint16, error) {
	switch {
	case len(rows) == 0 || e.expression.Operator == filter.OperatorAll && expected:
		return rows, nil
	case e.expression.Operator == filter.OperatorAll:
		return rows[:0], nil
	case e.expression.Operator == filter.OperatorPredicate:
		if e.matcher == nil {
			e.matcher = &predicateMatcher{Predicate: e.expression.Predicate}
		}
		return e.matcher.selectRows(reader, rows, expected)
	case e.operands == nil:
		e.operands = make([]evaluator, len(e.expression.Operands))
		for index, operand := range e.expression.Operands {
			e.operands[index].expression = operand
		}
	}
	if e.expression.Operator == filter.OperatorNot {
		return e.operands[0].selectRows(reader, rows, !expected)
	}
	// AND is true, and OR is false, for the rows for which every operand has that result.
	unanimous, selected := e.expression.Operator == filter.OperatorAnd, rows
	if expected != unanimous {
		selected = slices.Clone(rows)
	}
	for index := range e.operands {
		var err error
		if selected, err = e.operands[index].selectRows(reader, selected, unanimous); err != nil {
			return nil, err
		}
	}
	if expected == unanimous {
		return selected, nil
	}
	complement := rows[:0]
	for _, rowIndex := range rows {
		if len(selected) > 0 && selected[0] == rowIndex {
			selected = selected[1:]
		} else {
			complement = append(complement, rowIndex)
		}
	}
	return complement, nil
}

// predicateMatcher evaluates a predicate at most once per column entry and shared record.
type predicateMatcher struct {
	*filter.Predicate
	buffer [binary.MaxVarintLen64]byte

	dictionary *dictionary
	// sharedVerdicts is indexed by shared code. It is empty if no shared record of the dictionary can match.
	sharedVerdicts []verdict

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
	if err := m.bindBlock(reader); err != nil {
		return nil, err
	}
	if !m.searchColumns(reader, len(rows)) && len(m.sharedVerdicts) == 0 {
		if expected {
			return rows[:0], nil
		}
		return rows, nil
	}
	selected, b := rows[:0], reader.block
	for _, rowIndex := range rows {
		isMatch, isSharedShadowed := false, false
		if len(m.columns) > 0 {
			layout := b.rows[rowIndex]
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
			isSharedShadowed = shape.isSharedShadowed
		}
		if !isMatch && !isSharedShadowed && len(m.sharedVerdicts) > 0 {
			code := uint32(b.originCodes[rowIndex])
			if m.Scope != filter.ScopeNode {
				code = m.dictionary.origins[code].sharedCode
			}
			if m.sharedVerdicts[code] == verdictUnknown {
				m.sharedVerdicts[code] = newVerdict(m.testShared(reader, code))
			}
			isMatch = m.sharedVerdicts[code] == verdictTrue
		}
		if isMatch == expected {
			selected = append(selected, rowIndex)
		}
	}
	reader.pacer.AddWork(8 * len(rows))
	return selected, nil
}

// isOwnField reports whether the predicate tests f in own records. The resource is only in shared records.
func (m *predicateMatcher) isOwnField(f field) bool {
	return string(f.name) == m.Name && (f.section == row.SectionTop && m.Scope == filter.ScopeTop ||
		f.section == row.SectionAttributes && (m.Scope == filter.ScopeAttributes || m.Scope == filter.ScopeBare))
}

// isSharedField reports whether the predicate tests f in shared records. The attributes are only in own records.
func (m *predicateMatcher) isSharedField(f field) bool {
	return string(f.name) == m.Name && (f.section == row.SectionTop && m.Scope == filter.ScopeTop ||
		f.section == row.SectionResource && (m.Scope == filter.ScopeResource || m.Scope == filter.ScopeBare))
}

func (m *predicateMatcher) bindDictionary(d *dictionary) {
	if m.dictionary == d {
		return
	}
	verdictCount := 0
	if m.Scope == filter.ScopeNode {
		verdictCount = len(d.origins)
	} else if slices.ContainsFunc(d.sharedFields, m.isSharedField) {
		verdictCount = len(d.shared)
	}
	m.dictionary, m.sharedVerdicts = d, resize(m.sharedVerdicts, verdictCount)
	clear(m.sharedVerdicts)
}

// bindBlock loads the columns of the predicate's field, if the reader has moved to another block.
func (m *predicateMatcher) bindBlock(reader *partReader) (err error) {
	if m.block == reader.block {
		return nil
	}
	m.block, m.rowCount, m.columns, m.runs = reader.block, 0, m.columns[:0], m.runs[:0]
	for columnIndex := range m.block.columns {
		f := reader.getField(columnIndex)
		if !m.isOwnField(f) {
			continue
		}
		c := columnMatcher{columnIndex: columnIndex}
		if _, c.canMatch = m.GetRequiredTokens(f.kind); c.canMatch {
			if c.values, err = reader.loadColumn(columnIndex); err != nil {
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

// searchColumns rules out the entries that lack the required literal, in one search of each column of which enough
// is needed with rowCount more rows. It reports whether any column can still match.
func (m *predicateMatcher) searchColumns(reader *partReader, rowCount int) (canMatch bool) {
	m.rowCount += rowCount
	literal := m.GetRequiredLiteral()
	for index := range m.columns {
		c := &m.columns[index]
		if c.canMatch && !c.isSearched && len(literal) > 0 && c.values.Kind == row.KindString && literalSearchRatio*m.rowCount >= len(c.verdicts) {
			c.isSearched, c.canMatch = true, false
			for entryIndex := range c.verdicts {
				c.verdicts[entryIndex] = verdictFalse
			}
			c.values.FindLiteral(literal, func(entryIndex uint32) { c.verdicts[entryIndex], c.canMatch = verdictUnknown, true })
			reader.pacer.AddWork(c.values.GetMemorySize() / 4)
		}
		canMatch = canMatch || c.canMatch
	}
	return canMatch
}

// testShared tests the shared record with the code, or for ScopeNode the origin with the code.
func (m *predicateMatcher) testShared(reader *partReader, code uint32) bool {
	d := m.dictionary
	if m.Scope == filter.ScopeNode {
		return m.Matches(row.Value{Kind: row.KindInt, Data: binary.AppendVarint(m.buffer[:0], int64(d.origins[code].node))})
	}
	rest := d.shared[code].values
	reader.pacer.AddWork(50 + len(rest))
	for _, fieldIndex := range d.shapeFields[d.shared[code].shapeCode] {
		f := d.fields[fieldIndex]
		value := row.Value{Kind: f.kind}
		if value.Data, rest, _ = row.CutBytes(rest); m.isSharedField(f) && m.Matches(value) {
			return true
		}
	}
	return false
}
