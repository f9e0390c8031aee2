// Package tokenindex maps token hashes to the frames of a part that may hold them.
//
// It is a Golomb-coded set of (token, frame) pairs, ordered by token and cut into pages, so that a lookup reads one
// page of about 1 KiB whatever the number of frames. docs/formats/part.md specifies the bytes.
package tokenindex

import (
	"encoding/binary"
	"math/bits"

	"github.com/zeebo/xxh3"

	"github.com/tovana/tollway/internal/segment/pacing"
	"github.com/tovana/tollway/internal/segment/radix"
)

const (
	frameBits = 20
	frameMask = 1<<frameBits - 1
	// MaxFrameCount is the number of frames that an index can distinguish.
	MaxFrameCount  = frameMask
	pairsPerPage   = 1024
	minSetSize     = 256
	pacingInterval = 1 << 14
)

// Builder collects the tokens of ascending frames. The zero value is ready.
type Builder struct {
	// pairs holds the high bits of each token above the frame index plus 1.
	pairs []uint64
	// set is a hash set of the current frame's pairs. A slot that holds another frame's pair is free.
	set        []uint64
	frameTag   uint64
	frameStart int
}

// Reset empties the builder and keeps its buffers.
func (b *Builder) Reset() {
	b.set = b.set[:min(len(b.set), minSetSize)]
	clear(b.set)
	b.pairs, b.frameTag, b.frameStart = b.pairs[:0], 0, 0
}

// AddTokens records that the frame holds each of tokens combined with salt by exclusive or.
func (b *Builder) AddTokens(frameIndex int, salt uint64, tokens []uint64) {
	if tag := uint64(frameIndex + 1); tag != b.frameTag {
		b.frameTag, b.frameStart = tag, len(b.pairs)
	}
	for 3*(len(b.pairs)-b.frameStart+len(tokens)) > len(b.set) {
		b.growSet()
	}
	b.insertPairs(salt, tokens)
}

func (b *Builder) insertPairs(salt uint64, tokens []uint64) {
	set, pairs, tag, mask := b.set, b.pairs, b.frameTag, uint64(len(b.set)-1)
	for _, token := range tokens {
		pair := (token^salt)&^frameMask | tag
		for slot := pair >> frameBits & mask; set[slot] != pair; slot = (slot + 1) & mask {
			if set[slot]&frameMask != tag {
				set[slot], pairs = pair, append(pairs, pair)
				break
			}
		}
	}
	b.pairs = pairs
}

func (b *Builder) growSet() {
	if size := max(minSetSize, 2*len(b.set)); size <= cap(b.set) {
		b.set = b.set[:size]
		clear(b.set)
	} else {
		b.set = make([]uint64, size)
	}
	current := b.pairs[b.frameStart:]
	b.pairs = b.pairs[:b.frameStart]
	b.insertPairs(0, current)
}

// AppendPages appends the pages to dst and returns their table. The probability that a lookup reports a frame
// without the token is about 2^-precision for each frame. The builder must be reset afterwards.
func (b *Builder) AppendPages(dst []byte, frameCount int, precision uint8, pacer *pacing.Pacer) ([]byte, Table) {
	table := Table{Precision: precision, FrameCount: uint64(frameCount)}
	pageCount := uint64(len(b.pairs)+pairsPerPage-1) / pairsPerPage
	if pageCount == 0 {
		return dst, table
	}
	table.SlotsPerPage = uint64(len(b.pairs))<<precision/(pageCount*table.FrameCount) + 1
	for index, pair := range b.pairs {
		b.pairs[index] = getSlot(pair, pageCount*table.SlotsPerPage)*table.FrameCount + pair&frameMask - 1
		if index%pacingInterval == 0 {
			pacer.AddWork(2 * min(pacingInterval, len(b.pairs)))
		}
	}
	pageWidth := table.SlotsPerPage * table.FrameCount
	values := radix.Sort(b.pairs, 0, bits.Len64(pageCount*pageWidth), pacer)
	tableStart := len(dst)
	for page := range pageCount {
		pageStart := len(dst)
		dst, values = appendPage(dst, values, page*pageWidth, (page+1)*pageWidth, precision)
		table.Directory = binary.LittleEndian.AppendUint32(table.Directory, uint32(len(dst)-tableStart))
		table.Directory = binary.LittleEndian.AppendUint64(table.Directory, xxh3.Hash(dst[pageStart:]))
		pacer.AddWork(4 * pairsPerPage)
	}
	return dst, table
}

// appendPage appends the Rice-coded gaps between the leading values that are in [next, end), and returns the rest.
func appendPage(dst []byte, values []uint64, next, end uint64, precision uint8) ([]byte, []uint64) {
	var pending, pendingCount uint64
	for ; len(values) > 0 && values[0] < end; values = values[1:] {
		if values[0] < next {
			continue // Two tokens of one frame share a slot.
		}
		gap := values[0] - next
		next = values[0] + 1
		for pendingCount += gap >> precision; pendingCount >= 32; pendingCount -= 32 {
			dst, pending = binary.LittleEndian.AppendUint32(dst, uint32(pending)), pending>>32
		}
		pending |= (gap&(1<<precision-1)<<1 | 1) << pendingCount
		pendingCount += uint64(precision) + 1
	}
	dst = binary.LittleEndian.AppendUint64(dst, pending)
	return dst[:len(dst)-8+int(pendingCount+7)/8], values
}
