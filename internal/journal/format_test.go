package journal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"reflect"
	"testing"

	"github.com/tovana/tollway/internal/catalog"
	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/vfs"
	"github.com/tovana/tollway/internal/vfs/memfs"
)

const testShard = 7

// encodeTestFile returns a file of three records, all within its checkpoint.
func encodeTestFile() []byte {
	content := (&shardFile{shard: testShard}).encodeHeader(3)
	for offset := range uint32(3) {
		batch := make([]byte, row.BatchHeaderSize+5*offset)
		batch[0] = 1
		content = appendRecord(content, row.Position{Shard: testShard, Offset: offset}, batch)
	}
	return content
}

func storeTestFile(t *testing.T, shard row.ShardID, content []byte) *shardFile {
	fileSystem := memfs.New()
	if err := errors.Join(fileSystem.MakeDirectory(directory), vfs.WriteFileAtomically(fileSystem, formatFileName(shard), content)); err != nil {
		t.Fatal(err)
	}
	return &shardFile{fs: fileSystem, shard: shard}
}

func TestEveryFlipAndTruncationIsDetected(t *testing.T) {
	original := encodeTestFile()
	isWhole := func(shard row.ShardID, content []byte) bool {
		file := storeTestFile(t, shard, content)
		index, firstDamage, err := file.recoverRecords()
		if err != nil {
			t.Fatal(err)
		}
		return file.hasHeader && index.getLength() >= file.checkpoint && firstDamage == noDamage
	}
	if !isWhole(testShard, original) || isWhole(testShard+1, original) {
		t.Error("expected the file to be whole under its own shard ID only")
	}
	for position := range original {
		flipped := bytes.Clone(original)
		flipped[position] ^= 1
		isInSlot := position >= fileIdentitySize && position < fileHeaderSize // The other slot is still valid.
		if isWhole(testShard, flipped) != isInSlot || isWhole(testShard, original[:position]) {
			t.Errorf("a flip or truncation at byte %d was misjudged", position)
		}
	}
}

func TestNewerVersionIsRefused(t *testing.T) {
	content := encodeTestFile()
	content[4]++
	binary.LittleEndian.PutUint32(content[20:], computeChecksum(content[:20]))
	if _, err := Open(Config{FS: storeTestFile(t, testShard, content).fs}); !errors.Is(err, errUnsupportedVersion) {
		t.Errorf("Open returned %v, expected an unsupported version", err)
	}
}

func FuzzRecoverRecords(f *testing.F) {
	f.Add(encodeTestFile())
	f.Fuzz(func(t *testing.T, content []byte) {
		file := storeTestFile(t, testShard, content)
		index, firstDamage, err := file.recoverRecords()
		if err != nil || len(index) == 0 {
			return
		}
		intactLength := min(firstDamage, index.getLength())
		count, _ := measureRecords(content[fileHeaderSize:index.getStartByte(intactLength)], row.Position{Shard: testShard})
		if count != intactLength {
			t.Fatalf("%d of %d records that were recovered as intact are valid", count, intactLength)
		}
		if second, _, err := (&shardFile{fs: file.fs, shard: testShard}).recoverRecords(); err != nil || !reflect.DeepEqual(second, index) {
			t.Fatalf("second recovery returned %v and error %v, expected %v", second, err, index)
		}
	})
}

func FuzzDecodeMessage(f *testing.F) {
	shard := catalog.Shard{ID: testShard, Group: 300, Replicas: []catalog.Replica{{Node: 1, Incarnation: 2}, {Node: 900, Incarnation: 1}}}
	seed, _ := (&dataMessage{Shard: shard, Data: encodeTestFile()[fileHeaderSize:]}).AppendBinary(nil)
	f.Add(seed)
	f.Add(manifest{first: 1, last: 3, shards: []row.ShardID{5, 500}}.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		_ = new(lengthMessage).UnmarshalBinary(data)
		if decoded, err := decodeManifest(data); err == nil {
			if second, err := decodeManifest(decoded.encode()); err != nil || !reflect.DeepEqual(second, decoded) {
				t.Fatalf("manifest %+v was decoded again as %+v with error %v", decoded, second, err)
			}
		}
		var message, second dataMessage
		if message.UnmarshalBinary(data) != nil {
			return
		}
		measureRecords(message.Data, row.Position{Shard: message.Shard.ID, Offset: message.Offset})
		encoded, _ := message.AppendBinary(nil)
		if err := second.UnmarshalBinary(encoded); err != nil || !reflect.DeepEqual(second, message) {
			t.Fatalf("message %+v was decoded again as %+v with error %v", message, second, err)
		}
	})
}
