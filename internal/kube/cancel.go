package kube

import (
	"encoding/json"
	"slices"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

var (
	fieldDeletionTimestamp   = Field{"deletionTimestamp", 9}
	fieldDeletionGracePeriod = Field{"deletionGracePeriodSeconds", 10}
	fieldNamespaceFinalizers = Field{"finalizers", 1}
	fieldConditions          = Field{Name: "conditions"}
)

// barrierFinalizer keeps the API server from removing a Namespace whose spec.finalizers SetNamespaceBarrier has emptied.
const barrierFinalizer = "rewind.revstore.io/cancel-deletion"

// requestFinalizers exist only during a deletion. The API server adds all but the last when it accepts one.
var requestFinalizers = []string{
	metav1.FinalizerOrphanDependents, metav1.FinalizerDeleteDependents, "customresourcecleanup.apiextensions.k8s.io",
	barrierFinalizer,
}

// internalFinalizers only delay a removal, and have no effect outside the store.
var internalFinalizers = append([]string{
	"kubernetes.io/pvc-protection", "kubernetes.io/pv-protection", "batch.kubernetes.io/job-tracking",
}, requestFinalizers...)

// ListExternalFinalizers returns the finalizers of version whose controllers may destroy something. version may be nil.
func ListExternalFinalizers(version *Entry) []string {
	if version.GetObject() == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(version.Object.Metadata.GetFinalizers()),
		func(name string) bool { return slices.Contains(internalFinalizers, name) })
}

// IsCancelable reports whether version is terminating, and can continue without its deletion marks. A kubelet does not
// resume a Pod, and a live Job counts its deleted Pods as failed.
func IsCancelable(ref Ref, version *Entry) bool {
	return version.IsTerminating() && ref.Path != PathPods && ref.Path != PathJobs &&
		(FindEntryExclusion(ref, version) == "" || IsRebuilt(ref, version))
}

// PhaseRestoring is neither Terminating, in which the API server refuses new content, nor Active, in which controllers
// create the default ServiceAccount and kube-root-ca.crt.
const PhaseRestoring corev1.NamespacePhase = "Restoring"

// SuspendDeletion returns the terminating Namespace or CRD live without its deletionTimestamp, so that its controller
// begins no further pass over the content. It still IsTerminating. A CRD keeps the status with which the API server
// refuses new content, and a Namespace gets phase. After SetNamespaceBarrier, it regains the spec.finalizers of
// earlierVersions, whose elements may be nil.
func SuspendDeletion(ref Ref, live *Entry, phase corev1.NamespacePhase, earlierVersions ...*Entry) ([]byte, error) {
	suspended := OpenDocument(live.Object)
	if suspended.Err != nil {
		return nil, suspended.Err
	}
	suspended.Metadata.SetField(fieldDeletionTimestamp, nil)
	suspended.SetInteger(suspended.Metadata, fieldDeletionGracePeriod, 0)
	if ref.Path == PathNamespaces {
		suspended.setNamespacePhase(phase)
	}
	finalizers := live.Object.Metadata.GetFinalizers()
	if index := slices.Index(finalizers, barrierFinalizer); index >= 0 {
		suspended.setStrings(suspended.Metadata, FieldFinalizers, slices.Delete(slices.Clone(finalizers), index, index+1))
		suspended.setNamespaceFinalizers(listNamespaceFinalizers(earlierVersions...))
	}
	return suspended.EncodeObject()
}

// IsSuspended reports whether the version is a result of SuspendDeletion.
func (e *Entry) IsSuspended() bool {
	return e.IsTerminating() && e.Object.Metadata.GetDeletionTimestamp() == nil
}

// SetNamespaceBarrier returns a version of the terminating Namespace live for which the namespace controller only sets
// the phase to Terminating: it has a deletionTimestamp and no spec.finalizers. The controller never processes one
// Namespace concurrently, so that write proves that its earlier passes have ended.
func SetNamespaceBarrier(live *Entry) ([]byte, error) {
	barrier := OpenDocument(live.Object)
	if barrier.Err != nil {
		return nil, barrier.Err
	}
	barrier.Metadata.SetField(fieldDeletionTimestamp,
		[][]byte{barrier.EncodeValue(fieldDeletionTimestamp, new(metav1.Now()))})
	if finalizers := live.Object.Metadata.GetFinalizers(); !slices.Contains(finalizers, barrierFinalizer) {
		barrier.setStrings(barrier.Metadata, FieldFinalizers, append(slices.Clone(finalizers), barrierFinalizer))
	}
	barrier.setNamespaceFinalizers(nil)
	barrier.setNamespacePhase(PhaseRestoring)
	return barrier.EncodeObject()
}

