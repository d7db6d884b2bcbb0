package archive_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/archive"
	"github.com/voskar-cloud/revstore/internal/encryption"
	"github.com/voskar-cloud/revstore/internal/historysource"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/objectstore"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

var seedCount = flag.Uint64("seeds", 2, "number of histories that are compared with the cluster's")

// lossyStore refuses every fourth index, so that some points have no table.
type lossyStore struct {
	objectstore.Store
	lastKey    atomic.Value
	indexCount atomic.Int64
}

func (s *lossyStore) CreateObject(ctx context.Context, key string, content []byte) error {
	if strings.HasPrefix(key, "index/") && (s.lastKey.Load() == key || s.indexCount.Add(1)%4 == 0) {
		s.lastKey.Store(key)
		return errInjected
	}
	return s.Store.CreateObject(ctx, key, content)
}

func chooseKey(random *rand.Rand) string {
	return fmt.Sprintf("/r/type%d/space%d/name%d", random.IntN(3), random.IntN(4), random.IntN(1+random.IntN(25)))
}

// writeHistory makes requestCount writes of all kinds. Most values are deltas, and some fill much of a block.
func (f *fixture) writeHistory(random *rand.Rand, requestCount int) {
	paddings := []string{"", fmt.Sprint(random.Perm(200)), fmt.Sprint(random.Perm(200)), fmt.Sprint(random.Perm(9000))}
	lease, err := f.client.Grant(f.ctx, 3600)
	require.NoError(f, err)
	newPut := func(key string, options ...clientv3.OpOption) clientv3.Op {
		padding := paddings[int(key[len(key)-1])%len(paddings)]
		return clientv3.OpPut(key, fmt.Sprint(random.IntN(50), padding)[random.IntN(2):], options...)
	}
	var revision int64
	for range requestCount {
		key := chooseKey(random)
		var operations []clientv3.Op
		switch random.IntN(30) {
		case 0, 1:
			operations = append(operations, clientv3.OpDelete(key))
		case 2:
			operations = append(operations, clientv3.OpDelete(key[:len(key)-1], clientv3.WithPrefix()))
		case 3:
			operations = append(operations, newPut(key, clientv3.WithLease(lease.ID)))
		case 4:
			_, _ = f.client.Restore(f.ctx, client.SelectPrefix(key[:len(key)-1]), revision-5, client.RestoreOptions{})
		default:
			// The keys of one revision are not in order.
			for keys := []string{}; len(keys) < 6 && !slices.Contains(keys, key); key = chooseKey(random) {
				keys, operations = append(keys, key), append(operations, newPut(key))
			}
		}
		response, err := f.client.Txn(f.ctx).Then(operations...).Commit()
		require.NoError(f, err)
		revision = response.Header.Revision
	}
}

// query is one read. Its result does not depend on the revision at which it runs.
type query struct {
	description string
	read        func(*client.Client) (any, error)
}

func listVersions(
	ctx context.Context, source *client.Client, keys client.Keys, options client.ListOptions,
) (versions []*historypb.Version, _ error) {
	for version, err := range source.ListVersions(ctx, keys, options) {
		if err != nil {
			return nil, err
		}
		versions = append(versions, version)
	}
	return versions, nil
}

