// Package migration tests "revctl migrate" with processes of etcd and revstore.
package migration
