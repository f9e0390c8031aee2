package journal

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/tovana/tollway/internal/failure"
	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/vfs"
)

const (
	directory  = "journals"
	fileSuffix = ".journal"

	fileMagic        = "TWJL"
	formatVersion    = 1
	fileIdentitySize = 16
	slotSize         = 8
	fileHeaderSize   = fileIdentitySize + 2*slotSize

	// unknownLength is the checkpoint of a file that replaces a lost one. No length reaches it.
	unknownLength = math.MaxUint32
	noDamage      = math.MaxUint32
)

var errUnsupportedVersion = errors.New("unsupported format version")

// shardFile is the only type that knows how a shard is laid out on disk. readAt and size are safe for concurrent
// use; the caller serializes everything else.
type shardFile struct {
	fs     vfs.FS
	shard  row.ShardID
	handle atomic.Pointer[vfs.File] // nil while there is no open file
	size   atomic.Int64

	hasHeader bool
	// checkpoint is a length that the file is known to have had. It distinguishes damage from a torn tail.
	checkpoint uint32
	nextSlot   int64
	scratch    [fileHeaderSize]byte
}

func formatFileName(shard row.ShardID) string {
	return fmt.Sprintf("%s/%d%s", directory, shard, fileSuffix)
}

func listShardFiles(fileSystem vfs.FS) (shards []row.ShardID, err error) {
	names, err := fileSystem.List(directory)
	for _, name := range names {
		number, hasSuffix := strings.CutSuffix(name, fileSuffix)
		if id, err := strconv.ParseUint(number, 10, 64); hasSuffix && err == nil {
			shards = append(shards, row.ShardID(id))
		}
	}
	return shards, err
}

// encodeHeader returns the header with checkpoint in both slots.
func (f *shardFile) encodeHeader(checkpoint uint32) []byte {
	order := binary.LittleEndian
	header := order.AppendUint32(append(f.scratch[:0], fileMagic...), formatVersion)
	header = order.AppendUint32(order.AppendUint64(header, uint64(f.shard)), checkpoint)
	header = order.AppendUint32(header, computeChecksum(header))
	return append(header, header[fileIdentitySize:]...)
}

// decodeHeader sets hasHeader, checkpoint and nextSlot from the valid slots.
func (f *shardFile) decodeHeader(header []byte) error {
	order := binary.LittleEndian
	identity := slices.Clip(header[:fileIdentitySize])
	for slotIndex := range int64(2) {
		slot := header[fileIdentitySize+slotIndex*slotSize:]
		if string(identity[:4]) != fileMagic || order.Uint32(slot[4:]) != computeChecksum(append(identity, slot[:4]...)) {
			continue
		}
		if version := order.Uint32(identity[4:]); version != formatVersion {
			return fmt.Errorf("%w %d", errUnsupportedVersion, version)
		}
		if checkpoint := order.Uint32(slot); row.ShardID(order.Uint64(identity[8:])) == f.shard && checkpoint >= f.checkpoint {
			f.hasHeader, f.checkpoint, f.nextSlot = true, checkpoint, 1-slotIndex
		}
	}
	return nil
}

// writeHeader creates the file if necessary, and makes its header durable. The caller syncs the directory.
func (f *shardFile) writeHeader() error {
	if f.handle.Load() == nil {
		handle, err := f.fs.Create(formatFileName(f.shard))
		if err != nil {
			return err
		}
		f.handle.Store(&handle)
	}
	err := f.writeDurably(f.encodeHeader(f.checkpoint), 0)
	f.hasHeader = f.hasHeader || err == nil
	return err
}

func (f *shardFile) writeDurably(data []byte, startByte int64) error {
	handle := *f.handle.Load()
	count, err := handle.WriteAt(data, startByte)
	f.size.Store(max(f.size.Load(), startByte+int64(count)))
	if err != nil {
		return err
	}
	return handle.Sync()
}

