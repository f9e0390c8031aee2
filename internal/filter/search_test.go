package filter

import (
	"bytes"
	"testing"
)

func TestFindFragmentAtEveryOffset(t *testing.T) {
	for _, fragment := range []string{"q", "Qz", "qUiz", "q-z", "a fragment that is longer than one vector step"} {
		for length := len(fragment); length < 4*minVectorSearchLength; length++ {
			// The spare capacity ends an occurrence that starts in the text, which a search must not read.
			text := bytes.Repeat([]byte{'.'}, length+1)
			copy(text[length+1-len(fragment):], fragment)
			if actual := FindFragment(text[:length], []byte(fragment)); actual != -1 {
				t.Fatalf("found %q at offset %d of %q, expected -1", fragment, actual, text[:length])
			}
			for expected := range length - len(fragment) + 1 {
				text = bytes.Repeat([]byte{'.'}, length)
				copy(text[expected:], bytes.ToUpper([]byte(fragment)))
				if actual := FindFragment(text, []byte(fragment)); actual != expected {
					t.Fatalf("found %q at offset %d of %q, expected %d", fragment, actual, text, expected)
				}
			}
		}
	}
}
