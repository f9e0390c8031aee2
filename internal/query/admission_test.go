package query

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tovana/tollway/internal/failure"
)

func TestThrottleDividesItsRateAmongNodes(t *testing.T) {
	for _, nodeCount := range []int{1, 5, 900} {
		synctest.Test(t, func(t *testing.T) {
			const seconds = 300
			throttled, admittedCount := newAdmission(1), 0
			for end := time.Now().Add(seconds * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
				if err := throttled.throttleQuery(t.Context(), nodeCount); err == nil {
					admittedCount++
				} else if failure.GetCode(err) != failure.Overloaded {
					t.Fatalf("error is %v, expected Overloaded", err)
				}
			}
			if expected := seconds * throttledQueryRate / nodeCount; admittedCount < expected || admittedCount > expected+2 {
				t.Errorf("one of %d nodes admitted %d queries, expected %d", nodeCount, admittedCount, expected)
			}
		})
	}
}
