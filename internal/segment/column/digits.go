package column

import (
	"encoding/binary"
	"math/bits"
)

// spreadDecimal returns the eight decimal digits of a number below 1e8 as byte values, the first in the lowest byte.
func spreadDecimal(number uint64) uint64 {
	halves := number/1e4 | number%1e4<<32
	hundreds := halves * 10486 >> 20 & 0x0000007F0000007F
	pairs := (halves-100*hundreds)<<16 | hundreds
	tens := pairs * 103 >> 10 & 0x000F000F000F000F
	return (pairs-10*tens)<<8 | tens
}

// putDigits writes a result of spreadDecimal without its leading zeros, and returns the length.
func putDigits(dst *[maxNumberDigits]byte, digits uint64) int {
	zeroCount := bits.TrailingZeros64(digits|1<<56) / 8
	binary.LittleEndian.PutUint64(dst[:], (digits+lowBits*'0')>>(8*zeroCount&63))
	return 8 - zeroCount
}

// formatHexDigits returns the eight hexadecimal digits of a 32-bit number, the first in the highest byte.
func formatHexDigits(number uint64) uint64 {
	number = (number | number<<16) & 0x0000FFFF0000FFFF
	number = (number | number<<8) & 0x00FF00FF00FF00FF
	number = (number | number<<4) & (lowBits * 0x0F)
	return number + lowBits*'0' + (number+lowBits*6)>>4&lowBits*('a'-'0'-10)
}
