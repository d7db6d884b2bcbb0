package archive_test

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/archive"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/internal/objectstore/storetest"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

func testLossOfAllMembers(t *testing.T, location string) {
	f := newFixture(t, localcluster.Config{MemberCount: 3}, location)
	stopLoad, killArchiver := f.startLoad(), f.startArchiver()
	f.putAndWait("first")
	lease, err := f.client.Grant(f.ctx, 3000)
	require.NoError(t, err)
	f.waitForStatus(func(status archive.Status) bool { return status.Newest.Sequence >= 10 })
	archived := f.putAndWait("second").Newest
	f.requirePoint(archived.Sequence)
	expected, err := f.client.Get(f.ctx, "", clientv3.WithPrefix(), clientv3.WithRev(archived.Revision))
	require.NoError(t, err)
	for _, member := range f.cluster.GetMembers() {
		require.NoError(t, member.Wipe())
	}
	stopLoad()
	killArchiver()

	f.verifyArchive()
	require.Contains(t, f.runWithArchive("get", "/marker"), "second")
	require.Contains(t, f.runWithArchive("history", "/marker"), "create")
	require.GreaterOrEqual(t, f.restoreCluster(3), archived.Revision)
	f.runWithArchive("diff", "/marker", "--from", fmt.Sprint(archived.Revision)) // The new cluster continues it.
	actual, err := f.client.Get(f.ctx, "", clientv3.WithPrefix(), clientv3.WithRev(archived.Revision))
	require.NoError(t, err)
	require.EqualExportedValues(t, expected.Kvs, actual.Kvs)
	_, err = f.client.KeepAliveOnce(f.ctx, lease.ID)
	require.NoError(t, err)
	resumed := <-f.client.Watch(f.ctx, "/marker", clientv3.WithRev(expected.Header.Revision+1))
	require.ErrorIs(t, resumed.Err(), rpctypes.ErrCompacted)
}

func TestLargeRevisionsAndBasesSpanFiles(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Config{}, t.TempDir())
	putLargeValues := func(prefix string, count int) {
		value := make([]byte, 1<<20)
		for index := range count {
			_, _ = rand.Read(value) // It never fails.
			_, err := f.client.Put(f.ctx, fmt.Sprint(prefix, index), string(value))
			require.NoError(t, err)
		}
	}
	putLargeValues("/base/", 18)
	killArchiver := f.startArchiver()
	require.Greater(t, len(f.putAndWait("first").Bases[0].Base.Parts), 1)
	killArchiver()

	putLargeValues("/change/", 16)
	// The deletion of these keys exceeds a page and a file, and a table ends inside it.
	for index := range 20 {
		puts := make([]clientv3.Op, 100)
		for offset := range puts {
			puts[offset] = clientv3.OpPut(fmt.Sprint("/deleted/", strings.Repeat("k", 2500), index, "/", offset), "")
		}
		_, err := f.client.Txn(f.ctx).Then(puts...).Commit()
		require.NoError(t, err)
	}
	_, err := f.client.Delete(f.ctx, "/deleted/", clientv3.WithPrefix())
	require.NoError(t, err)
	f.startArchiver()
	status := f.putAndWait("second")
	require.Len(t, status.Bases, 1)
	f.requirePoint(status.Newest.Sequence)

	require.Eventually(t, func() bool {
		return len(listKeys(t, f.Store, "index", "")) > 0
	}, clustertest.Timeout, pollInterval)
	options := client.ListOptions{MinRevision: status.Bases[0].Revision + 1, PageSize: 700, WithPrevious: true}
	expected, err := listVersions(f.ctx, f.client, client.SelectPrefix(""), options)
	require.NoError(t, err)
	actual, err := listVersions(f.ctx, f.openSource(nil), client.SelectPrefix(""), options)
	require.NoError(t, err)
	require.True(t, isEqualAnswer(expected, actual))
}

func formatNow() string {
	time.Sleep(2 * time.Millisecond)
	defer time.Sleep(2 * time.Millisecond)
	return time.Now().Format(time.RFC3339Nano)
}

