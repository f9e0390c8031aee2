package endtoend

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// replacement changes the one occurrence of old in a file under internal/.
type replacement struct{ file, old, new string }

var seededBugs = map[string]struct {
	replacements []replacement
	// expected is part of the checker's error.
	expected string
}{
	"serve a window twice": {[]replacement{
		{"query/plan.go", "\t\t\tvisit(candidate)\n", "visit(candidate)\nif candidate.part != nil && candidate.Part.Build%5 == 0 { visit(new(*candidate)) }\n"},
		{"query/page.go", "isCopy := len(hits) > 0 &&", "isCopy := false &&"},
	}, "repeat"},
	"skip a window": {[]replacement{
		{"query/plan.go", "range group.Segments {", "range group.Segments {\nif segment.FirstWindow == 2 { continue }"},
	}, "missing"},
	"ignore a frontier": {[]replacement{
		{"query/page.go", "x.cursor.Snapshot, keys", "catalog.Snapshot{LastShard: x.cursor.Snapshot.LastShard}, keys"},
		{"query/page.go", "import (", "import (\n\"github.com/tovana/tollway/internal/catalog\""},
	}, "snapshot"},
}

// TestCheckerFindsSeededBugs builds the store with each bug and expects the load test to name it.
func TestCheckerFindsSeededBugs(t *testing.T) {
	for name, bug := range seededBugs {
		t.Run(name, func(t *testing.T) {
			cluster, _ := startExecutable(t, buildWithReplacements(t, bug.replacements), 3, shortDurations...)
			if err := runLoad(t, cluster).GetError(); err == nil || !strings.Contains(err.Error(), bug.expected) {
				t.Errorf("checker's error is %v, expected one about %q", err, bug.expected)
			}
		})
	}
}

func buildWithReplacements(t *testing.T, replacements []replacement) (executable string) {
	t.Helper()
	directory, overlay := t.TempDir(), map[string]string{}
	for _, change := range replacements {
		original, err := filepath.Abs(filepath.Join("..", change.file))
		check(t, err)
		source := original
		if overlay[original] != "" {
			source = overlay[original]
		}
		content, err := os.ReadFile(source)
		check(t, err)
		if count := strings.Count(string(content), change.old); count != 1 {
			t.Fatalf("%s has %q %d times, expected once", change.file, change.old, count)
		}
		overlay[original] = filepath.Join(directory, strings.ReplaceAll(change.file, "/", "_"))
		check(t, os.WriteFile(overlay[original], []byte(strings.Replace(string(content), change.old, change.new, 1)), 0o600))
	}
	encoded, err := json.Marshal(map[string]any{"Replace": overlay})
	check(t, err)
	overlayFile, executable := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "tollway")
	check(t, os.WriteFile(overlayFile, encoded, 0o600))
	if output, err := exec.Command("go", "build", "-overlay", overlayFile, "-o", executable, "../../cmd/tollway").CombinedOutput(); err != nil {
		t.Fatalf("build: %v\n%s", err, output)
	}
	return executable
}
