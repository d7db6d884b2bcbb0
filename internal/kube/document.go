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

// Field names a field in both storage encodings.
type Field struct {
	Name   string
	Number protowire.Number
}

// The fields of the envelope, the object and its metadata.
var (
	fieldEnvelopeRaw     = Field{"raw", 2}
	fieldMetadata        = Field{"metadata", 1}
	FieldSpec            = Field{"spec", 2}
	fieldUID             = Field{"uid", 5}
	fieldGeneration      = Field{"generation", 7}
	fieldAnnotations     = Field{"annotations", 12}
	fieldOwnerReferences = Field{"ownerReferences", 13}
	FieldFinalizers      = Field{"finalizers", 14}
	fieldManagedFields   = Field{"managedFields", 17}
)

// Message is one level of an encoded object, split into fields that stay encoded. A repeated field, or a map in
// protobuf, has one value per element.
type Message interface {
	GetField(f Field) [][]byte
	// SetField replaces the field. Without values, it removes the field.
	SetField(f Field, values [][]byte)
	encodeFields() []byte
}

// Document is an object's value, opened for edits that leave every other byte of information as it is.
type Document struct {
	// Envelope is nil for JSON.
	Envelope       protobufMessage
	Body, Metadata Message
	// Status has number zero if the object's protobuf type has no status.
	Status Field
	// Err is the first failure of an edit.
	Err error
}

// OpenDocument splits the value of object. A failure is recorded in Err.
func OpenDocument(object *Object) *Document {
	opened := &Document{Status: Field{Name: "status"}}
	if object.Typed == nil {
		opened.Body = opened.splitJSON(object.Value)
	} else {
		opened.Envelope, opened.Status = opened.splitProtobuf(object.Value[len(ProtobufPrefix):]), findStatusField(object.Typed)
		opened.Body = opened.OpenMessage(opened.Envelope, fieldEnvelopeRaw)
	}
	opened.Metadata = opened.OpenMessage(opened.Body, fieldMetadata)
	return opened
}

func (d *Document) recordError(err error) {
	if d.Err == nil && err != nil {
		d.Err = fmt.Errorf("%w: %w", ErrUndecodable, err)
	}
}

// OpenMessage splits a field of parent. An edit of the result takes effect with SetMessage.
func (d *Document) OpenMessage(parent Message, f Field) Message {
	values := parent.GetField(f)
	if len(values) != 1 {
		d.recordError(fmt.Errorf("field %s occurs %d times, expected once", f.Name, len(values)))
		return protobufMessage{}
	}
	if d.Envelope == nil {
		return d.splitJSON(values[0])
	}
	return d.splitProtobuf(getPayload(values[0]))
}

// SetMessage replaces a field of parent with child.
func (d *Document) SetMessage(parent Message, f Field, child Message) {
	parent.SetField(f, [][]byte{d.frameValue(f, child.encodeFields())})
}

// frameValue returns payload in the form that SetField takes.
func (d *Document) frameValue(f Field, payload []byte) []byte {
	if d.Envelope == nil {
		return payload
	}
	return protofield.AppendBytes(nil, f.Number, payload)
}

// EncodeValue returns a struct of k8s.io/api in the form that SetField takes.
func (d *Document) EncodeValue(f Field, value interface{ Marshal() ([]byte, error) }) []byte {
	if d.Envelope == nil {
		return d.EncodeJSON(value)
	}
	payload, err := value.Marshal()
	d.recordError(err)
	return d.frameValue(f, payload)
}

// EncodeJSON marshals value, and records a failure in Err.
func (d *Document) EncodeJSON(value any) []byte {
	encoded, err := json.Marshal(value)
	d.recordError(err)
	return encoded
}

// findStatusField reads the field number, which differs among types, from a tag such as "bytes,3,opt,name=status".
func findStatusField(typed runtime.Object) Field {
	structField, _ := reflect.TypeOf(typed).Elem().FieldByName("Status")
	var number protowire.Number
	_, _ = fmt.Sscanf(structField.Tag.Get("protobuf"), "bytes,%d", &number)
	return Field{"status", number}
}

// SetInteger replaces an integer field of parent.
func (d *Document) SetInteger(parent Message, f Field, integer int64) {
	value := strconv.AppendInt(nil, integer, 10)
	if d.Envelope != nil {
		value = protowire.AppendVarint(protowire.AppendTag(nil, f.Number, protowire.VarintType), uint64(integer))
	}
	parent.SetField(f, [][]byte{value})
}

