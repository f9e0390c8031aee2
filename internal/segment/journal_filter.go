package segment

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/tovana/tollway/internal/filter"
	"github.com/tovana/tollway/internal/row"
)

// MaxFilterFields bounds the fields that have a token filter in one run of a JournalIndex.
const MaxFilterFields = 16

const (
	// zoneCount is the number of equal row ranges, in append order, that the filters of a run tell apart.
	zoneCount = 32
	allZones  = zoneMask(1<<zoneCount - 1)
	// bitsPerProbe and wordProbeCount give 1 false positive in 400 for the zone with the most tokens. A lookup tests every
	// zone of a journal and decodes a batch for each hit, so IDs get idProbeCount, for 1 in 170,000.
	bitsPerProbe   = 4
	wordProbeCount = 4
	idProbeCount   = 8
	// recentTokenCount is the size of the direct-mapped table that drops repeated tokens of a zone.
	recentTokenCount = 2048
)

// probeMultipliers derive independent positions from one token. They are odd and constant.
var probeMultipliers = [idProbeCount]uint64{
	0x9e3779b97f4a7c15, 0xbf58476d1ce4e5b9, 0x94d049bb133111eb, 0xd6e8feb86659fd93,
	0xa0761d6478bd642f, 0xe7037ed1a0b428db, 0x8ebc6af09c88c6e3, 0x589965cc75374cc3,
}

// zoneMask has one bit per zone of a run.
type zoneMask uint32

func (e *runExtent) getZoneRows() uint32 { return (e.rowCount + zoneCount - 1) / zoneCount }

// zoneFilter is a bit-sliced Bloom filter of the tokens of one field, in own and shared records: bit z of all masks is
// the filter of zone z, so one lookup tests every zone.
type zoneFilter struct {
	field filter.Field
	// kinds has the zones that hold a value of each kind.
	kinds      [row.KindMap + 1]zoneMask
	masks      []zoneMask
	probeCount int
}

func (f *zoneFilter) getMask(token uint64, probe int) *zoneMask {
	index, _ := bits.Mul64(token*probeMultipliers[probe], uint64(len(f.masks)))
	return &f.masks[index]
}

// findZones returns the zones in which a value of the field may match.
func (f *zoneFilter) findZones(predicate *filter.Predicate) (found zoneMask) {
	for kind, zones := range f.kinds {
		if zones == 0 {
			continue
		}
		if tokens, canMatch := predicate.GetRequiredTokens(row.Kind(kind)); canMatch {
			for _, token := range tokens[:min(len(tokens), maxProbedTokens)] {
				for probe := 0; probe < f.probeCount && zones != 0; probe++ {
					zones &= *f.getMask(token, probe)
				}
			}
			found |= zones
		}
	}
	return found
}

func (r *journalRun) getFilters() []zoneFilter {
	if filters := r.filters.Load(); filters != nil {
		return *filters
	}
	return nil
}

func (r *journalRun) getFilter(field filter.Field) *zoneFilter {
	filters := r.getFilters()
	for index := range filters {
		if filters[index].field == field {
			return &filters[index]
		}
	}
	return nil
}

// loadFilter returns a run's filter of field, which it builds on first use. The result is nil if the run is not final
// or has too many filters.
func (l *journalLoader) loadFilter(run *journalRun, field filter.Field) (*zoneFilter, error) {
	if f := run.getFilter(field); f != nil || !run.isFinal() || len(run.getFilters()) >= MaxFilterFields {
		return f, nil
	}
	batches, err := l.loadRun(run)
	if err != nil {
		return nil, err
	}
	builder := filterBuilderPool.Get().(*filterBuilder)
	defer filterBuilderPool.Put(builder)
	builder.reset(run, field)
	for index, slice := range run.slices {
		// Another caller can have built the filter while this one yielded.
		if f := run.getFilter(field); f != nil {
			return f, nil
		}
		builder.addRows(batches[index], slice, l)
	}
	built := builder.finish()
	run.filterMutex.Lock()
	defer run.filterMutex.Unlock()
	if run.getFilter(field) == nil {
		run.filters.Store(new(append(slices.Clip(run.getFilters()), *built)))
	}
	return built, nil
}

