package cli

import (
	"testing"
	"time"
)

func TestTimeFlagAcceptsOnlyTimesThatReachTheServer(t *testing.T) {
	for text, expected := range map[string]time.Time{
		"2027-01-07": time.Date(2027, 1, 7, 0, 0, 0, 0, time.UTC), "0": time.Unix(0, 0), "0001-01-01": {}, "1799412062": {},
	} {
		var parsed timeFlag
		if err := parsed.UnmarshalText([]byte(text)); (err != nil) != expected.IsZero() || !time.Time(parsed).Equal(expected) {
			t.Errorf("%q gave %s and the error %v, expected %s", text, time.Time(parsed), err, expected)
		}
	}
}
