package archive_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/archive"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/internal/objectstore"
	"github.com/voskar-cloud/revstore/internal/objectstore/storetest"
)

func TestArchiveOnUnreliableServerRestores(t *testing.T) {
	faultsByName := storetest.ListTransientFaults()
	faultsByName["Reset"] = storetest.NewInterruption(rand.IntN, false)
	faultsByName["CutList"] = storetest.NewListEditor(func(entries [][]byte) [][]byte { return entries[:min(len(entries), 1)] })
	names := slices.Sorted(maps.Keys(faultsByName))
	var requestCount atomic.Int64
	location := storetest.StartFake(t, func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		if count := int(requestCount.Add(1)); count%11 == 0 {
			faultsByName[names[count/11%len(names)]](writer, request, server)
		} else {
			server.ServeHTTP(writer, request)
		}
	})
	f := newFixture(t, localcluster.Config{MemberCount: 1}, location)
	killArchiver := f.startArchiver()
	for index := range 15 {
		f.putAndWait(fmt.Sprint("value ", index))
	}
	killArchiver()
	f.verifyArchive()
	f.restoreCluster(1)
	require.Equal(t, "value 14", f.getMarker())
}

func TestServerWithWrongListsIsRefused(t *testing.T) {
	var editEntries atomic.Pointer[func([][]byte) [][]byte]
	editEntries.Store(new(func(entries [][]byte) [][]byte { return entries }))
	location := storetest.StartFake(t, storetest.NewListEditor(func(entries [][]byte) [][]byte {
		return (*editEntries.Load())(entries)
	}))
	f := newFixture(t, localcluster.Config{MemberCount: 1}, location)
	killArchiver := f.startArchiver()
	f.putAndWait("first")
	f.putAndWait("second")
	killArchiver()
	for _, edit := range []func([][]byte) [][]byte{
		func(entries [][]byte) [][]byte { slices.Reverse(entries); return entries },
		func(entries [][]byte) [][]byte { return entries[min(len(entries), 1):] },
		func([][]byte) [][]byte { return nil },
	} {
		editEntries.Store(&edit)
		for _, arguments := range [][]string{
			f.withArchive("snapshot", "restore", "--data-dir", t.TempDir()),
			{"archive", "verify", location},
			{"archive", "run", "--to", location, "--allow-unencrypted"},
		} {
			f.requireRevctlError("not safe on this server", arguments...)
		}
	}
}

// discardingStore confirms one creation in directory without making it.
type discardingStore struct {
	objectstore.Store
	directory string
	isArmed   *atomic.Bool
}

func (s discardingStore) CreateObject(ctx context.Context, key string, content []byte) error {
	if strings.HasPrefix(key, s.directory) && s.isArmed.CompareAndSwap(true, false) {
		return nil
	}
	return s.Store.CreateObject(ctx, key, content)
}

func TestLostObjectIsFollowedByBase(t *testing.T) {
	t.Parallel()
	for _, directory := range []string{"manifests", "data"} {
		f := newFixture(t, localcluster.Config{MemberCount: 1}, t.TempDir())
		store := discardingStore{f.Store, directory, &atomic.Bool{}}
		config := f.newArchiverConfig(store, time.Hour)
		config.SpanPointCount = 1 << 20
		stopArchiver := f.startArchiverInProcess(config)
		f.putAndWait("first")
		f.putAndWait("second")
		store.isArmed.Store(true)
		stopLoad := f.startLoad()
		status := f.waitForStatus(func(status archive.Status) bool { return len(status.Bases) == 2 })
		stopLoad()
		stopArchiver()
		f.requirePoint(status.Newest.Sequence)
	}
}

func TestPurgeDeletesPartialFiles(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Config{MemberCount: 1}, t.TempDir())
	f.startArchiverInProcess(f.newArchiverConfig(f.Store, time.Hour))
	f.putAndWait("first")
	path := filepath.Join(f.location, "data", "00000000", "revctl-123.part")
	require.NoError(t, os.WriteFile(path, []byte("leaked"), 0o600))
	f.startLoad()
	f.runRevctl(0, "purge", "--all", "--yes", "--archive", f.location)
	require.NoFileExists(t, path)
}

// truncatingStore keeps a part of each new file, index or manifest, and then reports the 412 of a repeated request.
type truncatingStore struct {
	objectstore.Store
	truncatedKeys *sync.Map
	// countManifestBytes returns the size of that part of a manifest.
	countManifestBytes func(content []byte) int
}

func (s truncatingStore) CreateObject(ctx context.Context, key string, content []byte) error {
	sizeBytes, isManifest := len(content)/2, strings.HasPrefix(key, "manifests/")
	if isManifest {
		sizeBytes = s.countManifestBytes(content)
	}
	if isManifest || strings.HasPrefix(key, "data/") || strings.HasPrefix(key, "index/") {
		if _, isTruncated := s.truncatedKeys.LoadOrStore(key, true); !isTruncated {
			_ = s.Store.CreateObject(ctx, key, content[:sizeBytes]) // The next call shows the result.
		}
	}
	return s.Store.CreateObject(ctx, key, content)
}

func TestPartlyStoredUploadIsReplaced(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Config{MemberCount: 1}, t.TempDir())
	store := truncatingStore{f.Store, &sync.Map{}, func(content []byte) int { return len(content) - 100 }}
	stopArchiver := f.startArchiverInProcess(f.newArchiverConfig(store, time.Hour))
	f.putAndWait("first")
	status := f.putAndWait("second")
	stopArchiver()
	f.requireAllPoints(status)
}

// This test is expected to fail: see journal/bugs/archive-trusted-its-s3-server.md.
func TestShortPartOfManifestIsReplaced(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Config{MemberCount: 1}, t.TempDir())
	store := &readCountingStore{Store: truncatingStore{f.Store, &sync.Map{}, func([]byte) int { return 10 }}}
	f.startArchiverInProcess(f.newArchiverConfig(store, time.Hour))
	require.Eventually(t, func() bool { return store.manifestReadCount.Load() >= 5 }, clustertest.Timeout, pollInterval)
	_, err := f.GetStatus(f.ctx)
	require.ErrorIs(t, err, archive.ErrDamaged, "the expected failure did not occur: remove the skip, and the known issue")
	t.Skip("expected failure: the first bytes of a manifest can be another archiver's, which would delete them too")
}

type readCountingStore struct {
	objectstore.Store
	manifestReadCount atomic.Int64
}

func (s *readCountingStore) ReadObject(ctx context.Context, key string) ([]byte, error) {
	content, err := s.Store.ReadObject(ctx, key)
	if err == nil && strings.HasPrefix(key, "manifests/") {
		s.manifestReadCount.Add(1)
	}
	return content, err
}
