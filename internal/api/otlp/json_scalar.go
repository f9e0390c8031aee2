package otlp

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"math/big"
	"math/bits"
	"strconv"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// maxNumberSize bounds the text of an integer that has a fraction or an exponent.
const maxNumberSize = 64

var errScalarType = errors.New("JSON type does not match")

// transcodeScalar appends the payload of a field that is not a message.
func (t *transcoder) transcodeScalar(field *fieldSchema) error {
	if kind := t.tokens.PeekKind(); kind == '{' || kind == '[' {
		return fmt.Errorf("found %s, expected %s", kind, describeType(field))
	}
	value, err := t.tokens.ReadValue()
	if err != nil {
		return err
	}
	switch {
	case field.wireType != protowire.BytesType:
		t.output, err = appendNumber(t.output, field, t.unquote(value))
	case value.Kind() != '"':
		err = errScalarType
	case field.valueType == typeID:
		t.output, err = hex.AppendDecode(t.output, t.unquote(value))
	case field.valueType == typeBytes:
		t.output, err = appendBase64(t.output, t.unquote(value))
	default:
		t.output = append(t.output, t.unquote(value)...)
	}
	if err != nil {
		return fmt.Errorf("found %.64q, expected %s", t.unquote(value), describeType(field))
	}
	return nil
}

func describeType(field *fieldSchema) string {
	switch field.valueType {
	case typeID:
		return "a hexadecimal string"
	case typeBytes:
		return "a base64 string"
	default:
		return "a value of type " + field.descriptor.Kind().String()
	}
}

// unquote returns the content of a JSON string, or the text of any other value. The result is valid until the next
// call or read.
func (t *transcoder) unquote(value jsontext.Value) []byte {
	if value[0] != '"' {
		return value
	}
	content := value[1 : len(value)-1]
	if bytes.IndexByte(content, '\\') < 0 {
		return content
	}
	// The syntax is validated, so AppendUnquote fails only for an unpaired surrogate, which it replaces with U+FFFD.
	// It would replace invalid UTF-8 too, so it gets only the valid runs.
	if utf8.Valid(content) {
		t.text, _ = jsontext.AppendUnquote(t.text[:0], value)
		return t.text
	}
	t.text = t.text[:0]
	for run := []byte{'"'}; len(content) > 0; {
		character, size := utf8.DecodeRune(content)
		isInvalid := character == utf8.RuneError && size == 1
		if !isInvalid {
			run = append(run, content[:size]...)
		}
		if isInvalid || size == len(content) {
			run = append(run, '"')
			t.text, _ = jsontext.AppendUnquote(t.text, run)
			run = run[:1]
		}
		if isInvalid {
			t.text = append(t.text, content[0])
		}
		content = content[size:]
	}
	return t.text
}

// appendBase64 decodes the standard or the URL alphabet, with or without padding.
func appendBase64(dst, text []byte) ([]byte, error) {
	encoding := base64.RawStdEncoding
	if bytes.ContainsAny(text, "-_") {
		encoding = base64.RawURLEncoding
	}
	return encoding.AppendDecode(dst, bytes.TrimRight(text, "="))
}

func appendNumber(dst []byte, field *fieldSchema, text []byte) ([]byte, error) {
	scalar, err := parseNumber(field, text)
	switch field.wireType {
	case protowire.Fixed64Type:
		return binary.LittleEndian.AppendUint64(dst, scalar), err
	case protowire.Fixed32Type:
		return binary.LittleEndian.AppendUint32(dst, uint32(scalar)), err
	default:
		return binary.AppendUvarint(dst, scalar), err
	}
}

// parseNumber returns the wire value of a number, boolean or enum name.
func parseNumber(field *fieldSchema, text []byte) (uint64, error) {
	switch field.valueType {
	case typeBool:
		if isTrue := string(text) == "true"; isTrue || string(text) == "false" {
			return protowire.EncodeBool(isTrue), nil
		}
		return 0, errScalarType
	case typeDouble:
		number, err := strconv.ParseFloat(string(text), 64)
		return math.Float64bits(number), err
	}
	if enum := field.descriptor.Enum(); enum != nil && len(text) > 0 && text[0] >= 'A' {
		if value := enum.Values().ByName(protoreflect.Name(text)); value != nil {
			return uint64(value.Number()), nil
		}
	}
	if bytes.ContainsAny(text, ".eE") {
		text = expandInteger(text)
	}
	bitSize := bits.Len64(field.scalarMask)
	if field.valueType == typeUint || field.valueType == typeTime {
		return strconv.ParseUint(string(text), 10, bitSize)
	}
	number, err := strconv.ParseInt(string(text), 10, bitSize)
	if field.valueType == typeSint32 {
		return protowire.EncodeZigZag(number), err
	}
	return uint64(number), err
}

// expandInteger rewrites an integer such as 1.5e3 in plain digits, exactly. It returns nil for any other text.
func expandInteger(text []byte) []byte {
	// ParseFloat comes first because a huge exponent is expensive for big.Rat.
	if _, err := strconv.ParseFloat(string(text), 64); err != nil || len(text) > maxNumberSize {
		return nil
	}
	if number, ok := new(big.Rat).SetString(string(text)); ok && number.IsInt() {
		return number.Num().Append(nil, 10)
	}
	return nil
}
