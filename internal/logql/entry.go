package logql

import (
	"fmt"
	"time"

	"github.com/go-faster/jx"
)

// The labels that a stage adds when it cannot process an entry.
const (
	ErrorLabel        = "__error__"
	ErrorDetailsLabel = "__error_details__"
)

// maxCacheSize bounds the number of results that a memo keeps.
const maxCacheSize = 4096

// Category is the origin of a label.
type Category uint8

// Categories.
const (
	CategoryStream   Category = iota // the resource
	CategoryMetadata                 // the attributes and some top-level keys
	CategoryParsed                   // a stage
)

// Label is the value of a label. An empty Value is equivalent to an absent label, except that it shadows others.
type Label struct {
	Value    string
	Category Category
}

// Entry is a row as LogQL sees it.
type Entry struct {
	Time   int64
	Line   string
	Labels map[string]Label
}

// addLabel adds a label unless one of its category has the name. One of another category makes it use shadowedSuffix.
func (e *Entry) addLabel(name string, label Label) {
	if existing, ok := e.Labels[name]; ok && existing.Category != label.Category {
		name += shadowedSuffix
	}
	if _, ok := e.Labels[name]; !ok {
		e.Labels[name] = label
	}
}

// setError records the first error of the entry.
func (e *Entry) setError(kind string, cause error) {
	if e.Labels[ErrorLabel].Value == "" {
		e.Labels[ErrorLabel], e.Labels[ErrorDetailsLabel] = Label{kind, CategoryParsed}, Label{fmt.Sprintf("%.200s", cause), CategoryParsed}
	}
}

// memo caches the results of a function of short texts.
type memo map[string]string

func (m memo) getResult(argument []byte, compute func(string) string) string {
	result, ok := m[string(argument)]
	if !ok {
		if result = compute(string(argument)); len(m) < maxCacheSize && len(argument) <= maxNameLength {
			m[string(argument)] = result
		}
	}
	return result
}

// RowReader converts the JSON of rows to entries. It is not safe for concurrent use.
type RowReader struct {
	decoder       jx.Decoder
	entry         Entry
	names, levels memo
	// topValues holds the labels of topLabels.
	topValues map[string]Label
}

// NewRowReader returns a reader with empty caches.
func NewRowReader() *RowReader {
	return &RowReader{entry: Entry{Labels: map[string]Label{}}, names: memo{}, levels: memo{}, topValues: map[string]Label{}}
}

// ReadEntry converts one row, which can lack any key. The entry is valid until the next call.
func (r *RowReader) ReadEntry(encoded []byte) (*Entry, error) {
	clear(r.entry.Labels)
	clear(r.topValues)
	r.entry.Line = ""
	r.decoder.ResetBytes(encoded)
	hasBody := false
	err := r.decoder.ObjBytes(func(d *jx.Decoder, key []byte) (err error) {
		switch name, isLabel := topLabels[string(key)]; {
		case string(key) == "time":
			return r.readTime(d)
		case string(key) == "resource":
			return r.readSection(d, CategoryStream)
		case string(key) == "attributes":
			return r.readSection(d, CategoryMetadata)
		case string(key) == "body" && !hasBody:
			hasBody = true
			r.entry.Line, err = readText(d)
		case isLabel && r.topValues[name] == Label{}:
			label := Label{Category: CategoryMetadata}
			label.Value, err = readText(d)
			r.topValues[name] = label
		default:
			err = d.Skip()
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("decoding the JSON of a row: %w", err)
	}
	r.topValues[levelLabel] = Label{r.levels.getResult([]byte(r.topValues["severity_text"].Value), detectLevel), CategoryMetadata}
	r.addTopLabels()
	return &r.entry, nil
}

// addTopLabels adds topValues, which shadow attributes although they follow them in the JSON.
func (r *RowReader) addTopLabels() {
	for name, label := range r.topValues {
		if attribute, ok := r.entry.Labels[name]; ok && attribute.Category == CategoryMetadata {
			delete(r.entry.Labels, name)
			r.entry.addLabel(name+shadowedSuffix, attribute)
		}
		r.entry.addLabel(name, label)
	}
}

func (r *RowReader) readTime(d *jx.Decoder) error {
	text, err := d.StrBytes()
	if err != nil {
		return err
	}
	var parsed time.Time
	err = parsed.UnmarshalText(text)
	r.entry.Time = parsed.UnixNano()
	return err
}

func (r *RowReader) readSection(d *jx.Decoder, category Category) error {
	return d.ObjBytes(func(d *jx.Decoder, key []byte) error {
		name := r.names.getResult(key, getLabelName)
		value, err := readText(d)
		r.entry.addLabel(name, Label{value, category})
		return err
	})
}

// readText returns the text of the next value, as the filter language's text operands see it.
func readText(d *jx.Decoder) (string, error) {
	switch d.Next() {
	case jx.String:
		return d.Str()
	case jx.Null:
		return "", d.Null()
	default:
		raw, err := d.Raw()
		return string(raw), err
	}
}