func (f *fixture) newQuery(random *rand.Rand, oldest, newest *archive.Manifest) query {
	chooseRevision := func() int64 { return oldest.Revision + random.Int64N(newest.Revision-oldest.Revision+1) }
	chooseFlag := func() bool { return random.IntN(2) == 0 }
	key, revision := chooseKey(random), chooseRevision()
	keys := client.SelectKey(key)
	if chooseFlag() {
		keys = client.SelectPrefix(key[:random.IntN(len(key))])
	}
	switch random.IntN(6) {
	case 0:
		instant := oldest.Time.Add(time.Duration(random.Int64N(int64(newest.Time.Sub(oldest.Time)))))
		return query{fmt.Sprint("time ", instant), func(c *client.Client) (any, error) {
			return c.GetRevisionAt(f.ctx, instant)
		}}
	case 1:
		return query{fmt.Sprint("revision ", revision), func(c *client.Client) (any, error) {
			commitTime, err := c.GetCommitTime(f.ctx, revision)
			return commitTime.UnixNano(), err
		}}
	case 2:
		limit, isKeysOnly := []int64{0, 1, 20}[random.IntN(3)], chooseFlag()
		options := []clientv3.OpOption{
			clientv3.WithRange(keys.RangeEnd), clientv3.WithRev(revision),
			clientv3.WithLimit(limit),
		}
		if isKeysOnly {
			options = append(options, clientv3.WithKeysOnly())
		}
		return query{fmt.Sprint("range ", keys, revision, limit, isKeysOnly), func(c *client.Client) (any, error) {
			response, err := c.Get(f.ctx, keys.Key, options...)
			if err != nil {
				return nil, err
			}
			return []any{response.Kvs, response.More}, nil
		}}
	case 3:
		reads := []clientv3.Op{clientv3.OpGet(key)}
		for range 30 {
			reads = append(reads, clientv3.OpGet(chooseKey(random), clientv3.WithRev(chooseRevision())))
		}
		return query{fmt.Sprint("transaction ", key), func(c *client.Client) (any, error) {
			response, err := c.Txn(f.ctx).Then(reads...).Commit()
			var found []any
			for index := 0; err == nil && index < len(reads); index++ {
				found = append(found, response.Responses[index].GetResponseRange().Kvs)
			}
			return found, err
		}}
	}
	options := client.ListOptions{
		WithValues: chooseFlag(), WithPrevious: chooseFlag(), DeletionsOnly: random.IntN(5) == 0,
		KeyContains: []string{"", "", "/space1/", "1/name"}[random.IntN(4)],
		PageSize:    []int64{0, 23, 200}[random.IntN(3)],
	}
	if chooseFlag() {
		options.MaxRevision = revision
	}
	if chooseFlag() {
		options.MinRevision = chooseRevision()
	}
	return query{fmt.Sprintf("list %v %+v", keys, options), func(c *client.Client) (any, error) {
		return listVersions(f.ctx, c, keys, options)
	}}
}

func (f *fixture) openSource(live *client.Client) *client.Client {
	source, err := historysource.OpenArchive(f.ctx, f.Archive, live)
	require.NoError(f, err)
	f.Cleanup(source.Close)
	return source.Client
}

func (f *fixture) purgeWindow(revision int64) {
	_, err := f.client.Purge(f.ctx, revision)
	require.NoError(f, err)
}

