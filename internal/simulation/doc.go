// Package simulation runs a cluster of production bootstrap agents and replicas on a simulated clock, network and
// disk, injects faults, and checks every answer. docs/testing.md describes how to run it.
//
// A run is a function of its seed. Exactly one goroutine is runnable at a time: each worker of a member is a
// coroutine, which is suspended while it waits for its disk or for a peer, and the scheduler resumes it.
//
// # Checks
//
// The first member to apply a revision defines it, and every later application must be identical. Clients compare
// their answers with that history: writes and linearizable reads are linearizable, a write is applied at most once and
// a refused one never, watch streams and past reads are exact, and neither leases nor history expire early. A term has
// one leader, and a run has one cluster. A member stops or discards data only because of an injected fault or its
// removal. After the faults end, every member must serve writes, reads and watches within recoveryTimeout.
//
// # Fault model
//
// Any number of members can be killed, paused, cut off or powered off. Those that have lost data and not yet caught
// up are a minority of the voters, and so are those with a wrong wall clock. Any number of proxies, which can follow each
// other, can be killed, wiped, paused or cut off. Their clients get the same checks.
package simulation
