package segment_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

func TestLoadedVersionsAreReadBackAcrossDictionaryChanges(t *testing.T) {
	const versionCount, baseRevision = 5000, 6000
	options := segment.NewOptions(membudget.Ample)
	options.FileBytes = 4 << 10 // The dictionary changes after each 32 files.
	opened, err := options.Open(vfs.OS{}, t.TempDir())
	require.NoError(t, err)
	defer opened.Close()
	engine, expected := opened.(*segment.Engine), make([]kv.KeyValue, versionCount)
	for number := range expected {
		expected[number] = kv.KeyValue{
			Key:            fmt.Appendf(nil, "/objects/%05d", number),
			Value:          []byte(strings.Repeat(fmt.Sprint("field", number/7), 20)),
			CreateRevision: 2, ModRevision: kv.Revision(2 + number*37%versionCount), Version: 3,
			Lease: kv.LeaseID(number % 2),
		}
	}
	loader := engine.StartLoad()
	// Several of the small batches are queued when the dictionary changes.
	small, large := expected[:versionCount/2], expected[versionCount/2:]
	for _, versions := range slices.AppendSeq(slices.Collect(slices.Chunk(small, 3)), slices.Chunk(large, 900)) {
		require.NoError(t, loader.AddVersions(versions))
	}
	require.NoError(t, loader.FinishLoad(baseRevision))
	require.NoError(t, engine.Publish())
	view, visitedCount := engine.AcquireView(), 0
	defer view.Release()
	query := storage.KeyQuery{Revision: baseRevision, WithValues: true}
	require.NoError(t, view.ScanKeys(query, func(actual *kv.KeyValue) bool {
		require.Equal(t, expected[visitedCount], *actual)
		visitedCount++
		return true
	}))
	require.Equal(t, versionCount, visitedCount)
}
