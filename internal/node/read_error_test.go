package node

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/voskar-cloud/revstore/internal/vfs"
)

// unreadableFS fails the first failureCount calls of Open for a log file.
type unreadableFS struct {
	vfs.OS
	failureCount atomic.Int32
}

func (f *unreadableFS) Open(path string) (vfs.File, error) {
	if filepath.Ext(path) == ".wal" && f.failureCount.Add(-1) >= 0 {
		return nil, syscall.EIO
	}
	return f.OS.Open(path)
}

// runMember runs the sole member of the working directory until sendRequests returns. An exit cancels its context.
func runMember(t *testing.T, fileSystem vfs.FS, sendRequests func(context.Context, *clientv3.Client) error) {
	config, _, err := parseArguments("--data-dir=data", "--listen-client-urls=unix://client:0", "--listen-peer-urls=unix://peer:0")
	require.NoError(t, err)
	config.replicaFS = fileSystem
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{"unix://client:0"}, Logger: zap.NewNop()})
	require.NoError(t, err)
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	runErrors := make(chan error, 1)
	go func() {
		defer cancel()
		runErrors <- Run(ctx, *config, slog.New(slog.DiscardHandler))
	}()
	for err = sendRequests(ctx, client); err != nil && ctx.Err() == nil; err = sendRequests(ctx, client) {
		time.Sleep(50 * time.Millisecond)
	}
	cancel()
	require.NoError(t, <-runErrors)
	require.NoError(t, err)
}

func TestMemberReopensItsDataAfterReadError(t *testing.T) {
	t.Chdir(t.TempDir())
	fileSystem := &unreadableFS{}
	runMember(t, fileSystem, func(ctx context.Context, client *clientv3.Client) error {
		_, err := client.Put(ctx, "key", "value")
		return err
	})
	fileSystem.failureCount.Store(1)
	var response *clientv3.GetResponse
	runMember(t, fileSystem, func(ctx context.Context, client *clientv3.Client) (err error) {
		response, err = client.Get(ctx, "key")
		return err
	})
	require.Negative(t, fileSystem.failureCount.Load())
	require.Len(t, response.Kvs, 1)
}
