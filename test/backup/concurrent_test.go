package backup_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/backup"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/internal/seed"
)

// Each purge replaces the data files and the index file, and each backup requests a checkpoint during the other.
func TestBackupsAreConsistentWhileStorageReplacesItsFiles(t *testing.T) {
	t.Parallel()
	const keyCount, backupCount = 100, 10
	ctx, cluster := clustertest.NewContext(t), clustertest.StartCluster(t, localcluster.Config{})
	writer := client.Wrap(clustertest.NewClient(t, cluster))
	replaceKeys := func() error {
		value, puts := strings.Repeat(rand.Text(), 100), make([]clientv3.Op, keyCount)
		for index := range puts {
			puts[index] = clientv3.OpPut(fmt.Sprint(index), value)
		}
		response, err := writer.Txn(ctx).Then(puts...).Commit()
		if err == nil {
			_, err = writer.Purge(ctx, response.Header.Revision)
		}
		return err
	}
	require.NoError(t, replaceKeys())
	writerCtx, stopWriter := context.WithCancel(ctx)
	var group errgroup.Group
	group.Go(func() (err error) {
		for err == nil && writerCtx.Err() == nil {
			err = replaceKeys()
		}
		return err
	})
	defer func() {
		stopWriter()
		require.NoError(t, group.Wait())
	}()
	var savers sync.WaitGroup
	defer savers.Wait()
	for range 2 {
		savers.Go(func() {
			t.Run("Saver", func(t *testing.T) {
				path := filepath.Join(t.TempDir(), "backup")
				for range backupCount {
					revision := runRevctl(t, "--endpoints", cluster.GetEndpoints()[0], "--dial-timeout=1m", "--command-timeout=1m", "snapshot", "save", path)
					store, _, err := seed.OpenBackup(ctx, backup.File{Path: path})
					require.NoError(t, err)
					response, err := store.Range(&pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, MinModRevision: revision})
					store.Close()
					require.NoError(t, err)
					require.Len(t, response.Kvs, keyCount)
				}
			})
		})
	}
}
