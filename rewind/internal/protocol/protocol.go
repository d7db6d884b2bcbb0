// Package protocol defines the API between kubectl-rewind and rewind-apiserver. A query is a POST of JSON to
// /apis/GROUP/VERSION/namespaces/NAMESPACE/historyqueries/METHOD. Like a SubjectAccessReview, it stores nothing.
package protocol

import (
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/internal/kube"
)

// The API, and the permissions that its callers need.
const (
	Group   = "rewind.revstore.io"
	Version = "v1alpha1"
	// QueryResource with QueryVerb is the permission for history.
	QueryResource = "historyqueries"
	QueryVerb     = "create"
	// SecretResource with SecretVerb is the further permission for Secrets. It has no endpoint.
	SecretResource = "secrethistories"
	SecretVerb     = "get"
)

// The first five methods have the messages of the store's gRPC methods of the same names.
const (
	MethodRange             = "Range"
	MethodTxn               = "Txn"
	MethodListVersions      = "ListVersions"
	MethodResolveTime       = "ResolveTime"
	MethodGetRetention      = "GetRetention"
	MethodCheckAccess       = "CheckAccess"
	MethodCheckDependencies = "CheckDependencies"
)

// CauseStoreStatus marks the cause of a failure whose message is the store's google.rpc.Status in JSON.
const CauseStoreStatus metav1.CauseType = "StoreStatus"

// AccessRequest asks whether the caller may read the history of an object or, without a Name, list that of a resource.
type AccessRequest struct {
	// Path is that of a kube.Ref.
	Path string `json:"path"`
	Name string `json:"name,omitempty"`
}

// AccessResponse depends only on the caller's permissions.
type AccessResponse struct {
	// MissingPermission is empty if the caller has access.
	MissingPermission string `json:"missingPermission,omitempty"`
	// Prefix is the API server's --etcd-prefix.
	Prefix string `json:"prefix"`
}

// PlannedWrite names the object that had Key at Revision, and what a plan does with it.
type PlannedWrite struct {
	Key      string      `json:"key"`
	Revision int64       `json:"revision"`
	Action   kube.Action `json:"action"`
}

// DependencyRequest asks which writes depend on objects that the caller cannot read.
type DependencyRequest struct {
	Writes []PlannedWrite `json:"writes"`
}

// DependencyResponse names and counts none of those objects.
type DependencyResponse struct {
	// Refusals holds a reason under the key of each such write.
	Refusals map[string]string `json:"refusals"`
}
