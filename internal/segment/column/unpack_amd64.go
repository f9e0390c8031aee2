package column

import (
	"math"

	"golang.org/x/sys/cpu"
)

// unpackPlan tells how to extract eight residuals of one width, which take width bytes. Each pair comes from the 16
// bytes at its offset.
type unpackPlan struct {
	byteIndexes [8][8]byte
	shifts      [8]uint64
	pairOffsets [4]uint64
	mask, width uint64
}

var unpackPlans = func() (plans [minLoadedBits + 1]unpackPlan) {
	for width := range uint64(len(plans)) {
		plan := &plans[width]
		plan.mask, plan.width = 1<<width-1, width
		for index := range uint64(8) {
			plan.pairOffsets[index/2], plan.shifts[index] = index&^1*width/8, index*width%8
			for byteIndex := range uint64(8) {
				plan.byteIndexes[index][byteIndex] = byte(index*width/8 - plan.pairOffsets[index/2] + byteIndex)
			}
		}
	}
	return plans
}()

// unpackWithVectors sets the leading numbers of group, and returns their count, which is a multiple of 8.
func (p *packedStream) unpackWithVectors(group *packedGroup, numbers []uint64) int {
	count := len(numbers) &^ 7
	if !cpu.X86.HasAVX2 || count == 0 || group.width > minLoadedBits || p.divisor > math.MaxUint32 {
		return 0
	}
	unpackAVX2(numbers[:count], p.bits[group.start/8:][:count/8*int(group.width)+bitMargin], &unpackPlans[group.width], group.base, p.divisor)
	return count
}

//go:noescape
func unpackAVX2(numbers []uint64, stored []byte, plan *unpackPlan, base, divisor uint64)
