package segment

import "math/bits"

// scanNode is the part of a section, a run or a batchSlice that a scan has not passed yet. slice is nil for a run, and
// section is nil too for a section. order is nil until the slice is opened.
type scanNode struct {
	journalZone
	// zones has the slice's candidates that are not evaluated yet.
	zones zoneMask
	// rows has the slice's rows in the scan's range, and matches the remaining matches of the current zone.
	rows    indexRange
	matches rowMask
}

// nodeHeap orders nodes by the time of their next row. At equal times a node without a match is first, since it may
// still find any key. It does not use container/heap, whose indirect calls would double the cost of a match.
type nodeHeap struct {
	isDescending bool
	// entries[:count] is the heap. The other entries name the unused nodes.
	entries []heapEntry
	count   int
	nodes   []scanNode
}

type heapEntry struct {
	// rank is the result of convertTime.
	rank      int64
	nodeIndex int
}

// convertTime maps a time to a number that rises in scan order, and back.
func (h *nodeHeap) convertTime(time int64) int64 {
	if h.isDescending {
		return ^time
	}
	return time
}

// getNextBit returns the index of the first bit of mask in scan order.
func (h *nodeHeap) getNextBit(mask uint64) int {
	if h.isDescending {
		return bits.Len64(mask) - 1
	}
	return bits.TrailingZeros64(mask)
}

// getMatchRow returns the row index of the next match of a node that has one.
func (h *nodeHeap) getMatchRow(n *scanNode) int { return n.startRow + h.getNextBit(n.matches) }

// getFirst returns the first node. It is valid until the next push.
func (h *nodeHeap) getFirst() *scanNode { return &h.nodes[h.entries[0].nodeIndex] }

// push adds a node whose rows lie in extent, and returns it.
func (h *nodeHeap) push(extent *journalExtent, run runLocation) *scanNode {
	if h.count == len(h.entries) {
		h.entries, h.nodes = append(h.entries, heapEntry{nodeIndex: h.count}), append(h.nodes, scanNode{})
	}
	entry, index := heapEntry{min(h.convertTime(extent.minTime), h.convertTime(extent.maxTime)), h.entries[h.count].nodeIndex}, h.count
	for ; index > 0 && entry.rank <= h.entries[(index-1)/2].rank; index = (index - 1) / 2 {
		h.entries[index] = h.entries[(index-1)/2]
	}
	h.entries[index], h.count = entry, h.count+1
	h.nodes[entry.nodeIndex] = scanNode{journalZone: journalZone{runLocation: run}}
	return &h.nodes[entry.nodeIndex]
}

func (h *nodeHeap) removeFirst() {
	h.count--
	h.entries[0], h.entries[h.count] = h.entries[h.count], h.entries[0]
	h.moveFirst(h.convertTime(h.entries[0].rank))
}

// moveFirst restores the order, given the time of the first node's next row.
func (h *nodeHeap) moveFirst(time int64) {
	entries, entry, index := h.entries[:h.count], heapEntry{h.convertTime(time), h.entries[0].nodeIndex}, 0
	for child := 1; child < len(entries); child = 2*index + 1 {
		if child+1 < len(entries) && h.isBefore(entries[child+1], entries[child]) {
			child++
		}
		if !h.isBefore(entries[child], entry) {
			break
		}
		entries[index], index = entries[child], child
	}
	h.entries[index] = entry
}

func (h *nodeHeap) isBefore(left, right heapEntry) bool {
	if left.rank != right.rank {
		return left.rank < right.rank
	}
	return h.breakTie(left.nodeIndex, right.nodeIndex)
}

func (h *nodeHeap) breakTie(leftIndex, rightIndex int) bool {
	left, right := &h.nodes[leftIndex], &h.nodes[rightIndex]
	if left.matches == 0 || right.matches == 0 {
		return right.matches != 0
	}
	leftRow, rightRow := h.getMatchRow(left), h.getMatchRow(right)
	order := left.order.getKey(leftRow).Compare(right.order.getKey(rightRow))
	if order == 0 {
		order = left.order.getOrigin(leftRow).position.Compare(right.order.getOrigin(rightRow).position)
	}
	return order > 0 == h.isDescending
}
