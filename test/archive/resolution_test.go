package archive_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/archive"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/seed"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

var printedTimePattern = regexp.MustCompile(`\d{4}-\d\d-\d\d \d\d:\d\d:\d\d\.\d{3} [-+]\d\d:\d\d`)

// archiveAfterGap stops the archiver during two writes, which then leave the window.
func (f *fixture) archiveAfterGap(killArchiver func()) (killNextArchiver func()) {
	killArchiver()
	f.putValues("/missed", "1", "/missed", "2")
	f.purgeWindow(0)
	killNextArchiver = f.startArchiver()
	f.putAndWait("after the gap")
	return killNextArchiver
}

func TestEveryPrintedTimeIsAccepted(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Config{MemberCount: 1}, t.TempDir())
	f.putValues("/marker", "before the archive")
	killArchiver := f.startArchiver()
	f.waitForStatus(func(archive.Status) bool { return true })
	f.putAndWait("before the gap")
	f.archiveAfterGap(killArchiver)()
	status, _ := f.runRevctl(0, "archive", "status", f.location)
	rows, notes := f.runRevctl(0, f.withArchive("history", "/", "--prefix")...)
	for _, printedTime := range printedTimePattern.FindAllString(status+rows+notes, -1) {
		f.runWithArchive("get", "/marker", "--at", printedTime)
		f.runWithArchive("history", "/marker", "--since", printedTime, "--until", printedTime)
		f.runWithArchive("snapshot", "restore", "--at", printedTime, "--data-dir", t.TempDir())
	}
}

func TestSinceIncludesRowOfPrintedTime(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Config{MemberCount: 1}, t.TempDir())
	f.putValues("/app/a", "a", "/app/b", "b")
	f.deleteKey("/app/a")
	f.deleteKey("/app/b")
	rows, _ := f.runRevctl(0, "history", "/app/a")
	f.runRevctl(0, "undelete", "/app/", "--prefix", "--since", printedTimePattern.FindString(rows), "--yes")
	require.Equal(t, []string{"a", "b"}, f.listValues("/app/"))
}

func TestUndeleteFromBeforeGapIgnoresNoLaterVersion(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Config{MemberCount: 1}, t.TempDir())
	f.putValues("/app/password", "retired", "/app/old", "old")
	killArchiver := f.startArchiver()
	f.waitForStatus(func(archive.Status) bool { return true })
	f.deleteKey("/app/old")
	f.putAndWait("first")
	killArchiver = f.archiveAfterGap(killArchiver)
	f.putValues("/app/password", "current", "/app/order", "paid")
	f.deleteKey("/app/password")
	f.putAndWait("second")
	f.archiveAfterGap(killArchiver)
	f.deleteKey("/app/order")
	f.purgeWindow(f.putAndWait("third").Newest.Revision)

	undelete := f.withArchive("undelete", "/app/", "--prefix", "--yes")
	for _, key := range []string{"/app/order", "/app/password"} {
		_, stderr := f.runRevctl(1, append(undelete, "--since=30d")...)
		require.Contains(t, stderr, fmt.Sprintf("%q has a version after a gap", key))
		f.runRevctl(0, append(undelete, "--since", proposalPattern.FindStringSubmatch(stderr)[1])...)
	}
	f.runRevctl(0, append(undelete, "--since=30d")...)
	require.Equal(t, []string{"old", "paid", "current"}, f.listValues("/app/"))
}

func TestRestoredClusterReachesSkippedWrites(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Config{MemberCount: 1}, t.TempDir())
	killArchiver := f.startArchiver()
	const podKey = "/registry/pods/shop/web"
	f.putValues("/app/config", "good", podKey, `{"apiVersion": "v1", "kind": "Pod", "metadata": {"name": "web", "namespace": "shop", "uid": "1",
		"ownerReferences": [{"apiVersion": "apps/v1", "kind": "ReplicaSet", "name": "web", "uid": "2", "controller": true}]}}`)
	restored := f.putAndWait("first").Newest
	f.deleteKey("/app/config")
	f.deleteKey(podKey)
	f.putValues("/app/order", "paid")
	orderTime := formatNow()
	lastRevision := f.putAndWait("second").Newest.Revision
	killArchiver()
	f.restoreCluster(1, "--point", fmt.Sprint(restored.Sequence))
	f.runWithArchive("restore", "/marker", "--revision", fmt.Sprint(lastRevision), "--yes")
	require.Equal(t, "second", f.getMarker())

	restore := f.withArchive("restore", "--at", orderTime, "--yes")
	f.requireRevctlError("has kept it since its restore", append(restore, "/app/", "--prefix")...)
	_, stderr := f.runRevctl(0, append(restore, "/app/", "--prefix", "--exclude", "/app/config")...)
	require.Contains(t, stderr, "which the cluster lacks")
	f.runRevctl(0, append(restore, "/registry/pods/", "--prefix")...)
	require.Equal(t, []string{"good", "paid"}, f.listValues("/app/"))
}

