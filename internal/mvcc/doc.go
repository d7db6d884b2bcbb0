// Package mvcc is the deterministic state machine: transactions, revisions, leases, retention and restores, on top
// of a storage engine.
//
// # Determinism
//
// The state after Apply depends only on the sequence of batches, not on how they were grouped into calls, on
// Batch.NeedsResults, or on a restart in between. The package reads no clock: commit times, lease deadlines and the
// retention boundary come from the batches.
//
// # Concurrency
//
// One goroutine, the apply goroutine, calls Apply, MarshalState, CaptureState, GetHash, JumpRevision,
// AdvanceCommitTime, Reset and Close. Every other method is safe on any goroutine. Reads use the immutable view that
// the last Apply published, so they never wait for a write, and they do not touch the engine, which may be closed while
// a snapshot is installed.
//
// # Errors
//
// A rejected request yields a gRPC status error, such as those of rpctypes, and changes nothing. Any other error is
// a storage failure.
//
// The command and state encodings are specified in docs/formats/commands.md.
package mvcc
