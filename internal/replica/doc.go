// Package replica is one member's copy of the store. It joins consensus with the state machine, its storage and its
// watchers, and supervises them: it announces the member, agrees on the policy with its peers, raises and clears
// the space alarm, compares state hashes, and replaces damaged data with a peer's.
//
// A Replica answers clients only after a proposal of the current process has been applied, so a member that returns
// with an empty, old or damaged disk has caught up by then.
//
// Run drives a Replica in real time. A simulation calls Tick and drives the workers of GetConsensus instead. All other
// methods are safe for concurrent use.
package replica
