package filter

import (
	"encoding/binary"
	"math"
	"math/bits"
	"unicode"
	"unicode/utf8"

	"github.com/zeebo/xxh3"

	"github.com/tovana/tollway/internal/row"
)

// Constants for treating a uint64 as eight bytes.
const (
	lowBits  = 0x0101010101010101
	highBits = 0x8080808080808080
	caseBits = 0x2020202020202020
)

// Hash parameters. They are part of the stored format; see docs/formats/tokens.md.
const (
	wordSeed      = 0xa0761d6478bd642f
	magnitudeSeed = 0xe7037ed1a0b428db
	floatSeed     = 0x8ebc6af09c88c6e3
	multiplier    = 0x9e3779b97f4a7c15
)

// AppendTokens appends the hashes that block filters store for the value: one per word of text, one per number or ID,
// and those of the elements of an array or map. Tokens can repeat.
func AppendTokens(dst []uint64, value row.Value) []uint64 {
	switch value.Kind {
	case row.KindString, row.KindBytes:
		return appendWordTokens(dst, value.Data)
	case row.KindID:
		return append(dst, hashID(value.Data))
	case row.KindInt:
		return append(dst, hashMagnitude(newInteger(value.Int()).getMagnitude()))
	case row.KindUint:
		return append(dst, hashMagnitude(value.Uint()))
	case row.KindFloat:
		return append(dst, hashFloat(value.Float()))
	case row.KindArray, row.KindMap:
		return appendElementTokens(dst, value)
	default:
		return dst
	}
}

func appendElementTokens(dst []uint64, container row.Value) []uint64 {
	for element := range container.Elements() {
		dst = AppendTokens(dst, element)
	}
	return dst
}

func mixBits(state uint64) uint64 {
	high, low := bits.Mul64(state, multiplier)
	return high ^ low
}

func finishHash(state uint64) uint64 { return mixBits(mixBits(state)) }

func hashID(id []byte) uint64 { return xxh3.Hash(id) }

// hashMagnitude hashes an integer without its sign, because the word 5 is also in -5.
func hashMagnitude(magnitude uint64) uint64 { return finishHash(magnitudeSeed ^ magnitude) }

func hashFloat(value float64) uint64 {
	if value == 0 || math.IsNaN(value) { // These have several bit patterns that compare as equal.
		return finishHash(floatSeed)
	}
	return finishHash(floatSeed ^ math.Float64bits(value))
}

func isWordRune(character rune) bool {
	if character < utf8.RuneSelf {
		return uint32(character|0x20-'a') < 26 || uint32(character-'0') < 10 || character == '_'
	}
	return unicode.IsLetter(character) || unicode.IsDigit(character)
}

// foldRune returns the least rune that equals a word rune under Unicode simple case folding.
func foldRune(character rune) rune {
	least := character
	for other := unicode.SimpleFold(character); other != character; other = unicode.SimpleFold(other) {
		least = min(least, other)
	}
	return least
}

// findWordBytes sets the high bit of each byte of chunk that is an ASCII letter, digit or underscore.
func findWordBytes(chunk uint64) uint64 {
	ascii := chunk &^ highBits
	letters := (ascii | caseBits + lowBits*(0x80-'a')) &^ (ascii | caseBits + lowBits*(0x7F-'z'))
	digits := (ascii + lowBits*(0x80-'0')) &^ (ascii + lowBits*(0x7F-'9'))
	notUnderscores := ascii ^ lowBits*'_' + lowBits*0x7F
	return (letters | digits | ^notUnderscores) &^ chunk & highBits
}

// loadChunk returns the eight bytes of text at offset, padded with zeros past the end.
func loadChunk(text []byte, offset int) uint64 {
	if offset+8 <= len(text) {
		return binary.LittleEndian.Uint64(text[offset:])
	}
	var chunk uint64
	for index := len(text) - 1; index >= offset; index-- {
		chunk = chunk<<8 | uint64(text[index])
	}
	return chunk
}

// appendWordTokens appends the hash of each word of text. It reads ASCII eight bytes at a time.
func appendWordTokens(dst []uint64, text []byte) []uint64 {
	start, state := 0, uint64(wordSeed)
	for offset := 0; offset <= len(text); {
		chunk := loadChunk(text, offset)
		bitCount := bits.TrailingZeros64(findWordBytes(chunk)^highBits) &^ 7
		if bitCount == 64 {
			state, offset = mixBits(state^(chunk|caseBits)), offset+8
			continue
		}
		offset += bitCount / 8
		if chunk>>bitCount&utf8.RuneSelf != 0 {
			dst, offset = appendUnicodeWordToken(dst, text, start)
		} else {
			if offset > start {
				dst = append(dst, finishHash(state^(chunk|caseBits)&(1<<bitCount-1)))
			}
			offset++
		}
		start, state = offset, wordSeed
	}
	return dst
}

// appendUnicodeWordToken appends the hash of the word at text[start:], if any, and returns the offset after the
// separator that follows. A word that folds to ASCII gets the same hash as in appendWordTokens.
func appendUnicodeWordToken(dst []uint64, text []byte, start int) ([]uint64, int) {
	state, bitCount := uint64(wordSeed), 0
	for offset := start; ; {
		character, size := utf8.DecodeRune(text[offset:])
		if !isWordRune(character) {
			if offset > start {
				dst = append(dst, finishHash(state))
			}
			return dst, offset + size
		}
		if character >= utf8.RuneSelf {
			character = foldRune(character)
		}
		if character < utf8.RuneSelf {
			character |= 0x20
		}
		var encoded [utf8.UTFMax]byte
		for _, encodedByte := range utf8.AppendRune(encoded[:0], character) {
			state ^= uint64(encodedByte) << bitCount
			if bitCount += 8; bitCount == 64 {
				state, bitCount = mixBits(state), 0
			}
		}
		offset += size
	}
}