func TestArchiveAnswersLikeTheCluster(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			testArchiveAnswers(newFixture(t, localcluster.Config{MemberCount: 1}, t.TempDir()),
				rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

func testArchiveAnswers(f *fixture, random *rand.Rand) {
	f.writeHistory(random, 60)
	var status archive.Status
	// The change of the recipients adds a base without a gap, while the writes go on.
	for _, keys := range [][]string{nil, {f.recipient}} {
		ctx, cancel := context.WithCancel(f.ctx)
		config := f.newArchiverConfig(&lossyStore{Store: f.Store}, time.Hour)
		config.Recipients, _ = encryption.ParseRecipients(keys)
		var archiver sync.WaitGroup
		archiver.Go(func() { _ = archive.Run(ctx, config) })
		for range 6 {
			f.writeHistory(random, 25)
			status = f.putAndWait("marker")
		}
		cancel()
		archiver.Wait()
	}
	require.Len(f, status.Bases, 2)
	oldest, newest := status.Bases[0], status.Newest
	f.purgeWindow(oldest.Revision)
	queries, expected := make([]query, 60), make([]any, 60)
	for index := range queries {
		queries[index] = f.newQuery(random, oldest, newest)
		var err error
		expected[index], err = queries[index].read(f.client)
		require.NoError(f, err)
	}
	requireAnswers := func(source *client.Client) {
		for index, query := range queries {
			actual, err := query.read(source)
			require.NoError(f, err, query.description)
			require.True(f, isEqualAnswer(expected[index], actual), query.description)
		}
	}
	requireAnswers(f.openSource(nil))
	joined := f.openSource(f.client)

	// The window overtakes a list, also inside a revision.
	options := client.ListOptions{PageSize: 10}
	expectedVersions, err := listVersions(f.ctx, f.client, client.SelectPrefix(""), options)
	require.NoError(f, err)
	middleRevision := (oldest.Revision + newest.Revision) / 2
	f.purgeWindow(oldest.Revision + 1)
	var versions []*historypb.Version
	for version, err := range joined.ListVersions(f.ctx, client.SelectPrefix(""), options) {
		require.NoError(f, err)
		if versions = append(versions, version); version.Revision < middleRevision && len(versions)%10 == 1 {
			_, _ = f.client.Purge(f.ctx, middleRevision)
		}
	}
	require.True(f, isEqualAnswer(expectedVersions, versions))
	requireAnswers(joined)
}

func isEqualAnswer(expected, actual any) bool {
	switch expected := expected.(type) {
	case []any:
		return slices.EqualFunc(expected, actual.([]any), isEqualAnswer)
	case []*historypb.Version:
		return slices.EqualFunc(expected, actual.([]*historypb.Version), isEqualMessage)
	case []*mvccpb.KeyValue:
		return slices.EqualFunc(expected, actual.([]*mvccpb.KeyValue), isEqualMessage)
	default:
		return expected == actual
	}
}

// withArchive returns arguments with the flags that select the archive.
func (f *fixture) withArchive(arguments ...string) []string {
	return append(arguments, "--archive", f.location, "--identity", f.identityPath)
}

func (f *fixture) runWithArchive(arguments ...string) (stdout string) {
	f.Helper()
	stdout, _ = f.runRevctl(0, f.withArchive(arguments...)...)
	return stdout
}

func (f *fixture) putValues(pairs ...string) {
	for pair := range slices.Chunk(pairs, 2) {
		_, err := f.client.Put(f.ctx, pair[0], pair[1])
		require.NoError(f, err)
	}
}

func (f *fixture) deleteKey(key string) {
	_, err := f.client.Delete(f.ctx, key)
	require.NoError(f, err)
}

func (f *fixture) listValues(prefix string) (values []string) {
	response, err := f.client.Get(f.ctx, prefix, clientv3.WithPrefix())
	require.NoError(f, err)
	for _, found := range response.Kvs {
		values = append(values, string(found.Value))
	}
	return values
}

func TestCommandsReachBeforeTheWindow(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Config{MemberCount: 1}, t.TempDir())
	f.putValues("/app/a", "a1", "/app/b", "b1")
	f.startArchiver()
	f.putAndWait("first")
	lease, err := f.client.Grant(f.ctx, 3600)
	require.NoError(t, err)
	_, err = f.client.Put(f.ctx, "/app/leased", "leased", clientv3.WithLease(lease.ID))
	require.NoError(t, err)
	firstTime := formatNow()
	f.putValues("/app/a", "a2", "/app/c", "c1")
	f.deleteKey("/app/b")
	f.deleteKey("/app/leased")
	f.purgeWindow(f.putAndWait("second").Newest.Revision)
	f.putValues("/app/a", "a3")

	f.requireRevctlError("(--archive URL)", "get", "/app/a", "--at", firstTime)
	require.Contains(t, f.runWithArchive("get", "/app/a", "--at", firstTime), "a1")
	require.Regexp(t, `(?s)update.*update.*create`, f.runWithArchive("history", "/app/a"))
	require.Regexp(t, `delete +/app/b`, f.runWithArchive("changes", "/app/", "--prefix", "--since", firstTime))
	require.Regexp(t, `(?s)-a1.*\+a3`, f.runWithArchive("diff", "/app/a", "--from", firstTime))
	f.requireRevctlError("With the archive, history holds", f.withArchive("get", "/app/a", "--at", "1h")...)
	f.requireRevctlError("pass the file of its key", "history", "/app/a", "--archive", f.location)
	f.runWithArchive("undelete", "/app/b", "--yes")
	require.Equal(t, []string{"a3", "b1", "c1"}, f.listValues("/app/"))
	f.runWithArchive("restore", "/app/", "--prefix", "--at", firstTime, "--yes")
	require.Equal(t, []string{"a1", "b1"}, f.listValues("/app/"))

	// Another cluster's history is never joined.
	other := newFixture(t, localcluster.Config{MemberCount: 1}, f.location)
	other.identityPath = f.identityPath
	other.putValues(slices.Repeat([]string{"/app/a", "other"}, 6)...)
	other.purgeWindow(0)
	other.requireRevctlError("not of this cluster", other.withArchive("undelete", "/app/b", "--yes")...)
	stdout, stderr := other.runRevctl(0, other.withArchive("get", "/app/a", "--at", firstTime)...)
	require.Contains(t, stdout, "a1")
	require.Contains(t, stderr, "Reading only the archive")
	other.requireRevctlError("the archive is of cluster", "purge", "--all", "--yes", "--archive", f.location)
	stdout, _ = other.runRevctl(1, "doctor", "--archive", f.location)
	require.Contains(t, stdout, "the archive is of cluster")
}

func TestGapIsNeverReadOrListedAcross(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Config{MemberCount: 1}, t.TempDir())
	killArchiver := f.startArchiver()
	f.putAndWait("first")
	f.putValues("/app/a", "a1", "/app/b", "b1")
	firstTime := formatNow()
	lastRevision := f.putAndWait("second").Newest.Revision
	killArchiver()
	f.putValues("/app/a", "missed")
	gapTime := formatNow()
	f.deleteKey("/app/b")
	f.putValues("/app/a", "a2", "/app/c", "c1")
	f.purgeWindow(0)

	// The gap ends first at the window, and then at the next base.
	for range 2 {
		for _, arguments := range [][]string{
			{"get", "/app/a", "--at", gapTime},
			{"get", "/app/a", "--revision", fmt.Sprint(lastRevision + 1)},
			{"restore", "/app/a", "--at", gapTime, "--yes"},
			{"changes", "/app/", "--prefix", "--since", firstTime},
			{"changes", "/app/", "--prefix", "--since", "24h"},
		} {
			f.requireRevctlError("the archive has a gap from", f.withArchive(arguments...)...)
		}
		f.requireRevctlError("not found", f.withArchive("undelete", "/app/b", "--yes")...)
		require.Contains(t, f.runWithArchive("get", "/app/a", "--at", firstTime), "a1")
		require.Contains(t, f.runWithArchive("history", "/app/b", "--until", firstTime), "create")
		require.Contains(t, f.runWithArchive("history", "/app/b", "--since", "24h", "--until", firstTime), "create")
		require.Contains(t, f.runWithArchive("undelete", "/app/", "--prefix", "--since", "24h", "--dry-run"), "/app/b")
		require.Regexp(t, `(?s)-a1.*\+a2`, f.runWithArchive("diff", "/app/a", "--from", firstTime))
		_, stderr := f.runRevctl(0, f.withArchive("history", "/app/a")...)
		require.Contains(t, stderr, "The archive has a gap from")
		killArchiver = f.startArchiver()
		f.putAndWait("third")
		f.purgeWindow(f.putAndWait("fourth").Newest.Revision)
		killArchiver()
	}
	f.runWithArchive("undelete", "/app/b", "--since", firstTime, "--yes")
	require.Equal(t, []string{"a2", "b1", "c1"}, f.listValues("/app/"))
	f.runWithArchive("restore", "/app/", "--prefix", "--at", firstTime, "--yes")
	require.Equal(t, []string{"a1", "b1"}, f.listValues("/app/"))
}

