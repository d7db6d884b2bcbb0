package mvcc

import (
	"bytes"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/kv"
)

// maxSubstringLengths bounds the number of passes that a range guard makes over one value.
const maxSubstringLengths = 32

// checkRangeGuard evaluates the range_guard of write, if it has one, for the events after checkedRevision.
func (p *restorePlan) checkRangeGuard(write *historypb.RestoreWrite) error {
	guard := write.GetRangeGuard()
	if guard == nil || !p.version.Has(clusterversion.RangeGuard) {
		return nil
	}
	substrings := substringSet{}
	for _, substring := range guard.Substrings {
		if substrings[len(substring)] == nil {
			substrings[len(substring)] = map[string]bool{}
		}
		substrings[len(substring)][string(substring)] = true
	}
	revision := max(kv.Revision(guard.Revision), p.checkedRevision)
	switch {
	case len(substrings) > maxSubstringLengths:
		return newInvalidRestoreError("has a range guard with substrings of %d lengths, the limit is %d", len(substrings), maxSubstringLengths)
	case guard.Revision <= 0 || revision > p.GetRevision():
		return newInvalidRestoreError("has a range guard with revision %d, expected 1 to %d", guard.Revision, p.GetRevision())
	case revision < p.window.oldestRevision:
		return status.Errorf(codes.Aborted, "revstore: revision %d of the guard of range %q has left the history window", revision, write.Key)
	}
	var guardErr error
	query := p.newEventQuery(kv.ParseRange(write.Key, guard.RangeEnd), revision+1)
	query.WithPrevious = true
	err := p.ScanEvents(query, func(header *kv.RevisionHeader, event *kv.Event) bool {
		isGuarded := event.Previous.Exists() && guard.Updates || !event.Previous.Exists() && guard.Creations
		hasPrefix := event.Previous.Exists() && event.Current.Exists() && len(guard.UpdatedValuePrefix) > 0 && bytes.HasPrefix(event.Current.Value, guard.UpdatedValuePrefix)
		if hasPrefix {
			guardErr = status.Errorf(codes.Aborted, "revstore: key %q %s at revision %d", event.Current.Key, historypb.ValuePrefixConflict, header.Revision)
		} else if event.Current.Exists() && isGuarded && (len(substrings) == 0 || substrings.hasAddition(event.Previous.Value, event.Current.Value)) {
			guardErr = status.Errorf(codes.Aborted, "revstore: key %q changed at revision %d, after revision %d of its range guard",
				event.Current.Key, header.Revision, guard.Revision)
		}
		return guardErr == nil
	})
	if err != nil {
		return err
	}
	return guardErr
}

// substringSet holds byte strings by their length.
type substringSet map[int]map[string]bool

// hasAddition reports whether current contains an element that previous does not.
func (s substringSet) hasAddition(previous, current []byte) bool {
	isInPrevious := map[string]bool{}
	for length, elements := range s {
		for start := 0; start+length <= len(current); start++ {
			candidate := current[start : start+length]
			if !elements[string(candidate)] || isInPrevious[string(candidate)] {
				continue
			}
			if !bytes.Contains(previous, candidate) {
				return true
			}
			isInPrevious[string(candidate)] = true
		}
	}
	return false
}
