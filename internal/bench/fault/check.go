package fault

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"

	"github.com/voskar-cloud/revstore/internal/bench/result"
)

// Check returns the first violation of each guarantee. Each wraps result.ErrWrongAnswer and starts
// with the name of the check.
func Check(record *Record) (err error) {
	for _, check := range []struct {
		name string
		run  func(*Record) error
	}{
		{"durability", checkDurability},
		{"linearizability", checkLinearizability},
		{"revision order", checkRevisionOrder},
		{"revision sequence", checkRevisionLogs},
		{"watch", checkStreams},
		{"range read", checkRangeReads},
	} {
		if violation := check.run(record); violation != nil {
			err = errors.Join(err, result.NewWrongAnswer("%s: %v", check.name, violation))
		}
	}
	return err
}

// getWriteRevisions returns the revision of each write in the log, by ID.
func (r *Record) getWriteRevisions() map[int64]int64 {
	revisions := map[int64]int64{}
	for _, event := range r.Log {
		if event.Value != 0 {
			revisions[event.Value] = event.Revision
		}
	}
	return revisions
}

// checkDurability rebuilds the log from the writes: it must have each acknowledged one once, at its
// revision, and otherwise only writes with an unknown outcome.
func checkDurability(record *Record) error {
	revisions := record.getWriteRevisions()
	var writes []Operation
	for _, operation := range record.Operations {
		revision, isLogged := revisions[operation.ID]
		if operation.Error == "" && (isLogged != operation.IsApplied || isLogged && revision != operation.Revision) {
			return fmt.Errorf("the log has revision %d (0: none) for %+v", revision, operation)
		}
		if isLogged && operation.isRefused() {
			return fmt.Errorf("the log has revision %d for the refused write %+v", revision, operation)
		}
		if operation.Revision = revision; isLogged {
			writes = append(writes, operation)
		}
	}
	slices.SortFunc(writes, func(a, b Operation) int { return cmp.Compare(a.Revision, b.Revision) })
	var expected []Event
	state := map[int]Pair{}
	appendEvent := func(key int, pair Pair) {
		expected = append(expected, Event{key, pair, state[key]})
		state[key] = getLivePair(pair)
	}
	for _, write := range writes {
		if write.Kind == Delete {
			if state[write.Key].Value != 0 {
				appendEvent(write.Key, Pair{0, write.Revision})
			}
			write.Key = getMarkerKey(write.Key)
		}
		appendEvent(write.Key, Pair{write.ID, write.Revision})
	}
	return compareEvents(record.Log, expected)
}

// getLivePair returns a key's pair after an event.
func getLivePair(pair Pair) Pair {
	if pair.Value == 0 {
		return Pair{}
	}
	return pair
}

func compareEvents(actual, expected []Event) error {
	for index := range max(len(actual), len(expected)) {
		switch {
		case index == len(actual):
			return fmt.Errorf("event %+v is missing", expected[index])
		case index == len(expected):
			return fmt.Errorf("event %+v is unexpected", actual[index])
		case actual[index] != expected[index]:
			return fmt.Errorf("event is %+v, expected %+v", actual[index], expected[index])
		}
	}
	return nil
}

// checkRevisionOrder extends linearizability across keys: an answer's revision is at least that of
// every answer received before its request, and a write's is higher.
func checkRevisionOrder(record *Record) error {
	byCall := slices.DeleteFunc(slices.Clone(record.Operations), func(operation Operation) bool { return operation.Error != "" })
	byReturn := slices.Clone(byCall)
	slices.SortFunc(byCall, func(a, b Operation) int { return cmp.Compare(a.CallTime, b.CallTime) })
	slices.SortFunc(byReturn, func(a, b Operation) int { return cmp.Compare(a.ReturnTime, b.ReturnTime) })
	var latest Operation
	for _, operation := range byCall {
		for ; len(byReturn) > 0 && byReturn[0].ReturnTime < operation.CallTime; byReturn = byReturn[1:] {
			if byReturn[0].Revision > latest.Revision {
				latest = byReturn[0]
			}
		}
		if operation.Revision < latest.Revision || operation.IsApplied && operation.Revision == latest.Revision {
			return fmt.Errorf("%+v began after %+v had returned", operation, latest)
		}
	}
	return nil
}

func checkRevisionLogs(record *Record) error {
	type hashSource struct {
		hash uint64
		name string
	}
	firstSources := map[[2]int64]hashSource{}
	for _, log := range record.RevisionLogs {
		revision := record.StartRevision
		for _, run := range log.Runs {
			if run.First != revision+1 {
				return fmt.Errorf("%s has revision %d after %d", log.Name, run.First, revision)
			}
			revision = run.Last
			bounds := [2]int64{run.First, run.Last}
			if first, exists := firstSources[bounds]; !exists {
				firstSources[bounds] = hashSource{run.Hash, log.Name}
			} else if first.hash != run.Hash {
				return fmt.Errorf("%s and %s differ in revisions %d to %d", log.Name, first.name, run.First, run.Last)
			}
		}
		if revision < record.FinalRevision {
			return fmt.Errorf("%s ends at revision %d, expected %d: %s", log.Name, revision, record.FinalRevision, log.Error)
		}
	}
	return nil
}

// groupLog returns the events of each group, and the whole log under AllGroups.
func (r *Record) groupLog() map[int][]Event {
	groups := map[int][]Event{AllGroups: r.Log}
	for _, event := range r.Log {
		groups[event.Key/keysPerGroup] = append(groups[event.Key/keysPerGroup], event)
	}
	return groups
}

// splitEvents returns the events up to revision, and the rest.
func splitEvents(events []Event, revision int64) (head, tail []Event) {
	index := sort.Search(len(events), func(index int) bool { return events[index].Revision > revision })
	return events[:index], events[index:]
}

func checkStreams(record *Record) error {
	groups := record.groupLog()
	for _, stream := range record.Streams {
		_, expected := splitEvents(groups[stream.Group], stream.StartRevision-1)
		if err := checkStream(stream, expected, record.FinalRevision); err != nil {
			return fmt.Errorf("%s from revision %d: %w", stream.Name, stream.StartRevision, err)
		}
	}
	return nil
}

// checkStream requires each response to hold all remaining events up to its last revision, so a
// revision is never split and progress never runs ahead of the events.
func checkStream(stream *Stream, remaining []Event, finalRevision int64) error {
	for _, response := range stream.Responses {
		revision := response.ProgressRevision
		if len(response.Events) > 0 {
			revision = response.Events[len(response.Events)-1].Revision
		}
		var expected []Event
		expected, remaining = splitEvents(remaining, revision)
		actual := slices.DeleteFunc(slices.Clone(response.Events), func(event Event) bool { return event.Revision > finalRevision })
		if err := compareEvents(actual, expected); err != nil {
			return fmt.Errorf("response up to revision %d: %w", revision, err)
		}
	}
	if stream.Error != "" {
		return fmt.Errorf("it ended with %q", stream.Error)
	}
	if stream.IsComplete {
		return compareEvents(nil, remaining)
	}
	return nil
}

func checkRangeReads(record *Record) error {
	groups := record.groupLog()
	for _, read := range record.RangeReads {
		events, _ := splitEvents(groups[read.Group], read.Revision)
		expected := map[int]Pair{}
		for _, event := range events {
			if expected[event.Key] = event.Pair; event.Value == 0 {
				delete(expected, event.Key)
			}
		}
		if !maps.Equal(read.Pairs, expected) {
			return fmt.Errorf("%s has %+v at revision %d, expected %+v", read.Endpoint, read.Pairs, read.Revision, expected)
		}
	}
	return nil
}
