// Package client is the Go client of revstore. A Client is a clientv3.Client with the History service added: list
// the versions of a key, convert between times and revisions, and restore earlier versions.
// A Cache keeps a range of keys in memory, and receives its changes as deltas.
//
// A Client is safe for concurrent use. Reads are linearizable, and are retried on another endpoint while one is
// unavailable. Restores and purges are sent once: after a timeout their outcome is unknown.
//
// Errors that etcd defines are returned as in clientv3, so errors.Is(err, rpctypes.ErrCompacted) reports a
// revision or time before the window.
package client
