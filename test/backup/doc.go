// Package backup tests backup, restore, the import from etcd and the data of earlier releases with real server
// processes. Tests that need etcd or etcdctl find them on PATH.
package backup
