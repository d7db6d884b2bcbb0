package revctl

import (
	"context"
	"errors"
	"fmt"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

// plainUndelete is a confirmed undelete of plain keys. It is sent as explicit writes, which fail together if a source
// has left the window. The server's own undelete would write the remaining keys.
type plainUndelete struct {
	plan *historypb.RestoreResponse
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
	window, err := a.client.GetRetention(ctx)
	if err != nil {
		return nil, err
	}
	undelete := &plainUndelete{plan: plan, sourceRevision: plan.Revision}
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
		if !clusterversion.Version(window.ClusterVersion).Has(clusterversion.LeaseRestore) {
			if err := a.requireNoLease(ctx, change.Key, revision); err != nil {
				return nil, err
			}
			write.Action = &historypb.RestoreWrite_CopyRevision{CopyRevision: revision}
		}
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

func (a *app) requireNoLease(ctx context.Context, key []byte, revision int64) error {
	ctx, cancel := a.client.LimitContext(client.WithHistory(ctx))
	defer cancel()
	// A keys-only read would omit the lease.
	source, err := a.client.Get(ctx, string(key), clientv3.WithRev(revision))
	switch {
	case errors.Is(err, rpctypes.ErrCompacted):
		return newExpiredDeletionError(key)
	case err != nil:
		return fmt.Errorf("read planned key %q: %w", key, err)
	case len(source.Kvs) > 0 && source.Kvs[0].Lease != 0:
		return fmt.Errorf("an undelete of leased key %q needs cluster version %d: upgrade and start every member", key, clusterversion.V3)
	default:
		return nil
	}
}

// applyUndelete returns the response that the server's own undelete would have given.
func (a *app) applyUndelete(ctx context.Context, undelete *plainUndelete) (*historypb.RestoreResponse, error) {
	if len(undelete.writes) == 0 {
		return undelete.plan, nil
	}
	applied, err := a.client.ApplyRestore(ctx, undelete.sourceRevision, undelete.writes)
	switch {
	case errors.Is(err, rpctypes.ErrCompacted):
		return nil, fmt.Errorf("%w, so nothing was changed: %w", err, newExpiredDeletionError(undelete.oldestKey))
	case err != nil:
		return nil, err
	}
	mvcc.AddSkippedChanges(applied, undelete.plan)
	return applied, nil
}
