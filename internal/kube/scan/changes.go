package scan

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/graph"
)

// The server scans the keys of all writes in a list's revisions on one core, so a long list is split into concurrent
// parts.
const (
	maxListPartCount     = 4
	minListPartRevisions = 500
)

// listChanges returns the changes up to the pinned revision, newest first, or nothing after an error.
func (s *scanner) listChanges(
	ctx context.Context,
	selection kube.Selection,
	options client.ListOptions,
) (changes []change) {
	if s.err != nil {
		return nil
	}
	maxRevision := cmp.Or(options.MaxRevision, s.history.Revision)
	minRevision := max(options.MinRevision, s.store.backupRevision+2)
	partCount := int64(1)
	if !selection.IsSingleKey() && maxRevision-minRevision >= 2*minListPartRevisions {
		minRevision = max(minRevision, s.readOldestRevision(ctx))
		partCount = min(max((maxRevision-minRevision)/minListPartRevisions, 1), maxListPartCount)
	}
	parts := make([][]change, partCount)
	group, ctx := errgroup.WithContext(ctx)
	for index := range partCount {
		part, length := options, (maxRevision-minRevision)/partCount
		if index > 0 {
			part.MaxRevision = maxRevision - index*length
		}
		if index < partCount-1 {
			part.MinRevision = maxRevision - (index+1)*length + 1
		}
		group.Go(func() (err error) {
			parts[index], err = s.store.collectChanges(ctx, selection, part, s.history.Revision)
			return err
		})
	}
	if s.err = cmp.Or(group.Wait(), s.err); s.err != nil {
		return nil
	}
	return slices.Concat(parts...)
}

func compareNewestFirst(a, b change) int { return cmp.Compare(b.Revision, a.Revision) }

// mergeChanges adds the changes of selections, which are disjoint, to changes. Both are newest first.
func (s *scanner) mergeChanges(
	ctx context.Context, changes []change, selections []kube.Selection, options client.ListOptions,
) []change {
	for _, selection := range selections {
		changes = append(changes, s.listChanges(ctx, selection, options)...)
	}
	slices.SortStableFunc(changes, compareNewestFirst)
	return changes
}

// readOldestRevision returns the first revision of the cluster's window, and sets it in the history.
func (s *scanner) readOldestRevision(ctx context.Context) int64 {
	if s.history.OldestRevision == 0 && s.err == nil {
		var retention *historypb.GetRetentionResponse
		retention, s.err = s.store.Client.GetRetention(ctx)
		s.history.OldestRevision = retention.GetOldestRevision()
	}
	return s.history.OldestRevision
}

// collectChanges joins the cluster's changes up to maxRevision with those of ListChanges in and after a backup.
func (s *Store) collectChanges(
	ctx context.Context,
	selection kube.Selection,
	options client.ListOptions,
	maxRevision int64,
) ([]change, error) {
	options.MinRevision, options.PageSize = max(options.MinRevision, 1), VersionPageSize
	windowOptions := options
	windowOptions.MinRevision = max(options.MinRevision, s.backupRevision+1)
	sequences := []versionSequence{s.ListVersions(ctx, selection, windowOptions)}
	if s.Backup != nil && options.MinRevision <= s.backupRevision+1 {
		options.MaxRevision = 0 // It exceeds the revisions of the backup.
		sequences = append(sequences, s.ListChanges(ctx, selection, options))
	}
	var changes []change
	for index, sequence := range sequences {
		for version, err := range sequence {
			if errors.Is(err, rpctypes.ErrCompacted) && index == 0 && windowOptions.MaxRevision != 0 {
				if isRetained, err := s.IsRevisionRetained(ctx, windowOptions.MaxRevision); err != nil {
					return nil, err
				} else if isRetained {
					// A jump has skipped or withdrawn MaxRevision, so only the client can apply that bound.
					options.MaxRevision = 0
					return s.collectChanges(ctx, selection, options, min(maxRevision, windowOptions.MaxRevision))
				}
				break // The remaining revisions have left the window.
			} else if err != nil {
				return nil, err
			}
			if version.GetRevision() <= maxRevision && (isDeletion(version) || !options.DeletionsOnly) {
				changes = append(changes, newChange(version, index > 0 && version.GetRevision() > s.backupRevision))
			}
		}
	}
	return changes, nil
}

func newChange(version *historypb.Version, isExpired bool) change {
	result := change{
		Position:   Position{string(version.GetKey()), version.GetRevision()},
		isUpdate:   version.GetOperation() == historypb.Operation_OPERATION_UPDATE,
		isRestored: version.GetRestoredFrom() != 0,
	}
	if isDeletion(version) {
		result.removal = graph.Removal{Revision: version.GetRevision(), IsExpired: isExpired}
		if version.GetRestoredFrom() != 0 {
			result.removal.Restore = graph.RestoreID{
				SourceRevision:  version.GetRestoredFrom(),
				CommitUnixNanos: version.GetCommitUnixNanos(),
			}
		}
	}
	return result
}