func TestClusterRestoredToEarlierPointUsesItsArchive(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Config{MemberCount: 1}, t.TempDir())
	killArchiver := f.startArchiver()
	f.waitForStatus(func(archive.Status) bool { return true })
	restored := f.putAndWait("restored").Newest
	f.putAndWait("discarded")
	killArchiver()
	f.restoreCluster(1, "--point", fmt.Sprint(restored.Sequence))
	f.putValues("/marker", "live")
	require.Contains(t, f.runWithArchive("get", "/marker"), "live")
	require.Contains(t, f.runWithArchive("diff", "/marker", "--from", fmt.Sprint(restored.Revision)), "-restored")
}

func TestPurgeReachesArchive(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Config{MemberCount: 1}, t.TempDir())
	secrets := map[string]string{"base": "Qz7Lw2Xk9Vb4Nj6R", "change": "Hy3Tp8Gm5Cs1Df0W"}
	f.putValues("/secret", secrets["base"])
	ctx, cancel := context.WithCancel(f.ctx)
	var archiver sync.WaitGroup
	defer archiver.Wait()
	defer cancel()
	archiver.Go(func() { _ = f.runArchiver(ctx, f.Store, time.Hour) })
	f.putAndWait("first")
	f.putValues("/secret", secrets["change"])
	leakRevision := fmt.Sprint(f.putAndWait("second").Newest.Revision)
	f.putValues("/secret", "rotated")
	f.putAndWait("third")
	require.NotEmpty(t, processtest.FindSecrets(t, f.location, secrets))
	cancel()
	archiver.Wait()
	// A killed archiver leaves files of the next point.
	sequence := f.waitForStatus(func(archive.Status) bool { return true }).Newest.Sequence + 1
	orphanKey := fmt.Sprintf("data/00000000/%012d-ORPHAN", sequence)
	require.NoError(t, f.Store.CreateObject(f.ctx, orphanKey, []byte(secrets["change"])))
	earlierKeys := listKeys(t, f.Store, "data", "")
	ctx, cancel = context.WithCancel(f.ctx)
	defer cancel()
	archiver.Go(func() {
		for ctx.Err() == nil {
			if _, err := os.Stat(filepath.Join(f.location, "purges/00000000/000000000001")); err == nil {
				_ = f.runArchiver(ctx, f.Store, time.Hour)
			}
			time.Sleep(pollInterval)
		}
	})

	f.requireRevctlError("needs a positive --wait", "purge", "--all", "--yes", "--wait=0", "--archive", f.location)
	stdout, _ := f.runRevctl(0, "purge", "--all", "--yes", "--archive", f.location)
	require.Contains(t, stdout, "The archive has no file from before the purge.")
	for _, key := range earlierKeys {
		require.NoFileExists(t, filepath.Join(f.location, key))
	}
	f.requireRevctlError("outside the history window", f.withArchive("get", "/secret", "--revision", leakRevision)...)
	f.requirePoint(f.putAndWait("fourth").Newest.Sequence)
	cancel()
	archiver.Wait()
	require.Empty(t, processtest.FindSecrets(t, f.location, secrets))
	f.verifyArchive()
}

