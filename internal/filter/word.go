package filter

import (
	"bytes"
	"math/bits"
	"strings"
	"unicode"
	"unicode/utf8"
)

// minWordLiteralLength is the shortest caseless part of a term that is selective enough to be a prefilter.
const minWordLiteralLength = 3

// wordMatcher finds a term, ignoring case, where it neither starts nor ends inside a word. The term can contain
// punctuation, as 10.0.0.1 does.
type wordMatcher struct {
	term                     []byte
	startsInWord, endsInWord bool
	isASCII                  bool
	// hasUnicodeVariant is true if the term can match bytes that are not ASCII. K and S fold to U+212A and U+017F.
	hasUnicodeVariant bool
}

func newWordSearch(operand string) *search {
	term := []byte(operand)
	first, _ := utf8.DecodeRune(term)
	last, _ := utf8.DecodeLastRune(term)
	matcher := &wordMatcher{term: term, startsInWord: isWordRune(first), endsInWord: isWordRune(last), isASCII: isASCII(term)}
	matcher.hasUnicodeVariant = !matcher.isASCII || strings.ContainsAny(operand, "kKsS")
	s := &search{matcher: matcher, idMatcher: matcher, fragment: term, tokens: appendWordTokens(nil, term), isWord: true}
	for caseless := range bytes.FieldsFuncSeq(term, hasCase) {
		if len(caseless) >= max(minWordLiteralLength, len(s.literal)) {
			s.literal = caseless
		}
	}
	return s
}

func hasCase(character rune) bool { return unicode.SimpleFold(character) != character }

func isASCII(text []byte) bool {
	var union uint64
	for offset := 0; offset < len(text); offset += 8 {
		union |= loadChunk(text, offset)
	}
	return union&highBits == 0
}

func (m *wordMatcher) matchesText(text []byte) bool {
	if m.hasUnicodeVariant && !isASCII(text) {
		return m.matchesUnicode(text)
	}
	return m.isASCII && m.matchesASCII(text)
}

// matchesASCII tests the first and last byte of the term at eight offsets at a time, and verifies the candidates.
func (m *wordMatcher) matchesASCII(text []byte) bool {
	lastIndex := len(m.term) - 1
	first, last := lowBits*uint64(m.term[0]), lowBits*uint64(m.term[lastIndex])
	for offset := 0; offset+lastIndex < len(text); offset += 8 {
		difference := (loadChunk(text, offset) ^ first | (loadChunk(text, offset+lastIndex) ^ last)) &^ caseBits
		for candidates := (difference - lowBits) &^ difference & highBits; candidates != 0; candidates &= candidates - 1 {
			if start := offset + bits.TrailingZeros64(candidates)/8; start < len(text) && m.matchesAt(text, start) {
				return true
			}
		}
	}
	return false
}

func (m *wordMatcher) matchesUnicode(text []byte) bool {
	for start := range text {
		if utf8.RuneStart(text[start]) && m.matchesAt(text, start) {
			return true
		}
	}
	return false
}

func (m *wordMatcher) matchesAt(text []byte, start int) bool {
	if previous, _ := utf8.DecodeLastRune(text[:start]); m.startsInWord && isWordRune(previous) {
		return false
	}
	text = text[start:]
	for term := m.term; len(term) > 0; {
		expected, expectedSize := utf8.DecodeRune(term)
		actual, size := utf8.DecodeRune(text)
		if (actual != expected || size != expectedSize) && !areCaseVariants(actual, expected) {
			return false
		}
		term, text = term[expectedSize:], text[size:]
	}
	next, _ := utf8.DecodeRune(text)
	return !m.endsInWord || !isWordRune(next)
}

func areCaseVariants(first, second rune) bool {
	if first|second < utf8.RuneSelf {
		return first^second == 0x20 && uint32(first|0x20-'a') < 26
	}
	return isWordRune(first) && isWordRune(second) && foldRune(first) == foldRune(second)
}
