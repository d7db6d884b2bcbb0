package result

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
)

// ErrWrongAnswer marks a wrong, missing, repeated or reordered answer of the server.
var ErrWrongAnswer = errors.New("wrong answer")

// NewWrongAnswer returns an error that wraps ErrWrongAnswer.
func NewWrongAnswer(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrWrongAnswer, fmt.Sprintf(format, arguments...))
}

// Merger adds up the shares of one run, one at a time. The zero value is ready for use.
type Merger struct {
	total      *Share
	indexes    map[int]bool
	shareUsage map[int][]ShareUsage // By step index.
}

// Add adds share and takes ownership of it.
func (m *Merger) Add(share *Share) error {
	share.Settings.StartTime = share.Settings.StartTime.UTC()
	if !share.isWellFormed() {
		return fmt.Errorf("share %d is malformed", share.Index)
	}
	if m.total == nil {
		m.total, m.indexes, m.shareUsage = share, map[int]bool{}, map[int][]ShareUsage{}
		m.recordShare(share)
		return nil
	}
	total := m.total
	hasSameSteps := slices.EqualFunc(total.Steps, share.Steps, func(a, b *StepRecord) bool {
		return a.Rate == b.Rate && a.StartSecond == b.StartSecond && a.EndSecond == b.EndSecond
	})
	switch {
	case share.Settings != total.Settings:
		return fmt.Errorf("share %d has settings %+v, expected %+v", share.Index, share.Settings, total.Settings)
	case !hasSameSteps || len(share.Timeline) != len(total.Timeline):
		return fmt.Errorf("share %d has other rates or durations than share %d", share.Index, total.Index)
	case m.indexes[share.Index]:
		return fmt.Errorf("share %d is given twice", share.Index)
	case share.StartRevision != total.StartRevision:
		return NewWrongAnswer("share %d started at revision %d, share %d at %d", share.Index, share.StartRevision, total.Index, total.StartRevision)
	}
	m.recordShare(share)
	total.addShare(share)
	return nil
}

func (m *Merger) recordShare(share *Share) {
	m.indexes[share.Index] = true
	for index, step := range share.Steps {
		m.shareUsage[index] = append(m.shareUsage[index], summarizeShare(share, step))
	}
}

func (s *Share) isWellFormed() bool {
	return s.Index >= 0 && s.Index < s.Settings.ShareCount && len(s.Written) == s.Settings.ResourceCount &&
		!slices.ContainsFunc(s.Timeline, func(second *SecondRecord) bool { return second == nil || len(second.Proxies) != len(s.Proxies) }) &&
		!slices.ContainsFunc(s.Streams, func(stream StreamRecord) bool { return stream.Resource >= len(s.Written) }) &&
		!slices.ContainsFunc(s.Steps, func(step *StepRecord) bool {
			return step == nil || step.StartSecond < 0 || step.EndSecond <= step.StartSecond || step.EndSecond > len(s.Timeline)
		})
}

func (s *Share) addShare(other *Share) {
	for resource, digest := range other.Written {
		s.Written[resource].Add(digest)
	}
	s.Streams = append(s.Streams, other.Streams...)
	s.Proxies = append(s.Proxies, other.Proxies...)
	s.InitialState.Add(other.InitialState)
	s.ListedStates = append(s.ListedStates, other.ListedStates...)
	s.ReconnectCount += other.ReconnectCount
	for index, step := range s.Steps {
		step.Lag.Add(&other.Steps[index].Lag)
		step.Read.Add(&other.Steps[index].Read)
		step.NodeLeaseWrite.Add(&other.Steps[index].NodeLeaseWrite)
		// The cluster was stalled only while every share was, so this is an upper bound.
		step.StallMillis = min(step.StallMillis, other.Steps[index].StallMillis)
		step.Errors = addCounts(step.Errors, other.Steps[index].Errors)
		step.Measurements = mergeMaps(step.Measurements, other.Steps[index].Measurements, math.Max)
	}
	for index, second := range s.Timeline {
		addend := other.Timeline[index]
		second.Write.Add(&addend.Write)
		second.Delivery.Add(&addend.Delivery)
		second.ErrorCount += addend.ErrorCount
		second.AddMultiple(addend.Totals, 1)
		if len(second.Members) == 0 {
			second.Members = addend.Members
		}
	}
}

func addCounts(first, second map[string]uint64) map[string]uint64 {
	return mergeMaps(first, second, func(a, b uint64) uint64 { return a + b })
}

// mergeMaps returns a new map. combine receives the zero value for a name that first lacks.
func mergeMaps[Value any](first, second map[string]Value, combine func(a, b Value) Value) map[string]Value {
	merged := map[string]Value{}
	maps.Copy(merged, first)
	for name, value := range second {
		merged[name] = combine(merged[name], value)
	}
	return merged
}

// Finish verifies the shares against each other and summarizes them.
func (m *Merger) Finish() (*Result, error) {
	if m.total == nil {
		return nil, errors.New("no share is given")
	}
	var missingIndexes []int
	for index := range m.total.Settings.ShareCount {
		if !m.indexes[index] {
			missingIndexes = append(missingIndexes, index)
		}
	}
	if len(missingIndexes) > 0 {
		return nil, fmt.Errorf("%d of %d shares are missing, with the indexes %v", len(missingIndexes), m.total.Settings.ShareCount, missingIndexes)
	}
	if err := m.total.verifyStreams(); err != nil {
		return nil, err
	}
	for _, state := range m.total.ListedStates {
		if state != m.total.InitialState {
			return nil, NewWrongAnswer("a list implies the initial state %+v, expected %+v", state, m.total.InitialState)
		}
	}
	return summarizeRun(m.total, m.shareUsage), nil
}

func (s *Share) verifyStreams() error {
	if len(s.Streams) != s.Settings.StreamCount {
		return fmt.Errorf("the shares have %d streams, expected %d", len(s.Streams), s.Settings.StreamCount)
	}
	var allWritten Digest
	for _, digest := range s.Written {
		allWritten.Add(digest)
	}
	firstStreams := map[int]StreamRecord{}
	for _, stream := range s.Streams {
		expected := allWritten
		if stream.Resource >= 0 {
			expected = s.Written[stream.Resource]
		}
		if _, exists := firstStreams[stream.Resource]; !exists {
			firstStreams[stream.Resource] = stream
		}
		switch actual, first := stream.Digest, firstStreams[stream.Resource]; {
		case actual.EventCount != expected.EventCount:
			return NewWrongAnswer("stream %d received %d events, expected %d", stream.Index, actual.EventCount, expected.EventCount)
		case actual.Content != expected.Content:
			return NewWrongAnswer("the events of stream %d differ from the acknowledged writes", stream.Index)
		case stream.HasPrevious && actual.Deleted != expected.Deleted:
			return NewWrongAnswer("stream %d received a delete with a wrong prev_kv", stream.Index)
		case actual.Revisions != first.Digest.Revisions:
			return NewWrongAnswer("streams %d and %d received a delete at different revisions", stream.Index, first.Index)
		}
	}
	return nil
}
