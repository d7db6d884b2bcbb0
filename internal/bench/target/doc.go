// Package target provides the cluster under test: running endpoints, or local revstore or etcd
// processes whose resource use it samples.
//
// A Target is safe for concurrent use, except that SampleNodes must be called from one goroutine.
package target
