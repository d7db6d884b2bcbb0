// Package target provides the cluster under test: running endpoints, or local revstore or etcd
// processes whose resource use it samples, and the proxies and emulated links in front of them.
//
// A Target is safe for concurrent use, except that SampleUsage must be called from one goroutine.
package target