func TestDamagedTableOrIndexIsNamed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Config{MemberCount: 1}, t.TempDir())
	f.putValues("/marker", "in the base")
	ctx, cancel := context.WithCancel(f.ctx)
	var archiver sync.WaitGroup
	archiver.Go(func() { _ = f.runArchiver(ctx, f.Store, time.Hour) })
	f.waitForStatus(func(archive.Status) bool { return true })
	status := f.putAndWait("in a table")
	cancel()
	archiver.Wait()
	f.purgeWindow(0)
	expected := f.runWithArchive("history", "/marker")

	indexKeys := listKeys(t, f.Store, "index", "")
	indexKey := indexKeys[len(indexKeys)-1]
	index, err := f.Store.ReadObject(f.ctx, indexKey)
	require.NoError(t, err)
	tableKey := regexp.MustCompile(`data/[^"]+`).Find(index)
	for _, key := range []string{indexKey, string(tableKey), status.Bases[0].Base.Keys[0].Key} {
		path := filepath.Join(f.location, key)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, replacement := range [][]byte{
			content[:len(content)-1], append([]byte{^content[0]}, content[1:]...),
			append(slices.Clone(content[:len(content)-1]), ^content[len(content)-1]),
		} {
			require.NoError(t, os.WriteFile(path, replacement, 0o600))
			f.requireRevctlError(key, f.withArchive("history", "/marker")...)
			f.requireRevctlError(key, "archive", "verify", f.location)
		}
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	require.NoError(t, f.Store.DeleteObject(f.ctx, indexKey))
	require.Equal(t, expected, f.runWithArchive("history", "/marker"))
}

func TestArchiveIsReadAloneWithoutQuorum(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Config{MemberCount: 3}, t.TempDir())
	f.startArchiver()
	f.putAndWait("first")
	for _, member := range f.cluster.GetMembers()[1:] {
		require.NoError(t, member.Kill())
	}
	stdout, stderr := f.runRevctl(0, f.withArchive("get", "/marker", "--command-timeout=1s", "--dial-timeout=1s")...)
	require.Contains(t, stdout, "first")
	require.Contains(t, stderr, "Reading only the archive")
}

// Each list begins in the window, which then advances while the archive grows.
func TestListHasEveryRevisionWhileTheWindowAdvances(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Config{MemberCount: 1}, t.TempDir())
	f.putValues("/before", "the archive")
	f.startArchiver()
	oldestRevision := f.putAndWait("first").Bases[0].Revision
	joined := f.openSource(f.client)
	f.startLoad()
	// The first list begins in a window that is older than the archive.
	for range 4 {
		newest := f.waitForStatus(func(status archive.Status) bool {
			return status.Newest.Revision > f.getOldestRevision()+40
		}).Newest
		options := client.ListOptions{MaxRevision: newest.Revision, MinRevision: oldestRevision + 1, PageSize: 5}
		expectedRevision, isListed := newest.Revision+1, map[string]bool{}
		purgeOnce := sync.OnceFunc(func() { f.purgeWindow(newest.Revision - 20) })
		for version, err := range joined.ListVersions(f.ctx, client.SelectPrefix(""), options) {
			require.NoError(t, err)
			if purgeOnce(); version.Revision != expectedRevision {
				expectedRevision--
				clear(isListed)
			}
			require.Equal(t, expectedRevision, version.Revision)
			require.False(t, isListed[string(version.Key)])
			isListed[string(version.Key)] = true
		}
		require.Equal(t, oldestRevision+1, expectedRevision)
	}
}

func (f *fixture) getOldestRevision() int64 {
	window, err := f.client.GetRetention(f.ctx)
	require.NoError(f, err)
	return window.OldestRevision
}
