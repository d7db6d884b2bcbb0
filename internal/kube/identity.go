package kube

import (
	"errors"
	"reflect"
	"slices"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
)

var (
	// identityFields are the fields of the metadata that the API server sets once.
	identityFields = []Field{fieldUID, {"creationTimestamp", 8}, {"generateName", 2}}
	// serviceAddressFields are allocated once for a Service that is not headless.
	serviceAddressFields     = []Field{{"clusterIP", 3}, {"clusterIPs", 18}, {"ipFamilies", 19}, {"ipFamilyPolicy", 17}}
	fieldHealthCheckNodePort = Field{"healthCheckNodePort", 12}
)

// ReplaceIdentity returns source as if it were an earlier version of holder, another object with the same key.
func ReplaceIdentity(key string, source, holder *Object) (*Object, error) {
	if (source.Typed == nil) != (holder.Typed == nil) {
		return nil, errors.New("the storage encoding has changed between protobuf and JSON")
	}
	replaced, current := OpenDocument(source), OpenDocument(holder)
	if replaced.Err != nil || current.Err != nil {
		return nil, errors.Join(replaced.Err, current.Err)
	}
	for _, field := range identityFields {
		replaced.Metadata.SetField(field, current.Metadata.GetField(field))
	}
	if source.Kind.Group == corev1.GroupName && source.Kind.Kind == "Service" {
		spec, currentSpec := replaced.OpenMessage(replaced.Body, FieldSpec), current.OpenMessage(current.Body,
			FieldSpec)
		for _, field := range listAllocatedFields(ConvertObject[corev1.Service](source), ConvertObject[corev1.Service](holder)) {
			spec.SetField(field, currentSpec.GetField(field))
		}
		replaced.SetMessage(replaced.Body, FieldSpec, spec)
	}
	value, err := replaced.EncodeObject()
	if err != nil {
		return nil, err
	}
	return Decode(key, source.ReplaceSelectorUID(value, holder.Metadata.GetUID()))
}

// listAllocatedFields returns the immutable fields that have been allocated in both Services.
func listAllocatedFields(source, holder *corev1.Service) (fields []Field) {
	unallocated := []string{"", corev1.ClusterIPNone}
	if !slices.Contains(unallocated, source.Spec.ClusterIP) && !slices.Contains(unallocated, holder.Spec.ClusterIP) {
		fields = slices.Clone(serviceAddressFields)
	}
	if source.Spec.HealthCheckNodePort != 0 && holder.Spec.HealthCheckNodePort != 0 {
		fields = append(fields, fieldHealthCheckNodePort)
	}
	return fields
}

// HasEqualField reports whether two objects have the same value, or none, at path.
func HasEqualField(first, second *Object, path FieldPath) bool {
	var values [2]any
	for index, object := range []*Object{first, second} {
		var content map[string]any
		if object.convertTo(&content) != nil {
			return false
		}
		values[index], _, _ = unstructured.NestedFieldNoCopy(content, path...) // An absent parent has no value either.
	}
	return reflect.DeepEqual(values[0], values[1])
}
