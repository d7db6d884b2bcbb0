package scan

import (
	"go.etcd.io/etcd/api/v3/mvccpb"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/internal/kube"
)

// metadataValuesPerRequest bounds the responses to a result of NewMetadataStore. Each value can have 1 MiB.
const metadataValuesPerRequest = 8

// linkingResources are those whose content determines the links of a graph, or the keys that a scan reads.
var linkingResources = []string{kube.PathStatefulSets, kube.PathServices, kube.PathCRDs}

// NewMetadataStore returns a Store for the same history whose graphs have the same links and deletion classes, but not
// the values that a plan needs. Their memory depends on the number of versions instead of their size.
func (s *Store) NewMetadataStore() *Store {
	reduced := *s
	reduced.omitsContent = true
	return &reduced
}

func (s *Store) limitValueCount(valueCount int) int {
	if s.omitsContent {
		return min(valueCount, metadataValuesPerRequest)
	}
	return valueCount
}

// newMetadataEntry is kube.NewEntry without the value, the annotations and the managed fields.
func newMetadataEntry(keyValue *mvccpb.KeyValue, object *kube.Object, decodeErr error) *kube.Entry {
	keyValue = &mvccpb.KeyValue{
		Key: keyValue.Key, CreateRevision: keyValue.CreateRevision, ModRevision: keyValue.ModRevision,
		Version: keyValue.Version, Lease: keyValue.Lease,
	}
	if object != nil {
		metadata := object.Metadata
		object = &kube.Object{Kind: object.Kind, Metadata: &metav1.ObjectMeta{
			Name: metadata.GetName(), Namespace: metadata.GetNamespace(), UID: metadata.GetUID(),
			Labels: metadata.GetLabels(), OwnerReferences: metadata.GetOwnerReferences(),
			Finalizers: metadata.GetFinalizers(), DeletionTimestamp: metadata.GetDeletionTimestamp(),
			DeletionGracePeriodSeconds: metadata.GetDeletionGracePeriodSeconds(),
		}}
	}
	return kube.NewEntry(keyValue, object, decodeErr)
}

// estimateEntryBytes covers entry and its node in a graph.
func estimateEntryBytes(entry *kube.Entry) int {
	const fixedBytes, decodedBytesPerByte = 1 << 10, 4
	encodedBytes := len(entry.Key) + len(entry.Value)
	if entry.Object != nil {
		if metadata, isPlain := entry.Object.Metadata.(*metav1.ObjectMeta); isPlain {
			encodedBytes += metadata.Size()
		}
	}
	return fixedBytes + decodedBytesPerByte*encodedBytes
}
