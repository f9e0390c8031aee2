package filter

import (
	"regexp"
	"regexp/syntax"
	"slices"
	"sync"
	"unicode/utf8"
)

// regexMatcher runs a regular expression on the text that contains its required literal.
type regexMatcher struct {
	literal substring
	regex   *regexp.Regexp
	getDFA  func() *dfa // built on first use, because a coordinator parses queries that it does not run
}

func newRegexMatcher(pattern string, literal []byte) (*regexMatcher, error) {
	regex, err := regexp.Compile(pattern)
	return &regexMatcher{literal, regex, sync.OnceValue(func() *dfa { return buildDFA(pattern) })}, err
}

func (m *regexMatcher) matchesText(text []byte) bool {
	if !m.literal.matchesText(text) {
		return false
	}
	if state := m.getDFA().runText(text); state != stateUnknown {
		return state == stateMatch
	}
	return m.regex.Match(text)
}

func newRegexSearch(pattern string, tree *syntax.Regexp) (s *search, err error) {
	s = &search{}
	s.requireLiterals(tree, false, false)
	s.selectFragments()
	if s.matcher, err = newRegexMatcher(pattern, s.literal); err != nil {
		return nil, err
	}
	s.idMatcher, err = newRegexMatcher("(?i)"+pattern, nil)
	return s, err
}

// requireLiterals records the literals and whole words that every match of node contains. The flags tell whether the
// match starts and ends at a word boundary.
func (s *search) requireLiterals(node *syntax.Regexp, startsAtBoundary, endsAtBoundary bool) {
	switch node.Op {
	case syntax.OpCapture:
		s.requireLiterals(node.Sub[0], startsAtBoundary, endsAtBoundary)
	case syntax.OpPlus, syntax.OpRepeat:
		if node.Op == syntax.OpPlus || node.Min > 0 {
			s.requireLiterals(node.Sub[0], false, false)
		}
	case syntax.OpConcat:
		last := len(node.Sub) - 1
		for index, child := range node.Sub {
			s.requireLiterals(child,
				index == 0 && startsAtBoundary || index > 0 && isAnchor(node.Sub[index-1]),
				index == last && endsAtBoundary || index < last && isAnchor(node.Sub[index+1]))
		}
	case syntax.OpLiteral:
		literal, ignoresCase := []byte(string(node.Rune)), node.Flags&syntax.FoldCase != 0
		// U+FFFD also matches an invalid byte, and outside ASCII a letter can fold to a non-letter.
		if slices.Contains(node.Rune, utf8.RuneError) || ignoresCase && !isASCII(literal) {
			return
		}
		s.tokens = appendWholeWordTokens(s.tokens, literal, startsAtBoundary, endsAtBoundary)
		if len(literal) > len(s.fragment) {
			s.fragment = literal
		}
		if ignoresCase {
			s.otherFragments = slices.AppendSeq(s.otherFragments, splitASCIIFolded(literal))
		} else if s.otherFragments = append(s.otherFragments, literal); len(literal) > len(s.literal) {
			s.literal = literal
		}
	default:
	}
}

// isAnchor reports whether node matches only at an end of a line. \b does not count: it knows only ASCII words.
func isAnchor(node *syntax.Regexp) bool {
	return slices.Contains([]syntax.Op{syntax.OpBeginText, syntax.OpBeginLine, syntax.OpEndText, syntax.OpEndLine}, node.Op)
}

// estimateProgramSize returns about the number of instructions that node compiles to, without expanding repeats.
func estimateProgramSize(node *syntax.Regexp) int {
	size := 1
	if node.Op == syntax.OpLiteral {
		size = len(node.Rune)
	}
	for _, child := range node.Sub {
		size += estimateProgramSize(child)
	}
	if node.Op == syntax.OpRepeat {
		size *= max(node.Min, node.Max, 1)
	}
	return size
}
