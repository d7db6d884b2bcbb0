package api

import (
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

// gatewayElementBytes is the overhead of a key or lease in each of the gateway's copies, as in a read of the store.
const gatewayElementBytes = 96

// estimateElementBytes returns what a forwarded response of method needs in addition to its encoded size. That is zero,
// and getEncoding is not called, unless r belongs to a call of the gateway.
func (r *reservation) estimateElementBytes(method string, getEncoding func() []byte) int {
	if r.gateway == nil {
		return 0
	}
	descriptor, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(strings.ReplaceAll(method[1:], "/", ".")))
	if err != nil {
		panic("find the descriptor of the gateway's method " + method + ": " + err.Error())
	}
	return gatewayElementBytes * countListElements(descriptor.(protoreflect.MethodDescriptor).Output(), getEncoding())
}

// countListElements returns the number of elements in the repeated fields of encoded, at any depth, up to a malformed field.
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
