// Package seed prepares the data directory of a founding member from a backup or from an etcd snapshot, and an etcd
// snapshot from a backup.
//
// The directory must be empty or missing, and is locked meanwhile. A failure leaves it empty, and after a crash it
// cannot found a cluster. Members found a cluster together only if they were prepared from the same file, and for
// a backup with the same revision.
package seed
