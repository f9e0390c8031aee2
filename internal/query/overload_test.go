package query

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tovana/tollway/internal/failure"
	"github.com/tovana/tollway/internal/schedule"
	"github.com/tovana/tollway/internal/store"
)

func isRefusal(err error) bool {
	_, status := failure.GetHTTPStatus(err)
	return status == http.StatusTooManyRequests
}

// admitUntilRefused returns the release function of each new query that slots admits.
func admitUntilRefused(t *testing.T, slots *admission, isOverloaded bool) (releases []func()) {
	t.Helper()
	for startTime := time.Now(); ; {
		release, err := slots.admitQuery(t.Context(), isOverloaded)
		if err != nil {
			if elapsed := time.Since(startTime); !isRefusal(err) || elapsed != admissionTimeout {
				t.Fatalf("error is %v after %s, expected a 429 after %s", err, elapsed, admissionTimeout)
			}
			return releases
		}
		releases = append(releases, release)
	}
}

func TestOverloadAdmitsFewerNewQueries(t *testing.T) {
	for _, test := range []struct{ coreCount, normalCount, overloadedCount int }{{1, 16, 2}, {4, 32, 4}} {
		synctest.Test(t, func(t *testing.T) {
			slots := newAdmission(test.coreCount)
			// Each pass also shows that the previous one returned its whole weight.
			for pass, expected := range []int{test.overloadedCount, test.normalCount, test.overloadedCount} {
				releases := admitUntilRefused(t, slots, pass != 1)
				if len(releases) != expected {
					t.Errorf("%d cores admitted %d queries in pass %d, expected %d", test.coreCount, len(releases), pass, expected)
				}
				releaseContinuation, err := slots.admitContinuation(t.Context())
				if err != nil {
					t.Fatalf("continuation failed while new queries were refused: %v", err)
				}
				for _, release := range append(releases, releaseContinuation) {
					release()
				}
			}
		})
	}
}

func TestCongestedReplicaRefusesOnlyRefusableScans(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := &store.Store{Config: store.Config{Pool: schedule.NewPool(1)}}
		server := &replica{store: files, filters: newFilterCache(), indexes: newIndexCache(files, 1<<20, nil)}
		running, err := files.Pool.Start(t.Context(), schedule.Build)
		if err != nil {
			t.Fatal(err)
		}
		const maxScanCount = 1000
		results, waitingCount := make(chan error, maxScanCount), 0
		startScan := func(isRefusable bool) {
			go func() {
				_, err := server.handleScan(t.Context(), &scanRequest{Limit: 1, IsRefusable: isRefusable})
				results <- err
			}()
			synctest.Wait()
			waitingCount++
		}
		for !files.Pool.IsCongested() && waitingCount < maxScanCount {
			startScan(true)
		}
		if _, err := server.handleScan(t.Context(), &scanRequest{Limit: 1, IsRefusable: true}); !isRefusal(err) {
			t.Errorf("error behind %d waiting scans is %v, expected a 429", waitingCount, err)
		}
		startScan(false)
		running.Finish()
		synctest.Wait()
		startScan(true) // The congestion has ended.
		for range waitingCount {
			if err := <-results; err != nil {
				t.Errorf("admitted scan failed: %v", err)
			}
		}
	})
}
