package seed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/backup"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/storage/memory"
	"github.com/voskar-cloud/revstore/internal/watch"
)

var backupTime = time.Unix(1_800_000_000, 0)

// newClockAt returns the clock of a backup at cluster version 1.
func newClockAt(t *testing.T, backupRevision kv.Revision) revisionClock {
	store, err := mvcc.Open(memory.New(), nil, nil)
	require.NoError(t, err)
	require.NoError(t, store.JumpRevision(backupRevision))
	return newRevisionClock(backup.Manifest{CreateTime: backupTime}, store)
}

func TestRepeatedRestoreReusesNoRevision(t *testing.T) {
	const writesPerMinute = 100_000 * 60
	for _, backupRevision := range []int64{5000, backupTime.UnixMicro(), backupTime.Add(24 * time.Hour).UnixMicro(), 1 << 52} {
		clock := newClockAt(t, kv.Revision(backupRevision))
		for previous, age := clock.backupRevision, time.Minute; age <= 48*time.Hour; age += time.Minute {
			revision, err := clock.chooseRevision(0, backupTime.Add(age))
			require.NoError(t, err)
			require.Greater(t, revision, previous+writesPerMinute, "age %s", age)
			require.Less(t, revision, maxRestoreRevision)
			previous, err = clock.chooseRevision(revision, time.Unix(0, 0))
			require.NoError(t, err)
			require.Equal(t, revision, previous, "another member's clock changed the revision")
		}
	}
}

func TestClockBehindBackupIsRefusedUnlessItsRevisionIsFarAhead(t *testing.T) {
	now := backupTime.Add(-time.Minute)
	revision, err := newClockAt(t, 5000).chooseRevision(0, now)
	require.NoError(t, err)
	require.EqualValues(t, now.UnixMicro(), revision)
	for _, backupRevision := range []int64{now.UnixMicro() - minRevisionJump + 1, backupTime.UnixMicro(), 1 << 52} {
		_, err = newClockAt(t, kv.Revision(backupRevision)).chooseRevision(0, now)
		require.ErrorContains(t, err, "correct the clock")
	}
}

func TestImportAheadOfClockRequiresRevision(t *testing.T) {
	clockRevision := kv.Revision(backupTime.UnixMicro())
	revision, err := chooseImportRevision(clockRevision-1, 0, backupTime)
	require.NoError(t, err)
	require.Equal(t, clockRevision, revision)
	_, err = chooseImportRevision(clockRevision, 0, backupTime)
	require.ErrorContains(t, err, "pass a --revision")
	_, err = chooseImportRevision(clockRevision, clockRevision, backupTime)
	require.ErrorContains(t, err, "expected more than")
	revision, err = chooseImportRevision(clockRevision, clockRevision+minRevisionJump, backupTime)
	require.NoError(t, err)
	require.Equal(t, clockRevision+minRevisionJump, revision)
}

func TestSlowClockOfSavingMemberAddsNoOffset(t *testing.T) {
	store, err := mvcc.Open(memory.New(), nil, nil)
	require.NoError(t, err)
	require.NoError(t, store.JumpRevision(kv.Revision(backupTime.UnixMicro())))
	_, err = store.Apply([]mvcc.Batch{{UnixNanos: backupTime.UnixNano(), Commands: [][]byte{mvcc.EncodeClusterVersion(clusterversion.V3)}}})
	require.NoError(t, err)
	clock, now := newRevisionClock(backup.Manifest{CreateTime: backupTime.Add(-24 * time.Hour)}, store), backupTime.Add(time.Minute)
	revision, err := clock.chooseRevision(0, now)
	require.NoError(t, err)
	require.EqualValues(t, now.UnixMicro(), revision)
	_, err = clock.chooseRevision(0, backupTime.Add(-time.Minute))
	require.ErrorContains(t, err, "correct the clock")
}

// A backup cannot record a revision that an operator chooses after it was saved.
func TestRestoreEndsWatchesOfLaterRevisionAheadOfClock(t *testing.T) {
	clock := newClockAt(t, 5000)
	requested, err := clock.chooseRevision(kv.Revision(backupTime.Add(24*time.Hour).UnixMicro()), backupTime.Add(time.Minute))
	require.NoError(t, err)
	revision, err := clock.chooseRevision(0, backupTime.Add(time.Hour))
	require.NoError(t, err)
	require.True(t, watch.IsFromReplacedCluster(requested, revision))
}

// Below cluster version 3, a backup from a member with a slow clock equals one of a cluster whose revision is ahead of the clock.
func TestRestoreEndsWatchesOfClusterWithOffsetOfSlowClock(t *testing.T) {
	// The backup is saved one day after backupTime, which the saving member's clock shows.
	saveTime := backupTime.Add(24 * time.Hour)
	firstRevision, err := newClockAt(t, kv.Revision(saveTime.UnixMicro())).chooseRevision(0, saveTime.Add(time.Minute))
	require.NoError(t, err)
	secondRevision, err := newClockAt(t, 5000).chooseRevision(0, saveTime.Add(time.Hour))
	require.NoError(t, err)
	require.True(t, watch.IsFromReplacedCluster(firstRevision, secondRevision))
}
