package archive

import (
	"context"
	"errors"
	"io/fs"
	"time"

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
// erased the purged versions, because a base copies the files of one.
func (a Archive) RequestPurge(ctx context.Context) (purgeNumber int64, _ error) {
	count, err := a.countPurges(ctx)
	if err != nil {
		return 0, err
	}
	for ; ; count++ {
		err = a.Store.CreateObject(ctx, formatNumberedKey(purgeDirectory, count+1), []byte(purgeContent))
		if !errors.Is(err, fs.ErrExist) {
			return count + 1, err
		}
	}
}

// WaitForPurge returns once the archive has no file from before the request purgeNumber.
func (a Archive) WaitForPurge(ctx context.Context, purgeNumber int64) error {
	for {
		status, err := a.GetStatus(ctx)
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
	a.purgeCount = max(a.purgeCount, count)
	return err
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
	if err == nil && count > purgeCount {
		return errPurgeRequested
	}
	return err
}

// isPurging reports whether base fulfills a purge request, and so replaces all earlier ones.
func (a *archiver) isPurging(base *Base) bool { return base.PurgeCount > a.countArchivedPurges() }
