package kube

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"
	kubejson "k8s.io/apimachinery/pkg/util/json"
)

// The indexes of the versions in a three-way merge, which applies the difference from base to old to live.
const (
	sideOld = iota
	sideBase
	sideLive
	sideCount
)

// bookkeepingFields get their live value instead of a conflict. MergeWithLive or mergeAppliedManifest sets most.
var bookkeepingFields = strings.Fields(`metadata.uid metadata.generation metadata.creationTimestamp
	metadata.generateName metadata.managedFields metadata.ownerReferences metadata.finalizers`)

var bookkeepingAnnotations = append([]string{corev1.LastAppliedConfigAnnotation, "kubernetes.io/change-cause"},
	counterAnnotations...)

// MergeConflict is a field that a merge cannot decide. The result has its old value.
type MergeConflict struct {
	Path FieldPath
	// HoldsKeptField is true if Path can only be written as a whole, and a part of it is to be kept. Otherwise it
	// differs in all three versions.
	HoldsKeptField bool
}

type merger struct {
	// document is that of the live version.
	document  *Document
	keptPaths []FieldPath
	// mergeKeys holds the keys that managedFields records for each list, under its result of formatSchemaPath.
	mergeKeys map[string][]string
	conflicts []MergeConflict
	// prefersLive resolves every conflict with the live value.
	prefersLive bool
}

// MergeVersions returns live without the changes from old to base, except those of keptPaths. All are versions of key.
func MergeVersions(key string, old, base, live *Object, keptPaths []FieldPath) (*Object, []MergeConflict, error) {
	versions := [sideCount]*Object{old, base, live}
	m := &merger{document: OpenDocument(live), keptPaths: keptPaths}
	var roots [sideCount]*mergeNode
	for side, version := range versions {
		if version.Kind != live.Kind || (version.Typed == nil) != (live.Typed == nil) {
			return nil, nil, errors.New("its storage version or encoding has changed, so its fields cannot be merged")
		}
		roots[side] = &mergeNode{encoded: bytes.TrimSpace(version.Value)}
		if version.Typed != nil {
			body := m.document.splitProtobuf(version.Value[len(ProtobufPrefix):]).GetField(fieldEnvelopeRaw)
			roots[side] = &mergeNode{
				encoded: slices.Concat(body...), number: fieldEnvelopeRaw.Number, goType: reflect.TypeOf(version.Typed),
			}
		}
		if err := version.convertTo(&roots[side].content); err != nil {
			return nil, nil, err
		}
	}
	var ownerships [sideCount][]fieldOwnership
	for side, version := range versions {
		ownerships[side] = m.document.parseManagedFields(version)
	}
	m.mergeKeys = collectMergeKeys(slices.Concat(ownerships[:]...))
	value := m.mergeNodes(nil, roots).encoded
	if envelope := m.document.Envelope; envelope != nil {
		envelope.SetField(fieldEnvelopeRaw, [][]byte{value})
		value = append([]byte(ProtobufPrefix), envelope.encodeFields()...)
	}
	merged, err := Decode(key, value)
	var content any
	if err = cmp.Or(m.document.Err, err); err == nil {
		err = merged.convertTo(&content)
	}
	if err != nil {
		return nil, nil, err
	}
	edited := OpenDocument(merged)
	edited.revertManagedFields(ownerships, roots[sideOld].content, roots[sideLive].content, content)
	m.mergeAppliedManifest(edited, versions)
	return edited.DecodeObject(key), m.conflicts, edited.Err
}

// mergeAppliedManifest merges the manifests in the annotation from which kubectl apply derives the fields to remove.
func (m merger) mergeAppliedManifest(edited *Document, versions [sideCount]*Object) {
	var roots [sideCount]*mergeNode
	for side, version := range versions {
		text := version.Metadata.GetAnnotations()[corev1.LastAppliedConfigAnnotation]
		roots[side] = &mergeNode{encoded: []byte(strings.TrimSpace(text))}
		if kubejson.Unmarshal(roots[side].encoded, &roots[side].content) != nil {
			return
		}
	}
	m.prefersLive = true
	if merged := m.mergeNodes(nil, roots); merged != roots[sideLive] {
		edited.setAnnotation(corev1.LastAppliedConfigAnnotation, fmt.Sprintf("%s\n", merged.encoded))
	}
}

func (m *merger) mergeNodes(path FieldPath, nodes [sideCount]*mergeNode) *mergeNode {
	old, base, live := nodes[sideOld], nodes[sideBase], nodes[sideLive]
	if old.isEqual(base) || old.isEqual(live) || slices.ContainsFunc(m.keptPaths, path.HasPrefix) {
		return live
	}
	holdsKeptField := slices.ContainsFunc(m.keptPaths, func(kept FieldPath) bool { return kept.HasPrefix(path) })
	if base.isEqual(live) && !holdsKeptField {
		return old
	}
	isAnnotation := len(path) == 3 && path.HasPrefix(FieldPath{fieldMetadata.Name, fieldAnnotations.Name})
	if slices.Contains(bookkeepingFields, path.String()) ||
		isAnnotation && slices.Contains(bookkeepingAnnotations, path[2]) {
		return live
	}
	if merged, isMerged := m.mergeChildren(path, nodes); isMerged {
		return merged
	}
	if m.prefersLive {
		return live
	}
	m.conflicts = append(m.conflicts, MergeConflict{slices.Clone(path), base.isEqual(live)})
	return old
}

