package query

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tovana/tollway/internal/failure"
)

const (
	pagesPerCore = 16
	// admissionTimeout is how long a new query waits for a slot before it is refused.
	admissionTimeout = 250 * time.Millisecond
)

// admission bounds the pages that a node coordinates at once. New queries can hold only half of the slots and are
// refused when they wait too long. Continuations wait, and are never refused.
type admission struct {
	pages, newQueries *semaphore.Weighted
}

func newAdmission(coreCount int) *admission {
	slotCount := int64(pagesPerCore * max(coreCount, 2))
	return &admission{semaphore.NewWeighted(slotCount), semaphore.NewWeighted(slotCount / 2)}
}

func (a *admission) admitQuery(ctx context.Context) (release func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, admissionTimeout)
	defer cancel()
	if a.newQueries.Acquire(ctx, 1) == nil {
		if a.pages.Acquire(ctx, 1) == nil {
			return func() { a.pages.Release(1); a.newQueries.Release(1) }, nil
		}
		a.newQueries.Release(1)
	}
	return nil, failure.Errorf(failure.Overloaded, "no query slot became free within %s", admissionTimeout)
}

func (a *admission) admitContinuation(ctx context.Context) (release func(), err error) {
	if err := a.pages.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	return func() { a.pages.Release(1) }, nil
}