// HasPassedBarrier reports whether the namespace controller has processed a result of SetNamespaceBarrier.
func HasPassedBarrier(version *Entry) bool {
	namespace := ConvertEntry[corev1.Namespace](version)
	return slices.Contains(namespace.Finalizers, barrierFinalizer) && len(namespace.Spec.Finalizers) == 0 &&
		namespace.Status.Phase == corev1.NamespaceTerminating
}

// CancelDeletion returns live without the marks of its deletion, and with the finalizers that it has lost since intact,
// its last version before that deletion. intact may be nil.
func CancelDeletion(ref Ref, live, intact *Entry) (*Entry, error) {
	canceled := OpenDocument(live.Object)
	if canceled.Err != nil {
		return nil, canceled.Err
	}
	canceled.Metadata.SetField(fieldDeletionTimestamp, nil)
	canceled.Metadata.SetField(fieldDeletionGracePeriod, nil)
	// Many operators reconcile only after a change of the generation.
	canceled.AdvanceCounters(live.Object)
	var names []string
	if intact.GetObject() != nil {
		names = slices.Clone(intact.Object.Metadata.GetFinalizers())
	}
	for _, name := range live.Object.Metadata.GetFinalizers() {
		if !slices.Contains(names, name) && !slices.Contains(requestFinalizers, name) {
			names = append(names, name)
		}
	}
	canceled.setStrings(canceled.Metadata, FieldFinalizers, names)
	switch ref.Path {
	case PathNamespaces:
		// Without spec.finalizers, the next deletion would leave the content behind.
		canceled.setNamespaceFinalizers(listNamespaceFinalizers(intact, live))
		canceled.setNamespacePhase(corev1.NamespaceActive)
	case PathCRDs:
		canceled.removeTerminatingCondition()
	}
	object := canceled.DecodeObject(string(live.Key))
	return NewEntry(live.KeyValue, object, nil), canceled.Err
}

func (d *Document) setStrings(parent Message, f Field, texts []string) {
	if d.Envelope == nil && !f.isEditedByElement() {
		parent.SetField(f, [][]byte{d.EncodeJSON(texts)})
		return
	}
	values := make([][]byte, len(texts))
	for index, text := range texts {
		values[index] = d.EncodeString(f, text)
	}
	parent.SetField(f, values)
}

// listNamespaceFinalizers returns the namespace controller's finalizer, and the other spec.finalizers of versions.
func listNamespaceFinalizers(versions ...*Entry) []string {
	names := []string{string(corev1.FinalizerKubernetes)}
	for _, version := range versions {
		for _, name := range ConvertEntry[corev1.Namespace](version).Spec.Finalizers {
			if !slices.Contains(names, string(name)) {
				names = append(names, string(name))
			}
		}
	}
	return names
}

func (d *Document) setNamespaceFinalizers(names []string) {
	spec := d.OpenMessage(d.Body, FieldSpec)
	d.setStrings(spec, fieldNamespaceFinalizers, names)
	d.SetMessage(d.Body, FieldSpec, spec)
}

// setNamespacePhase also removes the conditions, which all describe the deletion.
func (d *Document) setNamespacePhase(phase corev1.NamespacePhase) {
	d.Body.SetField(d.Status, [][]byte{d.EncodeValue(d.Status, &corev1.NamespaceStatus{Phase: phase})})
}

// removeTerminatingCondition edits a CRD, which is stored as JSON.
func (d *Document) removeTerminatingCondition() {
	status := d.OpenMessage(d.Body, d.Status)
	for _, encoded := range status.GetField(fieldConditions) {
		var conditions []map[string]any
		d.recordError(json.Unmarshal(encoded, &conditions))
		conditions = slices.DeleteFunc(conditions,
			func(condition map[string]any) bool { return condition["type"] == "Terminating" })
		status.SetField(fieldConditions, [][]byte{d.EncodeJSON(conditions)})
		d.SetMessage(d.Body, d.Status, status)
	}
}
