package revctl

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
)

// plainUndelete is a confirmed undelete of plain keys. It is sent as explicit writes, which fail together if a source
// has left the window. The server's own undelete would write the remaining keys.
type plainUndelete struct {
	keys                       client.Keys
	minRevision, guardRevision int64
	plan                       *historypb.RestoreResponse
	// sourceRevision precedes the oldest deletion that writes revert, which is that of oldestKey.
	sourceRevision int64
	oldestKey      []byte
	writes         []*historypb.RestoreWrite
}

func newExpiredDeletionError(key []byte) error {
	return fmt.Errorf("the deletion of planned key %q has left the history window; "+
		"run the command again for the remaining keys, or use --from-backup", key)
}

// prepareUndelete returns the writes of confirmed, or fails if one of its keys has changed after guardRevision.
func (a *app) prepareUndelete(
	ctx context.Context, keys client.Keys, minRevision, guardRevision int64, confirmed *historypb.RestoreResponse,
) (*plainUndelete, error) {
	plan, err := a.client.Undelete(ctx, keys, minRevision, client.RestoreOptions{DryRun: true, GuardRevision: guardRevision})
	if err == nil {
		err = a.checkPlannedKeys(ctx, confirmed, plan)
	}
	if err != nil {
		return nil, err
	}
	deleteRevisions, err := a.findDeleteRevisions(ctx, keys, minRevision, plan)
	if err != nil {
		return nil, err
	}
	undelete := &plainUndelete{
		keys: keys, minRevision: minRevision, guardRevision: guardRevision, plan: plan, sourceRevision: plan.Revision,
	}
	for _, change := range plan.Changes {
		if change.LeaseExpired {
			continue
		}
		revision := deleteRevisions[string(change.Key)] - 1
		if revision < 0 {
			return nil, newExpiredDeletionError(change.Key)
		}
		if revision < undelete.sourceRevision {
			undelete.sourceRevision, undelete.oldestKey = revision, change.Key
		}
		write := &historypb.RestoreWrite{Key: change.Key, Action: &historypb.RestoreWrite_LeasedCopyRevision{LeasedCopyRevision: revision}}
		undelete.writes = append(undelete.writes, write)
	}
	return undelete, nil
}

// findDeleteRevisions returns the last deletion of each key that plan writes, or zero if it has left the window.
func (a *app) findDeleteRevisions(ctx context.Context, keys client.Keys, minRevision int64, plan *historypb.RestoreResponse) (map[string]int64, error) {
	deleteRevisions := map[string]int64{}
	for _, change := range plan.Changes {
		if !change.LeaseExpired {
			deleteRevisions[string(change.Key)] = 0
		}
	}
	missingCount := len(deleteRevisions)
	options := client.ListOptions{MinRevision: max(minRevision, 1), MaxRevision: plan.Revision, DeletionsOnly: true}
	for version, err := range a.client.ListVersions(ctx, keys, options) {
		if err != nil {
			return nil, fmt.Errorf("list the deletions: %w", err)
		}
		revision, isPlanned := deleteRevisions[string(version.Key)]
		if isPlanned && revision == 0 && version.Operation == historypb.Operation_OPERATION_DELETE {
			deleteRevisions[string(version.Key)] = version.Revision
			missingCount--
		}
		if missingCount == 0 {
			break
		}
	}
	return deleteRevisions, nil
}

// applyUndelete returns the response that the server's own undelete would have given.
func (a *app) applyUndelete(ctx context.Context, undelete *plainUndelete) (*historypb.RestoreResponse, error) {
	if len(undelete.writes) == 0 {
		return undelete.plan, nil
	}
	applied, err := a.client.ApplyRestore(ctx, undelete.sourceRevision, undelete.writes)
	switch {
	case errors.Is(err, rpctypes.ErrCompacted):
		window, windowErr := a.client.GetRetention(ctx)
		if windowErr != nil {
			return nil, fmt.Errorf("%w, so nothing was changed: read the history window: %w", err, windowErr)
		} else if undelete.sourceRevision >= window.OldestRevision {
			return a.undeleteWithdrawnKeys(ctx, undelete)
		}
		return nil, fmt.Errorf("%w, so nothing was changed: %w", err, newExpiredDeletionError(undelete.oldestKey))
	case err != nil:
		return nil, err
	}
	addSkippedChanges(applied, undelete.plan)
	return applied, nil
}

// undeleteWithdrawnKeys uses the server's own undelete, because no explicit write can name a withdrawn revision. It
// fails after the write if a planned deletion has left the window meanwhile.
func (a *app) undeleteWithdrawnKeys(ctx context.Context, undelete *plainUndelete) (*historypb.RestoreResponse, error) {
	options := client.RestoreOptions{GuardRevision: undelete.guardRevision}
	applied, err := a.client.Undelete(ctx, undelete.keys, undelete.minRevision, options)
	if err != nil {
		return nil, err
	}
	return applied, a.checkPlannedKeys(ctx, undelete.plan, applied)
}

// addSkippedChanges adds the keys that planned reports with lease_expired to applied, whose writes omit them.
func addSkippedChanges(applied, planned *historypb.RestoreResponse) {
	for _, change := range planned.Changes {
		if change.LeaseExpired {
			applied.Changes = append(applied.Changes, change)
		}
	}
	slices.SortFunc(applied.Changes, func(a, b *historypb.RestoreChange) int { return bytes.Compare(a.Key, b.Key) })
}
