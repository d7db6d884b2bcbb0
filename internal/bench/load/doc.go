// Package load runs one share of an open-loop workload against etcd v3 endpoints and verifies
// every answer in bounded memory.
//
// Each object belongs to one share and has at most one operation in flight, so the expected answer
// to every Txn and read is known exactly. A write with an unknown outcome is repeated until its
// compare-and-swap decides it. Streams check each event's order, checksum and prev_kv on arrival;
// their completeness is checked by digests, between streams during the run and against the
// acknowledged writes in result.Merger. docs/revbench.md describes the model.
//
// Open, RunStep, Drain, Finish and Close must be called from one goroutine. The other methods of a
// Session are safe for concurrent use. The first wrong answer fails every later call.
package load