// EncodeString returns text in the form that SetField takes.
func (d *Document) EncodeString(f Field, text string) []byte {
	if d.Envelope == nil {
		return d.EncodeJSON(text)
	}
	return d.frameValue(f, []byte(text))
}

func (d *Document) setGeneration(generation int64) {
	d.SetInteger(d.Metadata, fieldGeneration, generation)
}

// SetUID replaces metadata.uid.
func (d *Document) SetUID(uid types.UID) {
	d.Metadata.SetField(fieldUID, [][]byte{d.EncodeString(fieldUID, string(uid))})
}

// setAnnotation removes the annotation if text is empty.
func (d *Document) setAnnotation(name, text string) {
	values := d.Metadata.GetField(fieldAnnotations)
	if d.Envelope != nil {
		// A map entry is a message whose first field is the key.
		entryStart := protofield.AppendBytes(nil, 1, []byte(name))
		values = slices.DeleteFunc(values, func(value []byte) bool { return bytes.HasPrefix(getPayload(value), entryStart) })
		if text != "" {
			values = append(values, d.frameValue(fieldAnnotations, protofield.AppendBytes(entryStart, 2, []byte(text))))
		}
		d.Metadata.SetField(fieldAnnotations, values)
		return
	}
	annotations := jsonMessage{}
	if len(values) == 1 {
		annotations = d.splitJSON(values[0])
	}
	delete(annotations, name)
	if text != "" {
		annotations[name] = d.EncodeJSON(text)
	}
	d.Metadata.SetField(fieldAnnotations, nil)
	if len(annotations) > 0 {
		d.SetMessage(d.Metadata, fieldAnnotations, annotations)
	}
}

// EncodeObject returns the edited value, or the first failure of an edit.
func (d *Document) EncodeObject() ([]byte, error) {
	if d.Err != nil {
		return nil, d.Err
	}
	d.SetMessage(d.Body, fieldMetadata, d.Metadata)
	if d.Envelope == nil {
		return append(d.Body.encodeFields(), '\n'), nil
	}
	d.SetMessage(d.Envelope, fieldEnvelopeRaw, d.Body)
	return append([]byte(ProtobufPrefix), d.Envelope.encodeFields()...), nil
}

// protobufMessage maps a field number to the field's occurrences, each with its tag.
type protobufMessage map[protowire.Number][][]byte

func (d *Document) splitProtobuf(encoded []byte) protobufMessage {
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

func (m protobufMessage) GetField(f Field) [][]byte { return m[f.Number] }

func (m protobufMessage) SetField(f Field, values [][]byte) { m[f.Number] = values }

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

func (d *Document) splitJSON(encoded []byte) jsonMessage {
	var fields jsonMessage
	d.recordError(json.Unmarshal(encoded, &fields))
	if fields == nil {
		return jsonMessage{}
	}
	return fields
}

// isEditedByElement reports whether a jsonMessage splits the field, which is then an array, into its elements.
func (f Field) isEditedByElement() bool {
	return f == fieldOwnerReferences || f == FieldFinalizers || f == fieldManagedFields
}

func (m jsonMessage) GetField(f Field) [][]byte {
	value, exists := m[f.Name]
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

func (m jsonMessage) SetField(f Field, values [][]byte) {
	switch {
	case len(values) == 0:
		delete(m, f.Name)
	case f.isEditedByElement():
		m[f.Name] = slices.Concat([]byte("["), bytes.Join(values, []byte(",")), []byte("]"))
	default:
		m[f.Name] = values[0]
	}
}

func (m jsonMessage) encodeFields() []byte {
	encoded, err := json.Marshal(m)
	if err != nil {
		panic(fmt.Sprintf("encode fields %s, which were parsed as JSON: %v", strings.Join(slices.Sorted(maps.Keys(m)), ", "), err))
	}
	return encoded
}

// DecodeObject returns the object with the edits made so far. It returns nil only if d.err is set.
func (d *Document) DecodeObject(key string) *Object {
	value, err := d.EncodeObject()
	if err != nil {
		return nil
	}
	object, err := Decode(key, value)
	d.recordError(err)
	return object
}

// The fields that name API versions.
var (
	fieldEnvelopeType   = Field{"typeMeta", 1}
	FieldAPIVersion     = Field{Name: "apiVersion"}
	FieldStoredVersions = Field{Name: "storedVersions"}
)