// mergeChildren merges nodes part by part, unless they are atomic or both changes have reordered a list.
func (m *merger) mergeChildren(path FieldPath, nodes [sideCount]*mergeNode) (merged *mergeNode, isMerged bool) {
	sample := cmp.Or(nodes[sideLive], nodes[sideOld], nodes[sideBase])
	shape, mergeKeys := sample.getShape(), m.mergeKeys[formatSchemaPath(path)]
	if mergeKeys == nil && sample.number == 0 {
		mergeKeys = []string{"name"}
	} else if mergeKeys == nil {
		mergeKeys = strings.Fields(sample.mergeKey)
	}
	// A manifest does not show which of its objects are maps. A list element is none, and needs its merge key.
	isAbsenceEmpty := m.prefersLive && !strings.HasPrefix(sample.label, "[")
	var ids [sideCount][]string
	children, isSorted := map[string][sideCount]*mergeNode{}, shape != shapeList
	for side, node := range nodes {
		if shape == shapeAtomic || node == nil && shape == shapeStruct && !isAbsenceEmpty || node != nil && node.getShape() != shape {
			return nil, false
		}
		list, isSplit := m.document.splitNode(node, mergeKeys)
		if !isSplit {
			return nil, false
		}
		isSorted = isSorted && slices.IsSortedFunc(list, compareNodes) // A CRD has the order of its Go struct.
		for _, child := range list {
			versions := children[child.id]
			versions[side] = child
			children[child.id], ids[side] = versions, append(ids[side], child.id)
		}
	}
	order, isOrdered := mergeOrders(ids)
	if !isOrdered && shape == shapeList {
		return nil, false
	}
	// An element whose merge key was changed, such as the number of a named port, has another id and the same label. If
	// only the base version has that id, the element has been changed again.
	transientNodes := map[string]*mergeNode{}
	for _, versions := range children {
		if versions[sideOld] == nil && versions[sideLive] == nil {
			transientNodes[versions[sideBase].label] = versions[sideBase]
		}
	}
	var results []*mergeNode
	for _, id := range order {
		versions := children[id]
		if versions[sideBase] == nil && versions[sideLive] == nil {
			versions[sideBase] = transientNodes[versions[sideOld].label]
		}
		if result := m.mergeNodes(m.getChildPath(path, versions), versions); result != nil {
			results = append(results, result)
		}
	}
	if len(results) == 0 && (shape == shapeMap || slices.Contains(nodes[:], nil)) {
		return nil, true
	}
	if isSorted {
		slices.SortFunc(results, compareNodes)
	}
	return m.document.joinNodes(sample, results), true
}

// getChildPath returns the path of a child of path. A renamed element has its live name, unless its old one is kept.
func (m *merger) getChildPath(path FieldPath, versions [sideCount]*mergeNode) FieldPath {
	old, label := versions[sideOld], cmp.Or(versions[sideLive], versions[sideOld]).label
	if label == "" {
		return path
	}
	if old != nil && old.label != label && strings.Trim(old.label, "[0123456789]") != "" {
		oldPath := append(slices.Clip(path), old.label)
		if slices.ContainsFunc(m.keptPaths, func(kept FieldPath) bool { return kept.HasPrefix(oldPath) }) {
			return oldPath
		}
	}
	return append(slices.Clip(path), label)
}

// mergeOrders returns the ids of the old and the live version. They have the live order, unless the reverted change has
// altered it. isOrdered is false if a later change has altered it again.
func mergeOrders(ids [sideCount][]string) (order []string, isOrdered bool) {
	var common [sideCount][]string
	counts := map[string]int{}
	for _, id := range slices.Concat(ids[:]...) {
		counts[id]++
	}
	for side := range ids {
		common[side] = slices.DeleteFunc(
			slices.Clone(ids[side]),
			func(id string) bool { return counts[id] < sideCount },
		)
	}
	primary, secondary := ids[sideLive], ids[sideOld]
	isOrdered = slices.Equal(common[sideOld], common[sideBase]) || slices.Equal(common[sideOld], common[sideLive])
	if !isOrdered && slices.Equal(common[sideBase], common[sideLive]) {
		primary, secondary, isOrdered = secondary, primary, true
	}
	// An id that primary lacks follows its predecessor in secondary.
	isPrimary, successors, predecessor := map[string]bool{}, map[string][]string{}, ""
	for _, id := range primary {
		isPrimary[id] = true
	}
	for _, id := range secondary {
		if isPrimary[id] {
			predecessor = "+" + id
		} else {
			successors[predecessor] = append(successors[predecessor], id)
		}
	}
	order = successors[""]
	for _, id := range primary {
		order = append(append(order, id), successors["+"+id]...)
	}
	return order, isOrdered
}
