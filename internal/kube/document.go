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
	"k8s.io/apimachinery/pkg/types"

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
	fieldSpec            = field{"spec", 2}
	fieldUID             = field{"uid", 5}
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
	// err is the first failure of an edit.
	err error
}

func openDocument(object *Object) *document {
	opened := &document{status: field{name: "status"}}
	if object.typed == nil {
		opened.body = opened.splitJSON(object.value)
	} else {
		opened.envelope, opened.status = opened.splitProtobuf(object.value[len(protobufPrefix):]), findStatusField(object.typed)
		opened.body = opened.openMessage(opened.envelope, fieldEnvelopeRaw)
	}
	opened.metadata = opened.openMessage(opened.body, fieldMetadata)
	return opened
}

func (d *document) recordError(err error) {
	if d.err == nil && err != nil {
		d.err = fmt.Errorf("%w: %w", ErrUndecodable, err)
	}
}

// openMessage splits a field of parent. An edit of the result takes effect with setMessage.
func (d *document) openMessage(parent message, f field) message {
	values := parent.getField(f)
	if len(values) != 1 {
		d.recordError(fmt.Errorf("field %s occurs %d times, expected once", f.name, len(values)))
		return protobufMessage{}
	}
	if d.envelope == nil {
		return d.splitJSON(values[0])
	}
	return d.splitProtobuf(getPayload(values[0]))
}

func (d *document) setMessage(parent message, f field, child message) {
	parent.setField(f, [][]byte{d.frameValue(f, child.encodeFields())})
}

// frameValue returns payload in the form that setField takes.
func (d *document) frameValue(f field, payload []byte) []byte {
	if d.envelope == nil {
		return payload
	}
	return protofield.AppendBytes(nil, f.number, payload)
}

// encodeValue returns a struct of k8s.io/api in the form that setField takes.
func (d *document) encodeValue(f field, value interface{ Marshal() ([]byte, error) }) []byte {
	if d.envelope == nil {
		return d.encodeJSON(value)
	}
	payload, err := value.Marshal()
	d.recordError(err)
	return d.frameValue(f, payload)
}

func (d *document) encodeJSON(value any) []byte {
	encoded, err := json.Marshal(value)
	d.recordError(err)
	return encoded
}

// findStatusField reads the field number, which differs among types, from a tag such as "bytes,3,opt,name=status".
func findStatusField(typed runtime.Object) field {
	structField, _ := reflect.TypeOf(typed).Elem().FieldByName("Status")
	var number protowire.Number
	_, _ = fmt.Sscanf(structField.Tag.Get("protobuf"), "bytes,%d", &number)
	return field{"status", number}
}

func (d *document) setInteger(parent message, f field, integer int64) {
	value := strconv.AppendInt(nil, integer, 10)
	if d.envelope != nil {
		value = protowire.AppendVarint(protowire.AppendTag(nil, f.number, protowire.VarintType), uint64(integer))
	}
	parent.setField(f, [][]byte{value})
}

// encodeString returns text in the form that setField takes.
func (d *document) encodeString(f field, text string) []byte {
	if d.envelope == nil {
		return d.encodeJSON(text)
	}
	return d.frameValue(f, []byte(text))
}

func (d *document) setGeneration(generation int64) {
	d.setInteger(d.metadata, fieldGeneration, generation)
}

func (d *document) setUID(uid types.UID) {
	d.metadata.setField(fieldUID, [][]byte{d.encodeString(fieldUID, string(uid))})
}

// setAnnotation removes the annotation if text is empty.
func (d *document) setAnnotation(name, text string) {
	values := d.metadata.getField(fieldAnnotations)
	if d.envelope != nil {
		// A map entry is a message whose first field is the key.
		entryStart := protofield.AppendBytes(nil, 1, []byte(name))
		values = slices.DeleteFunc(values, func(value []byte) bool { return bytes.HasPrefix(getPayload(value), entryStart) })
		if text != "" {
			values = append(values, d.frameValue(fieldAnnotations, protofield.AppendBytes(entryStart, 2, []byte(text))))
		}
		d.metadata.setField(fieldAnnotations, values)
		return
	}
	annotations := jsonMessage{}
	if len(values) == 1 {
		annotations = d.splitJSON(values[0])
	}
	delete(annotations, name)
	if text != "" {
		annotations[name] = d.encodeJSON(text)
	}
	d.metadata.setField(fieldAnnotations, nil)
	if len(annotations) > 0 {
		d.setMessage(d.metadata, fieldAnnotations, annotations)
	}
}

func (d *document) encodeObject() ([]byte, error) {
	if d.err != nil {
		return nil, d.err
	}
	d.setMessage(d.body, fieldMetadata, d.metadata)
	if d.envelope == nil {
		return append(d.body.encodeFields(), '\n'), nil
	}
	d.setMessage(d.envelope, fieldEnvelopeRaw, d.body)
	return append([]byte(protobufPrefix), d.envelope.encodeFields()...), nil
}

// protobufMessage maps a field number to the field's occurrences, each with its tag.
type protobufMessage map[protowire.Number][][]byte

func (d *document) splitProtobuf(encoded []byte) protobufMessage {
	fields := protobufMessage{}
	for len(encoded) > 0 {
		number, _, length := protowire.ConsumeField(encoded)
		if length < 0 {
			d.recordError(protowire.ParseError(length))
			break
		}
		fields[number] = append(fields[number], encoded[:length])
		encoded = encoded[length:]
	}
	return fields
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

func (d *document) splitJSON(encoded []byte) jsonMessage {
	var fields jsonMessage
	d.recordError(json.Unmarshal(encoded, &fields))
	if fields == nil {
		return jsonMessage{}
	}
	return fields
}

// isEditedByElement reports whether a jsonMessage splits the field, which is then an array, into its elements.
func (f field) isEditedByElement() bool {
	return f == fieldOwnerReferences || f == fieldFinalizers || f == fieldManagedFields
}

func (m jsonMessage) getField(f field) [][]byte {
	value, exists := m[f.name]
	if !exists {
		return nil
	}
	if !f.isEditedByElement() {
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
	case f.isEditedByElement():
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