// startRollback copies the data of the sole member, and returns a function that returns it to that copy.
func (f *fixture) startRollback() (rollBack func()) {
	member, copyDirectory := f.cluster.GetMembers()[0], f.TempDir()
	restartAfterCopy := func(source, target string) {
		require.NoError(f, member.Stop())
		require.NoError(f, os.RemoveAll(target))
		require.NoError(f, os.Mkdir(target, 0o700))
		processtest.CopyDirectory(f.T, source, target)
		require.NoError(f, member.Start())
		require.NoError(f, member.WaitUntilReady(f.ctx))
		f.useCluster(f.cluster)
	}
	restartAfterCopy(member.DataDirectory, copyDirectory)
	return func() { restartAfterCopy(copyDirectory, member.DataDirectory) }
}

func TestRollbackBelowWindowIsNeitherContinuedNorRewound(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Config{MemberCount: 1, ExtraFlags: []string{"--history-retention=0"}}, t.TempDir())
	f.putValues("/shared", "")
	rollBack, killArchiver := f.startRollback(), f.startArchiver()
	f.waitForStatus(func(archive.Status) bool { return true })
	f.putValues("/app/key", "rolled back")
	archivedTime := formatNow()
	archivedRevision := f.putAndWait("rolled back").Newest.Revision
	killArchiver()
	rollBack()
	f.putValues("/app/key", "live", "/other", "", "/other", "")
	restore := f.withArchive("restore", "/app/", "--prefix", "--at", archivedTime, "--yes")
	f.requireRevctlError("assigned again", restore...)

	// The successor of the archived revision is now the oldest one, and its event is readable.
	_, err := f.client.Compact(f.ctx, archivedRevision+1)
	require.NoError(t, err)
	f.requireRevctlError(`has assigned revision 3 of key "/app/key" again`, restore...)
	f.startArchiver()
	status := f.putAndWait("later")
	require.Len(t, status.Bases, 2)
	f.restoreCluster(1)
	require.Equal(t, []string{"live"}, f.listValues("/app/"))
}

// Founders compare the checksum, and the leases of two points can differ at one revision.
func TestSeedsOfTwoPointsDiffer(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Config{MemberCount: 1}, t.TempDir())
	killArchiver := f.startArchiver()
	first := f.putAndWait("first").Newest
	_, err := f.client.Grant(f.ctx, 3600)
	require.NoError(t, err)
	second := f.waitForStatus(func(status archive.Status) bool { return status.Newest.Time.After(first.Time) }).Newest
	killArchiver()
	checksums := map[string]bool{}
	for _, at := range []time.Time{first.Time, second.Time} {
		point, err := f.SelectPoint(f.ctx, second.Sequence, &at)
		require.NoError(t, err)
		require.NoError(t, seed.ReadBackup(f.ctx, point, t.TempDir(), func(content seed.Content) error {
			checksums[string(content.Checksum)] = true
			return nil
		}))
	}
	require.Len(t, checksums, 2)
}

func TestClusterRestoredToEarlierPointAcceptsLaterBackup(t *testing.T) {
	t.Parallel()
	f, path := newFixture(t, localcluster.Config{MemberCount: 1}, t.TempDir()), filepath.Join(t.TempDir(), "backup")
	killArchiver := f.startArchiver()
	restored := f.putAndWait("restored").Newest
	killArchiver()
	f.putValues("/marker", "skipped")
	f.runRevctl(0, "snapshot", "save", path)
	f.restoreCluster(1, "--point", fmt.Sprint(restored.Sequence))
	f.runRevctl(0, "restore", "/marker", "--from-backup", path, "--yes")
	require.Equal(t, "skipped", f.getMarker())
}

