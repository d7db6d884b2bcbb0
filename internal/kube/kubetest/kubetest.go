// Package kubetest builds the values that an API server stores, for tests that run without one.
package kubetest

import (
	"fmt"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/kubernetes/scheme"
)

// NewMetadata returns the metadata of an object in the namespace "shop", whose UID is "uid-" and its name.
func NewMetadata(name string) metav1.ObjectMeta {
	return metav1.ObjectMeta{Namespace: "shop", Name: name, UID: types.UID("uid-" + name)}
}

// Encode returns the stored value of a built-in object, with extraFields appended to its protobuf message.
func Encode(object runtime.Object, extraFields ...byte) string {
	kinds, _, err := scheme.Scheme.ObjectKinds(object)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", object, err))
	}
	envelope := runtime.Unknown{Raw: append(marshalMessage(object), extraFields...)}
	envelope.SetGroupVersionKind(kinds[0])
	return "k8s\x00" + string(marshalMessage(&envelope))
}

func marshalMessage(object runtime.Object) []byte {
	encoded, err := object.(interface{ Marshal() ([]byte, error) }).Marshal()
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", object, err))
	}
	return encoded
}
