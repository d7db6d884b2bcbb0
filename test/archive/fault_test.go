package archive_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/api/archivepb"
	"github.com/voskar-cloud/revstore/internal/archive"
	"github.com/voskar-cloud/revstore/internal/encryption"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/internal/objectstore"
)

var errInjected = errors.New("injected failure")

// faultyStore passes each creation and deletion through runWrite.
type faultyStore struct {
	objectstore.Store
	runWrite func(write func() error) error
}

func (s faultyStore) CreateObject(ctx context.Context, key string, content []byte) error {
	return s.runWrite(func() error { return s.Store.CreateObject(ctx, key, content) })
}

func (s faultyStore) DeleteObject(ctx context.Context, key string) error {
	return s.runWrite(func() error { return s.Store.DeleteObject(ctx, key) })
}

func (f *fixture) runArchiver(ctx context.Context, store objectstore.Store, retention time.Duration) error {
	return archive.Run(ctx, f.newArchiverConfig(store, retention))
}

func (f *fixture) newArchiverConfig(store objectstore.Store, retention time.Duration) archive.Config {
	return archive.Config{
		Store:          store,
		Client:         archivepb.NewArchiveClient(f.client.ActiveConnection()),
		KeyClient:      pb.NewKVClient(f.client.ActiveConnection()),
		SpanPointCount: 4,
		Logger:         slog.New(slog.DiscardHandler),
		Interval:       5 * time.Millisecond,
		Retention:      retention,
		CallTimeout:    clustertest.Timeout,
		StartBackup: func(ctx context.Context) (io.Reader, func()) {
			content, err := f.client.Snapshot(ctx)
			if err != nil {
				return iotest.ErrReader(err), func() {}
			}
			return content, func() { _ = content.Close() }
		},
	}
}

// requireAllPoints checks every file, each base's first point, the point before it, and the newest one.
func (f *fixture) requireAllPoints(status archive.Status) {
	f.verifyArchive()
	for index, base := range status.Bases {
		require.Zero(f, base.Base.GapStartTime)
		f.requirePoint(base.Sequence)
		if index > 0 {
			f.requirePoint(base.Sequence - 1)
		}
	}
	f.requirePoint(status.Newest.Sequence)
}

// Three archivers compete. Their writes fail before or after they take effect, are repeated, or end the archiver as a
// kill would. The short retention keeps bases and deletions going.
func TestFaultsAndCompetingArchiversLeaveOnlyValidPoints(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Config{}, t.TempDir())
	stopLoad := f.startLoad()
	ctx, cancel := context.WithCancel(f.ctx)
	var archivers sync.WaitGroup
	defer archivers.Wait()
	defer cancel()
	for seed := range uint64(3) {
		var mutex sync.Mutex
		random := rand.New(rand.NewPCG(seed, 0))
		archivers.Go(func() {
			for ctx.Err() == nil {
				processCtx, kill := context.WithCancel(ctx)
				runWrite := func(write func() error) error {
					mutex.Lock()
					choice := random.IntN(40)
					mutex.Unlock()
					switch {
					case processCtx.Err() != nil, choice < 3:
						return errInjected
					case choice < 6:
						return errors.Join(errInjected, write())
					case choice < 9:
						_ = write()
					case choice == 9:
						defer kill()
					}
					return write()
				}
				_ = f.runArchiver(
					processCtx,
					faultyStore{f.Store, runWrite},
					300*time.Millisecond,
				) // A failed start is repeated.
				kill()
			}
		})
	}
	for expiredCount, oldestSequence := 0, int64(1); expiredCount < 6; expiredCount++ {
		status := f.waitForStatus(
			func(status archive.Status) bool { return status.Newest.OldestSequence > oldestSequence },
		)
		oldestSequence = status.Newest.OldestSequence
	}
	cancel()
	archivers.Wait()
	stopLoad()
	status, err := f.GetStatus(f.ctx)
	require.NoError(t, err)
	f.requireAllPoints(status)
}

