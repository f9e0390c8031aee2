package journal

import (
	"encoding/binary"
	"math"

	"github.com/tovana/tollway/internal/catalog"
	"github.com/tovana/tollway/internal/failure"
	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/rpc"
)

var (
	appendMethod    = rpc.Method[dataMessage, lengthMessage]{Name: "journal.append", Class: rpc.ClassAppend}
	replicateMethod = rpc.Method[dataMessage, lengthMessage]{Name: "journal.replicate", Class: rpc.ClassAppend}

	tailsMethod      = rpc.Method[tailsRequest, tailsResponse]{Name: "journal.tails", Class: rpc.ClassQuery}
	lengthMethod     = rpc.Method[catalog.Shard, catalog.Prefix]{Name: "journal.length", Class: rpc.ClassQuery}
	readRepairMethod = rpc.Method[prefixRequest, lengthMessage]{Name: "journal.read-repair", Class: rpc.ClassQuery}

	fenceMethod = rpc.Method[catalog.Shard, fenceResponse]{Name: "journal.fence", Class: rpc.ClassControl}
	copyMethod  = rpc.Method[prefixRequest, catalog.Prefix]{Name: "journal.copy", Class: rpc.ClassControl}

	// A page waits for read repair, so its fetches do not queue behind bulk transfers.
	queryFetchMethod = fetchMethod{Name: "journal.fetch", Class: rpc.ClassQuery}
	bulkFetchMethod  = fetchMethod{Name: "journal.fetch", Class: rpc.ClassBulk}
)

// fetchMethod returns consecutive records.
type fetchMethod = rpc.Method[fetchRequest, rpc.Bytes]

type tailsRequest struct{ Shards []*catalog.Shard }

// tailsResponse has one element per shard: its committed tail, or nil if the sequencer cannot commit it.
type tailsResponse struct{ Prefixes []*catalog.Prefix }

// prefixRequest asks a replica to fetch what it lacks of the first Length batches.
type prefixRequest struct {
	Shard  *catalog.Shard
	Length uint32
}

type fenceResponse struct {
	Prefix    catalog.Prefix
	IsTrusted bool
	// MayBeTruncated means that the replica may have acknowledged more than Prefix.
	MayBeTruncated bool
	// IsDamaged means that a record within Prefix is known to be unreadable.
	IsDamaged bool
}

type fetchRequest struct {
	Shard    row.ShardID
	From, To uint32
}

// batchCounts is indexed like the replicas of a shard.
type batchCounts [3]uint8

// dataMessage carries one batch to the sequencer, or records from Offset on to a follower.
type dataMessage struct {
	Shard  catalog.Shard
	Offset uint32
	// BatchCounts has, for each replica, the number of batches that the latest request stores on its node.
	BatchCounts batchCounts
	Data        []byte
	// replicaStorage saves the allocation of Shard.Replicas.
	replicaStorage [3]catalog.Replica
}

func (m *dataMessage) AppendBinary(dst []byte) ([]byte, error) {
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(m.Shard.ID)), uint64(m.Shard.Group))
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(m.Offset)), uint64(len(m.Shard.Replicas)))
	for _, replica := range m.Shard.Replicas {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(replica.Node)), uint64(replica.Incarnation))
	}
	return append(append(dst, m.BatchCounts[:]...), m.Data...), nil
}

func (m *dataMessage) UnmarshalBinary(data []byte) error {
	reader := row.Reader{Rest: data}
	readNumber := func(limit uint64) uint64 {
		number := reader.ReadUvarint()
		reader.Failed = reader.Failed || number > limit
		return min(number, limit)
	}
	m.Shard = catalog.Shard{
		ID: row.ShardID(reader.ReadUvarint()), Group: row.GroupID(readNumber(math.MaxUint16)), Replicas: m.replicaStorage[:0],
	}
	m.Offset = uint32(readNumber(math.MaxUint32))
	for range readNumber(math.MaxUint8) {
		m.Shard.Replicas = append(m.Shard.Replicas,
			catalog.Replica{Node: row.NodeID(readNumber(math.MaxUint32)), Incarnation: catalog.Incarnation(reader.ReadUvarint())})
	}
	if reader.Failed || len(reader.Rest) < len(m.BatchCounts) {
		return failure.Errorf(failure.Corrupt, "message of %d bytes has a malformed shard descriptor", len(data))
	}
	m.Data = reader.Rest[copy(m.BatchCounts[:], reader.Rest):]
	return nil
}

func (m *dataMessage) getBatchCount(node row.NodeID) int {
	for index, count := range m.BatchCounts {
		if index < len(m.Shard.Replicas) && m.Shard.Replicas[index].Node == node {
			return int(count)
		}
	}
	return 0
}

// lengthMessage reports a committed or synced length.
type lengthMessage struct{ Length uint32 }

func (m *lengthMessage) AppendBinary(dst []byte) ([]byte, error) {
	return binary.LittleEndian.AppendUint32(dst, m.Length), nil
}

func (m *lengthMessage) UnmarshalBinary(data []byte) error {
	if len(data) != 4 {
		return failure.Errorf(failure.Corrupt, "length message has %d bytes, expected 4", len(data))
	}
	m.Length = binary.LittleEndian.Uint32(data)
	return nil
}
