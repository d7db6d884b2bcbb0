// Package upstream connects a proxy to one of several members or other proxies, and replaces that server when it fails.
//
// A FailoverClient has at most one current Session. A session is a connection with a subscription to no keys, whose
// heartbeats carry the server's state. It ends when the connection receives nothing for a second, when the server stops
// serving, or when the server has no leader and another endpoint has one.
//
// While its subscription is busy, a link also has stripes to its server and a standby session with each endpoint. It
// reads values from those, and moves to one whose server has less load or still answers.
//
// A RouteSet selects a server for each attempt of a call, without sessions.
//
// Guarantees:
//   - All sessions of a link belong to one cluster.
//   - A write is sent again only after a server has stated that it did not execute it.
//
// Every method is safe for concurrent use.
package upstream
