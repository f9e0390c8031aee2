package native

import (
	"net/http"

	"github.com/tovana/tollway/internal/api/httpbody"
	"github.com/tovana/tollway/internal/api/jsonl"
)

type appendResponse struct {
	Accepted int           `json:"accepted"`
	Rejected int           `json:"rejected,omitempty"`
	Errors   []rejectedRow `json:"errors,omitempty"`
}

type rejectedRow struct {
	Index   uint32 `json:"index"`
	Message string `json:"message"`
}

func (s *Server) handleAppend(w http.ResponseWriter, r *http.Request) error {
	body, release, err := httpbody.Read(r)
	if err != nil {
		return err
	}
	defer release()
	result, err := s.Writer.Append(r.Context(), r.Header.Get("Idempotency-Key"), body, jsonl.Decode)
	if err != nil {
		return err
	}
	response := appendResponse{Accepted: result.AcceptedCount, Rejected: result.RejectedCount}
	for _, rejection := range result.Rejections {
		response.Errors = append(response.Errors, rejectedRow{rejection.Index, rejection.Cause})
	}
	return WriteJSON(w, response)
}
