package store

import (
	"context"
	"iter"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tovana/tollway/internal/catalog"
	"github.com/tovana/tollway/internal/row"
)

// listingStreams is the number of pages that a node asks about at once.
const listingStreams = 8

// role is a node's relation to a copyset. A higher role has the duties of the lower ones.
type role uint8

const (
	_ role = iota
	// roleLeaving keeps its copies.
	roleLeaving
	// roleMember also restores and scrubs them.
	roleMember
)

// heldCopy is what a node remembers about each part or page that it must hold.
type heldCopy struct {
	id       catalog.PartID
	fileSize int64
	copyset  catalog.CopysetID
	group    row.GroupID
}

func newHeldCopy(group row.GroupID, part *catalog.Part) heldCopy {
	return heldCopy{part.ID, part.Info.FileSize, part.Copyset, group}
}

// pageListing holds the parts of one page that are in some copysets.
type pageListing struct {
	copies   []heldCopy
	copysets []catalog.CopysetID
	// copysetCount is the size of the copyset table when the page was read. The page names no later copyset.
	copysetCount int
}

func (l *pageListing) coversCopysets(copysets []catalog.CopysetID) bool {
	return !slices.ContainsFunc(copysets, func(id catalog.CopysetID) bool {
		_, isListed := slices.BinarySearch(l.copysets, id)
		return !isListed && int(id) < l.copysetCount
	})
}

// assignment holds the copies that one generation assigns to this node. It is immutable.
type assignment struct {
	generation *catalog.Generation
	// roles is indexed by CopysetID.
	roles    []role
	listings map[catalog.PartID]*pageListing
	// unreadPages lists the pages whose parts are absent from the assignment. err is nil if all of them are lost.
	unreadPages []*catalog.Part
	err         error
}

// getCopies iterates over the copies for which the node has at least the given role.
func (a *assignment) getCopies(minRole role) iter.Seq[heldCopy] {
	return func(yield func(heldCopy) bool) {
		for group, part := range a.generation.Parts() {
			if a.roles[part.Copyset] >= minRole && !yield(newHeldCopy(group, part)) {
				return
			}
			if !part.Info.IsPage() || a.listings[part.ID] == nil {
				continue
			}
			for _, held := range a.listings[part.ID].copies {
				if a.roles[held.copyset] >= minRole && !yield(held) {
					return
				}
			}
		}
	}
}

// getAssignment returns the assignment of the current generation. A node reads no page for it: it asks a holder for
// its own share, once for each page, and again after it joins an older copyset. It fails only if ctx ends.
func (s *Store) getAssignment(ctx context.Context) (*assignment, error) {
	if err := s.listingLock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.listingLock.Release(1)
	generation := s.Catalog.Current()
	result := &assignment{
		generation: generation, roles: make([]role, len(generation.Copysets)), listings: make(map[catalog.PartID]*pageListing, len(s.listings)),
	}
	var copysets []catalog.CopysetID
	for index, copyset := range generation.Copysets {
		switch {
		case slices.Contains(copyset.Nodes, s.Self.Node):
			result.roles[index] = roleMember
		case slices.Contains(copyset.Leaving, s.Self.Node):
			result.roles[index] = roleLeaving
		default:
			continue
		}
		copysets = append(copysets, catalog.CopysetID(index))
	}
	if len(copysets) == 0 {
		return result, nil
	}
	var mutex sync.Mutex
	var streams errgroup.Group
	streams.SetLimit(listingStreams)
	addListing := func(page *catalog.Part, listing *pageListing) {
		mutex.Lock()
		defer mutex.Unlock()
		if result.listings[page.ID] = listing; listing == nil {
			result.unreadPages = append(result.unreadPages, page)
		}
	}
	for group, page := range generation.Parts() {
		if !page.Info.IsPage() {
			continue
		}
		if listing := s.listings[page.ID]; listing != nil && listing.coversCopysets(copysets) {
			addListing(page, listing)
			continue
		}
		streams.Go(func() error {
			listing, err := s.listPage(ctx, generation, group, &selectRequest{Page: page, Copysets: copysets})
			addListing(page, listing)
			return s.ignoreLostPage(ctx, err)
		})
	}
	result.err = streams.Wait()
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	s.listings = result.listings
	return result, nil
}

func (s *Store) listPage(ctx context.Context, generation *catalog.Generation, group row.GroupID, request *selectRequest) (*pageListing, error) {
	parts, err := s.selectParts(ctx, generation, group, request)
	if err != nil {
		return nil, err
	}
	listing := &pageListing{make([]heldCopy, len(parts)), request.Copysets, len(generation.Copysets)}
	for index, part := range parts {
		listing.copies[index] = newHeldCopy(group, part)
	}
	return listing, nil
}
