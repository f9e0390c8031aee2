package control

import (
	"crypto/rand"

	"github.com/tovana/tollway/internal/catalog"
)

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