func TestTypeThatWasDeletedBeforeGapResolves(t *testing.T) {
	t.Parallel()
	const definitionKey, objectKey = "/registry/apiextensions.k8s.io/customresourcedefinitions/widgets.example.com", "/registry/example.com/widgets/shop/first"
	f := newFixture(t, localcluster.Config{MemberCount: 1}, t.TempDir())
	f.putValues(definitionKey, `{"apiVersion": "apiextensions.k8s.io/v1", "kind": "CustomResourceDefinition",
		"metadata": {"name": "widgets.example.com", "uid": "1"}, "spec": {"group": "example.com", "scope": "Namespaced",
		"names": {"plural": "widgets", "singular": "widget", "kind": "Widget"}, "versions": [{"name": "v1", "served": true, "storage": true}]}}`,
		objectKey, `{"apiVersion": "example.com/v1", "kind": "Widget", "metadata": {"name": "first", "namespace": "shop", "uid": "2"}}`)
	f.putValues("/registry/namespaces/shop", `{"apiVersion": "v1", "kind": "Namespace", "metadata": {"name": "shop", "uid": "3"}}`)
	killArchiver := f.startArchiver()
	f.putAndWait("first")
	earlierTime := formatNow()
	f.deleteKey(objectKey)
	f.deleteKey(definitionKey)
	f.putAndWait("second")
	f.archiveAfterGap(killArchiver)
	require.Contains(t, f.runWithArchive("get", "widget/first", "-n", "shop", "--at", earlierTime), "kind: Widget")
	f.runWithArchive("changes", "widgets", "-n", "shop", "--since", earlierTime, "--until", earlierTime)
	require.Contains(t, f.runWithArchive("undelete", "crd/widgets.example.com", "--since", earlierTime, "--dry-run"), "widgets.example.com/first")
}

// The first restore rewinds exactly one key, whose write could take the revision just below the jump.
func TestTimeBeforeFirstOfTwoRestoresIsUnknown(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Config{MemberCount: 1}, t.TempDir())
	f.putValues("/marker", "first")
	firstTime := formatNow()
	f.putValues("/marker", "second")
	killArchiver := f.startArchiver()
	archivedID := f.waitForStatus(func(archive.Status) bool { return true }).Newest.ClusterID
	killArchiver()
	f.putValues("/marker", "lost")
	lostTime := formatNow()
	f.restoreCluster(1, "--at", firstTime)
	killArchiver = f.startArchiver("--replaces-cluster", fmt.Sprintf("%x", archivedID))
	f.putAndWait("third")
	killArchiver()
	f.restoreCluster(1)
	f.requireRevctlError("restore or recovery is unknown", "get", "/marker", "--at", lostTime)
}

func TestRewindInBranchKeepsWhatTheClusterDidNotDelete(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Config{MemberCount: 1}, t.TempDir())
	f.putValues("/app/kept", "first")
	restoredTime := formatNow()
	f.putValues("/app/revoked", "revoked")
	killArchiver := f.startArchiver()
	deleteRevision := f.putAndWait("first").Newest.Revision + 1
	f.deleteKey("/app/kept")
	f.deleteKey("/app/revoked")
	sinceTime := formatNow()
	f.putAndWait("second")
	killArchiver()
	f.restoreCluster(1, "--at", restoredTime)
	f.putValues("/app/kept", "updated")

	f.requireRevctlError("has kept it since its restore", f.withArchive("revert", fmt.Sprint(deleteRevision), "/app/kept", "--yes")...)
	f.runWithArchive("undelete", "/app/", "--prefix", "--since", sinceTime, "--yes")
	require.Equal(t, []string{"updated"}, f.listValues("/app/"))
}

func TestTimeInGapIsRefusedAfterRollback(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Config{MemberCount: 1}, t.TempDir())
	f.putValues("/key", "first")
	sharedTime := formatNow()
	killArchiver := f.startArchiver()
	f.putAndWait("first")
	killArchiver()
	rollBack := f.startRollback()
	f.putValues("/key", "in the gap")
	gapTime := formatNow()
	f.archiveAfterGap(killArchiver)()
	rollBack()
	for range 2 {
		f.requireRevctlError("was rolled back", f.withArchive("restore", "/key", "--at", gapTime, "--yes")...)
		require.Contains(t, f.runWithArchive("get", "/key", "--at", sharedTime), "first")
		f.putValues("/key", "live")
	}
	require.Contains(t, f.runWithArchive("get", "/key", "--at", formatNow()), "live")
}
