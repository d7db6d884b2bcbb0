package archive_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/archive"
	"github.com/voskar-cloud/revstore/internal/localcluster"
)

// startArchiverInProcess returns a function that shuts the archiver down.
func (f *fixture) startArchiverInProcess(config archive.Config) (stopArchiver func()) {
	ctx, cancel := context.WithCancel(f.ctx)
	var archiver sync.WaitGroup
	archiver.Go(func() { _ = archive.Run(ctx, config) })
	stopArchiver = func() {
		cancel()
		archiver.Wait()
	}
	f.Cleanup(stopArchiver)
	return stopArchiver
}

func TestOtherArchiverRestoresNoPurgedFile(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Config{MemberCount: 1}, t.TempDir())
	stopActive := f.startArchiverInProcess(f.newArchiverConfig(f.Store, time.Hour))
	f.putAndWait("first")
	stopActive()
	// This archiver writes one point, and keeps its events in memory.
	f.putValues("/secret", "leaked", "/secret", "rotated")
	idleConfig := f.newArchiverConfig(f.Store, time.Hour)
	idleConfig.Interval = time.Hour
	lastSequence := f.waitForStatus(func(archive.Status) bool { return true }).Newest.Sequence
	stopIdle := f.startArchiverInProcess(idleConfig)
	f.waitForStatus(func(status archive.Status) bool { return status.Newest.Sequence > lastSequence })

	stopActive = f.startArchiverInProcess(f.newArchiverConfig(f.Store, time.Hour))
	stopLoad := f.startLoad() // An idle cluster delays each point, and so the archiver's check for purge requests.
	f.runRevctl(0, "purge", "--all", "--yes", "--archive", f.location)
	stopLoad()
	stopActive()
	expectedKeys := listKeys(t, f.Store, "data", "")
	stopIdle()
	require.Equal(t, expectedKeys, listKeys(t, f.Store, "data", ""))

	// The upload of a stalled archiver can arrive after any deletion.
	f.startArchiverInProcess(f.newArchiverConfig(f.Store, time.Hour))
	for index := range 2 {
		lateKey := fmt.Sprintf("data/00000000/%012d-LATE%d", lastSequence, index)
		require.NoError(t, f.Store.CreateObject(f.ctx, lateKey, []byte("leaked")))
		for err := error(nil); err == nil; _, err = os.Stat(filepath.Join(f.location, lateKey)) {
			f.putAndWait("later")
		}
	}
	f.verifyArchive()
}

func TestPurgeOfArchiveAcceptsStateBeforeWindow(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Config{MemberCount: 1}, t.TempDir())
	f.startArchiverInProcess(f.newArchiverConfig(f.Store, time.Hour))
	f.putAndWait("first")
	leakRevision := fmt.Sprint(f.putAndWait("leaked").Newest.Revision)
	leakTime := formatNow()
	windowStart := f.putAndWait("rotated").Newest.Revision
	f.putAndWait("later")
	f.purgeWindow(windowStart)
	require.Contains(t, f.runWithArchive("get", "/marker", "--revision", leakRevision), "leaked")

	f.startLoad()
	f.requireRevctlError("outside the history window", "purge", "--at", leakTime, "--yes")
	for _, flag := range []string{"--at=" + leakTime, "--revision=" + leakRevision} {
		stdout, _ := f.runRevctl(0, "purge", flag, "--yes", "--archive", f.location)
		require.Contains(t, stdout, fmt.Sprintf("The oldest readable revision is %d.", windowStart))
	}
	f.requireRevctlError("outside the history window", f.withArchive("get", "/marker", "--revision", leakRevision)...)
}

func TestRestoredClusterDoesNotFulfillPendingPurge(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Config{MemberCount: 1}, t.TempDir())
	stopArchiver := f.startArchiverInProcess(f.newArchiverConfig(f.Store, time.Hour))
	leaked := f.putAndWait("leaked").Newest
	rotatedRevision := f.putAndWait("rotated").Newest.Revision
	stopArchiver()
	f.purgeWindow(rotatedRevision)
	purgeNumber, err := f.RequestPurge(f.ctx, rotatedRevision)
	require.NoError(t, err)

	_, stderr := f.runRevctl(0, f.withArchive("snapshot", "restore", "--data-dir", t.TempDir())...)
	require.Contains(t, stderr, "A purge of the archive is pending")
	f.restoreCluster(1)
	config := f.newArchiverConfig(f.Store, time.Hour)
	config.ReplacedClusterID = leaked.ClusterID
	f.startArchiverInProcess(config)
	f.startLoad()
	status := f.waitForStatus(func(status archive.Status) bool { return status.Newest.Sequence > leaked.Sequence+40 })
	require.Zero(t, status.Bases[len(status.Bases)-1].Base.PurgeCount)
	require.ErrorContains(t, f.WaitForPurge(f.ctx, purgeNumber, leaked.ClusterID), "repeat the purge")

	f.runRevctl(0, "purge", "--all", "--yes", "--archive", f.location)
	f.requireRevctlError("outside the history window", f.withArchive("get", "/marker", "--revision", fmt.Sprint(leaked.Revision))...)
}
