package protocol

import (
	"encoding/json"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// EncodeMessage returns the JSON of a request or response.
func EncodeMessage(message any) ([]byte, error) {
	if storeMessage, isProtobuf := message.(proto.Message); isProtobuf {
		return protojson.Marshal(storeMessage)
	}
	return json.Marshal(message)
}

// DecodeMessage is the inverse of EncodeMessage. It ignores the fields of later versions.
func DecodeMessage(encoded []byte, message any) error {
	if storeMessage, isProtobuf := message.(proto.Message); isProtobuf {
		return protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, storeMessage)
	}
	return json.Unmarshal(encoded, message)
}
