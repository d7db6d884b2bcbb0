package replica

import (
	"errors"
	"log/slog"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/clock"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment"
	"github.com/voskar-cloud/revstore/internal/vfs"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

// openFirstMember opens, and does not run, member 1 of a cluster of memberCount voters.
func openFirstMember(disk vfs.FS, memberCount uint64, isFounder bool) (*Replica, error) {
	var members []*pb.Member
	for index := range memberCount {
		members = append(members, &pb.Member{ID: index + 1})
	}
	return Open(Config{
		MemberID: 1, Members: members, IsFounder: isFounder, Directory: "/data", FS: disk, Clock: clock.System{},
		OpenEngine: segment.Open, Network: emptyNetwork{}, Logger: slog.New(slog.DiscardHandler), Registerer: prometheus.NewRegistry(),
	})
}

func requireStoredState(t *testing.T, disk *memfs.FS, memberCount uint64) {
	r, err := openFirstMember(disk, memberCount, false)
	require.NoError(t, err)
	_, _, position := r.ListMemberVersions()
	require.NoError(t, r.Close())
	require.Positive(t, position.Index)
	require.NotContains(t, strings.Join(disk.ListFiles(), " "), quarantineName)
}

func TestReadErrorInOpenKeepsData(t *testing.T) {
	for _, directoryName := range []string{logName, storageName} {
		disk := memfs.New(1)
		r, err := openFirstMember(disk, 3, true)
		require.NoError(t, err)
		require.NoError(t, r.Close())
		disk.SetHook(func(operation memfs.Operation, path string) error {
			if operation == memfs.OperationRead && strings.HasPrefix(path, "/data/"+directoryName) {
				return syscall.EIO
			}
			return nil
		})
		_, err = openFirstMember(disk, 3, false)
		require.ErrorIs(t, err, vfs.ErrUnreadable, directoryName)
		disk.SetHook(nil)
		requireStoredState(t, disk, 3)
	}
}

func TestUnlistableDirectoryIsReadError(t *testing.T) {
	disk := memfs.New(1)
	r, err := openFirstMember(disk, 3, true)
	require.NoError(t, err)
	require.NoError(t, r.Close())
	config := r.config
	for _, path := range []string{"/data/log", "/data/storage/live"} {
		config.FS, config.IsFounder = unlistableFS{disk, path}, false
		_, err = Open(config)
		require.ErrorIs(t, err, vfs.ErrUnreadable, path)
		require.NoError(t, vfs.SyncTree(config.FS, "/data"))
	}
}

type unlistableFS struct {
	vfs.FS
	path string
}

func (f unlistableFS) List(path string) ([]string, error) {
	if path == f.path {
		return nil, syscall.EIO
	}
	return f.FS.List(path)
}

func TestUnfinishedCatchUpOfPreviousReleaseCannotBeAttested(t *testing.T) {
	for _, hasStartedEmpty := range []bool{false, true} {
		disk := memfs.New(1)
		r, err := openFirstMember(disk, 3, true)
		require.NoError(t, err)
		require.NoError(t, errors.Join(r.Close(), disk.Remove("/data/log/incarnations-0"), disk.Remove("/data/log/incarnations-1")))
		config := r.config
		config.IsFounder, config.HasStartedEmpty, config.Registerer = false, hasStartedEmpty, prometheus.NewRegistry()
		r, err = Open(config)
		require.NoError(t, err)
		require.Equal(t, hasStartedEmpty, r.log.MayLackSyncedData())
		require.NoError(t, r.Close())
	}
}

func TestReadErrorWhileRunningKeepsData(t *testing.T) {
	for _, memberCount := range []uint64{1, 3} {
		disk := memfs.New(1)
		r, err := openFirstMember(disk, memberCount, true)
		require.NoError(t, err)
		require.ErrorIs(t, r.HandleFailure(vfs.WrapDamage(syscall.EIO, storage.ErrCorrupt)), vfs.ErrUnreadable)
		require.NoError(t, r.Close())
		requireStoredState(t, disk, memberCount)
	}
}
