package view

import (
	"bytes"
	"context"
	"encoding/json"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/internal/kube"
)

// unreadableValue replaces a value that the server cannot decode. Ciphertext never leaves the server.
var unreadableValue = []byte(kube.EncryptedPrefix + "unknown:")

// convertValue returns the stored value of the visible ref in plain text. The planner needs the Namespace and the CRDs
// whatever the user may read, so these keep only their identity, their deletion, and what API discovery shows.
func (v *View) convertValue(ctx context.Context, ref kube.Ref, value []byte) []byte {
	if len(value) == 0 || !ref.HasContent() && !bytes.HasPrefix(value, []byte(kube.EncryptedPrefix)) {
		return value
	}
	object, err := v.Store.DecodeValue(ctx, ref.GetKey(), value)
	if err != nil {
		return unreadableValue
	} else if !ref.HasContent() {
		return object.Value
	}
	var reduced struct {
		metav1.PartialObjectMetadata
		*kube.Definition
	}
	reduced.SetGroupVersionKind(object.Kind)
	reduced.Name, reduced.UID = object.Metadata.GetName(), object.Metadata.GetUID()
	reduced.DeletionTimestamp = object.Metadata.GetDeletionTimestamp()
	if ref.Path == kube.PathCRDs {
		reduced.Definition = kube.ConvertObject[kube.Definition](object)
	}
	if value, err = json.Marshal(reduced); err != nil {
		return unreadableValue
	}
	return value
}
