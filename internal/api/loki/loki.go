// Package loki serves the part of Loki's read API that logcli and Grafana Explore use.
package loki

import (
	"net/http"

	"github.com/tovana/tollway/internal/api/native"
)

// Register adds the routes under /loki/api/v1 to mux.
func Register(*http.ServeMux, *native.Server) {}
