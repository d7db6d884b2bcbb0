// Package access tests users and roles on real members and proxies, with etcd's clients and revctl.
package access
