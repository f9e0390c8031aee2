package journal

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tovana/tollway/internal/catalog"
	"github.com/tovana/tollway/internal/failure"
	"github.com/tovana/tollway/internal/row"
)

const (
	// maxUnsyncedBytes is the backlog of a slow disk at which appends wait.
	maxUnsyncedBytes = 32 << 20
	// maxIdleBufferSize bounds the memory that an idle replica keeps for reuse.
	maxIdleBufferSize = 256 << 10
	// reorderTimeout is how long a follower waits for a message that a later one has overtaken.
	reorderTimeout = 200 * time.Millisecond
)

// replica is this node's copy of one shard. This file has its append path.
type replica struct {
	store *Store
	id    row.ShardID
	// isTrusted means that the shard names this process, which has therefore seen everything that the replica has
	// acknowledged. Only a trusted replica accepts appends.
	isTrusted bool

	// Readers use these without a lock.
	synced        atomic.Pointer[recordIndex] // the durable records
	firstDamage   atomic.Uint32               // records from this offset on may be unreadable
	needsRecovery atomic.Bool

	fileLock   ioLock // guards the next three fields; acquired before mutex
	file       shardFile
	isPrepared bool // the file has a header and is in the manifest
	isClosed   bool

	mutex    sync.Mutex // never held during I/O
	accepted recordIndex
	// buffer holds the last accepted records, among them all that are not synced. Its bytes are not modified while a
	// flush or a sender runs.
	buffer []byte
	// acknowledgedLength is the synced length, as of the fence if there is one.
	acknowledgedLength uint32
	refusal            error // why the replica takes no more appends
	isFlushing         bool
	progress           condition  // accepted, acknowledgedLength or refusal changed
	sequencer          *sequencer // nil on followers
}

func newReplica(store *Store, id row.ShardID, isTrusted bool) *replica {
	r := &replica{store: store, id: id, isTrusted: isTrusted, fileLock: newIOLock(), file: shardFile{fs: store.FS, shard: id}}
	r.synced.Store(new(recordIndex))
	r.firstDamage.Store(noDamage)
	if !isTrusted {
		r.refusal = r.newFencedError("the node has restarted")
	}
	return r
}

func (r *replica) getSynced() recordIndex { return *r.synced.Load() }

func (r *replica) getPosition(offset uint32) row.Position {
	return row.Position{Shard: r.id, Offset: offset}
}

func (r *replica) newFencedError(cause string) error {
	return failure.Errorf(failure.Fenced, "shard %d takes no appends on node %d: %s", r.id, r.store.Self.Node, cause)
}

// fence stops appends for good. It does not wait for the disk: a write in flight is never acknowledged.
func (r *replica) fence(cause string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.fenceLocked(cause)
}

func (r *replica) fenceLocked(cause string) {
	if r.refusal != nil {
		return
	}
	r.refusal, r.buffer = r.newFencedError(cause), nil
	r.progress.broadcast()
	if r.sequencer != nil {
		r.sequencer.stopLocked()
	}
}

// getAcknowledged returns the prefix that a trusted replica may report.
func (r *replica) getAcknowledged() catalog.Prefix {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.accepted.getPrefix(r.acknowledgedLength)
}

func (r *replica) getEndByteLocked() int64 { return r.accepted.getStartByte(r.accepted.getLength()) }

// getBufferedLocked returns the records [from, to), or nil if they have left the buffer.
func (r *replica) getBufferedLocked(from, to uint32) []byte {
	bufferStart := r.getEndByteLocked() - int64(len(r.buffer))
	if r.accepted.getStartByte(from) < bufferStart {
		return nil
	}
	return r.buffer[r.accepted.getStartByte(from)-bufferStart : r.accepted.getStartByte(to)-bufferStart]
}

// growBuffer makes room for size more bytes. A busy buffer is consumed from its front, so with the growth factor of
// append each byte would be allocated five times.
func growBuffer(buffer []byte, size int) []byte {
	if size += len(buffer); size > cap(buffer) {
		return append(make([]byte, 0, size+min(3*size, maxUnsentBytes)), buffer...)
	}
	return buffer
}

// trimBufferLocked drops the records that neither the disk nor a follower needs from memory.
func (r *replica) trimBufferLocked() {
	startByte, isShared := r.accepted.getStartByte(r.acknowledgedLength), r.isFlushing
	if r.sequencer != nil {
		startByte = max(min(startByte, r.sequencer.getUnsentByteLocked()), startByte-maxUnsentBytes)
		isShared = isShared || r.sequencer.isSendingLocked()
	}
	switch size := int(r.getEndByteLocked() - startByte); {
	case size == 0 && cap(r.buffer) > maxIdleBufferSize:
		r.buffer = nil
	case size == 0 && !isShared:
		r.buffer = r.buffer[:0]
	case size > 0 && size < len(r.buffer), len(r.buffer) > maxIdleBufferSize/2 && size == 0:
		r.buffer = r.buffer[len(r.buffer)-size:]
	}
}

