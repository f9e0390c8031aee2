// Package jsonl decodes rows from JSON Lines, as specified in docs/rows.md.
package jsonl

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/go-faster/jx"

	"github.com/tovana/tollway/internal/failure"
	"github.com/tovana/tollway/internal/row"
)

const (
	byteOrderMark = "\uFEFF"
	whitespace    = " \t\r\n"
	maxIDSize     = 16
	// maxPooledSize keeps a rare large line from holding memory.
	maxPooledSize = 2 * row.MaxRowSize
)

var signals = [][]byte{[]byte("log"), []byte("metric"), []byte("span")}

// decoder holds reusable buffers and the state of one line.
type decoder struct {
	json jx.Decoder
	// source holds the fields of the shared record that follow the signal.
	source, shared, own row.Record
	scratch             []byte
	line
}

// line is what has been read of the current line, apart from its stored fields.
type line struct {
	signal   []byte
	time     int64
	group    int64
	hasGroup bool
	// overflowingTime is the text of a well-formed time that does not fit an int64.
	overflowingTime string
	// seenKeys has the bit of each typedKeys index that has occurred.
	seenKeys uint32
	// key and attribute name the field that is being read.
	key, attribute []byte
}

var decoderPool = sync.Pool{New: func() any { return new(decoder) }}

// Decode adds one row per non-blank line of body to request. A malformed line is a failure.InvalidRequest that names
// the line, counting from 1.
func Decode(body []byte, request *row.Request) error {
	d, _ := decoderPool.Get().(*decoder)
	defer d.release()
	lineNumber := 0
	for text := range bytes.Lines(body) {
		lineNumber++
		// Concatenated files have a byte order mark on later lines too.
		if text = bytes.TrimRight(bytes.TrimPrefix(text, []byte(byteOrderMark)), whitespace); len(text) == 0 {
			continue
		}
		if err := d.readLine(text, request); err != nil {
			return d.describeError(lineNumber, err)
		}
		if err := d.addRow(request); err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
	}
	return nil
}

func (d *decoder) release() {
	d.json.ResetBytes(nil)
	d.line = line{}
	if cap(d.scratch)+cap(d.source.Shape)+cap(d.source.Values)+cap(d.own.Shape)+cap(d.own.Values) <= maxPooledSize {
		decoderPool.Put(d)
	}
}

func (d *decoder) describeError(lineNumber int, err error) error {
	if errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF) {
		err = errors.New("the line ends before its JSON object does")
	}
	switch {
	case d.attribute != nil:
		return failure.Errorf(failure.InvalidRequest, "line %d: field \"%s\", key %.100q: %w", lineNumber, d.key, d.attribute, err)
	case d.key != nil:
		return failure.Errorf(failure.InvalidRequest, "line %d: field %.100q: %w", lineNumber, d.key, err)
	}
	return failure.Errorf(failure.InvalidRequest, "line %d: %w", lineNumber, err)
}

func (d *decoder) readLine(text []byte, request *row.Request) error {
	d.line = line{signal: signals[0], time: request.DefaultTime}
	d.source.Reset()
	d.own.Reset()
	if bytes.HasPrefix(text, []byte("\xFF\xFE")) || bytes.HasPrefix(text, []byte("\xFE\xFF")) {
		return errors.New("the text is UTF-16, expected UTF-8")
	}
	if d.json.ResetBytes(text); d.json.Next() != jx.Object {
		return fmt.Errorf("expected one JSON object per line, found %.20q", text)
	}
	members, err := d.json.ObjIter()
	for err == nil && members.Next() {
		d.key = members.Key()
		if err := d.readMember(request.GroupCount); err != nil {
			return err
		}
		d.key = nil
	}
	if err = cmp.Or(err, members.Err()); err != nil {
		return fmt.Errorf("invalid JSON: %w", err)
	}
	if err := d.json.Skip(); err != io.EOF { //nolint:errorlint // A wrapped io.EOF comes from a truncated second value.
		return errors.New("unexpected text after the JSON object")
	}
	return nil
}

// typedKeys lists the top-level keys whose values must have a certain type.
var typedKeys = []string{
	"time", "group", "signal", "resource", "attributes", "severity", "name", "value", "duration_ns",
	"trace_id", "span_id", "parent_span_id",
}

