package kube

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/voskar-cloud/revstore/internal/protofield"
)

// mergeNode is a field, map entry or list element of one version. A nil *mergeNode is an absent one. It stays encoded,
// so a merge preserves the fields that the linked Kubernetes libraries do not know.
type mergeNode struct {
	// id identifies the node among its siblings in all versions. label is its segment of a FieldPath, and empty for an
	// inlined struct.
	id, label string
	// encoded is a JSON value, or all occurrences of a protobuf field with their tags. content is its decoded JSON
	// form.
	encoded []byte
	content any
	// number is zero in JSON. goType is nil in JSON, for a map entry and for an unknown field.
	number protowire.Number
	goType reflect.Type
	// mergeKey is the patchMergeKey of a list.
	mergeKey string
}

type nodeShape int

const (
	shapeAtomic nodeShape = iota
	// shapeStruct is added or removed as a whole, because a part of it need not be valid.
	shapeStruct
	// shapeMap and shapeList treat absence as emptiness.
	shapeMap
	shapeList
)

var jsonMarshalerType = reflect.TypeFor[json.Marshaler]()

// getStructType returns the struct that goType is or points to, or nil for any other type and for a scalar such as a
// Quantity.
func getStructType(goType reflect.Type) reflect.Type {
	if goType.Kind() == reflect.Pointer {
		goType = goType.Elem()
	}
	if goType.Kind() != reflect.Struct || reflect.PointerTo(goType).Implements(jsonMarshalerType) {
		return nil
	}
	return goType
}

func (n *mergeNode) getShape() nodeShape {
	_, isObject := n.content.(map[string]any)
	_, isArray := n.content.([]any)
	switch isJSON := n.number == 0; {
	case isJSON && isObject && (n.label == "labels" || n.label == fieldAnnotations.Name):
		return shapeMap
	case isJSON && isObject, n.goType != nil && getStructType(n.goType) != nil:
		return shapeStruct
	case isJSON && isArray,
		n.goType != nil && n.goType.Kind() == reflect.Slice && getStructType(n.goType.Elem()) != nil:
		return shapeList
	case n.goType != nil && n.goType.Kind() == reflect.Map:
		return shapeMap
	}
	return shapeAtomic
}

// isEqual treats the zero value that protobuf stores for an omitted field as absent, because an API server that does
// not know that field stores none.
func (n *mergeNode) isEqual(other *mergeNode) bool {
	if n != nil && other != nil {
		return bytes.Equal(n.encoded, other.encoded)
	}
	present := cmp.Or(n, other)
	return present == nil || present.goType != nil && present.content == nil && present.goType.Kind() != reflect.Pointer
}

// splitNode returns the children of node in their stored order. mergeKeys identify the elements of a list. isSplit is
// false if they do not.
func (d *Document) splitNode(node *mergeNode, mergeKeys []string) (children []*mergeNode, isSplit bool) {
	switch {
	case node == nil:
		return nil, true
	case node.number == 0:
		children = d.splitJSONNode(node)
	case node.getShape() == shapeStruct:
		children = d.splitStructNode(node)
	default:
		children = d.splitRepeatedNode(node)
	}
	if node.getShape() != shapeList {
		return children, true
	}
	elements, _ := node.content.([]any)
	labels, isUsed := listElementLabels(elements), map[string]bool{}
	if len(labels) != len(children) || len(mergeKeys) == 0 {
		return nil, false
	}
	for index, child := range children {
		var keyValues []any
		for _, name := range mergeKeys {
			keyValues = append(keyValues, elements[index].(map[string]any)[name])
		}
		child.id, child.label, child.content = fmt.Sprintf("%#v", keyValues), labels[index], elements[index]
		if isUsed[child.id] || !slices.ContainsFunc(keyValues, func(value any) bool { return value != nil }) {
			return nil, false
		}
		isUsed[child.id] = true
	}
	return children, true
}

func (d *Document) splitJSONNode(node *mergeNode) (children []*mergeNode) {
	fields, isObject := node.content.(map[string]any)
	decoder := json.NewDecoder(bytes.NewReader(node.encoded))
	_, err := decoder.Token()
	for err == nil && decoder.More() {
		child := &mergeNode{}
		if isObject {
			name, _ := decoder.Token() // Decode repeats its error.
			child.id, _ = name.(string)
			child.label, child.content = child.id, fields[child.id]
		}
		err = decoder.Decode((*json.RawMessage)(&child.encoded))
		children = append(children, child)
	}
	d.recordError(err)
	return children
}

func (d *Document) splitStructNode(node *mergeNode) (children []*mergeNode) {
	structFields := map[string]reflect.StructField{}
	for structField := range getStructType(node.goType).Fields() {
		if tag := strings.Split(structField.Tag.Get("protobuf"), ","); len(tag) > 1 {
			structFields[tag[1]] = structField
		}
	}
	fields, _ := node.content.(map[string]any)
	for number, values := range d.splitProtobuf(getPayload(node.encoded)) {
		child := &mergeNode{id: strconv.Itoa(int(number)), encoded: slices.Concat(values...), number: number}
		child.label = "(unknown field " + child.id + ")"
		if structField, isKnown := structFields[child.id]; isKnown {
			child.label, _, _ = strings.Cut(structField.Tag.Get("json"), ",")
			child.goType, child.mergeKey = structField.Type, structField.Tag.Get("patchMergeKey")
			if child.content = node.content; child.label != "" {
				child.content = fields[child.label]
			}
		}
		children = append(children, child)
	}
	slices.SortFunc(children, compareNodes)
	return children
}

// splitRepeatedNode splits a list or a map, whose entry is a message with the key as its first field.
func (d *Document) splitRepeatedNode(node *mergeNode) (children []*mergeNode) {
	entries, _ := node.content.(map[string]any)
	for _, value := range d.splitProtobuf(node.encoded)[node.number] {
		child := &mergeNode{encoded: value, number: node.number}
		if node.getShape() == shapeList {
			child.goType = node.goType.Elem()
		} else {
			child.id = string(getPayload(slices.Concat(d.splitProtobuf(getPayload(value))[1]...)))
			child.label, child.content = child.id, entries[child.id]
		}
		children = append(children, child)
	}
	return children
}

// compareNodes is the order in which the API server stores the fields of a protobuf message and the entries of a map.
func compareNodes(a, b *mergeNode) int {
	return cmp.Or(cmp.Compare(a.number, b.number), cmp.Compare(a.id, b.id))
}

// joinNodes returns a copy of node that encodes children.
func (d *Document) joinNodes(node *mergeNode, children []*mergeNode) *mergeNode {
	joined, shape, values := *node, node.getShape(), make([][]byte, len(children))
	for index, child := range children {
		if values[index] = child.encoded; node.number == 0 && shape != shapeList {
			values[index] = slices.Concat(d.EncodeJSON(child.id), []byte(":"), child.encoded)
		}
	}
	switch {
	case node.number == 0 && shape == shapeList:
		joined.encoded = fmt.Appendf(nil, "[%s]", bytes.Join(values, []byte(",")))
	case node.number == 0:
		joined.encoded = fmt.Appendf(nil, "{%s}", bytes.Join(values, []byte(",")))
	case shape == shapeStruct:
		joined.encoded = protofield.AppendBytes(nil, node.number, slices.Concat(values...))
	default:
		joined.encoded = slices.Concat(values...)
	}
	return &joined
}
