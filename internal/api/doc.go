// Package api serves the etcd v3 gRPC services, the History service and the HTTP health, version and metrics
// endpoints on top of a Backend. It validates requests, enforces limits and returns etcd's exact errors. It holds no
// replicated state.
//
// A member that is not serving answers only Status, Attest, the health checks, and a backup or member list request that
// accepts stale state. A learner answers everything that a voter does.
//
// Range responses reserve memory from the start of the read until gRPC has sent them, so neither large ranges nor
// stalled clients can exhaust it.
//
// The Auth service is not registered, so it is Unimplemented.
package api