// filterBuilder collects the tokens of a run zone by zone, because their number determines the size of the filter.
type filterBuilder struct {
	filter             *zoneFilter
	zoneRows, rowCount uint32
	// tokens holds those of each zone up to its element of zoneEnds.
	tokens   []uint64
	zoneEnds [zoneCount]int
	recent   [recentTokenCount]uint64
	bindings shapeBindings
}

var filterBuilderPool = sync.Pool{New: func() any { return new(filterBuilder) }}

func (b *filterBuilder) reset(run *journalRun, field filter.Field) {
	b.filter, b.zoneRows, b.rowCount, b.tokens = &zoneFilter{field: field}, run.getZoneRows(), 0, b.tokens[:0]
	clear(b.zoneEnds[:])
	clear(b.recent[:])
}

func (b *filterBuilder) addRows(batch *batchRows, slice batchSlice, loader *journalLoader) {
	b.bindings.reset(b.filter.field, batch.shapes)
	for start := slice.startRow; start < slice.endRow; {
		zone, firstToken := b.rowCount/b.zoneRows, len(b.tokens)
		end := min(slice.endRow, start+(zone+1)*b.zoneRows-b.rowCount)
		for rowIndex := start; rowIndex < end; rowIndex++ {
			r := &batch.rows[rowIndex]
			if rowIndex == start || r.originCode != batch.rows[rowIndex-1].originCode {
				shared := batch.shared[batch.origins[r.originCode].sharedCode]
				b.addRecord(zone, shared.shapeCode, shared.values)
			}
			b.addRecord(zone, r.shapeCode, batch.getValues(rowIndex))
		}
		loader.pacer.AddWork(20*int(end-start) + 15*(len(b.tokens)-firstToken))
		b.dropRepeatedTokens(zone, firstToken)
		b.rowCount, b.zoneEnds[zone], start = b.rowCount+end-start, len(b.tokens), end
	}
	b.bindings.shapes = nil
}

func (b *filterBuilder) addRecord(zone, shapeCode uint32, values []byte) {
	for _, position := range b.bindings.getPositions(shapeCode) {
		var value row.Value
		value, values = position.cutValue(values)
		b.filter.kinds[value.Kind] |= 1 << zone
		b.tokens = filter.AppendTokens(b.tokens, value)
	}
}

func (b *filterBuilder) dropRepeatedTokens(zone uint32, firstToken int) {
	keptCount := firstToken
	for _, token := range b.tokens[firstToken:] {
		// The slot implies the low bits of the token, so the tag has the zone there. No tag is 0.
		slot, tag := &b.recent[token%recentTokenCount], token&^(recentTokenCount-1)|uint64(zone+1)
		if b.tokens[keptCount] = token; *slot != tag {
			keptCount++
		}
		*slot = tag
	}
	b.tokens = b.tokens[:keptCount]
}

func (b *filterBuilder) finish() *zoneFilter {
	var zoneTokens [zoneCount][]uint64
	start, maxCount := 0, 1
	for zone, end := range b.zoneEnds {
		if end > start {
			zoneTokens[zone], maxCount, start = b.tokens[start:end], max(maxCount, end-start), end
		}
	}
	f := b.filter
	if f.probeCount = wordProbeCount; f.kinds[row.KindID] != 0 {
		f.probeCount = idProbeCount
	}
	// One zone with very many tokens must not enlarge the filters of all.
	f.masks, b.filter = make([]zoneMask, bitsPerProbe*f.probeCount*min(maxCount, 64+4*len(b.tokens)/zoneCount)), nil
	for zone, tokens := range zoneTokens {
		for _, token := range tokens {
			for probe := range f.probeCount {
				*f.getMask(token, probe) |= 1 << zone
			}
		}
	}
	return f
}
