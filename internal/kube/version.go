package kube

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"k8s.io/apimachinery/pkg/runtime/schema"
)

var (
	fieldEnvelopeType   = field{"typeMeta", 1}
	fieldAPIVersion     = field{name: "apiVersion"}
	fieldStoredVersions = field{name: "storedVersions"}
)

// editValue applies edit to the value that the step writes.
func (s *Step) editValue(edit func(*document)) {
	object, err := s.source.object, error(nil)
	if s.value != nil {
		object, err = Decode(s.Key, s.value)
	}
	if err == nil {
		edited := openDocument(object)
		edit(edited)
		s.value, err = edited.encodeObject()
	}
	if err != nil {
		s.setAction(ActionConflict, "%v", err)
	}
}

// checkDefinitionVersions keeps status.storedVersions of a live CRD complete, as the API server does in an update. It
// then refuses to remove a version in which objects may be stored.
func (e *evaluation) checkDefinitionVersions(ctx context.Context, step *Step) {
	old, storedVersions := e.getDefinition(step.source), e.getDefinition(step.live).Status.StoredVersions
	for _, stored := range storedVersions {
		if !old.hasVersion(stored) {
			step.setAction(ActionConflict, "objects are stored as version %s, which the old definition lacks", stored)
			return
		}
	}
	if completed := old.appendStorageVersion(storedVersions); len(storedVersions) > 0 && len(completed) > len(storedVersions) {
		step.editValue(func(edited *document) {
			status := edited.openMessage(edited.body, edited.status)
			status.setField(fieldStoredVersions, [][]byte{edited.encodeJSON(completed)})
			edited.setMessage(edited.body, edited.status, status)
		})
	}
	e.checkBackends(ctx, step)
}

func (d *definition) hasVersion(name string) bool {
	return slices.ContainsFunc(d.Spec.Versions, func(version definitionVersion) bool { return version.Name == name })
}

// appendStorageVersion returns storedVersions with the definition's storage version, and does not modify them.
func (d *definition) appendStorageVersion(storedVersions []string) []string {
	for _, version := range d.Spec.Versions {
		if version.Storage && !slices.Contains(storedVersions, version.Name) {
			return append(slices.Clone(storedVersions), version.Name)
		}
	}
	return storedVersions
}

// checkAPIVersion refuses an object that the API server could not decode, now or after the next change of its CRD, which
// fails every list of its type. It also refuses to combine the source with a live status of another schema.
func (e *evaluation) checkAPIVersion(ctx context.Context, step *Step) {
	source, live := step.source.object, step.live.getObject()
	if source == nil || step.Ref.isCustom() && e.convertCustomResource(ctx, step) || live == nil || live.kind == source.kind {
		return
	}
	if !hasEqualStatus(source, live) {
		step.setAction(ActionConflict, "it was stored as version %s, and its live status, of version %s, cannot be converted; change it through the API",
			source.kind.Version, live.kind.Version)
	}
}

func hasEqualStatus(a, b *Object) bool {
	first, second := openDocument(a), openDocument(b)
	return slices.EqualFunc(first.body.getField(first.status), second.body.getField(second.status), bytes.Equal)
}

// convertCustomResource gives the value a version that the CRD lists as stored, if possible that of the live object.
// Without a webhook, the API server's conversion changes only apiVersion too.
func (e *evaluation) convertCustomResource(ctx context.Context, step *Step) (isDecided bool) {
	definitionRef := Ref{Prefix: step.Ref.Prefix, Path: pathCRDs, Name: step.Ref.GetTypeName()}
	result, kind := e.getResult(ctx, definitionRef.GetKey()), step.source.object.kind
	defined := e.getDefinition(result)
	// A live definition keeps its status.
	storedVersions := defined.appendStorageVersion(e.getDefinition(cmp.Or(e.getLive(ctx, definitionRef.GetKey()), result)).Status.StoredVersions)
	isStored := slices.Contains(storedVersions, kind.Version) || len(storedVersions) == 0
	switch {
	case len(defined.Spec.Versions) == 0:
		return false
	case !defined.hasVersion(kind.Version):
		step.setAction(ActionConflict, "it is stored as version %s, which %s lacks; add that version first", kind.Version, definitionRef)
		return true
	case defined.Spec.Conversion.Strategy == conversionWebhook:
		if !isStored {
			step.setAction(ActionConflict, "it is stored as version %s; add that to status.storedVersions of %s first", kind.Version, definitionRef)
		}
		return !isStored
	}
	version := kind.Version
	if live := step.live.getObject(); live != nil {
		version = live.kind.Version
	} else if !isStored {
		version = storedVersions[len(storedVersions)-1]
		step.addDetail("converted to version %s, because status.storedVersions of its CRD omits %s", version, kind.Version)
	}
	if version != kind.Version {
		step.Fields = slices.DeleteFunc(slices.Clone(step.Fields), func(name string) bool { return name == fieldAPIVersion.name })
		step.editValue(func(edited *document) {
			edited.body.setField(fieldAPIVersion, [][]byte{edited.encodeJSON(schema.GroupVersion{Group: kind.Group, Version: version}.String())})
		})
	}
	return true
}

func (e *evaluation) getDefinition(version *entry) *definition {
	if e.definitions[version] == nil {
		e.definitions[version] = convertEntry[definition](version)
	}
	return e.definitions[version]
}
