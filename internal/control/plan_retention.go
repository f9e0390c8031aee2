package control

import (
	"time"

	"github.com/tovana/tollway/internal/catalog"
)

// maxFloorSpeed bounds the rise of the floor relative to monotonic time, so that a clock jump deletes little.
const maxFloorSpeed = 2

// planRetention adopts the durations that most voters are configured with, and raises the floor.
func (s *scheduler) planRetention() []catalog.Edit {
	entries, voterCount := s.getVoterHeartbeats()
	settings := s.generation.Settings
	votes := map[catalog.Durations]int{}
	for _, entry := range entries {
		if votes[entry.Durations]++; votes[entry.Durations] > voterCount/2 && entry.Durations != settings.Durations {
			// A shorter retention applies at once. The floor can be above the old one's limit, so the clock bounds it too.
			retention := entry.Durations.Retention
			floor := min(getMedianClock(entries)-int64(retention), s.generation.Floor+int64(settings.Retention-retention))
			return []catalog.Edit{{Configure: &catalog.Configure{Durations: entry.Durations}}, {RaiseFloor: &catalog.RaiseFloor{Floor: floor}}}
		}
	}
	elapsed := time.Since(s.floorRaisedAt)
	if entries == nil || elapsed < min(settings.Retention/50, 10*time.Second) {
		return nil
	}
	s.floorRaisedAt = time.Now()
	floor := min(getMedianClock(entries)-int64(settings.Retention), s.generation.Floor+int64(maxFloorSpeed*elapsed))
	if floor <= s.generation.Floor {
		return nil
	}
	return []catalog.Edit{{RaiseFloor: &catalog.RaiseFloor{Floor: floor}}}
}
