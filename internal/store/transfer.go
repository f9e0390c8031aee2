package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/tovana/tollway/internal/catalog"
	"github.com/tovana/tollway/internal/failure"
	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/rpc"
	"github.com/tovana/tollway/internal/schedule"
	"github.com/tovana/tollway/internal/segment"
	"github.com/tovana/tollway/internal/vfs"
)

var (
	putMethod = rpc.Method[PutRequest, struct{}]{Name: "store.put", Class: rpc.ClassBulk}
	getMethod = rpc.Method[catalog.PartID, rpc.Bytes]{Name: "store.get", Class: rpc.ClassBulk}
)

// PutRequest asks a node to store a new part.
type PutRequest struct {
	ID      catalog.PartID
	Info    catalog.PartInfo
	Content []byte `cbor:"-"`
	// IsVerifier makes the node decode every row and recompute Info, the bounds and the filters.
	IsVerifier bool
}

// GetPayload implements rpc.PayloadMessage.
func (r *PutRequest) GetPayload() *[]byte { return &r.Content }

// PutPart returns once the node has checked the part and made it durable.
func (s *Store) PutPart(ctx context.Context, node row.NodeID, request *PutRequest) error {
	_, err := putMethod.Call(ctx, s.Endpoint, getPeerAddress(s.Catalog.Current(), node), request)
	return err
}

func (s *Store) registerHandlers() {
	putMethod.Handle(s.Endpoint, func(ctx context.Context, request *PutRequest) (*struct{}, error) {
		if err := s.checkNewPart(ctx, request); err != nil {
			return nil, fmt.Errorf("check part %s on node %d: %w", request.ID, s.Self.Node, err)
		}
		return &struct{}{}, s.writePart(request.ID, request.Content)
	})
	getMethod.Handle(s.Endpoint, func(_ context.Context, id *catalog.PartID) (*rpc.Bytes, error) {
		content, err := vfs.ReadFile(s.FS, getPartPath(*id))
		if errors.Is(err, fs.ErrNotExist) {
			err = failure.Errorf(failure.Missing, "part %s is not on node %d", id, s.Self.Node)
			s.ReportError(*id, err)
		}
		return &rpc.Bytes{Data: content}, err
	})
	scrubMethod.Handle(s.Endpoint, func(ctx context.Context, _ *struct{}) (*ScrubResult, error) {
		return s.scrub(ctx, verifyBytesPerSecond)
	})
}

func (s *Store) checkNewPart(ctx context.Context, request *PutRequest) error {
	if !request.IsVerifier {
		return segment.CheckHashes(bytes.NewReader(request.Content), request.Info)
	}
	task, err := s.Pool.Start(ctx, schedule.Build)
	if err != nil {
		return err
	}
	defer task.Finish()
	return segment.Verify(request.Content, request.Info, task.Yield)
}

// ReadPart returns an intact copy of a part from any node that holds one. If every node answered and none has one,
// the error is Missing, and the content, if not nil, is a copy whose rows are intact but whose metadata is not.
func (s *Store) ReadPart(ctx context.Context, generation *catalog.Generation, part *catalog.Part) (content []byte, err error) {
	var causes error
	code := failure.Missing
	for _, node := range generation.RankReplicas(generation.Copysets[part.Copyset].GetHolders(), s.Self.Node) {
		received, err := getMethod.Call(ctx, s.Endpoint, getPeerAddress(generation, node), &part.ID)
		if err == nil {
			if err = segment.CheckHashes(bytes.NewReader(received.Data), part.Info); err == nil {
				return received.Data, nil
			}
			if content == nil && hasIntactRows(received.Data, part.Info) {
				content = received.Data
			}
		} else if failure.GetCode(err) != failure.Missing && generation.GetNode(node).State != catalog.NodeRemoved {
			code = failure.Unavailable
		}
		causes = errors.Join(causes, fmt.Errorf("node %d: %w", node, err))
	}
	return content, failure.Errorf(code, "no intact copy of part %s: %w", part.ID, causes)
}

// hasIntactRows reports whether a damaged file still yields every row.
func hasIntactRows(content []byte, info catalog.PartInfo) bool {
	part, err := segment.OpenPart(bytes.NewReader(content), info, segment.NewCache(0))
	return err == nil && segment.NewBuilder(segment.BuilderOptions{Emit: func([]byte, catalog.PartInfo) error { return nil }}).AddPart(part) == nil
}

// isHolder reports whether the node is a member or a former member of the part's copyset.
func (s *Store) isHolder(generation *catalog.Generation, part *catalog.Part) bool {
	copyset := generation.Copysets[part.Copyset]
	return slices.Contains(copyset.Nodes, s.Self.Node) || slices.Contains(copyset.Leaving, s.Self.Node)
}
