// Package api serves the etcd v3 gRPC services, the History, Delta and Migration services, and the HTTP
// health, version and metrics endpoints on top of a Backend, which is a member or a proxy. It validates requests,
// enforces limits and returns etcd's exact errors. It holds no replicated state.
//
// A member that is not serving answers only Status, Attest, the health checks, and a backup or member list request that
// accepts stale state. It forwards most other calls to another member. Until the cutover of a migration, etcd answers
// the KV, Watch and Lease calls. A learner answers everything that a voter does.
//
// Package gateway serves the same API as JSON, and package limit bounds the memory and the processors of calls.
package api
