// Package differential sends the same seeded request sequences to revstore and to etcd, and compares every response
// and watch stream. It also runs etcdctl against a five-member cluster. Both programs must be on PATH.
//
//	go test . -seeds 200 -first-seed 1000
//
// The deliberate differences are listed in docs/etcd-compatibility.md.
package differential
