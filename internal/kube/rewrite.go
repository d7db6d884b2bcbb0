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

var fieldDaemonSetTemplate = field{"template", 2}

// liveMetadataFields describe what has happened to the object since the source version, so a restore leaves them alone.
var liveMetadataFields = []field{fieldUID, fieldOwnerReferences, fieldFinalizers}

// mergeWithLive returns the value that restores source over live, a later version of the same object. restoresStatus
// treats the status as an ordinary field.
func mergeWithLive(source, live *Object, restoresStatus bool) ([]byte, error) {
	if (source.typed == nil) != (live.typed == nil) {
		return nil, errors.New("the storage encoding has changed between protobuf and JSON")
	}
	merged, current := openDocument(source), openDocument(live)
	if current.err != nil {
		return nil, current.err
	}
	if restoresStatus {
		merged.status, current.status = field{}, field{}
	}
	for _, liveField := range liveMetadataFields {
		merged.metadata.setField(liveField, current.metadata.getField(liveField))
	}
	// checkAPIVersion refuses the result if this status has another schema.
	merged.body.setField(merged.status, current.body.getField(current.status))
	merged.mergeManagedFields(source, live)
	merged.advanceCounters(live)
	value, err := merged.encodeObject()
	return source.replaceSelectorUID(value, live.metadata.GetUID()), err
}

// advanceCounters gives the document the counters of an update of latest. A generation that went backwards would match
// an old observedGeneration, and report a rollout as finished before it began. A DaemonSet's template generation would
// be used twice, and the Pods of its first template would count as updated to the second.
func (d *document) advanceCounters(latest *Object) {
	generation, annotations := latest.metadata.GetGeneration(), latest.metadata.GetAnnotations()
	if generation > 0 {
		d.setGeneration(generation + 1)
	}
	for _, name := range counterAnnotations {
		d.setAnnotation(name, annotations[name])
	}
	templateGeneration, err := strconv.ParseInt(annotations[appsv1.DeprecatedTemplateGeneration], 10, 64)
	if err != nil || latest.kind.Group != appsv1.GroupName || latest.kind.Kind != "DaemonSet" {
		return
	}
	getTemplate := func(daemonSet *document) [][]byte {
		return daemonSet.openMessage(daemonSet.body, fieldSpec).getField(fieldDaemonSetTemplate)
	}
	if !slices.EqualFunc(getTemplate(d), getTemplate(openDocument(latest)), bytes.Equal) {
		d.setAnnotation(appsv1.DeprecatedTemplateGeneration, strconv.FormatInt(templateGeneration+1, 10))
	}
}

type fingerprint [sha256.Size]byte

// computeFingerprint hashes the part of the object that a restore replaces. Versions that differ only in what
// controllers maintain have equal fingerprints.
func (o *Object) computeFingerprint() fingerprint {
	reduced := openDocument(o)
	for _, ignored := range append([]field{fieldGeneration, fieldManagedFields}, liveMetadataFields...) {
		reduced.metadata.setField(ignored, nil)
	}
	reduced.setUID(getUIDPrefix(o.metadata.GetUID()))
	if uid := o.getClaimUID(); uid != "" {
		reduced.setClaimUID(getUIDPrefix(uid))
	}
	for _, name := range counterAnnotations {
		reduced.setAnnotation(name, "")
	}
	reduced.body.setField(reduced.status, nil)
	// Any update, also of the status, stores the object in the current storage version.
	if reduced.envelope == nil {
		reduced.body.setField(fieldAPIVersion, nil)
	} else {
		reduced.envelope.setField(fieldEnvelopeType, nil)
	}
	encoded, err := reduced.encodeObject()
	if err != nil {
		return sha256.Sum256(o.value)
	}
	if uid := o.metadata.GetUID(); o.isJob() {
		encoded = bytes.ReplaceAll(encoded, []byte(uid), []byte(getUIDPrefix(uid)))
	}
	return sha256.Sum256(encoded)
}
