package journal

import (
	"context"
	"fmt"
	"slices"

	"github.com/tovana/tollway/internal/catalog"
	"github.com/tovana/tollway/internal/failure"
)

// Restore makes the local copy of a sealed shard whole, if it is missing, short or known to be damaged. It fails with
// Missing if every peer answered without a good copy.
func (s *Store) Restore(ctx context.Context, shard *catalog.Shard) error {
	if shard.Seal == nil {
		return failure.Errorf(failure.InvalidRequest, "cannot restore shard %d, which is not sealed", shard.ID)
	}
	if shard.Seal.Length == 0 {
		return nil
	}
	r, err := s.getReplica(shard)
	if err != nil {
		return err
	}
	length, err := r.copyPrefix(ctx, shard, shard.Seal.Length)
	if err != nil {
		return err
	}
	if prefix := r.getSynced().getPrefix(length); prefix != *shard.Seal {
		return failure.Errorf(failure.Corrupt, "local copy of shard %d has the prefix %+v, but its seal is %+v", shard.ID, prefix, *shard.Seal)
	}
	return nil
}

// recoverFile indexes the file that an earlier process left, unless that is done.
func (r *replica) recoverFile(ctx context.Context) error {
	if !r.needsRecovery.Load() {
		return nil
	}
	return r.withFile(ctx, func() error {
		if !r.needsRecovery.Load() {
			return nil
		}
		index, firstDamage, err := r.file.recoverRecords()
		if err != nil {
			return fmt.Errorf("recover %s: %w", formatFileName(r.id), err)
		}
		r.synced.Store(&index)
		if len(index) > 0 {
			r.markDamaged(firstDamage)
		}
		r.needsRecovery.Store(false)
		return nil
	})
}

// mayBeTruncated reports whether the replica may have acknowledged more records than it has. It needs fileLock.
func (r *replica) mayBeTruncated(shard *catalog.Shard) bool {
	switch {
	case r.isTrusted:
		return false
	case r.file.hasHeader:
		return r.getSynced().getLength() < r.file.checkpoint
	}
	named, _ := shard.GetReplica(r.store.Self.Node)
	return !r.store.manifest.initial.provesUnwritten(r.id, named.Incarnation)
}

// copyPrefix fences the replica, and fetches from its peers whatever it cannot read of the first length records. It
// returns the length that is then readable.
func (r *replica) copyPrefix(ctx context.Context, shard *catalog.Shard, length uint32) (uint32, error) {
	r.fence("it is being sealed")
	if err := r.recoverFile(ctx); err != nil {
		return 0, err
	}
	firstDamage := r.firstDamage.Load()
	offset := min(firstDamage, r.getSynced().getLength(), length)
	if offset == length {
		return length, nil
	}
	peers := r.store.client.newFetcher(bulkFetchMethod, shard, r.store.Self.Node)
	for {
		var err error
		if offset, err = r.skipReadable(offset, length); err != nil {
			return offset, err
		}
		if offset == length {
			break
		}
		records, err := peers.fetchRecords(ctx, offset, length)
		if err != nil {
			return offset, err
		}
		if err := r.withFile(ctx, func() error { return r.storeCopy(shard, &offset, records) }); err != nil {
			return offset, err
		}
	}
	if firstDamage < length {
		// Whatever damaged the records may also have damaged the header.
		if err := r.withFile(ctx, func() error { r.isPrepared = false; return r.prepareFile(shard) }); err != nil {
			return 0, err
		}
		// Records from length on have not been verified. Damage below firstDamage that was found meanwhile is kept.
		r.firstDamage.CompareAndSwap(firstDamage, length)
	}
	return length, nil
}

// skipReadable returns the first offset in [from, to) whose record is absent or damaged, or else to.
func (r *replica) skipReadable(from, to uint32) (uint32, error) {
	var buffer []byte
	index := r.getSynced()
	for to = min(to, index.getLength()); from < to; {
		end := index.getChunkEnd(from, to)
		var err error
		if buffer, err = r.readChunk(buffer, index, from, end); failure.GetCode(err) == failure.Corrupt {
			count, _ := measureRecords(buffer, r.getPosition(from))
			return from + count, nil
		} else if err != nil {
			return from, err
		}
		from = end
	}
	return from, nil
}

// storeCopy writes the records that start at *offset, and advances it. A record has the same bytes and position on
// every replica, so overwriting is safe, also against a crash. It needs fileLock.
func (r *replica) storeCopy(shard *catalog.Shard, offset *uint32, records []byte) error {
	index, end := slices.Clip(r.getSynced()), *offset
	err := visitRecords(records, r.getPosition(end), func(next record) error {
		if end++; next.position.Offset == index.getLength() {
			index = index.appendEntry(r.id, next.header, len(next.encoded))
		}
		return nil
	})
	if err == nil {
		err = r.writeRecords(shard, records, index.getStartByte(*offset), index)
	}
	if err == nil {
		*offset = end
	}
	return err
}

// repairForRead raises a follower's acknowledged length by ordinary appends of records from its peers.
func (r *replica) repairForRead(ctx context.Context, shard *catalog.Shard, length uint32) error {
	if r.sequencer != nil {
		// It has accepted every record already, and only its own disk is behind.
		r.mutex.Lock()
		defer r.mutex.Unlock()
		for r.refusal == nil && r.acknowledgedLength < length {
			if err := r.progress.wait(ctx, &r.mutex); err != nil {
				return err
			}
		}
		return r.refusal
	}
	peers := r.store.client.newFetcher(queryFetchMethod, shard, r.store.Self.Node)
	for {
		r.mutex.Lock()
		from, refusal := r.acknowledgedLength, r.refusal
		r.mutex.Unlock()
		if refusal != nil || from >= length {
			return refusal
		}
		records, err := peers.fetchRecords(ctx, from, length)
		if err != nil {
			return err
		}
		if _, err := r.acceptRecords(ctx, shard, from, records); err != nil {
			return err
		}
	}
}
