package gateway

import (
	"encoding/base64"
	"encoding/json"
	"strconv"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Marshal implements runtime.Marshaler. It encodes etcd's responses itself, because protojson scans each base64 string
// for characters to escape, and JSONPb then parses the result of a stream again. See journal/gateway-and-cache.md.
func (m gatewayMarshaler) Marshal(value any) ([]byte, error) {
	response, prefix, suffix := value, "", ""
	if wrapper, isWrapped := value.(map[string]any); isWrapped {
		response, prefix, suffix = wrapper["result"], `{"result":`, "}"
	}
	message, isMessage := response.(proto.Message)
	if !isMessage || proto.MessageName(message).Parent() != "etcdserverpb" {
		return m.JSONPb.Marshal(value)
	}
	output := append(make([]byte, 0, minJSONBytes+proto.Size(message)*3/2), prefix...)
	return append(appendJSONObject(output, message.ProtoReflect()), suffix...), nil
}

// minJSONBytes covers the names of the fields of a small response.
const minJSONBytes = 512

// appendJSONObject is protojson with UseProtoNames, for a message without maps, floats or well-known types.
func appendJSONObject(output []byte, message protoreflect.Message) []byte {
	output = append(output, '{')
	if version, isVersion := message.Interface().(*mvccpb.KeyValue); isVersion {
		return append(appendVersionFields(output, version), '}')
	}
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		if !message.Has(field) {
			continue
		}
		output = appendJSONName(output, field.TextName())
		if !field.IsList() {
			output = appendJSONValue(output, field, message.Get(field))
			continue
		}
		list, separator := message.Get(field).List(), byte('[')
		for elementIndex := range list.Len() {
			output, separator = appendJSONValue(append(output, separator), field, list.Get(elementIndex)), ','
		}
		output = append(output, ']')
	}
	return append(output, '}')
}

// appendVersionFields avoids reflection for the message that lists and watches consist of.
func appendVersionFields(output []byte, version *mvccpb.KeyValue) []byte {
	appendBytesField := func(name string, value []byte) {
		if len(value) > 0 {
			output = appendJSONBytes(appendJSONName(output, name), value)
		}
	}
	appendIntegerField := func(name string, value int64) {
		if value != 0 {
			output = appendJSONInteger(appendJSONName(output, name), value)
		}
	}
	appendBytesField("key", version.Key)
	appendIntegerField("create_revision", version.CreateRevision)
	appendIntegerField("mod_revision", version.ModRevision)
	appendIntegerField("version", version.Version)
	appendBytesField("value", version.Value)
	appendIntegerField("lease", version.Lease)
	return output
}

// appendJSONName starts a field of the object at the end of output.
func appendJSONName(output []byte, name string) []byte {
	if output[len(output)-1] != '{' {
		output = append(output, ',')
	}
	return append(append(append(output, '"'), name...), '"', ':')
}

func appendJSONValue(output []byte, field protoreflect.FieldDescriptor, value protoreflect.Value) []byte {
	switch field.Kind() {
	case protoreflect.MessageKind:
		return appendJSONObject(output, value.Message())
	case protoreflect.BytesKind:
		return appendJSONBytes(output, value.Bytes())
	case protoreflect.Int64Kind:
		return appendJSONInteger(output, value.Int())
	case protoreflect.Uint64Kind:
		return append(strconv.AppendUint(append(output, '"'), value.Uint(), 10), '"')
	case protoreflect.EnumKind:
		if constant := field.Enum().Values().ByNumber(value.Enum()); constant != nil {
			return strconv.AppendQuote(output, string(constant.Name()))
		}
	default:
	}
	encoded, _ := json.Marshal(value.Interface()) // A string, a boolean or a 32-bit integer cannot fail.
	return append(output, encoded...)
}

func appendJSONBytes(output, value []byte) []byte {
	return append(base64.StdEncoding.AppendEncode(append(output, '"'), value), '"')
}

func appendJSONInteger(output []byte, value int64) []byte {
	return append(strconv.AppendInt(append(output, '"'), value, 10), '"')
}
