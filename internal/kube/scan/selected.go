package scan

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
)

// readRequestedKeys reads the selected and the included keys.
func (s *scanner) readRequestedKeys(ctx context.Context) {
	request := s.request
	s.readSelection(ctx, request.Selection, request.Revision)
	if named := s.refs[request.Selection.Keys.Key]; request.Selection.IsSingleKey() && named.HasContent() &&
		!request.ObjectOnly {
		// Any other undelete selects no content, and covers it as children.
		if request.Revision != 0 {
			s.readSelection(ctx, named.GetContent(), request.Revision)
		} else if s.store.Backup != nil {
			s.readSelection(ctx, named.GetContent(), s.store.backupRevision+1)
		}
	}
	for key, revision := range request.Includes {
		deletions := s.listChanges(ctx, kube.Selection{Keys: client.SelectKey(key)},
			client.ListOptions{MinRevision: revision, DeletionsOnly: true})
		s.readVersions(ctx, []read{{Position: Position{key, revision}, isRequired: true}, s.getLiveVersion(key)})
		s.readRemovedVersions(ctx, deletions, func(string) bool { return true })
	}
}

// listSelectedChanges returns the changes of selection after revision, or from revision on in an undelete, and adds
// their keys to SelectedKeys.
func (s *scanner) listSelectedChanges(
	ctx context.Context,
	selection kube.Selection,
	revision int64,
	isOmitted func(key string) bool,
) (changes []change) {
	selectedKeys, minRevision := s.history.SelectedKeys, revision+1
	if s.request.Undelete {
		minRevision = revision
	}
	if key := selection.Keys.Key; selection.IsSingleKey() {
		if s.request.Filter.ExcludesKey(key) {
			s.err = cmp.Or(s.err, fmt.Errorf("the target %s is itself excluded", key))
		}
		selectedKeys[key] = 0
	}
	var listed []change
	if s.request.LastReverted != 0 {
		listed = s.listRevertedChanges(ctx, selection, minRevision)
	} else {
		listed = s.listChanges(ctx, selection, client.ListOptions{MinRevision: minRevision, MaxRevision: s.maxSelectedRevision})
		s.selected = listing{selection, minRevision, listed}
	}
	for _, change := range listed {
		if !isOmitted(change.Key) && !s.request.Filter.ExcludesKey(change.Key) {
			changes, selectedKeys[change.Key] = append(changes, change), max(selectedKeys[change.Key], change.Revision)
		}
	}
	if len(selectedKeys) > maxPlanKeys && (!s.request.Undelete || countRemovedKeys(changes) > maxPlanKeys) {
		s.err = cmp.Or(s.err, errTooManyKeys)
	}
	if len(selectedKeys) == 0 && !s.request.Undelete && s.err == nil {
		// The list omits the changes that have left the window, and no source is read that would reveal it.
		_, s.err = s.store.GetClient(revision).GetCommitTime(ctx, revision)
	}
	return changes
}

func countRemovedKeys(changes []change) int {
	isRemoved := map[string]bool{}
	for _, change := range changes {
		if change.isRemoval() {
			isRemoved[change.Key] = true
		}
	}
	return len(isRemoved)
}

// readSelection reads what rules 1 and 2 need of the changed keys of selection.
func (s *scanner) readSelection(ctx context.Context, selection kube.Selection, revision int64) {
	hasLabels, isRevert := s.request.Filter.HasSelector(), s.request.LastReverted != 0
	isNeverRestored := func(key string) bool { return kube.ExcludedResources[kube.ParseKey(s.store.Prefix, key).Path] != "" }
	isOmitted := func(key string) bool { return (hasLabels || isRevert) && isNeverRestored(key) }
	changes := s.listSelectedChanges(ctx, selection, revision, isOmitted)
	intactRevisions := map[kube.Ref]int64{}
	if !s.request.Undelete && !selection.IsSingleKey() {
		if intactRevisions = s.readIntactRevisions(ctx, selection); len(intactRevisions) > 0 {
			changes = s.listSelectedChanges(ctx, selection, slices.Min(slices.Collect(maps.Values(intactRevisions))),
				isOmitted)
		}
	}
	var reads, removals []read
	lastRemovals := map[string]int64{}
	for _, change := range changes {
		if change.isRemoval() {
			removal := change.getReplacedVersion()
			removal.isRequired = selection.IsSingleKey() && s.store.Backup == nil && len(removals) == 0
			removals, lastRemovals[change.Key] = append(removals, removal), max(lastRemovals[change.Key],
				change.Revision)
		}
	}
	for _, change := range changes {
		// That update may have canceled a deletion, which is then the last one of its key.
		if s.request.Undelete && change.isUpdate && change.isRestored && lastRemovals[change.Key] != 0 &&
			lastRemovals[change.Key] < change.Revision {
			reads = append(reads, change.getReplacedVersion())
		}
	}
	for key, lastRevision := range s.history.SelectedKeys {
		if !s.request.Undelete {
			source := read{Position: Position{key, revision}, isRequired: true}
			if len(intactRevisions) > 0 {
				for _, container := range kube.ParseKey(s.store.Prefix, key).ListContainers() {
					source.Revision = min(source.Revision, cmp.Or(intactRevisions[container], revision))
				}
			}
			reads = append(reads, source)
		}
		// The changes that are derived from a backup share one revision.
		mayBeLive := lastRemovals[key] == 0 || lastRemovals[key] < lastRevision || s.store.Backup != nil
		isNeeded := hasLabels || selection.IsSingleKey() || s.request.Undelete && !isNeverRestored(key) ||
			len(s.request.KeptFields) > 0
		if mayBeLive && (isNeeded || lastRemovals[key] != 0) {
			reads = append(reads, s.getLiveVersion(key))
		}
	}
	s.readVersions(ctx, append(reads, removals...))
	if isRevert {
		s.readLaterVersions(ctx, selection)
	}
}

// readIntactRevisions returns the last intact revision of each Namespace and CRD of selection that was terminating at
// the restored revision, and so had lost a part of its content.
func (s *scanner) readIntactRevisions(ctx context.Context, selection kube.Selection) map[kube.Ref]int64 {
	prefix, revision := s.store.Prefix, s.request.Revision
	containers := map[kube.Ref]bool{}
	if selection.Namespace != "" {
		containers[kube.GetNamespaceRef(prefix, selection.Namespace)] = true
	}
	for _, key := range slices.AppendSeq([]string{selection.Keys.Key + "name"}, maps.Keys(s.history.SelectedKeys)) {
		ref := kube.ParseKey(prefix, key)
		for _, container := range append(ref.ListContainers(), ref) {
			if container.HasContent() {
				containers[container] = true
			}
		}
	}
	var reads []read
	for container := range containers {
		reads = append(reads, read{Position: Position{container.GetKey(), revision}, isRequired: true})
	}
	if !slices.ContainsFunc(s.readVersions(ctx, reads), (*kube.Entry).IsTerminating) {
		return nil
	}
	revisions, known := map[kube.Ref]int64{}, s.getGraph()
	for container := range containers {
		if intactRevision := known.GetIntactRevision(container.GetKey(), revision); intactRevision < revision {
			revisions[container] = intactRevision
		}
	}
	return revisions
}
