package row

// maxJSONCacheSize bounds the bytes of the fragments that a JSONEncoder keeps.
const maxJSONCacheSize = 1 << 20

// AppendJSON appends the JSON object of one row, as specified in docs/rows.md. JSONEncoder is faster for many rows.
func AppendJSON(dst []byte, group GroupID, r Row) []byte {
	return new(JSONEncoder).Append(dst, group, r)
}

// JSONEncoder writes rows as JSON objects. It caches the text that rows have in common, keyed by content, so the
// caller may reuse its buffers. The zero value is ready to use. It is not safe for concurrent use.
type JSONEncoder struct {
	second     int64
	timePrefix []byte // the start of a row in that second, up to the decimal point
	shared     map[string]sharedFragment
	layouts    map[string]*jsonLayout
	cacheSize  int
	spans      []valueSpan
}

// valueSpan locates the data of one field in Record.Values.
type valueSpan struct{ start, end int }

// sharedFragment is the JSON text of the shared record that has this shape and the values in its cache key.
type sharedFragment struct{ shape, text string }

// jsonLayout is the JSON text around the values of an own record.
type jsonLayout struct {
	members    []jsonMember
	suffix     string
	fieldCount int
}

type jsonMember struct {
	prefix     string
	kind       Kind
	fieldIndex int
}

// Append appends the JSON object of one row, without a newline.
func (e *JSONEncoder) Append(dst []byte, group GroupID, r Row) []byte {
	if e.shared == nil || e.cacheSize > maxJSONCacheSize {
		e.shared, e.layouts, e.cacheSize = map[string]sharedFragment{}, map[string]*jsonLayout{}, 0
	}
	dst = e.appendTime(dst, r.Key.Time)
	dst = appendDecimal(append(dst, `","node":`...), uint64(r.Key.Node))
	dst = appendSequence(append(dst, `,"sequence":"`...), r.Key.Sequence)
	dst = appendDecimal(append(dst, `","index":`...), uint64(r.Key.Index))
	dst = appendDecimal(append(dst, `,"group":`...), uint64(group))
	return e.appendOwn(e.appendShared(dst, r.Shared), r.Own)
}

func (e *JSONEncoder) appendTime(dst []byte, unixNanoseconds int64) []byte {
	const opening = `{"time":"`
	if unixNanoseconds < 0 {
		return AppendTime(append(dst, opening...), unixNanoseconds)
	}
	second, fraction := unixNanoseconds/nanosecondsPerSecond, uint64(unixNanoseconds%nanosecondsPerSecond)
	if second != e.second || e.timePrefix == nil {
		text := AppendTime(append(e.timePrefix[:0], opening...), unixNanoseconds)
		e.second, e.timePrefix = second, text[:len(text)-len("000000000Z")]
	}
	dst = append(append(dst, e.timePrefix...), byte('0'+fraction/1e8))
	return append(appendEightDigits(dst, fraction%1e8), 'Z')
}

func (e *JSONEncoder) appendShared(dst []byte, shared Record) []byte {
	if fragment, ok := e.shared[string(shared.Values)]; ok && fragment.shape == string(shared.Shape) {
		return append(dst, fragment.text...)
	}
	start := len(dst)
	dst = appendSection(append(dst, ','), shared, SectionTop)
	dst = closeContainer(appendSection(append(dst, `"resource":{`...), shared, SectionResource), '}')
	e.shared[string(shared.Values)] = sharedFragment{string(shared.Shape), string(dst[start:])}
	e.cacheSize += shared.Size() + len(dst) - start
	return dst
}

// appendSection appends the fields of one section as object members, each followed by a comma.
func appendSection(dst []byte, record Record, section Section) []byte {
	for field := range record.Fields() {
		if field.Section == section {
			dst = append(AppendValueJSON(appendKeyJSON(dst, field.Name), field.Value), ',')
		}
	}
	return dst
}

func (e *JSONEncoder) appendOwn(dst []byte, own Record) []byte {
	layout := e.layouts[string(own.Shape)]
	if layout == nil {
		layout = newJSONLayout(own.Shape)
		e.layouts[string(own.Shape)] = layout
		e.cacheSize += 2*len(own.Shape) + 48*(1+len(layout.members))
	}
	// Offsets instead of slices, so that a pooled encoder does not keep the caller's buffer alive.
	spans, rest := e.spans[:0], own.Values
	for range layout.fieldCount {
		var data []byte
		data, rest, _ = CutBytes(rest)
		end := len(own.Values) - len(rest)
		spans = append(spans, valueSpan{end - len(data), end})
	}
	e.spans = spans
	for _, member := range layout.members {
		span := spans[member.fieldIndex]
		dst = append(dst, member.prefix...)
		if data := own.Values[span.start:span.end]; member.kind == KindString {
			dst = appendStringJSON(dst, data)
		} else {
			dst = AppendValueJSON(dst, Value{member.kind, data})
		}
	}
	return append(dst, layout.suffix...)
}

// newJSONLayout puts the attributes first, then the top-level fields.
func newJSONLayout(shape Shape) *jsonLayout {
	layout, text := &jsonLayout{}, []byte(`,"attributes":{`)
	for _, section := range [...]Section{SectionAttributes, SectionTop} {
		layout.fieldCount = 0
		for field := range shape.Fields() {
			if field.Section == section {
				if len(layout.members) > 0 || section == SectionTop {
					text = append(text, ',')
				}
				text = appendKeyJSON(text, field.Name)
				layout.members = append(layout.members, jsonMember{string(text), field.Value.Kind, layout.fieldCount})
				text = text[:0]
			}
			layout.fieldCount++
		}
		text = append(text, '}')
	}
	layout.suffix = string(text)
	return layout
}
