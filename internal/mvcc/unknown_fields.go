package mvcc

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/storage"
)

func newUnknownFieldError(messageName string, number protowire.Number) error {
	return fmt.Errorf("%s has field %d, which this build does not know: %w", messageName, number, storage.ErrUnknownFormat)
}

// refuseUnknownField returns fieldErr, which is nil or describes an unknown field of a command, if that must stop the
// member. Earlier cluster versions ignore such a field, because their proposers kept those that clients had sent.
func (a *applier) refuseUnknownField(fieldErr error) error {
	if a.clusterVersion.Has(clusterversion.StrictFields) {
		return fieldErr
	}
	return nil
}

// checkKnownFields returns an error if message has an unknown field at any depth.
func checkKnownFields(message proto.Message) (err error) {
	visitUnknownFields(message.ProtoReflect(), func(owner protoreflect.Message) {
		number, _, _ := protowire.ConsumeTag(owner.GetUnknown())
		err = newUnknownFieldError(string(owner.Descriptor().FullName()), number)
	})
	return err
}

// omitUnknownFields returns message, or a copy without its unknown fields.
func omitUnknownFields(message proto.Message) proto.Message {
	if checkKnownFields(message) != nil {
		message = proto.Clone(message)
		visitUnknownFields(message.ProtoReflect(), func(owner protoreflect.Message) { owner.SetUnknown(nil) })
	}
	return message
}

// visitUnknownFields calls visit for each message that has unknown fields. Unlike protorange, it reads no scalar field,
// so a message without nested ones costs no allocation.
func visitUnknownFields(message protoreflect.Message, visit func(owner protoreflect.Message)) {
	if len(message.GetUnknown()) > 0 {
		visit(message)
	}
	fields := message.Descriptor().Fields()
	for i := range fields.Len() {
		switch field := fields.Get(i); {
		case field.Message() == nil || !message.Has(field):
		case field.IsList():
			list := message.Get(field).List()
			for j := range list.Len() {
				visitUnknownFields(list.Get(j).Message(), visit)
			}
		case field.IsMap():
			// The encoding of a map has no fixed order, so equal states would not have equal encodings.
			panic(fmt.Sprintf("stored field %s is a map", field.FullName()))
		default:
			visitUnknownFields(message.Get(field).Message(), visit)
		}
	}
}
