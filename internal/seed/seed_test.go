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
