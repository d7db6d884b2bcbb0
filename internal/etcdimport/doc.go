// Package etcdimport copies the live keys and leases of an etcd snapshot file into a storage engine, and back.
//
// Every key keeps its value, create revision, mod revision, version and lease, and the store keeps its revision. The
// versions that etcd had not compacted yet are not copied. The result depends only on the file, so every member that
// imports it gets the same state. The file is never modified.
package etcdimport
