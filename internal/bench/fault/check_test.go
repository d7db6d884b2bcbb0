package fault_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/bench/fault"
	"github.com/voskar-cloud/revstore/internal/bench/result"
)

// newRecord returns a legal history of key 0: a put, a compare-and-swap with an unknown outcome that
// was applied, a read, a conflict, a put that was lost, a delete, and a read of another key.
func newRecord() *fault.Record {
	first, second := fault.Pair{Value: 1, Revision: 11}, fault.Pair{Value: 2, Revision: 12}
	log := []fault.Event{
		{Pair: first},
		{Pair: second, Previous: first},
		{Pair: fault.Pair{Revision: 13}, Previous: second},
		{Key: 7, Pair: fault.Pair{Value: 6, Revision: 13}},
	}
	return &fault.Record{
		StartRevision: 10, FinalRevision: 13, Log: slices.Clone(log),
		Operations: []fault.Operation{
			{ID: 1, Kind: fault.Put, CallTime: 1, ReturnTime: 2, IsApplied: true, Revision: 11},
			{ID: 2, Kind: fault.CompareAndSwap, ExpectedRevision: 11, CallTime: 3, ReturnTime: 4, Error: "timeout"},
			{ID: 3, Kind: fault.Get, CallTime: 5, ReturnTime: 6, Revision: 12, Observed: second},
			{ID: 4, Kind: fault.CompareAndSwap, ExpectedRevision: 11, CallTime: 7, ReturnTime: 8, Revision: 12, Observed: second},
			{ID: 5, Kind: fault.Put, CallTime: 9, ReturnTime: 10, Error: "timeout"},
			{ID: 6, Kind: fault.Delete, CallTime: 11, ReturnTime: 12, IsApplied: true, Revision: 13, Observed: second},
			{ID: 7, Kind: fault.Get, Key: 1, CallTime: 13, ReturnTime: 14, Revision: 13},
		},
		Streams: []*fault.Stream{{
			Group: fault.AllGroups, StartRevision: 11, IsComplete: true,
			Responses: []fault.Response{{Events: log[:1]}, {ProgressRevision: 11}, {Events: log[1:2]}, {Events: log[2:]}},
		}},
		RangeReads: []fault.RangeRead{{Revision: 12, Pairs: map[int]fault.Pair{0: second}}},
		RevisionLogs: []*fault.RevisionLog{
			{Runs: []fault.RevisionRun{{First: 11, Last: 11, Hash: 1}, {First: 12, Last: 13, Hash: 2}}},
			{Runs: []fault.RevisionRun{{First: 11, Last: 11, Hash: 1}, {First: 12, Last: 13, Hash: 2}}},
		},
	}
}

func TestCheckAcceptsLegalHistory(t *testing.T) {
	require.NoError(t, fault.Check(newRecord()))
}

func selectResponses(indexes ...int) func(*fault.Record) {
	return func(r *fault.Record) {
		var responses []fault.Response
		for _, index := range indexes {
			responses = append(responses, r.Streams[0].Responses[index])
		}
		r.Streams[0].Responses = responses
	}
}

func TestEachCheckCanFail(t *testing.T) {
	for _, test := range []struct {
		check, name string
		change      func(*fault.Record)
	}{
		{"durability", "acknowledged write is lost", func(r *fault.Record) { r.Log = r.Log[:2] }},
		{"durability", "write is renumbered", func(r *fault.Record) { r.Operations[5].Revision = 14 }},
		{"durability", "write is applied twice", func(r *fault.Record) {
			r.Log = append(r.Log, fault.Event{Pair: fault.Pair{Value: 2, Revision: 14}})
		}},
		{"durability", "failed compare is applied", func(r *fault.Record) {
			r.Log = append(r.Log, fault.Event{Pair: fault.Pair{Value: 4, Revision: 14}})
		}},
		{"durability", "refused write is applied", func(r *fault.Record) { r.Operations[1].Error = "etcdserver: no leader" }},
		{"durability", "write was never sent", func(r *fault.Record) { r.Operations = slices.Delete(r.Operations, 1, 2) }},
		{"durability", "every node has a wrong prev_kv", func(r *fault.Record) { r.Log[1].Previous = fault.Pair{} }},
		{"linearizability", "stale read", func(r *fault.Record) { r.Operations[3].Observed = r.Log[0].Pair }},
		{"linearizability", "read of a lost write", func(r *fault.Record) {
			r.Operations[6].Key, r.Operations[6].Observed = 0, fault.Pair{Value: 5, Revision: 13}
		}},
		{"linearizability", "compare succeeds wrongly", func(r *fault.Record) { r.Operations[1].ExpectedRevision = 9 }},
		{"linearizability", "compare fails wrongly", func(r *fault.Record) { r.Operations[3].ExpectedRevision = 12 }},
		{"revision order", "read of another key is stale", func(r *fault.Record) { r.Operations[6].Revision = 12 }},
		{"revision order", "write reuses a revision", func(r *fault.Record) { r.Operations[3].Revision = 13 }},
		{"revision sequence", "gap", func(r *fault.Record) { r.RevisionLogs[1].Runs[1].First = 13 }},
		{"revision sequence", "nodes differ", func(r *fault.Record) { r.RevisionLogs[1].Runs[0].Hash++ }},
		{"revision sequence", "node stays behind", func(r *fault.Record) { r.RevisionLogs[1].Runs = r.RevisionLogs[1].Runs[:1] }},
		{"watch", "event is dropped", selectResponses(0, 3)},
		{"watch", "event is repeated", selectResponses(0, 2, 2, 3)},
		{"watch", "events are reordered", selectResponses(2, 0, 3)},
		{"watch", "progress precedes its event", selectResponses(1, 0, 2, 3)},
		{"watch", "stream stalls", selectResponses(0, 2)},
		{"watch", "stream is canceled", func(r *fault.Record) { r.Streams[0].Error = "compacted" }},
		{"watch", "wrong prev_kv", func(r *fault.Record) { r.Streams[0].Responses[2].Events[0].Previous.Value++ }},
		{"watch", "revision is split", func(r *fault.Record) {
			r.Streams[0].Responses = append(r.Streams[0].Responses[:3], fault.Response{Events: r.Log[2:3]}, fault.Response{Events: r.Log[3:]})
		}},
		{"range read", "past read has another version", func(r *fault.Record) { r.RangeReads[0].Revision = 11 }},
		{"range read", "past read has a deleted key", func(r *fault.Record) { r.RangeReads[0].Revision = 13 }},
	} {
		t.Run(test.name, func(t *testing.T) {
			record := newRecord()
			test.change(record)
			err := fault.Check(record)
			require.ErrorIs(t, err, result.ErrWrongAnswer)
			require.ErrorContains(t, err, test.check+":")
		})
	}
}
