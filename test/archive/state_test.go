package archive_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/voskar-cloud/revstore/internal/archive"
	"github.com/voskar-cloud/revstore/internal/localcluster"
)

func (f *fixture) grantLeases(count int) {
	var granters errgroup.Group
	granters.SetLimit(32)
	for range count {
		granters.Go(func() error {
			_, err := f.client.Grant(f.ctx, 3600)
			return err
		})
	}
	require.NoError(f, granters.Wait())
}

func TestPointDoesNotRepeatUnchangedLeases(t *testing.T) {
	t.Parallel()
	const leaseCount = 2000
	f := newFixture(t, localcluster.Config{MemberCount: 1}, t.TempDir())
	f.grantLeases(leaseCount)
	// A later archiver has no state of the earlier one.
	for range 2 {
		stopArchiver := f.startArchiverInProcess(f.newArchiverConfig(f.Store, time.Hour))
		f.putAndWait("first")
		for index := range 3 {
			f.grantLeases(1)
			newest := f.putAndWait(fmt.Sprint(index)).Newest
			require.Less(t, newest.Changes[0].SizeBytes, int64(leaseCount))
			f.requirePoint(newest.Sequence)
		}
		stopArchiver()
	}
	expected := f.describeLeases()
	f.verifyArchive()
	f.restoreCluster(1)
	require.Equal(t, expected, f.describeLeases())
}

func TestStateSourceOutlastsExpiry(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Config{MemberCount: 1}, t.TempDir())
	f.grantLeases(2000)
	stopLoad := f.startLoad()
	stopArchiver := f.startArchiverInProcess(f.newArchiverConfig(f.Store, 200*time.Millisecond))
	f.waitForStatus(func(status archive.Status) bool { return status.Newest.Deletion.Sequence > 1 })
	stopArchiver()
	stopLoad()
	status := f.waitForStatus(func(archive.Status) bool { return true })
	for sequence := status.Newest.OldestSequence; sequence <= status.Newest.Sequence; sequence++ {
		point, err := f.SelectPoint(f.ctx, sequence, nil)
		require.NoError(t, err)
		if point.StateSource != nil {
			require.GreaterOrEqual(t, point.StateSource.Key, fmt.Sprintf("data/00000000/%012d", point.BaseSequence))
		}
	}
	f.requireAllPoints(status)
}
