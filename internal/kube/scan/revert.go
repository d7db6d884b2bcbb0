package scan

import (
	"context"
	"maps"
	"slices"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
)

// maxSingleKeyLists is the number of keys whose histories are listed one by one, which scans no other key's writes.
const maxSingleKeyLists = 64

// listRevertedChanges returns the changes of selection from minRevision to Request.LastReverted, newest first.
func (s *scanner) listRevertedChanges(ctx context.Context, selection kube.Selection, minRevision int64) []change {
	options := client.ListOptions{MinRevision: minRevision}
	if s.store.Backup == nil {
		options.MaxRevision = s.request.LastReverted
	}
	return slices.DeleteFunc(s.listChanges(ctx, selection, options),
		func(change change) bool { return change.Revision > s.request.LastReverted })
}

// readLaterVersions reads what has become of the selected keys: their versions at Request.LastReverted, their live
// ones, and their removals in between.
func (s *scanner) readLaterVersions(ctx context.Context, selection kube.Selection) {
	endRevision, keys := s.request.LastReverted, slices.Sorted(maps.Keys(s.history.SelectedKeys))
	var reads []read
	for _, key := range keys {
		reads = append(reads, read{Position: Position{key, endRevision}, isRequired: true}, s.getLiveVersion(key))
	}
	s.readVersions(ctx, reads)
	keys = slices.DeleteFunc(keys, func(key string) bool {
		live := s.results[s.getLiveVersion(key).Position]
		return live != nil && live.CreateRevision <= endRevision
	})
	selections := []kube.Selection{selection}
	if len(keys) <= maxSingleKeyLists {
		selections = nil
		for _, key := range keys {
			selections = append(selections, kube.Selection{Keys: client.SelectKey(key)})
		}
	}
	var deletions []change
	for _, listed := range selections {
		options := client.ListOptions{MinRevision: endRevision + 1, DeletionsOnly: true}
		deletions = append(deletions, s.listChanges(ctx, listed, options)...)
	}
	s.readRemovedVersions(ctx, deletions, func(key string) bool {
		_, isListed := slices.BinarySearch(keys, key)
		return isListed
	})
}
