package segment

import (
	"slices"

	"github.com/tovana/tollway/internal/filter"
)

// runLocation names a run of a prefix.
type runLocation struct {
	section                *journalSection
	sectionIndex, runIndex int
}

// journalZone is a zone of a batch whose order is loaded.
type journalZone struct {
	runLocation
	slice          *batchSlice
	order          *batchOrder
	zone, startRow int
	allRows        rowMask
}

// journalEvaluator applies an expression to the zones of one prefix, with the result of Expression.MatchesRow.
type journalEvaluator struct {
	*filter.Expression
	// operands has the cheapest first.
	operands  []journalEvaluator
	predicate *journalPredicate
}

// newJournalEvaluator returns an evaluator that keeps its results in cache, which may be nil.
func newJournalEvaluator(expression *filter.Expression, loader *journalLoader, cache *Cache, isNegated bool) journalEvaluator {
	e := journalEvaluator{Expression: expression, operands: make([]journalEvaluator, len(expression.Operands))}
	for index, operand := range expression.Operands {
		e.operands[index] = newJournalEvaluator(operand, loader, cache, isNegated || e.Operator == filter.OperatorNot)
	}
	slices.SortStableFunc(e.operands, func(left, right journalEvaluator) int {
		return countSearches(left.Expression) - countSearches(right.Expression)
	})
	if e.Predicate != nil {
		e.predicate = newJournalPredicate(e.Predicate, loader, cache, isNegated)
	}
	return e
}

func (e *journalEvaluator) release() {
	if e.predicate != nil {
		e.predicate.release()
	}
	for index := range e.operands {
		e.operands[index].release()
	}
}

// zoneCandidates holds the zones of a section in which an expression may have some result.
type zoneCandidates struct {
	// byTokens considers only the token filters, and byResults also the results of earlier tests.
	byTokens, byResults sectionZones
}

// findZones sets found to the zones of a section in which the expression may have the expected result.
func (e *journalEvaluator) findZones(sectionIndex int, expected bool, found *zoneCandidates) {
	switch e.Operator {
	case filter.OperatorAll:
		for runIndex := range found.byTokens {
			found.byTokens[runIndex], found.byResults[runIndex] = ^zoneMask(0), ^zoneMask(0)
		}
	case filter.OperatorPredicate:
		e.predicate.findZones(sectionIndex, expected, found)
	case filter.OperatorNot:
		e.operands[0].findZones(sectionIndex, !expected, found)
	default:
		e.operands[0].findZones(sectionIndex, expected, found)
		var other zoneCandidates
		for index := 1; index < len(e.operands); index++ {
			e.operands[index].findZones(sectionIndex, expected, &other)
			for runIndex := range found.byTokens {
				if expected == (e.Operator == filter.OperatorAnd) {
					found.byTokens[runIndex] &= other.byTokens[runIndex]
					found.byResults[runIndex] &= other.byResults[runIndex]
				} else {
					found.byTokens[runIndex] |= other.byTokens[runIndex]
					found.byResults[runIndex] |= other.byResults[runIndex]
				}
			}
		}
	}
}

// extendFilters completes the token filters of a run, and reports whether any grew.
func (e *journalEvaluator) extendFilters(run runLocation) (hasGrown bool, err error) {
	if e.predicate != nil {
		return e.predicate.extendFilter(run)
	}
	for index := 0; index < len(e.operands) && err == nil; index++ {
		var hasOperandGrown bool
		hasOperandGrown, err = e.operands[index].extendFilters(run)
		hasGrown = hasGrown || hasOperandGrown
	}
	return hasGrown, err
}

// selectRows returns those of rows that match.
func (e *journalEvaluator) selectRows(z *journalZone, rows rowMask) (matched rowMask, err error) {
	switch e.Operator {
	case filter.OperatorPredicate:
		return e.predicate.selectRows(z, rows)
	case filter.OperatorNot:
		matched, err = e.operands[0].selectRows(z, rows)
		return rows &^ matched, err
	case filter.OperatorOr:
		for index := 0; index < len(e.operands) && matched != rows && err == nil; index++ {
			var added rowMask
			added, err = e.operands[index].selectRows(z, rows&^matched)
			matched |= added
		}
		return matched, err
	default:
		for index := 0; index < len(e.operands) && rows != 0 && err == nil; index++ {
			rows, err = e.operands[index].selectRows(z, rows)
		}
		return rows, err
	}
}
