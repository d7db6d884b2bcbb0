package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/objectstore"
)

// purgePollInterval separates the checks of WaitForPurge.
const purgePollInterval = 200 * time.Millisecond

// countPurges returns the number of the last purge request, or zero.
func (a Archive) countPurges(ctx context.Context) (count int64, _ error) {
	for key, err := range a.Store.ListKeys(ctx, purgeDirectory, "") {
		if err != nil {
			return 0, err
		}
		if number, isValid := parseNumberedKey(purgeDirectory, key); isValid {
			count = number
		}
	}
	return count, nil
}

// RequestPurge asks the archiver for a new base, and to delete everything before it. The members must already have
// erased the purged versions, because a base copies the files of one. Only a cluster that has been purged up to revision
// fulfills the request. A revision other than zero requires clusterversion.PurgeRequestRevision.
func (a Archive) RequestPurge(ctx context.Context, revision int64) (purgeNumber int64, _ error) {
	content := []byte(purgeContent)
	if revision != 0 {
		content = fmt.Appendf(content, purgeRevisionFormat, revision)
	}
	count, err := a.countPurges(ctx)
	if err != nil {
		return 0, err
	}
	for ; ; count++ {
		err = objectstore.CreateObjectForOwner(ctx, a.Store, formatNumberedKey(purgeDirectory, count+1), content, manifestDirectory)
		if !errors.Is(err, fs.ErrExist) {
			return count + 1, err
		}
	}
}

// WaitForPurge returns once the archive has no file from before the request purgeNumber, which is of clusterID.
func (a Archive) WaitForPurge(ctx context.Context, purgeNumber int64, clusterID uint64) error {
	for {
		status, err := a.GetStatus(ctx)
		if err == nil && status.Newest.ClusterID != clusterID {
			return fmt.Errorf("cluster %x has replaced the purged one, and can have the purged versions; repeat the purge there",
				status.Newest.ClusterID)
		}
		if err == nil && status.Bases[0].Base.PurgeCount >= purgeNumber {
			var keys []string
			keys, err = listExpiredKeys(a.Store.ListKeys(ctx, dataDirectory, ""),
				status.Bases[0].Base.FirstSequence, parseDataKey)
			if err == nil && len(keys) == 0 {
				return a.deletePartialFiles(ctx)
			}
		}
		// The purge can delete a manifest while the status is read.
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := sleep(ctx, purgePollInterval); err != nil {
			return err
		}
	}
}

// deletePartialFiles deletes what killed archivers were writing. A running one repeats its upload.
func (a Archive) deletePartialFiles(ctx context.Context) error {
	for key, err := range a.Store.ListKeys(ctx, dataDirectory, "") {
		if err == nil && objectstore.IsPartialKey(key) {
			err = a.Store.DeleteObject(ctx, key)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkPurges makes a base due if a purge was requested since the last one began.
func (a *archiver) checkPurges(ctx context.Context) error {
	count, err := a.reader.countPurges(ctx)
	if err != nil || count <= a.purgeCount {
		return err
	}
	content, err := a.Store.ReadObject(ctx, formatNumberedKey(purgeDirectory, count))
	if err != nil {
		return err
	}
	a.purgeCount, a.purgeRevision = count, 0
	_, _ = fmt.Sscanf(string(content), purgeContent+purgeRevisionFormat, &a.purgeRevision) // It is optional.
	return nil
}

// countAppliedPurges returns the passedPurgeCount after a point with state. A cluster that was restored to a time before
// a purge has the purged versions again, so its base would not erase them.
func (a *archiver) countAppliedPurges(state []byte) int64 {
	if a.purgeCount <= a.countPassedPurges() || a.purgeRevision == 0 {
		return a.purgeCount
	}
	if description, err := mvcc.DescribeState(state); err == nil && description.PurgeRevision >= kv.Revision(a.purgeRevision) {
		return a.purgeCount
	}
	if a.deferredPurgeCount.Swap(a.purgeCount) != a.purgeCount {
		a.Logger.Warn(`the archive is not purged, because this cluster lacks the requested purge; repeat "revctl purge --archive"`,
			"revision", a.purgeRevision)
	}
	return a.passedPurgeCount
}

// HasPendingPurge reports whether a purge was requested after the base of the point.
func (p *Point) HasPendingPurge(ctx context.Context) (bool, error) {
	count, err := p.archive.countPurges(ctx)
	return count > p.base.PurgeCount, err
}

// countArchivedPurges returns the PurgeCount of the last base, or zero.
func (a *archiver) countArchivedPurges() int64 {
	if len(a.status.Bases) == 0 {
		return 0
	}
	return a.status.Bases[len(a.status.Bases)-1].Base.PurgeCount
}

// countPassedPurges returns the number of purges that precede every event after the last point.
func (a *archiver) countPassedPurges() int64 { return max(a.passedPurgeCount, a.countArchivedPurges()) }

// checkNoLaterPurge fails with errPurgeRequested if there are more than purgeCount requests. It asks the store, because
// another archiver can have fulfilled one that this archiver has not seen.
func (a *archiver) checkNoLaterPurge(ctx context.Context, purgeCount int64) error {
	count, err := a.reader.countPurges(ctx)
	if err == nil && count > max(purgeCount, a.deferredPurgeCount.Load()) {
		return errPurgeRequested
	}
	return err
}

// isPurging reports whether base fulfills a purge request, and so replaces all earlier ones.
func (a *archiver) isPurging(base *Base) bool { return base.PurgeCount > a.countArchivedPurges() }
