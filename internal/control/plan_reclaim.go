package control

import (
	"time"

	"github.com/tovana/tollway/internal/catalog"
)

type filesRetired uint64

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
