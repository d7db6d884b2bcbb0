package gateway

import (
	"strings"
	"testing"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"pgregory.net/rapid"
)

func drawFieldValue(
	t *rapid.T, field protoreflect.FieldDescriptor, empty protoreflect.Value, depth int,
) protoreflect.Value {
	switch field.Kind() {
	case protoreflect.MessageKind:
		fillMessage(t, empty.Message(), depth+1)
		return empty
	case protoreflect.EnumKind:
		return protoreflect.ValueOfEnum(protoreflect.EnumNumber(rapid.Int32Range(0, 4).Draw(t, "number")))
	case protoreflect.BytesKind:
		return protoreflect.ValueOf(rapid.SliceOf(rapid.Byte()).Draw(t, "bytes"))
	case protoreflect.StringKind:
		return protoreflect.ValueOf(rapid.String().Draw(t, "string"))
	case protoreflect.BoolKind:
		return protoreflect.ValueOf(rapid.Bool().Draw(t, "bool"))
	case protoreflect.Int64Kind:
		return protoreflect.ValueOf(rapid.Int64().Draw(t, "int64"))
	case protoreflect.Uint64Kind:
		return protoreflect.ValueOf(rapid.Uint64().Draw(t, "uint64"))
	case protoreflect.Uint32Kind:
		return protoreflect.ValueOf(rapid.Uint32().Draw(t, "uint32"))
	default:
		t.Fatalf("field %s has kind %s, which appendJSONValue may not support", field.FullName(), field.Kind())
		return empty
	}
}

func fillMessage(t *rapid.T, message protoreflect.Message, depth int) {
	const maxDepth = 4
	for index := 0; index < message.Descriptor().Fields().Len() && depth < maxDepth; index++ {
		field := message.Descriptor().Fields().Get(index)
		for range rapid.IntRange(0, 2).Draw(t, "valueCount") {
			if field.IsList() {
				list := message.Mutable(field).List()
				list.Append(drawFieldValue(t, field, list.NewElement(), depth))
			} else {
				message.Set(field, drawFieldValue(t, field, message.NewField(field), depth))
			}
		}
	}
}

func TestGatewayEncodesEveryResponseAsProtojsonDoes(t *testing.T) {
	marshaler := gatewayMarshaler{&runtime.JSONPb{MarshalOptions: gatewayJSONOptions}}
	descriptors := pb.File_rpc_proto.Messages()
	rapid.Check(t, func(t *rapid.T) {
		for index := range descriptors.Len() {
			name := descriptors.Get(index).FullName()
			if !strings.HasSuffix(string(name), "Response") {
				continue
			}
			messageType, err := protoregistry.GlobalTypes.FindMessageByName(name)
			require.NoError(t, err)
			message := messageType.New()
			fillMessage(t, message, 0)
			for _, value := range []any{message.Interface(), map[string]any{"result": message.Interface()}} {
				expected, err := marshaler.JSONPb.Marshal(value)
				require.NoError(t, err)
				actual, err := marshaler.Marshal(value)
				require.NoError(t, err)
				require.JSONEq(t, string(expected), string(actual))
			}
		}
	})
}
