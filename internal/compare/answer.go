package compare

import (
	"bytes"
	"fmt"
	"hash/maphash"
	"strconv"
	"time"

	"github.com/tovana/tollway/internal/workload"
)

// rowKey identifies a row in either store.
type rowKey struct {
	time int64
	id   workload.RowID
}

// parseRowKey reads the key from a row's JSON object. It searches instead of decoding, so that the client keeps up
// with an export; quotes inside strings are escaped and cannot match.
func parseRowKey(line []byte, timeField string) (rowKey, error) {
	rowTime, err := time.Parse(time.RFC3339Nano, string(findValue(line, timeField)))
	if err != nil {
		return rowKey{}, fmt.Errorf("row %.200q has no valid %s", line, timeField)
	}
	id, err := strconv.ParseInt(string(findValue(line, workload.IDAttribute)), 10, 64)
	if err != nil {
		return rowKey{}, fmt.Errorf("row %.200q has no valid %s", line, workload.IDAttribute)
	}
	return rowKey{rowTime.UnixNano(), workload.RowID(id)}, nil
}

// findValue returns the text of the number or string with this name, or nil.
func findValue(line []byte, name string) []byte {
	_, value, _ := bytes.Cut(line, []byte(`"`+name+`":`))
	value = bytes.TrimPrefix(value, []byte(`"`))
	return value[:max(0, bytes.IndexAny(value, `",}`))]
}

// answer summarizes a multiset of rows. A count has no checksum.
type answer struct {
	rowCount int64
	checksum uint64
}

var checksumSeed = maphash.MakeSeed()

func (a *answer) addRow(key rowKey) {
	a.rowCount++
	a.checksum += maphash.Comparable(checksumSeed, key)
}

func (a answer) String() string { return fmt.Sprintf("%d rows (checksum %x)", a.rowCount, a.checksum) }

// checkOrder fails if a row at time current must not follow one at time previous.
func checkOrder(previous, current int64, isDescending bool) error {
	if current != previous && (current < previous) != isDescending {
		return fmt.Errorf("time %d follows %d, against the query's order", current, previous)
	}
	return nil
}

// summarizePages checks the order of keys and summarizes them. The stores break ties differently, so if the query
// has further rows, the rows that share the last time contribute no ID.
func summarizePages(keys []rowKey, isDescending, isComplete bool) (result answer, err error) {
	for index, key := range keys {
		if err := checkOrder(keys[max(0, index-1)].time, key.time, isDescending); err != nil {
			return answer{}, err
		}
		if !isComplete && key.time == keys[len(keys)-1].time {
			key.id = 0
		}
		result.addRow(key)
	}
	return result, nil
}
