package archive_test

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/internal/objectstore"
	"github.com/voskar-cloud/revstore/internal/objectstore/storetest"
)

func TestEachStoreKeepsTheContractAndAnArchive(t *testing.T) {
	for name, startStore := range map[string]func(*testing.T) string{
		"Directory": func(t *testing.T) string { return filepath.Join(t.TempDir(), "new", "archive") },
		"FakeS3":    func(t *testing.T) string { return storetest.StartFake(t, nil) },
		"SeaweedFS": func(t *testing.T) string { return storetest.StartSeaweedFS(t, clustertest.FindTool(t, "weed")) },
	} {
		t.Run(name, func(t *testing.T) {
			location := startStore(t)
			store, err := objectstore.Open(location, nil)
			require.NoError(t, err)
			t.Run("ExclusiveCreation", func(t *testing.T) { testExclusiveCreation(t, store) })
			t.Run("List", func(t *testing.T) { testList(t, store) })
			t.Run("LossOfAllMembers", func(t *testing.T) { testLossOfAllMembers(t, location) })
		})
	}
}

func testExclusiveCreation(t *testing.T, store objectstore.Store) {
	ctx := clustertest.NewContext(t)
	// minio-go would upload the larger size in parts.
	for _, sizeBytes := range []int{1, 17 << 20} {
		key := fmt.Sprint("race/", sizeBytes)
		_, err := store.ReadObject(ctx, key)
		require.ErrorIs(t, err, fs.ErrNotExist)
		var writers sync.WaitGroup
		errs := make([]error, 4)
		for index := range errs {
			writers.Go(
				func() { errs[index] = store.CreateObject(ctx, key, append(make([]byte, sizeBytes), byte(index))) },
			)
		}
		writers.Wait()
		content, err := store.ReadObject(ctx, key)
		require.NoError(t, err)
		require.Len(t, content, sizeBytes+1)
		ending, err := store.ReadRange(ctx, key, int64(sizeBytes-1), 2)
		require.NoError(t, err)
		require.Equal(t, content[sizeBytes-1:], ending)
		_, err = store.ReadRange(ctx, key, int64(sizeBytes), 2)
		require.ErrorContains(t, err, key)
		for index, err := range errs {
			isWinner := index == int(content[sizeBytes])
			require.True(
				t,
				isWinner && err == nil || !isWinner && errors.Is(err, fs.ErrExist),
				"writer %d: %v",
				index,
				err,
			)
		}
		for range 2 {
			require.NoError(t, store.DeleteObject(ctx, key))
		}
		_, err = store.ReadObject(ctx, key)
		require.ErrorIs(t, err, fs.ErrNotExist)
	}
}

func listKeys(t *testing.T, store objectstore.Store, directory, afterKey string) (keys []string) {
	for key, err := range store.ListKeys(clustertest.NewContext(t), directory, afterKey) {
		require.NoError(t, err)
		keys = append(keys, key)
	}
	return keys
}

func testList(t *testing.T, store objectstore.Store) {
	require.Empty(t, listKeys(t, store, "list", ""))
	var (
		keys    []string
		writers errgroup.Group
	)
	writers.SetLimit(16)
	// S3 returns 1000 keys in a page.
	for index := range 1100 {
		key := fmt.Sprintf("list/%d/%04d", index/400, index)
		keys = append(keys, key)
		writers.Go(func() error { return store.CreateObject(t.Context(), key, []byte("content")) })
	}
	require.NoError(t, errors.Join(writers.Wait(), store.CreateObject(t.Context(), "listing/other", []byte("content"))))
	require.Equal(t, keys, listKeys(t, store, "list", ""))
	for _, index := range []int{0, 399, 500, 1099} {
		require.Equal(t, keys[index+1:], append([]string{}, listKeys(t, store, "list", keys[index])...))
	}
}

func TestMistypedLocationIsRefused(t *testing.T) {
	for _, location := range []string{"", " ", "s3://", "s3:/bucket/prefix", "s3://a/prefix", "gs://bucket"} {
		_, err := objectstore.Open(location, nil)
		require.ErrorContains(t, err, "s3://BUCKET/PREFIX", location)
	}
}
