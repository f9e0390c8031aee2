package query

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tovana/tollway/internal/filter"
	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/rpc"
	"github.com/tovana/tollway/internal/segment"
)

const (
	// countChunkRows bounds the matches that a count holds at once.
	countChunkRows = 16 << 10
	// countWorkers bounds the sources of one request that are counted at once.
	countWorkers = 8
	// yieldRows is the number of counted rows between two yields.
	yieldRows = 64
)

var countMethod = rpc.Method[countRequest, countResponse]{Name: "query.count", Class: rpc.ClassQuery}

type countRequest struct {
	Selection        selection
	Interval, Origin int64
	// Projection is set if rows are divided by fields, and then selects By unless that is nil.
	Projection *Projection
	By         *filter.Field
}

type countResponse struct {
	// Tallies parallels the request's sources.
	Tallies  []sourceTallies
	Failures sourceFailures
}

func (r *countResponse) getFailures() sourceFailures { return r.Failures }

// sourceTallies counts the matching rows of one source by batch copy and bucket.
type sourceTallies struct {
	Entries tallyList
	// Values holds the distinct Bucket.Value strings.
	Values []string
}

type tallyKey struct {
	position    row.Position
	bucketStart int64
	valueIndex  int
}

type tally struct {
	tallyKey
	node     row.NodeID
	sequence row.Sequence
	count    int64
}

type tallyList []tally

func (l tallyList) MarshalBinary() ([]byte, error) {
	return appendList(make([]byte, 0, 20*len(l)), l, func(dst []byte, entry *tally, baseTime int64) ([]byte, int64) {
		dst = appendKey(dst, row.Key{Time: entry.bucketStart, Node: entry.node, Sequence: entry.sequence}, baseTime)
		return appendUvarints(dst, uint64(entry.position.Shard), uint64(entry.position.Offset), uint64(entry.valueIndex), uint64(entry.count)), entry.bucketStart
	}), nil
}

func (l *tallyList) UnmarshalBinary(data []byte) error {
	return decodeAll(data, func(reader *row.Reader) {
		*l = readList(reader, func(key row.Key) tally {
			return tally{tallyKey{readPosition(reader), key.Time, readInt(reader)}, key.Node, key.Sequence, int64(reader.ReadUvarint())}
		})
	})
}

func (r *replica) handleCount(ctx context.Context, request *countRequest) (*countResponse, error) {
	expression, err := r.filters.parse(request.Selection.Filter)
	if err != nil {
		return nil, err
	}
	names := request.Selection.Sources
	response := &countResponse{make([]sourceTallies, len(names)), sourceFailures{}}
	var mutex sync.Mutex
	var workers errgroup.Group
	workers.SetLimit(countWorkers)
	for index := range names {
		workers.Go(func() error {
			s, err := r.startSession(ctx, request.Selection.Class, names[index:index+1])
			if err != nil {
				return err
			}
			defer s.close()
			if opened := s.open(ctx, 0); opened != nil {
				if response.Tallies[index], err = s.countSource(ctx, opened, expression, request); err != nil {
					s.recordFailure(0, err)
				}
			}
			if cause, isFailed := s.failures[0]; isFailed {
				mutex.Lock()
				defer mutex.Unlock()
				response.Failures[index] = cause
			}
			return nil
		})
	}
	return response, workers.Wait()
}

func (s *session) countSource(ctx context.Context, opened segment.Source, expression *filter.Expression, request *countRequest) (sourceTallies, error) {
	counter := sourceCounter{
		breakdown: Breakdown{Interval: request.Interval, Origin: request.Origin}, by: request.By,
		entryIndexes: map[tallyKey]int{}, valueIndexes: map[string]int{},
	}
	if request.Projection != nil {
		counter.projector = segment.NewProjector(*request.Projection)
	}
	scan := segment.ScanRequest{
		Filter: expression, Snapshot: &request.Selection.Snapshot, Range: request.Selection.Range, Limit: countChunkRows, Yield: s.task.Yield,
		IsTransient: counter.projector == nil, // A breakdown fetches rows, and so reads each block again.
	}
	for !scan.Range.IsEmpty() && ctx.Err() == nil {
		result, err := segment.Scan([]segment.Source{opened}, scan)
		if err == nil {
			err = counter.addMatches(opened, result.Matches, s.task.Yield)
		}
		if err != nil {
			return sourceTallies{}, err
		}
		scan.Range, scan.Buffer = result.Remaining, result.Matches
	}
	return counter.sourceTallies, ctx.Err()
}

type sourceCounter struct {
	sourceTallies
	breakdown    Breakdown
	by           *filter.Field
	projector    *segment.Projector
	entryIndexes map[tallyKey]int
	valueIndexes map[string]int
	// projectedValues holds the index in Values for each number of projector.
	projectedValues []int
}

func (c *sourceCounter) addMatches(opened segment.Source, matches []segment.Match, yield func()) error {
	if c.projector == nil {
		valueIndex := c.getValueIndex(nil)
		for index := range matches {
			c.addMatch(&matches[index], valueIndex)
		}
		return nil
	}
	keys := make([]row.Key, len(matches))
	for index, match := range matches {
		keys[index] = match.Key
	}
	return c.projector.ProjectRows(opened, keys, func(number int, projected *row.Row) {
		if projected != nil {
			c.projectedValues = append(c.projectedValues, c.getValueIndex(c.encodeValue(*projected)))
		}
		c.addMatch(&matches[0], c.projectedValues[number])
		if matches = matches[1:]; len(matches)%yieldRows == 0 {
			yield()
		}
	})
}

// encodeValue returns the Bucket.Value of a projected row.
func (c *sourceCounter) encodeValue(projected row.Row) []byte {
	if c.by == nil {
		return row.AppendJSON(nil, 0, projected)
	}
	value, _ := c.by.GetValue(projected) // An absent field counts as null.
	return row.AppendValueJSON(nil, value)
}

func (c *sourceCounter) getValueIndex(value []byte) int {
	index, ok := c.valueIndexes[string(value)]
	if !ok {
		index, c.Values = len(c.Values), append(c.Values, string(value))
		c.valueIndexes[c.Values[index]] = index
	}
	return index
}

func (c *sourceCounter) addMatch(match *segment.Match, valueIndex int) {
	key := tallyKey{match.Position, c.breakdown.getStart(match.Key.Time), valueIndex}
	index, ok := c.entryIndexes[key]
	if !ok {
		index, c.Entries = len(c.Entries), append(c.Entries, tally{key, match.Key.Node, match.Key.Sequence, 0})
		c.entryIndexes[key] = index
	}
	c.Entries[index].count++
}
