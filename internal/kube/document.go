package kube

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"k8s.io/apimachinery/pkg/runtime"

	"github.com/voskar-cloud/revstore/internal/protofield"
)

// field names a field in both storage encodings.
type field struct {
	name   string
	number protowire.Number
}

var (
	fieldEnvelopeRaw     = field{"raw", 2}
	fieldMetadata        = field{"metadata", 1}
	fieldGeneration      = field{"generation", 7}
	fieldAnnotations     = field{"annotations", 12}
	fieldOwnerReferences = field{"ownerReferences", 13}
	fieldFinalizers      = field{"finalizers", 14}
	fieldManagedFields   = field{"managedFields", 17}
)

// message is one level of an encoded object, split into fields that stay encoded. A repeated field, or a map in
// protobuf, has one value per element.
type message interface {
	getField(f field) [][]byte
	// setField replaces the field. Without values, it removes the field.
	setField(f field, values [][]byte)
	encodeFields() []byte
}

// document is an object's value, opened for edits that leave every other byte of information as it is.
type document struct {
	// envelope is nil for JSON.
	envelope       protobufMessage
	body, metadata message
	// status has number zero if the object's protobuf type has no status.
	status field
}

func openDocument(object *Object) (*document, error) {
	if object.typed == nil {
		body, metadata := jsonMessage{}, jsonMessage{}
		if err := json.Unmarshal(object.value, &body); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrUndecodable, err)
		}
		if err := json.Unmarshal(body[fieldMetadata.name], &metadata); err != nil {
			return nil, fmt.Errorf("%w: metadata: %w", ErrUndecodable, err)
		}
		return &document{body: body, metadata: metadata, status: field{name: "status"}}, nil
	}
	envelope, err := splitProtobuf(object.value[len(protobufPrefix):])
	if err != nil {
		return nil, err
	}
	body, err := envelope.openMessage(fieldEnvelopeRaw)
	if err != nil {
		return nil, err
	}
	metadata, err := body.openMessage(fieldMetadata)
	if err != nil {
		return nil, err
	}
	return &document{envelope: envelope, body: body, metadata: metadata, status: findStatusField(object.typed)}, nil
}

// findStatusField reads the field number, which differs among types, from a tag such as "bytes,3,opt,name=status".
func findStatusField(typed runtime.Object) field {
	structField, _ := reflect.TypeOf(typed).Elem().FieldByName("Status")
	var number protowire.Number
	_, _ = fmt.Sscanf(structField.Tag.Get("protobuf"), "bytes,%d", &number)
	return field{"status", number}
}

func (d *document) setGeneration(generation int64) {
	value := strconv.AppendInt(nil, generation, 10)
	if d.envelope != nil {
		value = protowire.AppendVarint(protowire.AppendTag(nil, fieldGeneration.number, protowire.VarintType), uint64(generation))
	}
	d.metadata.setField(fieldGeneration, [][]byte{value})
}

func (d *document) removeAnnotation(name string) {
	values := d.metadata.getField(fieldAnnotations)
	if d.envelope != nil {
		// A map entry is a message whose first field is the key.
		entryStart := protofield.AppendBytes(nil, 1, []byte(name))
		d.metadata.setField(fieldAnnotations, slices.DeleteFunc(values, func(value []byte) bool {
			return bytes.HasPrefix(getPayload(value), entryStart)
		}))
		return
	}
	var annotations jsonMessage
	if len(values) == 1 && json.Unmarshal(values[0], &annotations) == nil {
		delete(annotations, name)
		if values[0] = annotations.encodeFields(); len(annotations) == 0 {
			values = nil
		}
		d.metadata.setField(fieldAnnotations, values)
	}
}

func (d *document) encodeFields() []byte {
	if d.envelope == nil {
		d.body.setField(fieldMetadata, [][]byte{d.metadata.encodeFields()})
		return append(d.body.encodeFields(), '\n')
	}
	d.body.setField(fieldMetadata, [][]byte{protofield.AppendBytes(nil, fieldMetadata.number, d.metadata.encodeFields())})
	d.envelope.setField(fieldEnvelopeRaw, [][]byte{protofield.AppendBytes(nil, fieldEnvelopeRaw.number, d.body.encodeFields())})
	return append([]byte(protobufPrefix), d.envelope.encodeFields()...)
}

// protobufMessage maps a field number to the field's occurrences, each with its tag.
type protobufMessage map[protowire.Number][][]byte

func splitProtobuf(encoded []byte) (protobufMessage, error) {
	fields := protobufMessage{}
	for len(encoded) > 0 {
		number, _, length := protowire.ConsumeField(encoded)
		if length < 0 {
			return nil, fmt.Errorf("%w: %w", ErrUndecodable, protowire.ParseError(length))
		}
		fields[number] = append(fields[number], encoded[:length])
		encoded = encoded[length:]
	}
	return fields, nil
}

func (m protobufMessage) openMessage(f field) (protobufMessage, error) {
	if count := len(m[f.number]); count != 1 {
		return nil, fmt.Errorf("%w: field %s occurs %d times, expected once", ErrUndecodable, f.name, count)
	}
	return splitProtobuf(getPayload(m[f.number][0]))
}

func (m protobufMessage) getField(f field) [][]byte         { return m[f.number] }
func (m protobufMessage) setField(f field, values [][]byte) { m[f.number] = values }

// encodeFields orders the fields by number, as the API server does.
func (m protobufMessage) encodeFields() []byte {
	var values [][]byte
	for _, number := range slices.Sorted(maps.Keys(m)) {
		values = append(values, m[number]...)
	}
	return slices.Concat(values...)
}

// getPayload returns the content of a length-delimited field that splitProtobuf has validated.
func getPayload(encodedField []byte) []byte {
	_, _, tagLength := protowire.ConsumeTag(encodedField)
	payload, _ := protowire.ConsumeBytes(encodedField[tagLength:])
	return payload
}

type jsonMessage map[string]json.RawMessage

// getField splits only ownerReferences into elements: no other array is edited element by element.
func (m jsonMessage) getField(f field) [][]byte {
	value, exists := m[f.name]
	if !exists {
		return nil
	}
	if f != fieldOwnerReferences {
		return [][]byte{value}
	}
	var elements []json.RawMessage
	_ = json.Unmarshal(value, &elements) // Decode has parsed this field as an array.
	values := make([][]byte, len(elements))
	for index, element := range elements {
		values[index] = element
	}
	return values
}

func (m jsonMessage) setField(f field, values [][]byte) {
	switch {
	case len(values) == 0:
		delete(m, f.name)
	case f == fieldOwnerReferences:
		m[f.name] = slices.Concat([]byte("["), bytes.Join(values, []byte(",")), []byte("]"))
	default:
		m[f.name] = values[0]
	}
}

func (m jsonMessage) encodeFields() []byte {
	encoded, err := json.Marshal(m)
	if err != nil {
		panic(fmt.Sprintf("encode fields %s, which were parsed as JSON: %v", strings.Join(slices.Sorted(maps.Keys(m)), ", "), err))
	}
	return encoded
}
