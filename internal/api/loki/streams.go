package loki

import (
	"slices"
	"strconv"
	"strings"

	"github.com/go-faster/jx"

	"github.com/tovana/tollway/internal/failure"
	"github.com/tovana/tollway/internal/logql"
)

// categorizeFlag asks for the labels that are not the stream's in a third element of each entry.
const categorizeFlag = "categorize-labels"

var allCategories = []logql.Category{logql.CategoryStream, logql.CategoryMetadata, logql.CategoryParsed}

// labelEncoder writes label sets. Equal sets give equal bytes.
type labelEncoder struct {
	names  []string
	buffer jx.Encoder
}

// encodeLabels returns the JSON object of the non-empty labels in categories. It is valid until the next call.
func (l *labelEncoder) encodeLabels(labels map[string]logql.Label, categories ...logql.Category) []byte {
	l.names = l.names[:0]
	for name, label := range labels {
		if label.Value != "" && slices.Contains(categories, label.Category) {
			l.names = append(l.names, name)
		}
	}
	slices.SortFunc(l.names, strings.Compare)
	l.buffer.Reset()
	l.buffer.ObjStart()
	for _, name := range l.names {
		l.buffer.FieldStart(name)
		l.buffer.Str(labels[name].Value)
	}
	l.buffer.ObjEnd()
	return l.buffer.Bytes()
}

// streamSet groups entries by their labels, and keeps their order within each stream.
type streamSet struct {
	isCategorized bool
	entryCount    int

	labelEncoder
	// values maps the JSON of each stream's labels to its open array of entries. labelSets has the keys in order.
	values    map[string]*jx.Encoder
	labelSets []string
	size      int
}

func newStreamSet(isCategorized bool) *streamSet {
	return &streamSet{isCategorized: isCategorized, values: map[string]*jx.Encoder{}}
}

func (s *streamSet) addEntry(entry *logql.Entry) error {
	categories := allCategories
	if s.isCategorized {
		categories = categories[:1]
	}
	labels := s.encodeLabels(entry.Labels, categories...)
	values := s.values[string(labels)]
	if values == nil {
		key := string(labels)
		values = new(jx.Encoder)
		values.ArrStart()
		s.values[key], s.labelSets, s.size = values, append(s.labelSets, key), s.size+len(key)
	}
	previousSize := len(values.Bytes())
	values.ArrStart()
	values.Str(strconv.FormatInt(entry.Time, 10))
	values.Str(entry.Line)
	if s.isCategorized {
		values.ObjStart()
		values.FieldStart("structuredMetadata")
		values.Raw(s.encodeLabels(entry.Labels, logql.CategoryMetadata))
		values.FieldStart("parsed")
		values.Raw(s.encodeLabels(entry.Labels, logql.CategoryParsed))
		values.ObjEnd()
	}
	values.ArrEnd()
	s.entryCount++
	if s.size += len(values.Bytes()) - previousSize; s.size > maxResponseBytes {
		return failure.Errorf(failure.TooLarge, "the first %d entries exceed the limit of %d bytes per response; use a lower limit", s.entryCount, maxResponseBytes)
	}
	return nil
}

// writeFlags writes the member that tells a client the form of the entries. It must precede them.
func (s *streamSet) writeFlags(e *jx.Encoder) {
	if s.isCategorized {
		e.Field("encodingFlags", func(e *jx.Encoder) { e.Arr(func(e *jx.Encoder) { e.Str(categorizeFlag) }) })
	}
}

// writeStreams writes the streams as array elements. It can be called once.
func (s *streamSet) writeStreams(e *jx.Encoder) {
	e.Grow(s.size + len(`{"stream":,"values":[]},`)*len(s.labelSets))
	for _, labels := range s.labelSets {
		values := s.values[labels]
		values.ArrEnd()
		e.Obj(func(e *jx.Encoder) {
			e.Field("stream", func(e *jx.Encoder) { e.RawStr(labels) })
			e.Field("values", func(e *jx.Encoder) { e.Raw(values.Bytes()) })
		})
	}
}
