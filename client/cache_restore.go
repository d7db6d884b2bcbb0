package client

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/api/historypb"
)

// restoreCheckInterval is the time for which intermediate responses are withheld before the history is asked whether
// they end within a restore.
const restoreCheckInterval = 250 * time.Millisecond

// restoreTracker selects the revisions of one subscription that a Cache may show. A server marks every response of a
// backlog as intermediate, and a backlog can be too long to withhold.
type restoreTracker struct {
	history *Client
	// checkTime is zero unless the last response was intermediate.
	checkTime time.Time
	// enclosingRestore is a version of the restore within which the last check has ended, or nil.
	enclosingRestore *historypb.Version
}

// selectRevision returns a revision from shownRevision to that of response that does not lie within a restore.
func (t *restoreTracker) selectRevision(ctx context.Context, response *deltapb.SubscribeResponse, shownRevision int64) (int64, error) {
	switch {
	case !response.IsIntermediate:
		t.checkTime = time.Time{}
		return response.Revision, nil
	case t.checkTime.IsZero():
		t.checkTime = time.Now().Add(restoreCheckInterval)
	case response.Revision > shownRevision && time.Now().After(t.checkTime):
		defer func() { t.checkTime = time.Now().Add(restoreCheckInterval) }()
		return t.findRestoreBoundary(ctx, response.Revision, shownRevision)
	}
	return shownRevision, nil
}

// findRestoreBoundary returns revision or, if the next one continues a restore, the revision before that restore.
func (t *restoreTracker) findRestoreBoundary(ctx context.Context, revision, shownRevision int64) (int64, error) {
	const pageSize = 256
	options := ListOptions{MinRevision: shownRevision + 1, MaxRevision: revision + 1, PageSize: pageSize}
	for version, err := range t.history.ListVersions(ctx, SelectPrefix(""), options) {
		switch {
		case errors.Is(err, rpctypes.ErrFutureRev):
			return revision, nil
		case errors.Is(err, rpctypes.ErrCompacted):
			return shownRevision, nil // The subscription is about to become current, or to fail in the same way.
		case errors.Is(err, rpctypes.ErrPermissionDenied):
			return shownRevision, nil // A user who cannot read all keys sees a backlog only once that has ended.
		case err != nil:
			return shownRevision, err
		case version.Revision <= revision:
			if !isSameRestore(version, t.enclosingRestore) {
				return version.Revision, nil
			}
		case version.RestoredFrom == 0:
			return revision, nil
		case isSameRestore(version, t.enclosingRestore):
			return shownRevision, nil
		default:
			t.enclosingRestore = version
		}
	}
	return shownRevision, nil
}

func isSameRestore(version, restored *historypb.Version) bool {
	return restored != nil && version.RestoredFrom == restored.RestoredFrom && version.CommitUnixNanos == restored.CommitUnixNanos
}
