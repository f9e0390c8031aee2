package store

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/tovana/tollway/internal/catalog"
	"github.com/tovana/tollway/internal/schedule"
)

const (
	passInterval = 500 * time.Millisecond
	// deletionPause spreads the file system's work, which delays the syncs of appends.
	deletionPause = 2 * time.Millisecond
)

// repeatPaced runs a pass over the catalog until ctx ends.
func repeatPaced(ctx context.Context, pass func(context.Context)) {
	for {
		pass(ctx)
		if !schedule.Sleep(ctx, passInterval) {
			return
		}
	}
}

func (s *Store) reconcileJournals(ctx context.Context) {
	for {
		generation, replaced := s.Catalog.Watch()
		s.Journals.Reconcile(generation)
		select {
		case <-replaced:
		case <-ctx.Done():
			return
		}
	}
}

// deleteDeadParts deletes the files of builds that the catalog allocated and has since ended, unless it lists them
// for this node. A build that is newer than this node's generation is therefore safe.
func (s *Store) deleteDeadParts(ctx context.Context) {
	generation := s.Catalog.Current()
	dead := map[catalog.PartID]bool{}
	s.mutex.Lock()
	for id, file := range s.files {
		if id.Build <= generation.LastBuild && !file.isWriting {
			dead[id] = true
		}
	}
	s.mutex.Unlock()
	for _, part := range generation.Parts() {
		if s.isHolder(generation, part) {
			delete(dead, part.ID)
		}
	}
	for _, retired := range generation.Retired {
		for _, part := range retired.Parts {
			delete(dead, part.ID)
		}
	}
	for id := range dead {
		// The placement can have changed during the pauses; the next pass then decides again.
		if current := s.Catalog.Current(); generation.GetBuild(id.Build) != nil || !haveSameCopysets(generation, current) {
			continue
		}
		if err := s.FS.Remove(getPartPath(id)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			s.Logger.Warn("cannot delete a dead part", "part", id.String(), "error", err)
			continue
		}
		s.mutex.Lock()
		delete(s.files, id)
		s.handles.Remove(id)
		s.mutex.Unlock()
		if !schedule.Sleep(ctx, deletionPause) {
			return
		}
	}
}

func haveSameCopysets(older, newer *catalog.Generation) bool {
	for index, copyset := range older.Copysets {
		if newer.Copysets[index] != copyset {
			return false
		}
	}
	return true
}
