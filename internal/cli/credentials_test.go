package cli

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
)

func TestTokenPrecedence(t *testing.T) {
	const fileToken = "token-from-the-file"
	path := filepath.Join(t.TempDir(), "read.token")
	if err := os.WriteFile(path, []byte(fileToken+"\r\nthe-token-before-rotation"), 0o600); err != nil {
		t.Fatal(err)
	}
	startServer(t, func(w http.ResponseWriter, r *http.Request) {
		http.Error(w, r.Header.Get("Authorization"), http.StatusUnauthorized)
	})
	t.Setenv("TOLLWAY_TOKEN", "variable")
	checkResult(t, runCommand(t, "", "catalog"), exitFailure, "", "Bearer variable")
	t.Setenv("TOLLWAY_TOKEN_FILE", path)
	checkResult(t, runCommand(t, "", "catalog"), exitFailure, "", "Bearer "+fileToken+"\n")
	checkResult(t, runCommand(t, "", "admin", "remove", "1", "--yes", "--token", "flag"), exitFailure, "", "Bearer flag")
	checkResult(t, runCommand(t, "", "catalog", "--ca-file", path), exitUsage, "", "no PEM certificate")
}
