package journal

import (
	"math/bits"
	"time"

	"github.com/tovana/tollway/internal/row"
)

const (
	// pairingTimeout is how long a batch of a busy shard waits for the next one. A pair shares four messages and three
	// syncs, which are most of the cost of a small append. See journal/append-path.md.
	pairingTimeout = 4 * time.Millisecond
	// A shard is busy while its score is at least minBusyScore. The score rises by 1 with each batch that follows the
	// previous one within pairingTimeout, and falls by 1 with any other.
	minBusyScore = 32
	maxBusyScore = 2 * minBusyScore
	// A client that awaits each acknowledgement looks busy, but cannot send a second batch. After maxTimeoutStreak
	// consecutive timeouts, no batch waits for pairingBackoff.
	maxTimeoutStreak = 10
	pairingBackoff   = 10 * time.Second
	// Writers are counted over writerSampleSize batches, by their IDs modulo writerBitCount. That is a prime, since the IDs
	// of a shard's writers differ by multiples of the shard count.
	writerSampleSize = 32
	writerBitCount   = 61
)

// minWriterCount is the number of writers below which no batch waits. A few clients that await each acknowledgement
// would lose throughput. Only tests change it.
var minWriterCount = 8

// pairingPolicy decides whether a shard's batch waits for the next one.
type pairingPolicy struct {
	lastArrivalTime, backoffEnd time.Time
	score, timeoutStreak        int
	// writerBits marks the writers of the current sample, and writerCount is the result of the last one.
	writerBits                uint64
	arrivalCount, writerCount int
}

// recordArrival reports whether a new batch should wait. isLogShared means that another shard has written to the log
// since this one did. Such shards already share syncs and socket writes, which a wait would prevent.
func (p *pairingPolicy) recordArrival(writer row.NodeID, isLogShared bool) (shouldWait bool) {
	now := time.Now()
	if now.Sub(p.lastArrivalTime) <= pairingTimeout && !isLogShared {
		p.score = min(p.score+1, maxBusyScore)
	} else {
		p.score = max(p.score-1, 0)
	}
	p.lastArrivalTime = now
	p.writerBits |= 1 << (writer % writerBitCount)
	if p.arrivalCount++; p.arrivalCount%writerSampleSize == 0 {
		p.writerCount, p.writerBits = bits.OnesCount64(p.writerBits), 0
	}
	return p.score >= minBusyScore && p.writerCount >= minWriterCount && now.After(p.backoffEnd)
}

func (p *pairingPolicy) recordWait(isPaired bool) {
	if p.timeoutStreak++; isPaired {
		p.timeoutStreak = 0
	} else if p.timeoutStreak == maxTimeoutStreak {
		p.timeoutStreak, p.backoffEnd = 0, time.Now().Add(pairingBackoff)
	}
}
