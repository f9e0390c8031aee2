package column

import (
	"math/rand/v2"
	"testing"
)

// A divisor above 32 bits selects the portable loops on every processor.
func TestUnpackGroupAgreesWithGetNumber(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for width := range uint32(65) {
		for _, divisor := range []uint64{1, 1<<32 - 1, 1<<32 + 1} {
			for _, count := range []uint32{1, 8, 21, groupSize} {
				p := packedStream{[]packedGroup{{random.Uint64(), 0, width}}, divisor, make(bitString, (count*width+7)/8+bitMargin)}
				_, _ = random.Read(p.bits)
				numbers := make([]uint64, count)
				p.unpackGroup(0, numbers)
				for index, actual := range numbers {
					if expected := p.getNumber(uint32(index)); actual != expected {
						t.Fatalf("number %d of %d with width %d and divisor %d is %d, expected %d", index, count, width, divisor, actual, expected)
					}
				}
			}
		}
	}
}
