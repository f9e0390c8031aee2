package rpc

import (
	"bytes"
	"encoding"
	"math"

	"github.com/fxamacker/cbor/v2"
)

var encodingMode, decodingMode = newModes()

func newModes() (cbor.UserBufferEncMode, cbor.DecMode) {
	encoder, err := cbor.EncOptions{
		Sort:       cbor.SortBytewiseLexical,
		Time:       cbor.TimeRFC3339Nano,
		NaNConvert: cbor.NaNConvertNone,
		InfConvert: cbor.InfConvertNone,
	}.UserBufferEncMode()
	if err != nil {
		panic(err)
	}
	decoder, err := cbor.DecOptions{
		MaxNestedLevels:  1024,
		MaxArrayElements: math.MaxInt32,
		MaxMapPairs:      math.MaxInt32,
		UTF8:             cbor.UTF8DecodeInvalid,
	}.DecMode()
	if err != nil {
		panic(err)
	}
	return encoder, decoder
}

// Marshal encodes value as CBOR, with the options that calls use. Equal values give equal bytes.
func Marshal(value any) ([]byte, error) { return encodingMode.Marshal(value) }

// Unmarshal decodes the result of Marshal into the pointer value.
func Unmarshal(data []byte, value any) error { return decodingMode.Unmarshal(data, value) }

// binaryMessage is a message with its own encoding. UnmarshalBinary may keep its input.
type binaryMessage interface {
	encoding.BinaryAppender
	encoding.BinaryUnmarshaler
}

func appendMessage(dst []byte, message any) ([]byte, error) {
	if custom, ok := message.(binaryMessage); ok {
		return custom.AppendBinary(dst)
	}
	buffer := bytes.NewBuffer(dst)
	err := encodingMode.MarshalToBuffer(message, buffer)
	return buffer.Bytes(), err
}

func decodeMessage(data []byte, message any) error {
	if custom, ok := message.(binaryMessage); ok {
		return custom.UnmarshalBinary(data)
	}
	return Unmarshal(data, message)
}
