package segment

import (
	"sort"

	"github.com/tovana/tollway/internal/filter"
	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/segment/pacing"
)

// journalPrefix is the Source of the first length batches of a shard. Its last run may hold more.
type journalPrefix struct {
	index  *JournalIndex
	runs   []*journalRun
	length uint32
	read   ReadFunc
	yield  func()
}

// runReader reads one run, for one goroutine.
type runReader struct {
	loader *journalLoader
	run    *journalRun
	order  *runOrder
	// minTime is the time from which a scan reads the run. A lateRun serves the earlier rows.
	minTime int64
}

// open makes the run the current block of reader.
func (r *runReader) open(reader *partReader) (err error) {
	if r.order, err = r.loader.loadOrder(r.run); err == nil {
		*reader = partReader{pacer: r.loader.pacer, block: &r.order.block, dictionary: &r.order.dictionary, journal: r}
	}
	return err
}

func (r *runReader) growOrder(size int) {
	if size != 0 {
		r.loader.index.cache.growValue(cacheKey{owner: &r.run.order}, r.order, size)
	}
}

// loadValues returns the values of the own record of a row. They are valid until the next call.
func (r *runReader) loadValues(reference rowReference) (values []byte, err error) {
	slice := &r.run.slices[reference.sliceIndex]
	if rows := slice.rows.Load(); rows != nil {
		return rows.getValues(slice.startRow + uint32(reference.rowIndex)), nil
	}
	values, _, err = r.loader.loadEvictedValues(slice, slice.startRow+uint32(reference.rowIndex))
	return values, err
}

// fetchValues is loadValues, but remembers a row for which it has to decode a batch.
func (r *runReader) fetchValues(reference rowReference) ([]byte, error) {
	slice := &r.run.slices[reference.sliceIndex]
	if slice.rows.Load() != nil {
		return r.loadValues(reference)
	}
	if values, ok := r.order.memo.getRow(reference); ok {
		return values, nil
	}
	values, isFirstUse, err := r.loader.loadEvictedValues(slice, slice.startRow+uint32(reference.rowIndex))
	if isFirstUse && err == nil {
		r.growOrder(r.order.memo.addRow(reference, values))
	}
	return values, err
}

// findZones returns the zones of the run in which expression may be true. It builds missing filters if canBuild is set.
func (r *runReader) findZones(expression *filter.Expression, canBuild bool) (zones zoneMask, err error) {
	switch expression.Operator {
	case filter.OperatorAnd:
		zones = allZones
		for index := 0; index < len(expression.Operands) && zones != 0 && err == nil; index++ {
			var operandZones zoneMask
			operandZones, err = r.findZones(expression.Operands[index], canBuild)
			zones &= operandZones
		}
		return zones, err
	case filter.OperatorOr:
		for index := 0; index < len(expression.Operands) && zones != allZones && err == nil; index++ {
			var operandZones zoneMask
			operandZones, err = r.findZones(expression.Operands[index], canBuild)
			zones |= operandZones
		}
		return zones, err
	case filter.OperatorPredicate:
		if predicate := expression.Predicate; hasRequiredTokens(predicate) {
			f := r.run.getFilter(filter.Field{Scope: predicate.Scope, Name: predicate.Name})
			if f == nil && canBuild {
				f, err = r.loader.loadFilter(r.run, filter.Field{Scope: predicate.Scope, Name: predicate.Name})
			}
			if f != nil {
				return f.findZones(predicate), nil
			}
		}
	}
	return allZones, err
}

func hasRequiredTokens(predicate *filter.Predicate) bool {
	tokens, _ := predicate.GetRequiredTokens(row.KindString)
	return len(tokens) > 0 && predicate.Scope != filter.ScopeNode
}

// AppendFilterFields appends the fields whose token filters a scan of a journal uses for expression.
func AppendFilterFields(dst []filter.Field, expression *filter.Expression) []filter.Field {
	if p := expression.Predicate; p != nil && hasRequiredTokens(p) {
		return append(dst, filter.Field{Scope: p.Scope, Name: p.Name})
	}
	if expression.Operator != filter.OperatorNot {
		for _, operand := range expression.Operands {
			dst = AppendFilterFields(dst, operand)
		}
	}
	return dst
}

func (p *journalPrefix) newRowFinder(pacer *pacing.Pacer) rowFinder {
	if pacer.Yield == nil {
		pacer.Yield = p.yield
	}
	loader, readers := &journalLoader{journalPrefix: p, pacer: pacer}, map[*journalRun]*partReader{}
	// findRow returns -1 if the run does not have the key inside the prefix.
	findRow := func(runIndex int, key *row.Key) (*partReader, int, error) {
		run := p.runs[runIndex]
		if key.Time < run.minTime || key.Time > run.maxTime {
			return nil, -1, nil
		}
		if late := p.getLateRun(runIndex); key.Time < late.endTime {
			run = late.run
		}
		reader := readers[run]
		if reader == nil {
			reader = new(partReader)
			if err := (&runReader{loader: loader, run: run}).open(reader); err != nil {
				return nil, -1, err
			}
			readers[run] = reader
		}
		if rowIndex := reader.findKey(key); rowIndex >= 0 && reader.getOrigin(rowIndex).position.Offset < p.length {
			return reader, rowIndex, nil
		}
		return nil, -1, nil
	}
	runIndex := len(p.runs)
	return func(key *row.Key) (reader *partReader, rowIndex int, err error) {
		// The run of the previous key usually has this one too.
		if runIndex < len(p.runs) {
			if reader, rowIndex, err = findRow(runIndex, key); rowIndex >= 0 || err != nil {
				return reader, rowIndex, err
			}
		}
		// A batch can span runs, and a repeated request can have rows that its first copy rejected.
		for runIndex = p.findFirstRun(key); runIndex < len(p.runs); runIndex++ {
			if reader, rowIndex, err = findRow(runIndex, key); rowIndex >= 0 || err != nil {
				return reader, rowIndex, err
			}
		}
		return nil, -1, nil
	}
}

// findFirstRun returns the index of the first run that can hold key, or the run count.
func (p *journalPrefix) findFirstRun(key *row.Key) int {
	p.index.mutex.Lock()
	offset, ok := p.index.firstOffsets[hashRequest(key.Node, key.Sequence)]
	p.index.mutex.Unlock()
	return sort.Search(len(p.runs), func(index int) bool { return ok && p.runs[index].end > offset })
}
