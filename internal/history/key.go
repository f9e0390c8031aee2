package history

import (
	"cmp"
	"fmt"
	"math/big"
	"math/bits"
	"time"

	"github.com/valyala/fastjson"
)

// rowKey is (time, node, sequence, index), the order of results.
type rowKey struct {
	time                                   int64
	node, sequenceHigh, sequenceLow, index uint64
}

func (k rowKey) compare(other rowKey) int {
	return cmp.Or(cmp.Compare(k.time, other.time), cmp.Compare(k.node, other.node),
		cmp.Compare(k.sequenceHigh, other.sequenceHigh), cmp.Compare(k.sequenceLow, other.sequenceLow),
		cmp.Compare(k.index, other.index))
}

func (k rowKey) getHash() (hash uint64) {
	for _, word := range [...]uint64{uint64(k.time), k.node, k.sequenceHigh, k.sequenceLow, k.index} {
		hash = combineHashes(hash, word)
	}
	return hash
}

func combineHashes(a, b uint64) uint64 {
	high, low := bits.Mul64(a^0xa0761d6478bd642f, b^0xe7037ed1a0b428db)
	return high ^ low
}

func (k rowKey) String() string {
	sequence := new(big.Int).SetUint64(k.sequenceHigh)
	sequence.Lsh(sequence, 64).Or(sequence, new(big.Int).SetUint64(k.sequenceLow))
	return fmt.Sprintf("(%s, %d, %s, %d)", formatTime(k.time), k.node, sequence, k.index)
}

func formatTime(unixNanoseconds int64) string {
	return time.Unix(0, unixNanoseconds).UTC().Format(time.RFC3339Nano)
}

func parseKey(row *fastjson.Value) (key rowKey, err error) {
	const timeLength = len("2006-01-02T15:04:05.000000000Z")
	var rowTime time.Time
	if text := row.GetStringBytes("time"); len(text) != timeLength || text[timeLength-1] != 'Z' || rowTime.UnmarshalText(text) != nil {
		return key, fmt.Errorf(`"time" is %v, expected UTC with nine fractional digits`, row.Get("time"))
	}
	key.time = rowTime.UnixNano()
	if key.node, err = parseUnsigned(row, "node"); err != nil {
		return key, err
	}
	if key.index, err = parseUnsigned(row, "index"); err != nil {
		return key, err
	}
	var isValid bool
	if key.sequenceHigh, key.sequenceLow, isValid = parseUint128(row.GetStringBytes("sequence")); !isValid {
		return key, fmt.Errorf(`"sequence" is %v, expected a decimal string of up to 128 bits`, row.Get("sequence"))
	}
	return key, nil
}

func parseUnsigned(object *fastjson.Value, name string) (uint64, error) {
	value := object.Get(name)
	if value == nil {
		return 0, fmt.Errorf("%q is absent", name)
	}
	number, err := value.Uint64()
	if err != nil {
		return 0, fmt.Errorf("%q is %v, expected an unsigned integer", name, value)
	}
	return number, nil
}

func parseUint128(digits []byte) (high, low uint64, isValid bool) {
	for _, digit := range digits {
		var overflow, lowProductHigh, carry uint64
		overflow, high = bits.Mul64(high, 10)
		lowProductHigh, low = bits.Mul64(low, 10)
		low, carry = bits.Add64(low, uint64(digit-'0'), 0)
		high, carry = bits.Add64(high, lowProductHigh, carry)
		if digit < '0' || digit > '9' || overflow != 0 || carry != 0 {
			return 0, 0, false
		}
	}
	return high, low, len(digits) > 0
}
