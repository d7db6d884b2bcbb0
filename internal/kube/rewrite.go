package kube

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"
	"strconv"

	appsv1 "k8s.io/api/apps/v1"
)

// counterAnnotations are incremented by the control plane, and compared with those of ReplicaSets or Pods.
var counterAnnotations = []string{"deployment.kubernetes.io/revision", appsv1.DeprecatedTemplateGeneration}

var fieldDaemonSetTemplate = Field{"template", 2}

// liveMetadataFields describe what has happened to the object since the source version, so a restore leaves them alone.
var liveMetadataFields = []Field{fieldUID, fieldOwnerReferences, FieldFinalizers}

// MergeWithLive returns the value that restores source over live, a later version of the same object. RestoresStatus
// treats the status as an ordinary field.
func MergeWithLive(source, live *Object, restoresStatus bool) ([]byte, error) {
	if (source.Typed == nil) != (live.Typed == nil) {
		return nil, errors.New("the storage encoding has changed between protobuf and JSON")
	}
	merged, current := OpenDocument(source), OpenDocument(live)
	if current.Err != nil {
		return nil, current.Err
	}
	if restoresStatus {
		merged.Status, current.Status = Field{}, Field{}
	}
	for _, liveField := range liveMetadataFields {
		merged.Metadata.SetField(liveField, current.Metadata.GetField(liveField))
	}
	// CheckAPIVersion refuses the result if this status has another schema.
	merged.Body.SetField(merged.Status, current.Body.GetField(current.Status))
	merged.mergeManagedFields(source, live)
	merged.AdvanceCounters(live)
	value, err := merged.EncodeObject()
	return source.ReplaceSelectorUID(value, live.Metadata.GetUID()), err
}

// AdvanceCounters gives the document the counters of an update of latest. A generation that went backwards would match
// an old observedGeneration, and report a rollout as finished before it began. A DaemonSet's template generation would
// be used twice, and the Pods of its first template would count as updated to the second.
func (d *Document) AdvanceCounters(latest *Object) {
	generation, annotations := latest.Metadata.GetGeneration(), latest.Metadata.GetAnnotations()
	if generation > 0 {
		d.setGeneration(generation + 1)
	}
	for _, name := range counterAnnotations {
		d.setAnnotation(name, annotations[name])
	}
	templateGeneration, err := strconv.ParseInt(annotations[appsv1.DeprecatedTemplateGeneration], 10, 64)
	if err != nil || latest.Kind.Group != appsv1.GroupName || latest.Kind.Kind != "DaemonSet" {
		return
	}
	getTemplate := func(daemonSet *Document) [][]byte {
		return daemonSet.OpenMessage(daemonSet.Body, FieldSpec).GetField(fieldDaemonSetTemplate)
	}
	if !slices.EqualFunc(getTemplate(d), getTemplate(OpenDocument(latest)), bytes.Equal) {
		d.setAnnotation(appsv1.DeprecatedTemplateGeneration, strconv.FormatInt(templateGeneration+1, 10))
	}
}

type fingerprint [sha256.Size]byte

// computeFingerprint hashes the part of the object that a restore replaces. Versions that differ only in what
// controllers maintain have equal fingerprints.
func (o *Object) computeFingerprint() fingerprint {
	reduced := OpenDocument(o)
	for _, ignored := range append([]Field{fieldGeneration, fieldManagedFields}, liveMetadataFields...) {
		reduced.Metadata.SetField(ignored, nil)
	}
	reduced.SetUID(GetUIDPrefix(o.Metadata.GetUID()))
	if uid := o.GetClaimUID(); uid != "" {
		reduced.SetClaimUID(GetUIDPrefix(uid))
	}
	for _, name := range counterAnnotations {
		reduced.setAnnotation(name, "")
	}
	reduced.Body.SetField(reduced.Status, nil)
	// Any update, also of the status, stores the object in the current storage version.
	if reduced.Envelope == nil {
		reduced.Body.SetField(FieldAPIVersion, nil)
	} else {
		reduced.Envelope.SetField(fieldEnvelopeType, nil)
	}
	encoded, err := reduced.EncodeObject()
	if err != nil {
		return sha256.Sum256(o.Value)
	}
	if uid := o.Metadata.GetUID(); o.IsJob() {
		encoded = bytes.ReplaceAll(encoded, []byte(uid), []byte(GetUIDPrefix(uid)))
	}
	return sha256.Sum256(encoded)
}
