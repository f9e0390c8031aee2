package segment

import (
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/tovana/tollway/internal/filter"
	"github.com/tovana/tollway/internal/row"
)

// MaxFilterFields bounds the fields that have token filters in one section of a JournalIndex.
const MaxFilterFields = 16

const (
	// bitsPerProbe and wordProbeCount give 1 false positive in 400 for the zone with the most tokens. A lookup tests every
	// zone of a journal and can decode a batch for each hit, so IDs get idProbeCount, for 1 in 170,000.
	bitsPerProbe   = 4
	wordProbeCount = 4
	idProbeCount   = 8
	// recentTokenCount is the size of the direct-mapped table that drops repeated tokens of a zone.
	recentTokenCount = 2048
	// zoneFilterOverhead is the memory of a zoneFilter besides its masks.
	zoneFilterOverhead = 128
)

// probeMultipliers derive independent positions from one token. They are odd and constant.
var probeMultipliers = [idProbeCount]uint64{
	0x9e3779b97f4a7c15, 0xbf58476d1ce4e5b9, 0x94d049bb133111eb, 0xd6e8feb86659fd93,
	0xa0761d6478bd642f, 0xe7037ed1a0b428db, 0x8ebc6af09c88c6e3, 0x589965cc75374cc3,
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

// requiredTokens holds the results of GetRequiredTokens of a predicate for the kinds that it has met.
type requiredTokens [row.KindMap + 1]struct {
	tokens            []uint64
	canMatch, isKnown bool
}

// zoneFilter is a bit-sliced Bloom filter of the tokens of one field in one run, in own and shared records: bit z of all
// masks is the filter of zone z, so one lookup tests every zone.
type zoneFilter struct {
	masks      []zoneMask
	probeCount int32
	// kindBits has the bit of each kind that occurs, and kinds the zones in which it does.
	kindBits uint32
	kinds    [row.KindMap + 1]zoneMask
}

func (f *zoneFilter) getMask(token uint64, probe int32) *zoneMask {
	index, _ := bits.Mul64(token*probeMultipliers[probe], uint64(len(f.masks)))
	return &f.masks[index]
}

// findZones returns the zones in which a value of the field may match predicate.
func (f *zoneFilter) findZones(predicate *filter.Predicate, required *requiredTokens) (found zoneMask) {
	for kindBits := f.kindBits; kindBits != 0; kindBits &= kindBits - 1 {
		kind := bits.TrailingZeros32(kindBits)
		r, zones := &required[kind], f.kinds[kind]
		if !r.isKnown {
			r.tokens, r.canMatch = predicate.GetRequiredTokens(row.Kind(kind))
			r.tokens, r.isKnown = r.tokens[:min(len(r.tokens), maxProbedTokens)], true
		}
		if !r.canMatch {
			continue
		}
		for _, token := range r.tokens {
			// Four probes at a time let their cache misses overlap, and make the end of the loop predictable.
			for probe := int32(0); probe < f.probeCount && zones != 0; probe += 4 {
				zones &= *f.getMask(token, probe) & *f.getMask(token, probe+1) & *f.getMask(token, probe+2) & *f.getMask(token, probe+3)
			}
		}
		found |= zones
	}
	return found
}

// sectionFilters holds the token filters of a section. It is safe for concurrent use.
type sectionFilters struct {
	mutex  sync.Mutex
	fields []*fieldFilters
}

// fieldFilters holds a filter for each run whose bit is set in builtRuns.
type fieldFilters struct {
	field                  filter.Field
	startedRuns, builtRuns atomic.Uint32
	runs                   [runsPerSection + 1]zoneFilter
}

// getField returns the filters of field, or nil if the section has too many fields.
func (s *sectionFilters) getField(field filter.Field) *fieldFilters {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, filters := range s.fields {
		if filters.field == field {
			return filters
		}
	}
	if len(s.fields) == MaxFilterFields {
		return nil
	}
	s.fields = append(s.fields, &fieldFilters{field: field})
	return s.fields[len(s.fields)-1]
}

// buildFilter adds the filter of a run to filters, and reports whether it did. It does not if filters is nil, the run
// still grows, or another caller has started to.
func (l *journalLoader) buildFilter(section *journalSection, runIndex int, filters *fieldFilters) (bool, error) {
	runBit := uint32(1) << runIndex
	if filters == nil || runIndex >= section.countFinalRuns() || filters.startedRuns.Load()&runBit != 0 || filters.startedRuns.Or(runBit)&runBit != 0 {
		return false, nil
	}
	builder := filterBuilderPool.Get().(*filterBuilder)
	defer filterBuilderPool.Put(builder)
	builder.reset(filters.field)
	for _, slice := range section.getRun(runIndex).slices {
		if err := builder.addSlice(l, &slice); err != nil {
			filters.startedRuns.And(^runBit)
			return false, err
		}
	}
	filters.runs[runIndex] = builder.finish()
	filters.builtRuns.Or(runBit)
	l.index.derivedSize.Add(int64(zoneFilterOverhead + 8*len(filters.runs[runIndex].masks)))
	return true, nil
}

// filterBuilder collects the tokens of a run zone by zone, because their number determines the size of the filter.
type filterBuilder struct {
	filter zoneFilter
	field  fieldReader
	// tokens holds those of each zone up to its element of zoneEnds.
	tokens   []uint64
	zoneEnds []int
	recent   [recentTokenCount]uint64
}

var filterBuilderPool = sync.Pool{New: func() any { return new(filterBuilder) }}

func (b *filterBuilder) reset(field filter.Field) {
	b.filter, b.tokens, b.zoneEnds = zoneFilter{}, b.tokens[:0], b.zoneEnds[:0]
	b.field.setField(field)
	clear(b.recent[:])
}

func (b *filterBuilder) addSlice(loader *journalLoader, slice *batchSlice) error {
	order, err := loader.loadOrder(slice.batch)
	if err != nil {
		return err
	}
	body, err := b.field.openBatch(loader, slice.batch, order)
	if err != nil {
		return err
	}
	for start := slice.startRow; start < slice.endRow; start += zoneRows {
		rows, firstToken := order.rows[start:min(start+zoneRows, slice.endRow)], len(b.tokens)
		for index := range rows {
			r := &rows[index]
			if index == 0 || r.originCode != rows[index-1].originCode {
				shared := &order.shared[order.origins[r.originCode].sharedCode]
				b.addRecord(b.field.getPositions(shared.shapeCode), shared.values)
			}
			if body == nil {
				continue
			}
			if positions := b.field.getPositions(r.shapeCode); len(positions) > 0 {
				b.addRecord(positions, r.getValues(body))
			}
		}
		loader.pacer.AddWork(10*len(rows) + 15*(len(b.tokens)-firstToken))
		b.finishZone(firstToken)
	}
	return nil
}

func (b *filterBuilder) addRecord(positions []fieldPosition, values []byte) {
	for _, position := range positions {
		var value row.Value
		value, values = position.cutValue(values)
		b.filter.kinds[value.Kind] |= 1 << len(b.zoneEnds)
		b.filter.kindBits |= 1 << value.Kind
		b.tokens = filter.AppendTokens(b.tokens, value)
	}
}

// finishZone drops the repeated tokens of the zone, which start at firstToken.
func (b *filterBuilder) finishZone(firstToken int) {
	tokens, keptCount, zoneTag := b.tokens, firstToken, uint64(len(b.zoneEnds)+1)
	for _, token := range tokens[firstToken:] {
		// The slot implies the low bits of the token, so the tag has the zone there. No tag is 0.
		slot, tag := &b.recent[token%recentTokenCount], token&^(recentTokenCount-1)|zoneTag
		if tokens[keptCount] = token; *slot != tag {
			keptCount++
		}
		*slot = tag
	}
	b.tokens, b.zoneEnds = tokens[:keptCount], append(b.zoneEnds, keptCount)
}

func (b *filterBuilder) finish() zoneFilter {
	f, start, maxCount := b.filter, 0, 1
	for _, end := range b.zoneEnds {
		maxCount, start = max(maxCount, end-start), end
	}
	if f.probeCount = wordProbeCount; f.kinds[row.KindID] != 0 {
		f.probeCount = idProbeCount
	}
	// One zone with very many tokens must not enlarge the filters of all.
	f.masks, start = make([]zoneMask, bitsPerProbe*int(f.probeCount)*min(maxCount, 64+4*len(b.tokens)/len(b.zoneEnds))), 0
	for zone, end := range b.zoneEnds {
		for _, token := range b.tokens[start:end] {
			for probe := range f.probeCount {
				*f.getMask(token, probe) |= 1 << zone
			}
		}
		start = end
	}
	return f
}