func TestTimeOutsideWindowIsRestoredUnlessItIsInGap(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Config{}, t.TempDir())
	killArchiver := f.startArchiver()
	f.putAndWait("first")
	firstTime := formatNow()
	f.putAndWait("second")
	killArchiver()
	_, err := f.client.Put(f.ctx, "/marker", "missed")
	require.NoError(t, err)
	gapTime := formatNow()
	_, err = f.client.Put(f.ctx, "/marker", "third")
	require.NoError(t, err)
	_, stderr := f.runRevctl(0, "purge", "--all", "--yes", "--wait=0")
	require.Contains(t, stderr, "does not reach backups or an archive")
	f.requireRevctlError("(--archive URL)", "get", "/marker", "--at", firstTime)

	killArchiver = f.startArchiver()
	status := f.putAndWait("fourth")
	killArchiver()
	require.Len(t, status.Bases, 2)
	require.NotZero(t, status.Bases[1].Base.GapStartTime)
	stdout, _ := f.runRevctl(0, "archive", "status", f.location)
	require.Contains(t, stdout, "GAP SINCE")
	f.verifyArchive()
	f.requirePoint(status.Newest.Sequence)

	restore := []string{
		"snapshot",
		"restore",
		"--archive",
		f.location,
		"--identity",
		f.identityPath,
		"--data-dir",
		t.TempDir(),
	}
	f.requireRevctlError("The archive has a gap from", append(restore, "--at", gapTime)...)
	f.requireRevctlError(
		"ends before that time",
		append(restore, "--at", time.Now().Add(time.Second).Format(time.RFC3339Nano))...)
	f.restoreCluster(2, "--at", firstTime)
	require.Equal(t, "first", f.getMarker())
}

func TestRestoredClusterContinuesArchiveOnlyOnRequest(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Config{}, t.TempDir())
	killArchiver := f.startArchiver()
	f.putAndWait("first")
	firstTime := formatNow()
	original, originalID := f.cluster, fmt.Sprintf("%x", f.putAndWait("second").Newest.ClusterID)
	killArchiver()
	f.restoreCluster(1)
	run := []string{"archive", "run", "--to", f.location, "--encrypt-to", f.recipient}
	f.requireRevctlError("--replaces-cluster "+originalID, run...)

	killArchiver = f.startArchiver("--replaces-cluster", originalID)
	f.requirePoint(f.putAndWait("third").Newest.Sequence)
	killArchiver()
	f.useCluster(original)
	f.requireRevctlError("the archive is of cluster", run...)
	f.verifyArchive()
	f.restoreCluster(1, "--at", firstTime)
	require.Equal(t, "first", f.getMarker())
	f.restoreCluster(1)
	require.Equal(t, "third", f.getMarker())
}

func TestMissingDamagedOrForeignFileIsNamed(t *testing.T) {
	t.Parallel()
	f, foreign := newFixture(t, localcluster.Config{}, t.TempDir()), newFixture(t, localcluster.Config{}, t.TempDir())
	for _, current := range []*fixture{f, foreign} {
		killArchiver := current.startArchiver()
		for index := range 4 {
			current.putAndWait(fmt.Sprint("secret ", index))
		}
		killArchiver()
	}
	require.Empty(t, processtest.FindSecrets(t, f.location, map[string]string{"key": "/marker", "value": "secret 0"}))
	dataDirectory := t.TempDir()
	restore := []string{"snapshot", "restore", "--archive", f.location, "--data-dir", dataDirectory}
	f.requireRevctlError("pass the file of its key with --identity", restore...)
	f.requireRevctlError("a key that is not in the file", append(restore, "--identity", foreign.identityPath)...)
	stdout, _ := f.runRevctl(0, "archive", "verify", f.location)
	require.Contains(t, stdout, "With --identity")
	restore = append(restore, "--identity", f.identityPath)

	// The killed archiver can have left files of one more point, and nothing shows the loss of the newest manifest.
	status := f.waitForStatus(func(archive.Status) bool { return true })
	manifestKeys := listKeys(t, f.Store, "manifests", "")
	keys := slices.Concat(manifestKeys[len(manifestKeys)-3:], []string{
		status.Bases[0].Base.Parts[0].Key, status.Bases[0].Changes[0].Key, status.Newest.Changes[0].Key,
	})
	for _, key := range keys {
		path := filepath.Join(f.location, key)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		flipped := slices.Clone(content)
		flipped[len(flipped)/2] ^= 1
		replacements := [][]byte{nil, {}, flipped}
		if foreignContent, err := foreign.Store.ReadObject(f.ctx, key); err == nil {
			replacements = append(replacements, foreignContent)
		}
		for _, replacement := range replacements {
			require.NoError(t, os.Remove(path))
			if replacement != nil {
				require.NoError(t, os.WriteFile(path, replacement, 0o600))
			}
			f.requireRevctlError(key, restore...)
			f.requireRevctlError(key, "archive", "verify", f.location)
			require.NoDirExists(t, filepath.Join(dataDirectory, "replica"))
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}
	}
	f.runRevctl(0, restore...)
}

