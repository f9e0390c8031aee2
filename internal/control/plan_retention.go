package control

import (
	"crypto/rand"
	"slices"
	"time"

	"github.com/tovana/tollway/internal/catalog"
)

// maxFloorSpeed bounds the rise of the floor relative to monotonic time, so that a clock jump deletes little.
const maxFloorSpeed = 2

type filesRetired uint64

// getVoterHeartbeats returns the recent heartbeats of the voters, or nil if they are not a majority.
func (s *scheduler) getVoterHeartbeats() (entries []*heartbeatEntry, voterCount int) {
	voters := s.member.voter.GetStatus().Voters
	for _, address := range voters {
		if entry := s.heartbeats[address]; entry != nil && time.Since(entry.receivedAt) < suspicionTimeout {
			entries = append(entries, entry)
		}
	}
	if len(entries) <= len(voters)/2 {
		return nil, len(voters)
	}
	return entries, len(voters)
}

// getMedianClock returns the lower median of the clocks, which one wrong clock cannot move forward.
func getMedianClock(entries []*heartbeatEntry) int64 {
	clocks := make([]int64, len(entries))
	for index, entry := range entries {
		clocks[index] = entry.WallClock + int64(time.Since(entry.receivedAt))
	}
	slices.Sort(clocks)
	return clocks[(len(clocks)-1)/2]
}

func (s *scheduler) planInitialization() []catalog.Edit {
	entries, voterCount := s.getVoterHeartbeats()
	if entries == nil {
		return nil
	}
	config := s.member.config
	settings := catalog.Settings{
		ClusterID: rand.Text(), CursorKey: []byte(rand.Text()), GroupCount: config.GroupCount, ReplicaCount: 3, Durations: config.Durations,
	}
	if voterCount < settings.ReplicaCount {
		config.Logger.Warn("a cluster with fewer than three seeds keeps one copy of each row")
		settings.ReplicaCount = 1
	}
	return []catalog.Edit{{Initialize: &catalog.Initialize{Settings: settings, Floor: getMedianClock(entries) - int64(settings.Retention)}}}
}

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

// planReclaim frees the files that were retired at or before every live announcement, and at least the journal
// retention ago.
func (s *scheduler) planReclaim() []catalog.Edit {
	generation := s.generation
	timeout, oldest := getAnnouncementTimeout(generation), generation.Number
	for _, node := range generation.Nodes {
		switch entry := s.heartbeats.get(node); {
		case entry != nil && time.Since(entry.receivedAt) < timeout:
			oldest = min(oldest, entry.OldestGeneration)
		case node.State != catalog.NodeRemoved && time.Since(s.startedAt) < timeout:
			oldest = 0 // The previous leader can have had an announcement that has not expired.
		}
	}
	var through uint64
	for _, retired := range generation.Retired {
		if s.getAge(filesRetired(retired.Generation)) >= generation.Settings.JournalRetention && retired.Generation <= oldest {
			through = retired.Generation
		}
	}
	if through == 0 {
		return nil
	}
	return []catalog.Edit{{Reclaim: &catalog.Reclaim{Through: through}}}
}
