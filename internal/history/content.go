package history

import (
	"encoding/hex"
	"fmt"
	"math"
	"strconv"

	"github.com/valyala/fastjson"
	"github.com/zeebo/xxh3"

	"github.com/tovana/tollway/internal/workload"
)

// rowComparer compares returned rows with generated ones. It holds reusable storage.
type rowComparer struct {
	row      workload.Row
	resource workload.AttributeList
	scratch  []byte
}

// compareRow returns the first difference between actual and the row at index of request, which it leaves in c.row.
func (c *rowComparer) compareRow(generator *workload.Generator, request *workload.Request, index int, actual *fastjson.Value, key rowKey) error {
	expected, section := &c.row, request.GetSection(index)
	generator.FillRow(expected, request, index)
	generator.FillResource(&c.resource, section)
	if key.time != expected.Time {
		return fmt.Errorf("time is %s, expected %s", formatTime(key.time), formatTime(expected.Time))
	}
	var body, name, traceID, spanID []byte
	if expected.Signal == workload.SignalLog {
		body = expected.Text
	} else {
		name = expected.Text
	}
	if expected.HasTrace {
		c.scratch = hex.AppendEncode(hex.AppendEncode(c.scratch[:0], expected.TraceID[:]), expected.SpanID[:])
		traceID, spanID = c.scratch[:2*len(expected.TraceID)], c.scratch[2*len(expected.TraceID):]
	}
	for _, err := range [...]error{
		compareInteger(actual, "group", int64(generator.GetGroup(int(section.Service)))),
		compareText(actual, "signal", expected.Signal.String()),
		compareText(actual, "severity", expected.Severity.String()),
		compareText(actual, "body", body),
		compareText(actual, "name", name),
		compareText(actual, "trace_id", traceID),
		compareText(actual, "span_id", spanID),
		compareAttributes(actual, "resource", c.resource.Attributes),
		compareAttributes(actual, "attributes", expected.Attributes),
		c.compareMeasurement(actual),
	} {
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *rowComparer) compareMeasurement(actual *fastjson.Value) error {
	switch c.row.Signal {
	case workload.SignalSpan:
		return compareInteger(actual, "duration_ns", c.row.Duration)
	case workload.SignalMetric:
		value := actual.Get("value")
		if value != nil {
			c.scratch = value.MarshalTo(c.scratch[:0])
			if number, err := strconv.ParseFloat(string(c.scratch), 64); err == nil && number == c.row.Value {
				return nil
			}
		}
		return fmt.Errorf(`"value" is %v, expected %v`, value, c.row.Value)
	default:
		return nil
	}
}

// compareText treats an absent field as an empty string.
func compareText[Text string | []byte](object *fastjson.Value, name string, expected Text) error {
	value := object.Get(name)
	if value == nil && len(expected) == 0 ||
		value != nil && value.Type() == fastjson.TypeString && string(value.GetStringBytes()) == string(expected) {
		return nil
	}
	return fmt.Errorf("%q is %.200v, expected %.200q", name, value, expected)
}

func compareInteger(object *fastjson.Value, name string, expected int64) error {
	value := object.Get(name)
	if value != nil {
		if number, err := value.Int64(); err == nil && number == expected {
			return nil
		}
	}
	return fmt.Errorf("%q is %.200v, expected %d", name, value, expected)
}

func compareAttributes(row *fastjson.Value, name string, expected []workload.Attribute) (err error) {
	actual := row.Get(name)
	for index := range expected {
		if attribute := &expected[index]; attribute.Text == nil {
			err = compareInteger(actual, attribute.Key, attribute.Integer)
		} else {
			err = compareText(actual, attribute.Key, attribute.Text)
		}
		if err != nil {
			return fmt.Errorf("in %s, %w", name, err)
		}
	}
	count := actual.GetObject().Len()
	if count > len(expected) && name == "resource" && actual.Exists(workload.GroupAttribute) {
		count-- // It is only sent in OTLP, and its value is checked as "group".
	}
	if count != len(expected) {
		return fmt.Errorf("%s has %d keys, expected %d: %.500v", name, count, len(expected), actual)
	}
	return nil
}

// getFingerprint returns a non-zero hash of what the server chooses in a row: its key, and the further
// fields whose names the API leaves open.
func (c *rowComparer) getFingerprint(row *fastjson.Value, key rowKey) uint16 {
	hash := key.getHash()
	row.GetObject().Visit(func(name []byte, value *fastjson.Value) {
		switch string(name) {
		case "time", "node", "sequence", "index", "group", "signal", "resource", "attributes", "severity", "body", "name", "trace_id", "span_id":
		default:
			hash += combineHashes(xxh3.Hash(name), c.hashValue(value))
		}
	})
	return uint16(hash%math.MaxUint16) + 1
}

// hashValue ignores the order of an object's keys.
func (c *rowComparer) hashValue(value *fastjson.Value) (hash uint64) {
	switch value.Type() {
	case fastjson.TypeObject:
		value.GetObject().Visit(func(name []byte, member *fastjson.Value) {
			hash += combineHashes(xxh3.Hash(name), c.hashValue(member))
		})
		return hash
	case fastjson.TypeString:
		return ^xxh3.Hash(value.GetStringBytes())
	default:
		c.scratch = value.MarshalTo(c.scratch[:0])
		return xxh3.Hash(c.scratch)
	}
}
