// Package schedule shares a node's cores among scans and builds, and leaves intake outside that queue.
package schedule

import (
	"context"
	"time"
)

// Sleep waits for the duration, and reports false if ctx ended first.
func Sleep(ctx context.Context, duration time.Duration) bool {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
