// Package relay repeats the calls of a server's clients on another server: a proxy's on its endpoints, a member's on
// its peers, and during a migration on etcd. Package upstream selects the server, and package reads orders the answers.
//
// Guarantees:
//   - Another revstore server receives the credentials of the original client.
//   - A call that a member has forwarded is not forwarded by a second member.
//
// Every method is safe for concurrent use.
package relay