// readMember reads the value of the top-level key d.key.
func (d *decoder) readMember(groupCount int) (err error) {
	switch string(d.key) {
	case "node", "sequence", "index":
		return d.json.Skip()
	case "scope":
		_, err = d.readField(&d.source, row.SectionTop, d.key)
		return err
	}
	keyIndex := slices.Index(typedKeys, string(d.key))
	if keyIndex < 0 {
		_, err = d.readField(&d.own, row.SectionTop, d.key)
		return err
	}
	if d.seenKeys&(1<<keyIndex) != 0 {
		return errors.New("the key occurs more than once")
	}
	if d.seenKeys |= 1 << keyIndex; d.json.Next() == jx.Null {
		return d.json.Null()
	}
	switch typedKeys[keyIndex] {
	case "time":
		return d.readTime()
	case "group":
		return d.readGroup(groupCount)
	case "signal":
		return d.readSignal()
	case "resource":
		return d.readSection(&d.source, row.SectionResource)
	case "attributes":
		return d.readSection(&d.own, row.SectionAttributes)
	case "severity", "name":
		if err = d.checkType(jx.String); err == nil {
			_, err = d.readField(&d.own, row.SectionTop, d.key)
		}
		return err
	case "value":
		return d.readMetricValue()
	case "duration_ns":
		return d.readDuration()
	default:
		return d.readID()
	}
}

func (d *decoder) checkType(expected jx.Type) error {
	if actual := d.json.Next(); actual != expected {
		return fmt.Errorf("expected a JSON %s, found %s", expected, describeType(actual))
	}
	return nil
}

func describeType(actual jx.Type) string {
	if actual == jx.Invalid {
		return "no valid value"
	}
	return "a JSON " + actual.String()
}

// readString returns the next string, which is valid until d.scratch is used again.
func (d *decoder) readString() (text []byte, err error) {
	if err = d.checkType(jx.String); err == nil {
		d.scratch, err = d.json.StrAppend(d.scratch[:0])
	}
	return d.scratch, err
}

func (d *decoder) readSignal() error {
	text, err := d.readString()
	if err != nil {
		return err
	}
	for _, d.signal = range signals {
		if bytes.EqualFold(text, d.signal) {
			return nil
		}
	}
	return fmt.Errorf(`expected "log", "metric" or "span", found %.40q`, text)
}

func (d *decoder) readGroup(groupCount int) (err error) {
	d.group, err = d.readInteger()
	if d.hasGroup = true; err == nil && (d.group < 0 || d.group >= int64(groupCount)) {
		return fmt.Errorf("%d is outside the range 0 to %d", d.group, groupCount-1)
	}
	return err
}

func (d *decoder) readDuration() error {
	duration, err := d.readInteger()
	d.scratch = binary.AppendVarint(d.scratch[:0], duration)
	d.own.Add(row.SectionTop, d.key, row.Value{Kind: row.KindInt, Data: d.scratch})
	return err
}

func (d *decoder) readMetricValue() error {
	actual := d.json.Next()
	kind, err := d.readField(&d.own, row.SectionTop, d.key)
	if err == nil && kind != row.KindInt && kind != row.KindUint && kind != row.KindFloat {
		return fmt.Errorf("expected a JSON number, found %s", describeType(actual))
	}
	return err
}

func (d *decoder) readID() error {
	text, err := d.readString()
	if err != nil || len(text) == 0 {
		return err
	}
	var buffer [maxIDSize]byte
	id, err := hex.AppendDecode(buffer[:0], text)
	if err != nil || len(id) > maxIDSize {
		return fmt.Errorf("expected an even number of hexadecimal digits, at most %d, found %.40q", 2*maxIDSize, text)
	}
	d.own.Add(row.SectionTop, d.key, row.Value{Kind: row.KindID, Data: id})
	return nil
}

func (d *decoder) readSection(record *row.Record, section row.Section) error {
	if err := d.checkType(jx.Object); err != nil {
		return err
	}
	members, err := d.json.ObjIter()
	for err == nil && members.Next() {
		d.attribute = members.Key()
		if _, err := d.readField(record, section, d.attribute); err != nil {
			return err
		}
		d.attribute = nil
	}
	return cmp.Or(err, members.Err())
}

// readField adds the next value to record.
func (d *decoder) readField(record *row.Record, section row.Section, name []byte) (kind row.Kind, err error) {
	record.Values, kind, err = d.appendValue(record.Values, 0)
	record.Shape = appendKey(append(record.Shape, byte(section), byte(kind)), name)
	return kind, err
}

func (d *decoder) addRow(request *row.Request) error {
	if d.overflowingTime != "" {
		request.RejectRow("time %.40s is outside the range of 64-bit Unix nanoseconds", d.overflowingTime)
		return nil
	}
	if !d.hasGroup {
		d.group = int64(row.HashService(findServiceName(d.source), request.GroupCount))
	}
	d.shared.Reset()
	d.shared.Add(row.SectionTop, []byte("signal"), row.Value{Kind: row.KindString, Data: d.signal})
	d.shared.Shape = append(d.shared.Shape, d.source.Shape...)
	d.shared.Values = append(d.shared.Values, d.source.Values...)
	request.SetShared(d.shared)
	return request.AddRow(d.group, d.time, d.own)
}

func findServiceName(source row.Record) []byte {
	for field := range source.Fields() {
		if field.Section == row.SectionResource && field.Value.Kind == row.KindString && string(field.Name) == "service.name" {
			return field.Value.Data
		}
	}
	return nil
}
