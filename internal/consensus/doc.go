// Package consensus replicates opaque commands with go.etcd.io/raft/v3. It knows nothing of keys.
//
// # Guarantees
//
//   - A proposal is applied at most once, and its callback reports success only after it is durable on a majority
//     and applied locally. Proposals survive a leader change without an error.
//   - A read barrier completes only after every entry that was committed before the request is applied locally.
//   - A member that cannot prove that its disk is the one it last wrote takes no part in Raft until it has learned
//     which log it may vote for (see package rejoin).
//
// # Structure
//
// The protocol's decisions are made by the subpackages membership, rejoin, election, absence, clocksync, outlier, overlap,
// proposal and readindex. Each owns its state, has no lock, clock or network, and never calls Raft. Node connects them with
// Raft, the log, the network and the state machine. intercept.go lists every deviation from plain Raft.
//
// # Concurrency
//
// A Node has no goroutine of its own. Its protocol state is guarded by one mutex, and whichever goroutine delivers
// an input (a message, a tick, a proposal, a finished disk write) runs Raft in place, which saves a wake-up per
// input. Blocking work is queued for the workers of ListWorkers. Run gives each its own goroutine; a simulation
// steps them from one goroutine in any order. Callbacks must not block or call into the Node.
package consensus
