// Package conformance runs Kubernetes' storage conformance functions, from k8s.io/apiserver/pkg/storage/testing,
// against the revstore binary. Each function gets a new single-member cluster.
//
// The matrix covers the EtcdRangeStream feature gate on and off, --history-retention=0 and the default, and the etcd3
// store alone and behind the watch cache. To check the harness itself, run it against etcd:
//
//	go test . -args -etcd
//
// It is a module of its own, so that the product does not depend on k8s.io/apiserver.
package conformance
