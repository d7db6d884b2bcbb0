package gateway

import (
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

// gatewayElementBytes is the overhead of a key or lease in each of the gateway's copies, as in a read of the store.
const gatewayElementBytes = 96

// EstimateElementBytes implements limit.GatewayCall.
func (*gatewayCall) EstimateElementBytes(method string, encoded []byte) int {
	descriptor, err := protoregistry.GlobalFiles.FindDescriptorByName(
		protoreflect.FullName(strings.ReplaceAll(method[1:], "/", ".")),
	)
	if err != nil {
		panic("find the descriptor of the gateway's method " + method + ": " + err.Error())
	}
	return gatewayElementBytes * countListElements(descriptor.(protoreflect.MethodDescriptor).Output(), encoded)
}

// countListElements returns the number of elements in the repeated fields of encoded, at any depth, up to a malformed
// field.
func countListElements(message protoreflect.MessageDescriptor, encoded []byte) (elementCount int) {
	for len(encoded) > 0 {
		number, wireType, fieldBytes := protowire.ConsumeField(encoded)
		if fieldBytes < 0 {
			break
		}
		field := message.Fields().ByNumber(number)
		if field != nil && field.IsList() {
			elementCount++
		}
		if field != nil && field.Message() != nil && wireType == protowire.BytesType {
			_, _, tagBytes := protowire.ConsumeTag(encoded)
			nested, _ := protowire.ConsumeBytes(encoded[tagBytes:])
			elementCount += countListElements(field.Message(), nested)
		}
		encoded = encoded[fieldBytes:]
	}
	return elementCount
}