// writeRecords makes records durable, after which the file holds length records.
func (f *shardFile) writeRecords(records []byte, startByte int64, length uint32) error {
	if err := f.writeDurably(records, startByte); err != nil || !f.hasHeader || length <= f.checkpoint {
		return err
	}
	// The checkpoint follows the sync, so it never overstates, and needs no sync of its own. Slots alternate, so that
	// a failed write leaves one valid.
	slot := f.encodeHeader(length)[fileHeaderSize-slotSize:]
	if _, err := (*f.handle.Load()).WriteAt(slot, fileIdentitySize+f.nextSlot*slotSize); err != nil {
		return err
	}
	f.checkpoint, f.nextSlot = length, 1-f.nextSlot
	return nil
}

// readAt returns the number of bytes that it could read into buffer. It fails only if the file is closed.
func (f *shardFile) readAt(buffer []byte, startByte int64) (int, error) {
	if handle := f.handle.Load(); handle != nil {
		if count, err := (*handle).ReadAt(buffer, startByte); err == nil || f.handle.Load() != nil {
			return count, nil
		}
	}
	return 0, failure.Errorf(failure.Unavailable, "file of shard %d was closed during a read", f.shard)
}

// recoverRecords opens the file, if it exists, and returns the index of its records, all of which are then durable.
// firstDamage is the offset from which they need repair. After an error the call can be repeated.
func (f *shardFile) recoverRecords() (index recordIndex, firstDamage uint32, err error) {
	f.close()
	handle, err := f.fs.Open(formatFileName(f.shard))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, noDamage, nil
	} else if err != nil {
		return nil, 0, err
	}
	f.handle.Store(&handle)
	size, err := handle.Size()
	if err != nil {
		return nil, 0, err
	}
	f.size.Store(size)
	reader := bufio.NewReaderSize(io.NewSectionReader(handle, 0, size), 64<<10)
	if _, err := io.ReadFull(reader, f.scratch[:]); err == nil {
		if err := f.decodeHeader(f.scratch[:]); err != nil {
			return nil, 0, err
		}
	}
	index, firstDamage = f.scanRecords(reader, size)
	if !f.hasHeader {
		firstDamage = 0
	}
	// After a failed sync, the page cache can hold bytes that no later sync writes. Writing them again makes them dirty.
	from := f.checkpoint
	if from == unknownLength {
		from = 0
	}
	for length := index.getLength(); from < length; {
		to := index.getChunkEnd(from, length)
		startByte := index.getStartByte(from)
		records := make([]byte, index.getStartByte(to)-startByte)
		if _, err := handle.ReadAt(records, startByte); err != nil {
			return nil, 0, err
		}
		if err := f.writeRecords(records, startByte, to); err != nil {
			return nil, 0, err
		}
		from = to
	}
	return index, firstDamage, nil
}

// scanRecords indexes records up to a torn tail or an unreadable record prefix. The remaining bytes stay in the file:
// they can only be overwritten by the records of which they are fragments.
func (f *shardFile) scanRecords(reader *bufio.Reader, fileSize int64) (index recordIndex, firstDamage uint32) {
	firstDamage = noDamage
	var encoded []byte
	for offset := uint32(0); ; offset++ {
		prefix, _ := reader.Peek(recordPrefixSize) // A short result does not parse.
		size, header, ok := parseRecordPrefix(prefix, row.Position{Shard: f.shard, Offset: offset})
		if !ok || size > fileSize-index.getStartByte(offset) {
			return index, firstDamage
		}
		encoded = slices.Grow(encoded[:0], int(size))[:size]
		if _, err := io.ReadFull(reader, encoded); err != nil {
			return index, firstDamage
		}
		if !hasValidBody(encoded) {
			if f.hasHeader && offset >= f.checkpoint {
				return index, firstDamage
			}
			firstDamage = min(firstDamage, offset)
		}
		index = index.appendEntry(f.shard, header, len(encoded))
	}
}

func (f *shardFile) close() {
	if handle := f.handle.Swap(nil); handle != nil {
		_ = (*handle).Close() // Every acknowledged byte is already synced.
	}
}

func (f *shardFile) remove() error {
	f.close()
	if err := f.fs.Remove(formatFileName(f.shard)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
