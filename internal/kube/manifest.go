package kube

import (
	"maps"
	"reflect"
	"slices"
	"strings"

	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
)

// manifestMetadata are the fields of the metadata that a user sets, and that do not depend on another object's UID.
var manifestMetadata = []string{"name", "namespace", "labels", "annotations"}

// assignedAnnotations describe one object's history or binding, and so are wrong for a new one.
var assignedAnnotations = append([]string{
	corev1.LastAppliedConfigAnnotation, corev1.ServiceAccountUIDKey, "pv.kubernetes.io/bind-completed",
	"pv.kubernetes.io/bound-by-controller",
}, counterAnnotations...)

// manifestEdits remove from the content of a resource's objects what the control plane has assigned.
var manifestEdits = map[string]func(content map[string]any){
	PathServices: removeClusterIPs,
	PathJobs:     removeGeneratedSelector,
	PathSecrets:  removeServiceAccountToken,
	PathPods:     func(content map[string]any) { removeFields(content, "spec.ephemeralContainers") },
	PathVolumes: func(content map[string]any) {
		removeFields(content, "spec.claimRef.uid", "spec.claimRef.resourceVersion")
	},
}

// BuildManifest returns the content of the object at ref that kubectl apply accepts, whether or not the object exists.
// It masks nothing.
func (o *Object) BuildManifest(ref Ref) (map[string]any, error) {
	var content map[string]any
	if err := o.convertTo(&content); err != nil {
		return nil, err
	}
	metadata := getNestedMap(content, "metadata")
	maps.DeleteFunc(metadata, func(name string, _ any) bool { return !slices.Contains(manifestMetadata, name) })
	removeMapKeys(metadata, "annotations", assignedAnnotations...)
	delete(content, "status")
	if edit := manifestEdits[ref.Path]; edit != nil {
		edit(content)
	}
	return content, nil
}

// HasEqualJobManifest reports whether two Jobs at ref have the same result of BuildManifest.
func HasEqualJobManifest(ref Ref, first, second *Object) bool {
	var manifests [2]map[string]any
	for index, job := range []*Object{first, second} {
		manifest, err := job.BuildManifest(ref)
		if err != nil {
			return false
		}
		// The first update of a Job without labels stores those of its template as their default.
		if metadata := getNestedMap(manifest, "metadata"); metadata["labels"] == nil {
			metadata["labels"] = getNestedMap(manifest, "spec", "template", "metadata")["labels"]
		}
		manifests[index] = manifest
	}
	return reflect.DeepEqual(manifests[0], manifests[1])
}

// IsDefaultManifest reports whether manifest, a result of BuildManifest, is what a controller creates in each
// Namespace.
func IsDefaultManifest(ref Ref, manifest map[string]any) bool {
	return ref.Path == PathServiceAccounts && ref.Name == "default" && reflect.DeepEqual(manifest, map[string]any{
		"apiVersion": "v1",
		"kind":       "ServiceAccount",
		"metadata":   map[string]any{"name": ref.Name, "namespace": ref.Namespace},
	})
}

// removeFields removes paths, whose names dots separate.
func removeFields(content map[string]any, paths ...string) {
	for _, path := range paths {
		unstructured.RemoveNestedField(content, strings.Split(path, ".")...)
	}
}

// removeMapKeys removes keys from the map under name in parent, and that map if it becomes empty.
func removeMapKeys(parent map[string]any, name string, keys ...string) {
	values := getNestedMap(parent, name)
	maps.DeleteFunc(values, func(key string, _ any) bool { return slices.Contains(keys, key) })
	if len(values) == 0 {
		delete(parent, name)
	}
}

// removeClusterIPs keeps the node ports, on which external clients depend.
func removeClusterIPs(service map[string]any) {
	if getNestedMap(service, "spec")["clusterIP"] != corev1.ClusterIPNone {
		removeFields(service, "spec.clusterIP", "spec.clusterIPs")
	}
	removeFields(service, "spec.healthCheckNodePort")
}

func removeGeneratedSelector(job map[string]any) {
	if getNestedMap(job, "spec")["manualSelector"] == true {
		return
	}
	removeFields(job, "spec.selector")
	for _, metadata := range []map[string]any{getNestedMap(job, "metadata"), getNestedMap(job, "spec", "template", "metadata")} {
		removeMapKeys(metadata, "labels", batchv1.ControllerUidLabel, "controller-uid")
	}
}

// removeServiceAccountToken lets the token controller issue a new token, so that a revoked one stays invalid.
func removeServiceAccountToken(secret map[string]any) {
	if secret["type"] == string(corev1.SecretTypeServiceAccountToken) {
		delete(secret, "data")
	}
}
