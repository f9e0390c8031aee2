package query

import (
	"context"
	"maps"
	"slices"

	"github.com/tovana/tollway/internal/catalog"
	"github.com/tovana/tollway/internal/failure"
	"github.com/tovana/tollway/internal/filter"
	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/rpc"
	"github.com/tovana/tollway/internal/segment"
)

// A lookup matches almost no part. So the coordinator does not list the parts of catalog pages for it: one member of
// each copyset tests its own, and names those that match. The coordinator's work then follows the number of nodes.
const (
	// lookupPartsPerNode bounds the paged parts that one round enters.
	lookupPartsPerNode = 2048
	// maxUnlistedPages is the number of pages, not yet listed by a node, that the coordinator reads instead.
	maxUnlistedPages = 16
)

var lookupMethod = rpc.Method[lookupRequest, lookupResponse]{Name: "query.lookup", Class: rpc.ClassQuery}

type lookupRequest struct {
	// Selection has no sources.
	Selection selection
	Copysets  []catalog.CopysetID
	// Pages names each page by its build, of which it is the only output.
	Pages []catalog.BuildID
}

type lookupResponse struct {
	// Candidates holds the parts that have a match or could not be tested, by index in Copysets and then in Pages.
	Candidates []map[int]catalog.PartList
	// UnlistedPages holds the indexes of the pages whose parts the node does not know.
	UnlistedPages []int
}

func (*lookupResponse) getFailures() sourceFailures { return nil }

// planLookupRound is planRound for a lookup. Its sources omit the paged parts that have no match.
func (x *execution) planLookupRound(ctx context.Context, remaining row.Range, rowBudget uint64) (round, error) {
	pagedPartWeight := float64(x.getSourceLimit()) / float64(lookupPartsPerNode*len(x.generation.Nodes))
	return x.planThroughPages(ctx, remaining, rowBudget, pagedPartWeight, x.findCandidateParts)
}

// findCandidateParts returns the parts of each page that can have a match in keys.
func (x *execution) findCandidateParts(ctx context.Context, pages []*source, keys row.Range) (pageParts, error) {
	builds, partCount := make([]catalog.BuildID, len(pages)), 0
	for index, page := range pages {
		builds[index], partCount = page.Part.Build, partCount+page.Info.Page.PartCount
	}
	if partCount < len(x.generation.Nodes) {
		return x.loadCatalogPages(ctx, pages)
	}
	// A placeholder part stands for each copyset, so that dispatch chooses its members.
	copysets := make([]*source, len(x.generation.Copysets))
	for index := range copysets {
		copysets[index] = newPartSource(0, &catalog.Part{Copyset: catalog.CopysetID(index), Info: catalog.PartInfo{ContentHash: uint64(index)}}, nil)
	}
	replies, err := dispatch(ctx, x, copysets, func(ctx context.Context, address string, copysets []*source) (*lookupResponse, error) {
		request := &lookupRequest{Selection: x.newSelection(nil, keys), Pages: builds}
		for _, copyset := range copysets {
			request.Copysets = append(request.Copysets, copyset.part.Copyset)
		}
		return lookupMethod.Call(ctx, x.Endpoint, address, request)
	})
	if err != nil {
		return nil, err
	}
	candidates := pageParts{}
	var unlisted []*source
	for _, received := range replies {
		for index, copyset := range received.sources {
			if copyset == nil {
				continue
			}
			for pageIndex, parts := range received.response.Candidates[index] {
				candidates[pages[pageIndex]] = append(candidates[pages[pageIndex]], parts...)
			}
		}
		for _, pageIndex := range received.response.UnlistedPages {
			if !slices.Contains(unlisted, pages[pageIndex]) {
				unlisted = append(unlisted, pages[pageIndex])
			}
		}
	}
	loaded, err := x.loadCatalogPages(ctx, unlisted)
	maps.Copy(candidates, loaded)
	return candidates, err
}

func (r *replica) handleLookup(ctx context.Context, request *lookupRequest) (*lookupResponse, error) {
	selected := &request.Selection
	expression, err := r.filters.parse(selected.Filter)
	if err != nil {
		return nil, err
	}
	response, listings := &lookupResponse{}, make([]catalog.PageRecords, len(request.Pages))
	for index, build := range request.Pages {
		var isListed bool
		if listings[index], isListed = r.store.GetListing(catalog.PartID{Build: build}, request.Copysets); !isListed {
			response.UnlistedPages = append(response.UnlistedPages, index)
		}
	}
	if count := len(response.UnlistedPages); count > maxUnlistedPages {
		return nil, failure.Errorf(failure.Unavailable, "the node has not yet listed its parts in %d catalog pages", count)
	}
	s, err := r.startSession(ctx, selected.Class, nil)
	if err != nil {
		return nil, err
	}
	defer s.close()
	for _, copyset := range request.Copysets {
		candidates := map[int]catalog.PartList{}
		for pageIndex, listing := range listings {
			for record := range listing.All() {
				if record.GetCopyset() != copyset {
					continue
				}
				if part := record.DecodePart(); s.canMatch(part, selected, expression) {
					candidates[pageIndex] = append(candidates[pageIndex], part)
				}
			}
			if ctx.Err() != nil {
				return nil, ctx.Err()
			}
		}
		response.Candidates = append(response.Candidates, candidates)
	}
	return response, nil
}

// canMatch returns false only if the part's bounds or a complete scan show that it has no match. The coordinator
// scans a part that fails here like any other, with failover.
func (s *session) canMatch(part *catalog.Part, selected *selection, expression *filter.Expression) bool {
	if !selected.Range.OverlapsTimes(part.Info.Summary.MinTime, part.Info.Summary.MaxTime) {
		return false
	}
	s.task.Yield()
	handle, err := s.store.Acquire(part.ID, part.Info)
	if err != nil {
		return true
	}
	defer handle.Release()
	result, err := segment.Scan([]segment.Source{handle.Part}, segment.ScanRequest{
		Filter: expression, Snapshot: &selected.Snapshot, Range: selected.Range, Limit: 1, Yield: s.task.Yield,
	})
	return err != nil || len(result.Matches) > 0
}
