// Package fault checks a cluster's guarantees while its processes fail under load.
//
// Run injects seeded faults into a local cluster, or leaves that to someone else, while ordinary
// clientv3 clients operate on a few contended keys and record what they send and receive. Check then
// tests the Record offline: it is a pure function, so a saved record gives the same verdict.
//
// The reference is the event log that a node replays after the faults have healed. Every written value
// is unique, so the log decides the writes with an unknown outcome, and every read and watch stream must
// agree with it.
package fault