// waitForCapacityLocked returns once the replica can accept more records.
func (r *replica) waitForCapacityLocked(ctx context.Context) error {
	for r.refusal == nil && r.getEndByteLocked()-r.accepted.getStartByte(r.acknowledgedLength) > maxUnsyncedBytes {
		if err := r.progress.wait(ctx, &r.mutex); err != nil {
			return fmt.Errorf("wait for the disk of shard %d: %w", r.id, err)
		}
	}
	return r.refusal
}

// acceptRecords appends, as a follower, the records that start at offset from, and returns their end once they are
// synced. Repeated records are skipped, since an offset has one possible content.
func (r *replica) acceptRecords(ctx context.Context, shard *catalog.Shard, from uint32, records []byte) (uint32, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := r.waitForCapacityLocked(ctx); err != nil {
		return 0, err
	}
	if from > r.accepted.getLength() {
		reorderCtx, cancel := context.WithTimeout(ctx, reorderTimeout)
		defer cancel()
		for r.refusal == nil && from > r.accepted.getLength() {
			if r.progress.wait(reorderCtx, &r.mutex) != nil {
				return 0, failure.Errorf(failure.Unavailable, "shard %d lacks the records before offset %d", r.id, from)
			}
		}
		if r.refusal != nil {
			return 0, r.refusal
		}
	}
	end := from
	err := visitRecords(records, r.getPosition(from), func(next record) error {
		if end++; next.position.Offset == r.accepted.getLength() {
			r.buffer = append(growBuffer(r.buffer, len(next.encoded)), next.encoded...)
			r.accepted = r.accepted.appendEntry(r.id, next.header, len(next.encoded))
		}
		return nil
	})
	r.progress.broadcast()
	if !r.isFlushing && r.hasUnsyncedLocked() {
		// Flushing here saves a goroutine switch. Records that arrive meanwhile must not delay this response.
		r.isFlushing = true
		r.flushLocked(shard)
		r.isFlushing = false
		r.trimBufferLocked()
		r.startFlushLocked(shard)
	}
	for err == nil && r.acknowledgedLength < end {
		if err = r.refusal; err == nil {
			err = r.progress.wait(ctx, &r.mutex)
		}
	}
	return end, err
}

func (r *replica) hasUnsyncedLocked() bool {
	return r.refusal == nil && r.acknowledgedLength < r.accepted.getLength()
}

// startFlushLocked starts a goroutine that flushes until every accepted record is synced, unless one is running.
func (r *replica) startFlushLocked(shard *catalog.Shard) {
	if r.isFlushing || !r.hasUnsyncedLocked() {
		return
	}
	r.isFlushing = true
	r.store.goroutines.Go(func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		for r.hasUnsyncedLocked() {
			r.flushLocked(shard)
			r.isFlushing = r.hasUnsyncedLocked()
			r.trimBufferLocked()
		}
	})
}

// flushLocked makes all accepted records durable with one sync. It releases the mutex meanwhile.
func (r *replica) flushLocked(shard *catalog.Shard) {
	index := r.accepted
	records, startByte := r.getBufferedLocked(r.acknowledgedLength, index.getLength()), index.getStartByte(r.acknowledgedLength)
	r.mutex.Unlock()
	err := r.withFile(r.store.ctx, func() error { return r.writeRecords(shard, records, startByte, index) })
	r.mutex.Lock()
	if err != nil {
		// What a failed write or sync left on disk is unknown, so nothing may be appended after it.
		r.fenceLocked(err.Error())
	}
	if r.refusal != nil {
		return
	}
	r.acknowledgedLength = index.getLength()
	r.progress.broadcast()
	if r.sequencer != nil {
		r.sequencer.advanceCommitLocked()
	}
}

// withFile runs operation under fileLock, unless the file is closed.
func (r *replica) withFile(ctx context.Context, operation func() error) error {
	if err := r.fileLock.acquire(ctx); err != nil {
		return fmt.Errorf("wait for the file of shard %d: %w", r.id, err)
	}
	defer r.fileLock.release()
	if r.isClosed {
		return failure.Errorf(failure.Unavailable, "file of shard %d is closed", r.id)
	}
	return operation()
}

// prepareFile creates the file and lists it in the manifest, which must precede any acknowledgement. It needs fileLock.
func (r *replica) prepareFile(shard *catalog.Shard) error {
	if r.isPrepared {
		return nil
	}
	if !r.file.hasHeader && r.mayBeTruncated(shard) {
		r.file.checkpoint = unknownLength // The evidence of the loss must outlast the repair.
	}
	err := r.file.writeHeader()
	if err == nil {
		err = r.store.manifest.addShard(r.store.ctx, r.id)
	}
	r.isPrepared = err == nil
	return r.store.reportWriteError(r.id, err)
}

// writeRecords makes records durable, and publishes index, which includes them. It needs fileLock.
func (r *replica) writeRecords(shard *catalog.Shard, records []byte, startByte int64, index recordIndex) error {
	if err := r.prepareFile(shard); err != nil {
		return err
	}
	startTime := time.Now()
	if err := r.file.writeRecords(records, startByte, index.getLength()); err != nil {
		return r.store.reportWriteError(r.id, err)
	}
	r.store.syncSeconds.Observe(time.Since(startTime).Seconds())
	if len(index) > len(r.getSynced()) {
		r.synced.Store(&index)
	}
	return nil
}
