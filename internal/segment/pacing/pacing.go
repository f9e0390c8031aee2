// Package pacing makes long computations call a yield function at regular intervals without reading a clock.
package pacing

// yieldInterval is the estimated work between two yields, in nanoseconds.
const yieldInterval = 200_000

// Pacer counts the work of one goroutine. The zero value never yields.
type Pacer struct {
	// Yield is optional.
	Yield func()
	work  int
}

// AddWork records an estimated duration in nanoseconds, and yields if enough work has accumulated.
func (p *Pacer) AddWork(nanoseconds int) {
	if p.work += nanoseconds; p.work >= yieldInterval {
		p.YieldNow()
	}
}

// YieldNow yields whatever the accumulated work.
func (p *Pacer) YieldNow() {
	if p.work = 0; p.Yield != nil {
		p.Yield()
	}
}
