// Package localcluster runs a cluster of real server processes on loopback. The binary can be revstore or etcd,
// because both take the same flags. It is the launcher of "revstore dev", revbench and all process tests, also for
// their proxies.
//
// Members run in their own process groups, so a terminal's interrupt reaches only the parent. On Linux they are
// killed when the parent dies. A restarted member uses its original command line. All methods are safe for
// concurrent use.
package localcluster
