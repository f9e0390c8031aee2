package column

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestMarkDelimiters(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for length := range 200 {
		data, limit := make([]byte, length+decodeMargin), byte(length%2)
		for index := range data {
			data[index] = []byte{0, 1, 2, 0x7F, 0x80, 0x81, 0xFF}[random.IntN(7)]
		}
		marks := markDelimiters(bytes.Repeat([]byte{0xFF}, 64), data[:length], limit)
		for index := range 8 * len(marks) {
			if actual, expected := marks[index/8]>>(index%8)&1 == 1, index < length && data[index] <= limit; actual != expected {
				t.Fatalf("bit %d for %x is %t, expected %t", index, data[:length], actual, expected)
			}
		}
		portable := make([]byte, length/8)
		if markChunksPortably(portable, data[:length], limit); !bytes.HasPrefix(marks, portable) {
			t.Fatalf("portable marks are %x, expected a prefix of %x", portable, marks)
		}
	}
}
