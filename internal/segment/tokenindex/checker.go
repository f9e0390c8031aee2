package tokenindex

import "math/bits"

const (
	minSetBits = 12
	// maxSlotCount leaves room for a frame index below a slot.
	maxSlotCount = 1 << (64 - frameBits)
	multiplier   = 0x9e3779b97f4a7c15
)

// Checker checks that the pages of a table list exactly the tokens of frames. It compares order-independent digests
// of the distinct (slot, frame) pairs, so it needs no sort, and memory for one frame only. The zero value needs a Reset.
type Checker struct {
	table     Table
	slotCount uint64
	// digest is the sum of hashPair over the pairs of the tokens, less that over the pairs of the pages.
	digest uint64
	// set is an open-addressing set of the current frame's pairs. An element of another frame is an empty one.
	set        []uint64
	frameIndex int
	pairCount  int
}

// Reset starts the check of table.
func (c *Checker) Reset(table Table) {
	clear(c.set)
	*c = Checker{table: table, slotCount: uint64(table.GetPageCount()) * table.SlotsPerPage, set: c.set}
}

func hashPair(pair uint64) uint64 {
	high, low := bits.Mul64(pair, multiplier)
	high, low = bits.Mul64(high^low, multiplier)
	return high ^ low
}

// AddTokens is like Builder.AddTokens. frameIndex must not decrease between calls.
func (c *Checker) AddTokens(frameIndex int, salt uint64, tokens []uint64) {
	if frameIndex != c.frameIndex {
		c.frameIndex, c.pairCount = frameIndex, 0
	}
	if needed := 2 * (c.pairCount + len(tokens)); needed > len(c.set) {
		c.growSet(needed)
	}
	for _, token := range tokens {
		if pair := getSlot(token^salt, c.slotCount)<<frameBits | uint64(frameIndex+1); c.insertPair(pair) {
			c.digest += hashPair(pair)
			c.pairCount++
		}
	}
}

// insertPair reports whether pair is new.
func (c *Checker) insertPair(pair uint64) bool {
	for index := pair * multiplier >> 32; ; index++ {
		element := &c.set[index&uint64(len(c.set)-1)]
		if *element == pair {
			return false
		}
		if (*element^pair)&frameMask != 0 {
			*element = pair
			return true
		}
	}
}

func (c *Checker) growSet(length int) {
	old := c.set
	c.set = make([]uint64, 1<<max(minSetBits, bits.Len(uint(length))))
	for _, pair := range old {
		if pair&frameMask == uint64(c.frameIndex+1) {
			c.insertPair(pair)
		}
	}
}

// AddPage takes the page at pageIndex into account. It reports whether every value is within the page's slots.
func (c *Checker) AddPage(pageIndex int, page []byte) bool {
	firstSlot, frameCount := uint64(pageIndex)*c.table.SlotsPerPage, c.table.FrameCount
	for value := range c.table.listValues(page) {
		slot := value / frameCount
		if slot >= c.table.SlotsPerPage {
			return false
		}
		c.digest -= hashPair((firstSlot+slot)<<frameBits | (value%frameCount + 1))
	}
	return true
}

// IsMatch reports whether the pages and the tokens that were added agree.
func (c *Checker) IsMatch() bool { return c.digest == 0 && c.slotCount <= maxSlotCount }
