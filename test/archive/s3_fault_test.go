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

// truncatingStore keeps half of each new file or index, and then reports the 412 of a repeated request.
type truncatingStore struct {
	objectstore.Store
	truncatedKeys *sync.Map
}

func (s truncatingStore) CreateObject(ctx context.Context, key string, content []byte) error {
	if strings.HasPrefix(key, "data/") || strings.HasPrefix(key, "index/") {
		if _, isTruncated := s.truncatedKeys.LoadOrStore(key, true); !isTruncated {
			_ = s.Store.CreateObject(ctx, key, content[:len(content)/2]) // The next call shows the result.
		}
	}
	return s.Store.CreateObject(ctx, key, content)
}

func TestPartlyStoredUploadIsReplaced(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Config{MemberCount: 1}, t.TempDir())
	stopArchiver := f.startArchiverInProcess(f.newArchiverConfig(truncatingStore{f.Store, &sync.Map{}}, time.Hour))
	f.putAndWait("first")
	status := f.putAndWait("second")
	stopArchiver()
	f.requireAllPoints(status)
}
