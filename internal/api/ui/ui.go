// Package ui serves the web interface.
package ui

import "net/http"

// Register adds the routes of the web interface to mux.
func Register(mux *http.ServeMux) {
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, _ *http.Request) { w.Write([]byte("Tollway\n")) })
}
