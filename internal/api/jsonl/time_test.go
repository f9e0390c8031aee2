package jsonl

import "testing"

func TestOffsetWithoutAColon(t *testing.T) {
	for text, expected := range map[string]int64{"1970-01-01T02:30:00.5+0230": 5e8, "1970-01-01T00:00:00-0100": 3600e9} {
		if actual, err := ParseBound([]byte(text)); err != nil || actual != expected {
			t.Errorf("%s is %d with error %v, expected %d", text, actual, err, expected)
		}
	}
}
