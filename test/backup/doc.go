// Package backup tests backup, restore and the import from etcd with real server processes. Tests that need etcd or
// etcdctl find them on PATH.
package backup