func TestRetentionDeletesOnlyWhatNoKeptPointNeeds(t *testing.T) {
	t.Parallel()
	const retention = 500 * time.Millisecond
	f := newFixture(t, localcluster.Config{}, t.TempDir())
	const foreignKey = "data/00000000/000000000001.txt"
	require.NoError(t, f.Store.CreateObject(f.ctx, foreignKey, []byte("of another program")))
	f.startLoad()
	killArchiver := f.startArchiver("--keep", retention.String())
	firstKey := f.putAndWait("first").Newest.Changes[0].Key
	require.Eventually(t, func() bool {
		_, err := f.Store.ReadObject(f.ctx, firstKey)
		_, manifestErr := f.SelectPoint(f.ctx, 1, nil)
		return errors.Is(err, os.ErrNotExist) && manifestErr != nil &&
			strings.HasPrefix(manifestErr.Error(), "point 1:")
	}, clustertest.Timeout, pollInterval)
	killArchiver()
	status, err := f.GetStatus(f.ctx)
	require.NoError(t, err)
	require.GreaterOrEqual(t, status.Newest.Time.Sub(status.Bases[0].Time), retention)
	require.Contains(t, listKeys(t, f.Store, "data", ""), foreignKey)
	f.requireAllPoints(status)
}

// The archiver stops at its first deletion, so the manifests show how long the expired files have stayed.
func TestExpiredFilesOutlastARestore(t *testing.T) {
	t.Parallel()
	const retention = 300 * time.Millisecond
	f := newFixture(t, localcluster.Config{MemberCount: 1}, t.TempDir())
	f.startLoad()
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	require.NoError(t, f.runArchiver(ctx, keepingStore{f.Store, cancel}, retention))

	newest := f.waitForStatus(func(archive.Status) bool { return true }).Newest
	for sequence := newest.Sequence; ; sequence-- {
		point, err := f.SelectPoint(f.ctx, sequence-1, nil)
		require.NoError(t, err)
		if point.OldestSequence == 1 {
			require.GreaterOrEqual(t, newest.Time.Sub(point.Time), retention)
			return
		}
	}
}

// keepingStore stops its archiver instead of deleting an object.
type keepingStore struct {
	objectstore.Store
	stopArchiver context.CancelFunc
}

func (s keepingStore) DeleteObject(ctx context.Context, key string) error {
	if strings.HasPrefix(key, "probes/") {
		return s.Store.DeleteObject(ctx, key)
	}
	s.stopArchiver()
	return errInjected
}

func TestStalledStoreDelaysNoWriteAndLeavesNoGap(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Config{}, t.TempDir())
	var stall sync.RWMutex
	result := make(chan error, 1)
	go func() {
		result <- f.runArchiver(f.ctx, faultyStore{f.Store, func(write func() error) error {
			stall.RLock()
			defer stall.RUnlock()
			return write()
		}}, time.Hour)
	}()
	f.putAndWait("first")
	stall.Lock()
	for range 20 {
		_, err := f.client.Put(f.ctx, "/key", string(bytes.Repeat([]byte("value"), 50_000)))
		require.NoError(t, err)
	}
	stall.Unlock()
	f.requireAllPoints(f.putAndWait("second"))

	// An archiver whose files are deleted must not go on as if its points could be restored.
	stall.Lock()
	require.NoError(t, os.RemoveAll(f.location))
	stall.Unlock()
	f.startLoad()
	require.ErrorContains(t, <-result, "lost its last base")
}

func TestNewRecipientGetsNewBase(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Config{}, t.TempDir())
	killArchiver := f.startArchiver()
	f.putAndWait("first")
	killArchiver()
	previous, err := f.GetStatus(f.ctx)
	require.NoError(t, err)
	f.identityPath, f.recipient = generateKey(t)
	killArchiver = f.startArchiver()
	f.waitForStatus(func(status archive.Status) bool { return len(status.Bases) == 2 })
	killArchiver()
	f.Identities, err = encryption.LoadIdentities(f.identityPath)
	require.NoError(t, err)
	f.requirePoint(previous.Newest.Sequence + 1)
	f.restoreCluster(1)
	require.Equal(t, "first", f.getMarker())
}

func TestRolledBackClusterGetsNewBase(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Config{MemberCount: 1}, t.TempDir())
	rollBack := f.startRollback()
	killArchiver := f.startArchiver()
	archivedRevision := f.putAndWait("rolled back").Newest.Revision
	killArchiver()

	rollBack()
	response, err := f.client.Put(f.ctx, "/other", "")
	require.NoError(t, err)
	require.Equal(t, archivedRevision, response.Header.Revision)
	f.startArchiver()
	status := f.putAndWait("later")
	require.Len(t, status.Bases, 2)
	f.requirePoint(status.Newest.Sequence)
}
