// Package backup copies one generation out of a cluster, and restores it into an empty one.
package backup

import (
	"net/http"

	"github.com/tovana/tollway/internal/control"
	"github.com/tovana/tollway/internal/journal"
	"github.com/tovana/tollway/internal/store"
)

// Server is the side of backup and restore that runs in a node.
type Server struct {
	Member   *control.Member
	Store    *store.Store
	Journals *journal.Client
}

// Register adds the routes to mux.
func (Server) Register(*http.ServeMux) {}
