package intake

import (
	"testing"
	"time"

	"github.com/tovana/tollway/internal/catalog"
)

func TestClockFarBehindRejectsNoCurrentRow(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		const retention = 14 * 24 * time.Hour
		f.Edit(func(g *catalog.Generation) {
			g.Settings.Retention, g.Floor = retention, time.Now().Add(-retention).UnixNano()
		})
		f.writer.Now = func() time.Time { return time.Now().Add(-48 * time.Hour) }
		// The row takes the time of testKey, which is the correct current time.
		if result, err := f.writer.Append(f.Context(), testKey, []byte("0"), decodeGroups); err != nil || result.AcceptedCount != 1 {
			f.Errorf("result is %+v with error %v, expected 1 accepted row", result, err)
		}
	})
}
