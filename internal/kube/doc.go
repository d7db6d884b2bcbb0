// Package kube interprets the keys and values that a Kubernetes API server stores, and defines the request for a restore. It
// and its subpackages are linked only into revctl: the server treats values as bytes.
//
// Decode and Object read and display a value. Document edits one, field by field, so fields that the linked Kubernetes
// libraries do not know survive. A restore passes through the subpackages, of which only the first and the last perform I/O:
//
//   - scan reads the history at one revision.
//   - graph finds the incarnations of objects, their parents, and the class of each deletion.
//   - plan applies the rules of docs/rewind-reference.md, with the adapters of kinds.
//   - apply checks the plan against the live state, also with kinds, and writes it.
package kube
