package builder

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"
)

func TestWorkspacesAreBoundedReusedAndDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := workspacePool{slots: semaphore.NewWeighted(1)}
		defer pool.stopTimers()
		first, _ := pool.acquireWorkspace(t.Context())
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := pool.acquireWorkspace(ctx); err == nil {
			t.Fatal("acquired 2 workspaces, expected at most 1")
		}
		for _, idleTime := range []time.Duration{workspaceIdleTimeout - 1, workspaceIdleTimeout - 1, workspaceIdleTimeout + 1} {
			pool.releaseWorkspace(first)
			time.Sleep(idleTime)
			synctest.Wait()
			next, _ := pool.acquireWorkspace(t.Context())
			if isReused, expected := next == first, idleTime < workspaceIdleTimeout; isReused != expected {
				t.Fatalf("reuse after %s is %t, expected %t", idleTime, isReused, expected)
			}
		}
	})
}
