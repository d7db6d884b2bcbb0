package kube

import (
	"slices"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

// ReasonLease is the result of FindEntryExclusion for an object with an etcd lease.
const ReasonLease = "has an etcd lease, without which it would never expire"

// ExcludedResources are never restored, for the reason given.
var ExcludedResources = map[string]string{
	PathEvents:             "Events are not restored",
	PathLeases:             "Leases are renewed by their holders",
	"leasecandidates":      "Leases are renewed by their holders",
	"masterleases":         "maintained by the API server",
	"peerserverleases":     "maintained by the API server",
	PathIPAddresses:        "maintained by the API server",
	PathRanges:             "an allocation table that all Services share",
	"storageversions":      "maintained by the API server",
	"csinodes":             "published by the kubelet",
	"csistoragecapacities": "published by its driver",
	"resourceslices":       "published by its driver",
	"volumeattachments":    "rebuilt for the Pods that use the volume now",
}

// requestResources are never restored either, but users write them, so their changes are not routine.
var requestResources = []string{
	"certificatesigningrequests", "podcertificaterequests", "evictionrequests", "evictions", "resourcepoolstatusrequests",
	"storageversionmigrations",
}

// findExclusion returns the reason to leave an object to the control plane, or "". object is nil if undecodable.
func findExclusion(ref Ref, object *Object) string {
	if reason := ExcludedResources[ref.Path]; reason != "" {
		return reason
	}
	if ref.Path == PathConfigMaps && ref.Name == "kube-root-ca.crt" {
		return "published by the control plane"
	}
	if object == nil || ref.IsData() || ref.HasContent() {
		return ""
	}
	if ref.Path == PathEndpoints && object.Metadata.GetLabels()["endpoints.kubernetes.io/managed-by"] != "" {
		return ReasonSelector
	}
	if controller := metav1.GetControllerOfNoCopy(object.Metadata); controller != nil {
		if ref.Path == PathJobs && controller.Kind == "CronJob" {
			return "left to its CronJob, which does not repeat a run; kubectl create job --from starts another"
		}
		return "rebuilt by the " + controller.Kind + " that controls it"
	}
	return ""
}

// ReasonSelector is the result of FindEntryExclusion for Endpoints with the label of their controller.
const ReasonSelector = "rebuilt from the selector of its Service"

// FindEntryExclusion returns the reason not to restore version, or "".
func FindEntryExclusion(ref Ref, version *Entry) string {
	reason := findExclusion(ref, version.Object)
	switch {
	case slices.Contains(requestResources, ref.Path):
		return "a one-time request, which could be executed again; create a new one through the API"
	case reason == "" && version.Lease != 0 && version.IsKubernetes():
		return ReasonLease
	case string(version.Key) == "compact_rev_key":
		return "maintained by the API server"
	}
	return reason
}

// NeedsFinalization reports whether only the API server can safely delete object, which is nil if undecodable.
func NeedsFinalization(ref Ref, object *Object) bool {
	return ref.HasContent() || object != nil && len(object.Metadata.GetFinalizers()) > 0
}

// IsRebuilt reports whether its controller is the only reason for FindEntryExclusion to exclude version.
func IsRebuilt(ref Ref, version *Entry) bool {
	return version.GetController() != nil && !ref.IsData() && !ref.HasContent() && version.Lease == 0 &&
		ExcludedResources[ref.Path] == "" && !slices.Contains(requestResources, ref.Path)
}
