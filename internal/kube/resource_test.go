package kube_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"k8s.io/apimachinery/pkg/api/meta"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes/scheme"

	"github.com/voskar-cloud/revstore/internal/kube"
)

// A kind of k8s.io/api is stored if it has object metadata and can be listed.
func TestEveryStoredResourceIsDefined(t *testing.T) {
	store, paths := startFixture(t).store, map[string]bool{}
	for kind := range scheme.Scheme.AllKnownTypes() {
		object, _ := scheme.Scheme.New(kind)
		_, hasMetadata := object.(metav1.Object)
		// These groups serve the resources of others, and a ComponentStatus is computed for each request.
		isVirtual := kind.Group == "extensions" || kind.Group == "events.k8s.io" || kind.Kind == "ComponentStatus"
		if !hasMetadata || isVirtual || !scheme.Scheme.Recognizes(kind.GroupVersion().WithKind(kind.Kind+"List")) {
			continue
		}
		plural, _ := meta.UnsafeGuessKindToResource(kind)
		if !assert.True(t, slices.Contains(kube.ListTypeNames(), plural.Resource), "builtinResources lacks %s", kind) {
			continue
		}
		resource, err := store.FindResource(t.Context(), plural.Resource)
		if assert.NoError(t, err) && assert.Equal(t, kind.GroupKind(), resource.GroupKind) {
			paths[resource.Path] = true
		}
	}
	// CustomResourceDefinition and APIService are defined outside k8s.io/api.
	assert.Len(t, paths, len(kube.ListTypeNames())-2)
}
