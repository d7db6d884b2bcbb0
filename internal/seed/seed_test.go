package seed_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/seed"
)

func TestRestoreRevisionExceedsThoseOfAnEarlierRestore(t *testing.T) {
	const backupRevision, writesPerHour = 5000, 100_000 * 3600
	now := time.Unix(1_800_000_000, 0)
	first := seed.ChooseRestoreRevision(backupRevision, now)
	require.Less(t, first, seed.MaxRestoreRevision)
	require.Greater(t, seed.ChooseRestoreRevision(backupRevision, now.Add(time.Hour)), first+writesPerHour)
	require.Greater(t, seed.ChooseRestoreRevision(first, time.Unix(0, 0)), first+kv.Revision(writesPerHour), "clock is far behind")
}

func TestRepeatedRestoreOfRecentlyRestoredClusterReusesNoRevision(t *testing.T) {
	const writesPerMinute = 100_000 * 60
	now := time.Unix(1_800_000_000, 0)
	backupRevision := seed.ChooseRestoreRevision(5000, now)
	for previous, age := backupRevision, time.Minute; age <= time.Hour; age += time.Minute {
		revision := seed.ChooseRestoreRevision(backupRevision, now.Add(age))
		require.Greater(t, revision, previous+writesPerMinute, "age %s", age)
		previous = revision
	}
}