func TestUnsafeSettingsAreRefused(t *testing.T) {
	location := storetest.StartFake(t, func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		request.Header.Del("If-None-Match")
		server.ServeHTTP(writer, request)
	})
	f := newFixture(t, localcluster.Config{}, location)
	for flags, expectedText := range map[string]string{
		"":                                  "either --encrypt-to",
		"--allow-unencrypted --keep 30":     `--keep is "30"`,
		"--allow-unencrypted --keep 6M":     "months or minutes",
		"--allow-unencrypted --keep 0s":     `--keep is "0s"`,
		"--allow-unencrypted --interval 0s": "--interval is 0s",
		"--allow-unencrypted":               "ignores If-None-Match",
		"--allow-unencrypted --encrypt-to " + f.recipient: "either --encrypt-to",
	} {
		f.requireRevctlError(
			expectedText,
			append([]string{"archive", "run", "--to", location}, strings.Fields(flags)...)...)
	}
	f.requireRevctlError("no archived point", "archive", "status", location)
	f.requireRevctlError("bucket does not exist", "archive", "status", "s3://missing/prefix")
}

func TestBareMinutesDoNotShortenRetention(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Config{MemberCount: 1}, t.TempDir())
	killArchiver := f.startArchiver("--keep=6m")
	f.startLoad()
	f.waitForStatus(func(status archive.Status) bool {
		return status.Newest.Time.Sub(status.Bases[0].Time) > 200*time.Millisecond
	})
	killArchiver()
	_, otherRecipient := generateKey(t)
	killArchiver = f.startArchiver("--keep=1h", "--encrypt-to", otherRecipient)
	f.waitForStatus(func(status archive.Status) bool { return len(status.Bases) == 2 })
	killArchiver()
	f.requireRevctlError("means minutes", "archive", "run", "--to", f.location, "--allow-unencrypted", "--interval=10ms", "--keep=0.001m")
	f.startArchiver("--keep=0.001min")
	f.waitForStatus(func(status archive.Status) bool { return status.Newest.OldestSequence > 1 })
}

func TestEarlierTimeRevivesNoUser(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Config{}, t.TempDir())
	for _, name := range []string{"root", "removed"} {
		_, err := f.client.UserAdd(f.ctx, name, "password")
		require.NoError(t, err)
	}
	killArchiver := f.startArchiver()
	f.putAndWait("first")
	firstTime := formatNow()
	sequence := f.putAndWait("second").Newest.Sequence
	// A change of users has no revision, and is archived all the same.
	_, err := f.client.UserDelete(f.ctx, "removed")
	require.NoError(t, err)
	f.waitForStatus(func(status archive.Status) bool { return status.Newest.Sequence > sequence })
	f.putAndWait("third")
	killArchiver()
	f.restoreCluster(2, "--at", firstTime)
	require.Equal(t, "first", f.getMarker())
	users, err := f.client.UserList(f.ctx)
	require.NoError(t, err)
	require.Equal(t, []string{"root"}, users.Users)
}

func TestArchiverWorksThroughProxyAndExportsItsMetrics(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Config{}, t.TempDir())
	address, release, err := localcluster.ReserveAddress()
	require.NoError(t, err)
	defer release()
	f.endpoints = []string{clustertest.AddProxy(t, f.cluster, localcluster.ProxyConfig{}).ClientURL}
	f.startArchiver("--metrics-address", address)
	f.putAndWait("first")
	f.requirePoint(f.putAndWait("second").Newest.Sequence)
	exported, err := processtest.FetchURL(http.DefaultClient, "http://"+address+"/metrics")
	require.NoError(t, err)
	require.Regexp(t, `(?m)^revstore_archive_point_timestamp_seconds 1\.\d+e\+09`, exported)
	text := processtest.ReadRepositoryFile(
		t,
		"docs/archive.md",
	) + processtest.ReadRepositoryFile(
		t,
		"deploy/alerts.yaml",
	)
	for _, name := range regexp.MustCompile(`revstore_archive_\w+`).FindAllString(text, -1) {
		require.Contains(t, exported, "\n"+name+" ")
	}
}

func TestArchiverOutlivesEachMember(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Config{MemberCount: 3}, t.TempDir())
	stopLoad := f.startLoad()
	f.startArchiver()
	sequence := f.putAndWait("first").Newest.Sequence
	for _, member := range f.cluster.GetMembers() {
		require.NoError(t, member.Kill())
		sequence = f.waitForStatus(
			func(status archive.Status) bool { return status.Newest.Sequence > sequence+3 },
		).Newest.Sequence
		require.NoError(t, member.Start())
		require.NoError(t, f.cluster.WaitUntilReady(f.ctx))
	}
	stopLoad()
	f.requireAllPoints(f.putAndWait("second"))
}
