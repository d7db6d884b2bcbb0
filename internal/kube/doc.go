// Package kube interprets the values that a Kubernetes API server stores, and restores them safely. It is linked only
// into revctl: the server treats values as bytes.
//
// Decode and Object read and display a value. Store resolves kubectl's names to keys, and plans and applies restores.
// docs/rewind.md states the rules that a plan follows. Three guarantees hold for every write:
//
//   - It is guarded by the modification revisions of its key and of the Namespace, CustomResourceDefinition and
//     address allocations that it depends on.
//   - It never stores a decodable version that has a deletionTimestamp.
//   - It edits the stored encoding field by field, so fields that the linked Kubernetes libraries do not know survive.
//
// A Store is safe for concurrent use. A Plan is not.
package kube
