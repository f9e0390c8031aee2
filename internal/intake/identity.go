package intake

import (
	"encoding/binary"
	"math"
	"math/bits"
	"strings"
	"time"

	"github.com/google/uuid"
	"github.com/zeebo/xxh3"

	"github.com/tovana/tollway/internal/failure"
	"github.com/tovana/tollway/internal/row"
)

// counterBits is the width of the request counter in a sequence. The incarnation is above it.
const counterBits = 40

// identifyRequest returns the node, sequence and time bounds of a request.
func (w *Writer) identifyRequest(idempotencyKey string, body []byte) (row.RequestOptions, error) {
	generation, now := w.Catalog.Current(), w.Now().UnixNano()
	// The floor follows the voters' median clock. Without it, a node whose own clock is days behind would reject every
	// current row as a future one, and clients do not retry rejected rows.
	latestClock := max(now, generation.Floor+int64(generation.Settings.Retention))
	options := row.RequestOptions{
		GroupCount: generation.Settings.GroupCount, DefaultTime: now,
		MinTime: generation.Floor, MaxTime: latestClock + int64(row.MaxFutureTime),
	}
	if options.GroupCount == 0 {
		return options, failure.Errorf(failure.Unavailable, "node %d has not received the catalog yet", w.Self.Node)
	}
	if idempotencyKey == "" {
		incarnation := uint64(w.Self.Incarnation + generation.Restore.IncarnationOffset)
		low, carry := bits.Add64(incarnation<<counterBits, w.requestCount.Add(1), 0)
		options.Node, options.Sequence = w.Self.Node, row.Sequence{High: incarnation>>(64-counterBits) + carry, Low: low}
		return options, nil
	}
	// The header's specification makes it a quoted string, and most clients send it bare.
	key, err := uuid.Parse(strings.Trim(idempotencyKey, "\" \t"))
	if err != nil || key.Version() != 7 || key.Variant() != uuid.RFC4122 {
		return options, failure.Errorf(failure.InvalidRequest, "Idempotency-Key %.64q is not a version 7 UUID", idempotencyKey)
	}
	milliseconds := binary.BigEndian.Uint64(key[:]) >> 16
	bodyHash := xxh3.Hash128(body).Bytes()
	hash := xxh3.Hash128(append(key[:], bodyHash[:]...))
	options.Sequence = row.Sequence{High: milliseconds<<16 | hash.Hi>>48, Low: hash.Lo}
	options.DefaultTime = int64(min(milliseconds, math.MaxInt64/uint64(time.Millisecond))) * int64(time.Millisecond)
	return options, nil
}
