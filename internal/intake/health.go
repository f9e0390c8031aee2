package intake

import "time"

// slowLatency is the typical latency of a commit above which the promised p99 of 50 ms is out of reach.
const slowLatency = 30 * time.Millisecond

// IsSlow reports whether this writer's latest commits were slow over all shards.
func (w *Writer) IsSlow() bool { return w.latency.GetTypical() > slowLatency }
