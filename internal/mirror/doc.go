// Package mirror is the state of a proxy: it follows one delta stream, keeps a copy of the watched ranges, and presents
// both as an mvcc.Store and a watch.Hub.
//
// The stream selects every range that a local watcher needs, so the hub has one revision for all of them and watchers
// get a member's guarantees from a member's code. A range without a copy arrives with whole values. In the background,
// the Cache loads it into a mirror, which is one storage engine, and then receives only deltas. Mirrors can be added
// and dropped at any time without a watcher noticing: past events that no mirror has are read from the Source, and a
// read of keys that no mirror has fails with status.ErrNotHeld.
//
// Invariants:
//   - A watcher is created only between Synchronize and its release, so the stream selects its range from then on.
//   - The ranges of the mirrors are disjoint, and each has every event up to the revision of the store.
//   - An event that does not continue the held version is never published. It drops all mirrors.
//   - No key is read while the revision of the store may lie within a restore.
//
// Nothing is durable. The package starts no goroutine: one caller applies responses, one plans and runs loads, and one
// calls Maintain. The other methods, including PrepareResponse, are safe for concurrent use.
package mirror
