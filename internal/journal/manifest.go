package journal

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/tovana/tollway/internal/catalog"
	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/vfs"
)

const (
	manifestName  = directory + "/manifest"
	manifestMagic = "TWJM"
)

// manifest records what a node has done on this disk, so that a file that was never created can be distinguished
// from one that was lost.
type manifest struct {
	// Every incarnation from first to last used this disk. Both are 0 if none is known.
	first, last catalog.Incarnation
	// startCount is the number of calls of RecordStart up to the start of last.
	startCount uint64
	// shards lists the files that were created and not deleted, in ascending order.
	shards []row.ShardID
}

// lostManifest explains no start, and so proves nothing about earlier incarnations.
var lostManifest = manifest{startCount: math.MaxUint64}

// readManifest returns lostManifest if the file is absent or damaged.
func readManifest(fileSystem vfs.FS) (manifest, error) {
	if err := fileSystem.MakeDirectory(directory); err != nil {
		return manifest{}, err
	}
	data, err := vfs.ReadFile(fileSystem, manifestName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return manifest{}, err
	}
	return decodeManifest(data)
}

func decodeManifest(data []byte) (manifest, error) {
	end := len(data) - 4
	if end < 8 || string(data[:4]) != manifestMagic || binary.LittleEndian.Uint32(data[end:]) != computeChecksum(data[:end]) {
		return lostManifest, nil
	}
	if version := binary.LittleEndian.Uint32(data[4:]); version != formatVersion {
		return manifest{}, fmt.Errorf("%s has %w %d", manifestName, errUnsupportedVersion, version)
	}
	reader := row.Reader{Rest: data[8:end]}
	m := manifest{
		first: catalog.Incarnation(reader.ReadUvarint()), last: catalog.Incarnation(reader.ReadUvarint()),
		startCount: reader.ReadUvarint(),
	}
	for len(reader.Rest) > 0 {
		m.shards = append(m.shards, row.ShardID(reader.ReadUvarint()))
	}
	if reader.Failed {
		return lostManifest, nil
	}
	return m, nil
}

func (m manifest) encode() []byte {
	data := binary.LittleEndian.AppendUint32([]byte(manifestMagic), formatVersion)
	for _, number := range []uint64{uint64(m.first), uint64(m.last), m.startCount} {
		data = binary.AppendUvarint(data, number)
	}
	for _, shard := range m.shards {
		data = binary.AppendUvarint(data, uint64(shard))
	}
	return binary.LittleEndian.AppendUint32(data, computeChecksum(data))
}

// advanceTo returns the manifest of a new incarnation. Incarnations that no recorded start explains used another disk.
func (m manifest) advanceTo(incarnation catalog.Incarnation, startCount uint64) manifest {
	if incarnation <= m.last || uint64(incarnation-m.last) > max(startCount-min(startCount, m.startCount), 1) {
		m.first = incarnation
	}
	m.first, m.last, m.startCount = max(m.first, 1), incarnation, startCount
	return m
}

// provesUnwritten reports whether the incarnation used this disk and acknowledged nothing for the shard.
func (m manifest) provesUnwritten(shard row.ShardID, incarnation catalog.Incarnation) bool {
	return m.first <= incarnation && incarnation <= m.last && !slices.Contains(m.shards, shard)
}

// manifestWriter updates the manifest. Concurrent updates share one write.
type manifestWriter struct {
	fs vfs.FS
	// initial is the manifest as of Open.
	initial   manifest
	writeLock ioLock

	mutex     sync.Mutex
	isDurable map[row.ShardID]bool // has a key for each listed shard
}

// addShard durably lists a shard whose file has a durable header.
func (w *manifestWriter) addShard(ctx context.Context, shard row.ShardID) error {
	isDurable := func() bool {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		return w.isDurable[shard]
	}
	w.mutex.Lock()
	w.isDurable[shard] = false
	w.mutex.Unlock()
	if err := w.writeLock.acquire(ctx); err != nil {
		return err
	}
	defer w.writeLock.release()
	if isDurable() {
		return nil
	}
	return w.writeManifest()
}

// removeShard omits the shard from the next write. Until then, a restart finds it listed and deletes it again.
func (w *manifestWriter) removeShard(shard row.ShardID) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	delete(w.isDurable, shard)
}

func (w *manifestWriter) writeManifest() error {
	next := w.initial
	w.mutex.Lock()
	next.shards = slices.Sorted(maps.Keys(w.isDurable))
	w.mutex.Unlock()
	// Otherwise a power loss could keep the manifest and drop a file that it lists, which would look like a lost copy.
	if err := w.fs.SyncDirectory(directory); err != nil {
		return err
	}
	if err := vfs.WriteFileAtomically(w.fs, manifestName, next.encode()); err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, shard := range next.shards {
		if _, isListed := w.isDurable[shard]; isListed {
			w.isDurable[shard] = true
		}
	}
	return nil
}
