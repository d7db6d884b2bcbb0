package archive

import (
	"context"
	"errors"
	"iter"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// deletionBatchCount is the number of keys that are listed before they are deleted.
	deletionBatchCount = 1000
	// Expired files stay for once to twice maxDeletionDelay, or the retention if that is shorter.
	maxDeletionDelay = 6 * time.Hour
	// cleanupTimeout bounds deleteFiles.
	cleanupTimeout = 15 * time.Second
)

// advanceDeletion returns the Deletion of the point at now, which follows one with previous.
func (a *archiver) advanceDeletion(previous Deletion, now time.Time) Deletion {
	if now.Sub(previous.NextTime) < min(maxDeletionDelay, a.Retention) {
		return previous
	}
	return Deletion{previous.NextSequence, a.status.Bases[0].Base.FirstSequence, now}
}

// findOldestSequence returns the newest base from which every point of the retention period can be restored. It takes
// the earlier of two clocks, so one that is ahead expires nothing.
func (a *archiver) findOldestSequence(clusterTime time.Time) int64 {
	oldest := a.status.Bases[0]
	for _, base := range a.status.Bases {
		if min(clusterTime.Sub(base.Time), time.Since(base.Time)) >= a.Retention {
			oldest = base
		}
	}
	return oldest.Sequence
}

// runDeletions deletes what a manifest has declared deletable, including the files that killed archivers have left there.
// It repeats that after each checkIntervalCount intervals, because the upload of a stalled archiver can arrive later.
func (a *archiver) runDeletions(ctx context.Context) {
	var deletionTime time.Time
	for deletedLimit := int64(1); ; {
		var limit int64
		select {
		case limit = <-a.deletionLimits:
		case <-ctx.Done():
			return
		}
		if limit <= 1 || limit <= deletedLimit && time.Since(deletionTime) < checkIntervalCount*a.Interval {
			continue
		}
		err := errors.Join(
			a.deleteBelow(ctx, limit, indexDirectory, "", parseIndexKey),
			a.deleteBelow(ctx, limit, dataDirectory, "", parseDataKey),
			a.deleteBelow(ctx, limit, manifestDirectory, formatManifestKey(limit), parseManifestKey))
		if err == nil {
			deletedLimit, deletionTime = limit, time.Now()
		} else {
			a.recordFailure(ctx, "cannot delete expired files", err)
			_ = sleep(ctx, baseRetryIntervalCount*a.Interval)
		}
	}
}

// deleteBelow deletes the keys of directory after afterKey, up to the first whose sequence is not below limit.
func (a *archiver) deleteBelow(
	ctx context.Context, limit int64, directory, afterKey string, parseKey func(string) (int64, bool),
) error {
	for {
		keys, err := listExpiredKeys(a.Store.ListKeys(ctx, directory, afterKey), limit, parseKey)
		if err != nil || len(keys) == 0 {
			return err
		}
		if err := a.deleteObjects(ctx, keys); err != nil {
			return err
		}
		afterKey = keys[len(keys)-1]
	}
}

func listExpiredKeys(
	listed iter.Seq2[string, error],
	limit int64,
	parseKey func(string) (int64, bool),
) (keys []string, _ error) {
	for key, err := range listed {
		sequence, isValid := parseKey(key)
		if err != nil || isValid && sequence >= limit || len(keys) == deletionBatchCount {
			return keys, err
		}
		if isValid {
			keys = append(keys, key)
		}
	}
	return keys, nil
}

func (a *archiver) deleteObjects(ctx context.Context, keys []string) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(fileConcurrency)
	for _, key := range keys {
		group.Go(func() error {
			return a.Store.DeleteObject(ctx, key)
		})
	}
	return group.Wait()
}

// deleteFiles tries to delete files that no manifest lists, also after ctx has ended. Those that remain expire.
func (a *archiver) deleteFiles(ctx context.Context, files []File) {
	var keys []string
	for _, file := range files {
		if file.Key != "" {
			keys = append(keys, file.Key)
		}
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	_ = a.deleteObjects(ctx, keys)
}
