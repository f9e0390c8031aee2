package otlp

import (
	"math"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// maxFieldNumber is the highest field number in the OTLP messages.
const maxFieldNumber = 16

// valueType says how one occurrence of a field is decoded.
type valueType uint8

const (
	typeString valueType = iota
	typeBytes
	typeID
	typeBool
	typeInt32
	typeSint32
	typeInt64
	typeUint
	typeDouble
	typeTime
	typeMessage  // stored as a map of its fields
	typeAnyValue // stored as its one field
	typeList     // ArrayValue or KeyValueList, stored as its repeated field
	typeKeyValue // stored as an entry of a map
	typeIgnored  // an index into the string table of profiles, which other signals must treat as absent
)

// messageSchema is a message descriptor, flattened for decoding. It is immutable once compiled.
type messageSchema struct {
	name     protoreflect.Name
	byNumber [maxFieldNumber + 1]*fieldSchema
	// byJSONName has both the lowerCamelCase and the snake_case names.
	byJSONName map[string]*fieldSchema
	// alwaysStored is the set of fields that are stored even if they are zero.
	alwaysStored fieldSet
}

// fieldSet has bit N set for field number N.
type fieldSet uint32

type fieldSchema struct {
	descriptor protoreflect.FieldDescriptor
	number     protowire.Number
	wireType   protowire.Type
	// shortTag is the first byte of the tag, which is all of it up to field number 15.
	shortTag   byte
	valueType  valueType
	isRepeated bool
	// isZeroAbsent is true for a singular field without explicit presence.
	isZeroAbsent bool
	// scalarMask truncates a scalar to the width of its type.
	scalarMask uint64
	// alternatives is the set of the other fields in the same oneof.
	alternatives fieldSet
	storedName   []byte
	idSize       int
	// invalidIDName is the stored name of an ID whose length is not idSize. If it is nil, such an ID rejects the row.
	invalidIDName []byte
	message       *messageSchema
}

var (
	scalarTypes = map[protoreflect.Kind]struct {
		valueType valueType
		wireType  protowire.Type
		mask      uint64
	}{
		protoreflect.StringKind:   {typeString, protowire.BytesType, 0},
		protoreflect.BytesKind:    {typeBytes, protowire.BytesType, 0},
		protoreflect.BoolKind:     {typeBool, protowire.VarintType, math.MaxUint64},
		protoreflect.EnumKind:     {typeInt32, protowire.VarintType, math.MaxUint32},
		protoreflect.Int32Kind:    {typeInt32, protowire.VarintType, math.MaxUint32},
		protoreflect.Sint32Kind:   {typeSint32, protowire.VarintType, math.MaxUint32},
		protoreflect.Int64Kind:    {typeInt64, protowire.VarintType, math.MaxUint64},
		protoreflect.Sfixed64Kind: {typeInt64, protowire.Fixed64Type, math.MaxUint64},
		protoreflect.Uint32Kind:   {typeUint, protowire.VarintType, math.MaxUint32},
		protoreflect.Fixed32Kind:  {typeUint, protowire.Fixed32Type, math.MaxUint32},
		protoreflect.Uint64Kind:   {typeUint, protowire.VarintType, math.MaxUint64},
		protoreflect.Fixed64Kind:  {typeUint, protowire.Fixed64Type, math.MaxUint64},
		protoreflect.DoubleKind:   {typeDouble, protowire.Fixed64Type, math.MaxUint64},
	}
	messageTypes = map[protoreflect.Name]valueType{
		"AnyValue": typeAnyValue, "ArrayValue": typeList, "KeyValueList": typeList, "KeyValue": typeKeyValue,
	}
	idSizes = map[string]int{"trace_id": 16, "span_id": 8, "parent_span_id": 8}

	// storedNames lists the fields that are not stored under their protobuf name less any "_unix_nano".
	storedNames = map[string]string{
		"ResourceLogs.schema_url":           "resource_schema_url",
		"ResourceMetrics.schema_url":        "resource_schema_url",
		"ResourceSpans.schema_url":          "resource_schema_url",
		"Resource.dropped_attributes_count": "resource_dropped_attributes_count",
		"Resource.entity_refs":              "resource_entity_refs",
		"ScopeLogs.schema_url":              "scope_schema_url",
		"ScopeMetrics.schema_url":           "scope_schema_url",
		"ScopeSpans.schema_url":             "scope_schema_url",
		"LogRecord.severity_text":           "severity",
		"NumberDataPoint.as_double":         "value",
		"NumberDataPoint.as_int":            "value",
		"Exemplar.as_double":                "value",
		"Exemplar.as_int":                   "value",
	}
	// measurements lists the fields without explicit presence in which zero is a measured value.
	measurements = map[string]bool{
		"HistogramDataPoint.count":            true,
		"ExponentialHistogramDataPoint.count": true,
		"SummaryDataPoint.count":              true,
		"SummaryDataPoint.sum":                true,
		"ValueAtQuantile.quantile":            true,
		"ValueAtQuantile.value":               true,
	}
)

// schemaCompiler remembers the messages that it has compiled, because AnyValue is recursive.
type schemaCompiler map[protoreflect.FullName]*messageSchema

func compileSchema(root protoreflect.ProtoMessage) *messageSchema {
	return schemaCompiler{}.compileMessage(root.ProtoReflect().Descriptor())
}

func (c schemaCompiler) compileMessage(descriptor protoreflect.MessageDescriptor) *messageSchema {
	if schema, ok := c[descriptor.FullName()]; ok {
		return schema
	}
	schema := &messageSchema{name: descriptor.Name(), byJSONName: map[string]*fieldSchema{}}
	c[descriptor.FullName()] = schema
	for index := range descriptor.Fields().Len() {
		field := c.compileField(descriptor.Fields().Get(index))
		schema.byNumber[field.number] = field
		schema.byJSONName[field.descriptor.JSONName()] = field
		schema.byJSONName[field.descriptor.TextName()] = field
		if measurements[field.getName()] {
			schema.alwaysStored |= 1 << field.number
		}
	}
	return schema
}

func (c schemaCompiler) compileField(descriptor protoreflect.FieldDescriptor) *fieldSchema {
	scalar := scalarTypes[descriptor.Kind()]
	name, isTime := strings.CutSuffix(descriptor.TextName(), "_unix_nano")
	field := &fieldSchema{
		descriptor: descriptor, number: descriptor.Number(), storedName: []byte(name), idSize: idSizes[name],
		valueType: scalar.valueType, wireType: scalar.wireType, scalarMask: scalar.mask,
		isRepeated: descriptor.IsList(), isZeroAbsent: !descriptor.IsList() && !descriptor.HasPresence(),
	}
	if storedName, ok := storedNames[field.getName()]; ok {
		field.storedName = []byte(storedName)
	}
	switch {
	case isTime:
		field.valueType = typeTime
	case strings.HasSuffix(name, "_strindex"):
		field.valueType = typeIgnored
	case field.idSize > 0:
		field.valueType = typeID
		if descriptor.Parent().Name() == "LogRecord" {
			field.invalidIDName = []byte("invalid_" + name)
		}
	case descriptor.Message() != nil:
		field.message, field.wireType, field.valueType = c.compileMessage(descriptor.Message()), protowire.BytesType, typeMessage
		if valueType, ok := messageTypes[field.message.name]; ok {
			field.valueType = valueType
		}
	}
	field.shortTag = protowire.AppendTag(nil, field.number, field.wireType)[0]
	if oneof := descriptor.ContainingOneof(); oneof != nil {
		for index := range oneof.Fields().Len() {
			field.alternatives |= 1 << oneof.Fields().Get(index).Number()
		}
		field.alternatives &^= 1 << field.number
	}
	return field
}

// getName returns the field's name qualified by its message, such as "Span.trace_id".
func (f *fieldSchema) getName() string {
	return string(f.descriptor.Parent().Name()) + "." + f.descriptor.TextName()
}
