package tokenindex

import (
	"encoding/binary"
	"iter"
	"math/bits"

	"github.com/tovana/tollway/internal/row"
)

const (
	directoryEntrySize = 12
	maxPrecision       = 24
)

// Table describes the pages of one index.
type Table struct {
	Precision                uint8
	FrameCount, SlotsPerPage uint64
	// Directory holds the end offset and the hash of each page.
	Directory []byte
}

// Page locates a page relative to the first page of its table.
type Page struct {
	Start, End uint32
	Hash       uint64
}

// AppendTable appends the encoding of t, without its FrameCount.
func (t *Table) AppendTable(dst []byte) []byte {
	return row.AppendBytes(binary.AppendUvarint(append(dst, t.Precision), t.SlotsPerPage), t.Directory)
}

// ReadTable reads what AppendTable wrote. It sets reader.Failed if the table is malformed.
func ReadTable(reader *row.Reader, frameCount int) Table {
	t := Table{uint8(reader.ReadUvarint()), uint64(frameCount), reader.ReadUvarint(), reader.ReadBytes()}
	reader.Failed = reader.Failed || t.Precision > maxPrecision || len(t.Directory)%directoryEntrySize != 0 ||
		len(t.Directory) > 0 && t.SlotsPerPage == 0 || t.SlotsPerPage > pairsPerPage<<maxPrecision
	return t
}

// GetPageCount returns the number of pages. A table without pages holds no token.
func (t *Table) GetPageCount() int { return len(t.Directory) / directoryEntrySize }

// GetSize returns the total size of the pages.
func (t *Table) GetSize() int64 {
	if len(t.Directory) == 0 {
		return 0
	}
	return int64(t.GetPage(t.GetPageCount() - 1).End)
}

// GetPage returns the location of the page at pageIndex.
func (t *Table) GetPage(pageIndex int) Page {
	entry := t.Directory[pageIndex*directoryEntrySize:]
	page := Page{End: binary.LittleEndian.Uint32(entry), Hash: binary.LittleEndian.Uint64(entry[4:])}
	if pageIndex > 0 {
		page.Start = binary.LittleEndian.Uint32(t.Directory[(pageIndex-1)*directoryEntrySize:])
	}
	return page
}

func getSlot(token, slotCount uint64) uint64 {
	slot, _ := bits.Mul64(token&^frameMask, slotCount)
	return slot
}

// LocateToken returns the page of a salted token and its slot in that page. The table must have pages.
func (t *Table) LocateToken(token uint64) (page Page, slot uint64) {
	slot = getSlot(token, uint64(t.GetPageCount())*t.SlotsPerPage)
	return t.GetPage(int(slot / t.SlotsPerPage)), slot % t.SlotsPerPage
}

// VisitFrames calls visit once for each frame that the page lists in slot.
func (t *Table) VisitFrames(page []byte, slot uint64, visit func(frameIndex int)) {
	first := slot * t.FrameCount
	for value := range t.listValues(page) {
		if value >= first {
			if value-first >= t.FrameCount {
				return
			}
			visit(int(value - first))
		}
	}
}

// listValues iterates over the values of a page, in ascending order.
func (t *Table) listValues(page []byte) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		precision := uint64(t.Precision) & 63
		var value uint64
		for position := uint64(0); position < 8*uint64(len(page)); {
			word := loadWord(page[position/8:]) >> (position % 8)
			zeroCount := uint64(bits.TrailingZeros32(uint32(word)))
			value, position = value+zeroCount<<precision, position+zeroCount
			if zeroCount == 32 {
				continue
			}
			if value += word >> (zeroCount + 1) & (1<<precision - 1); !yield(value) {
				return
			}
			value, position = value+1, position+precision+1
		}
	}
}

// loadWord returns the first eight bytes of data, padded with zeros.
func loadWord(data []byte) uint64 {
	if len(data) >= 8 {
		return binary.LittleEndian.Uint64(data)
	}
	var padded [8]byte
	copy(padded[:], data)
	return binary.LittleEndian.Uint64(padded[:])
}
