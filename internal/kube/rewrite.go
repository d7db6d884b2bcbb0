package kube

import (
	"crypto/sha256"
	"errors"
	"slices"
)

// deploymentRevisionAnnotation is a counter that the Deployment controller increments after every restore.
const deploymentRevisionAnnotation = "deployment.kubernetes.io/revision"

// liveMetadataFields describe what controllers have done since the source version, so a restore leaves them alone.
var liveMetadataFields = []field{fieldOwnerReferences, fieldFinalizers}

// mergeWithLive returns the value that restores source over live, another version of the same object. A generation
// that went backwards would match an old observedGeneration, and report a rollout as finished before it began.
func mergeWithLive(source, live *Object) ([]byte, error) {
	if (source.typed == nil) != (live.typed == nil) {
		return nil, errors.New("the storage encoding has changed between protobuf and JSON")
	}
	merged, err := openDocument(source)
	if err != nil {
		return nil, err
	}
	current, err := openDocument(live)
	if err != nil {
		return nil, err
	}
	for _, liveField := range liveMetadataFields {
		merged.metadata.setField(liveField, current.metadata.getField(liveField))
	}
	// The status of another API version can have another schema.
	if source.kind == live.kind {
		merged.body.setField(merged.status, current.body.getField(current.status))
	}
	if generation := live.metadata.GetGeneration(); generation > 0 {
		merged.setGeneration(generation + 1)
	}
	return merged.encodeFields(), nil
}

// removeOwners returns the object's value without the owner references at the given indexes.
func removeOwners(object *Object, indexes []int) ([]byte, error) {
	edited, err := openDocument(object)
	if err != nil {
		return nil, err
	}
	var remaining [][]byte
	for index, owner := range edited.metadata.getField(fieldOwnerReferences) {
		if !slices.Contains(indexes, index) {
			remaining = append(remaining, owner)
		}
	}
	edited.metadata.setField(fieldOwnerReferences, remaining)
	return edited.encodeFields(), nil
}

type fingerprint [sha256.Size]byte

// computeFingerprint hashes the part of the object that a restore replaces. Versions that differ only in what
// controllers maintain have equal fingerprints.
func (o *Object) computeFingerprint() fingerprint {
	reduced, err := openDocument(o)
	if err != nil {
		return sha256.Sum256(o.value)
	}
	for _, ignored := range append([]field{fieldGeneration, fieldManagedFields}, liveMetadataFields...) {
		reduced.metadata.setField(ignored, nil)
	}
	reduced.removeAnnotation(deploymentRevisionAnnotation)
	reduced.body.setField(reduced.status, nil)
	return sha256.Sum256(reduced.encodeFields())
}
