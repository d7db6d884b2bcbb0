package member

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/internal/vfs"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

func putLargeValue(ctx context.Context, writer *clientv3.Client, valueBytes int) error {
	value := make([]byte, valueBytes)
	_, _ = rand.Read(value)
	_, err := writer.Put(ctx, "/large/"+rand.Text(), string(value))
	return err
}

// writeUntilNoSpace writes incompressible values through member until one is refused for lack of space.
func (c *testCluster) writeUntilNoSpace(member *localcluster.Member) {
	c.T.Helper()
	writer := c.NewClient(member)
	processtest.WaitUntilSucceeds(c.T, func() error {
		if err := putLargeValue(c.Context, writer, 128<<10); !errors.Is(err, rpctypes.ErrNoSpace) {
			return fmt.Errorf("result of the write is %w, expected no space", err)
		}
		return nil
	})
}

func TestQuotaRefusesWritesUntilDataIsPurged(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{MemberCount: 3, ExtraFlags: []string{"--quota-backend-bytes=2000000"}})
	cluster.WriteKeys(cluster.Members[0], 3)
	requireRecoveryByPurge(t, cluster)
}

func TestIndexMemoryRefusesWritesUntilKeysArePurged(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{MemberCount: 1, ExtraFlags: []string{"--memory-budget=256MiB"}})
	member := cluster.Members[0]
	cluster.WriteKeys(member, 3)
	writer := cluster.NewClient()
	lease, err := writer.Grant(cluster.Context, 3600)
	require.NoError(t, err)
	// The index and the lease each hold up to 50 MiB of keys, so only their sum exceeds the limit of 85 MiB.
	suffix := make([]byte, 256<<10)
	for keyCount := 0; keyCount < 200 && err == nil; keyCount++ {
		_, _ = rand.Read(suffix)
		_, err = writer.Put(cluster.Context, "/large/"+string(suffix), "", clientv3.WithLease(lease.ID))
	}
	const cause = "share of the memory budget"
	processtest.WaitUntilSucceeds(t, func() error {
		ctx, cancel := context.WithTimeout(cluster.Context, time.Second)
		defer cancel()
		_, grantErr := writer.Grant(ctx, 3600)
		_, defragmentErr := writer.Defragment(ctx, member.ClientURL)
		response, _ := writer.Status(cluster.Context, member.ClientURL)
		if !errors.Is(grantErr, rpctypes.ErrNoSpace) || !strings.Contains(fmt.Sprint(defragmentErr), cause) || !strings.Contains(fmt.Sprint(response), cause) {
			return fmt.Errorf("expected no space for lack of memory: grant: %w; defragment: %w; status: %v", grantErr, defragmentErr, response)
		}
		return nil
	})
	requireRecoveryByPurge(t, cluster)
	require.Contains(t, localcluster.ReadLogTail(member.LogPath, 1<<20), cause)
}

func TestNearlyFullDisksRefuseWritesUntilDataIsPurged(t *testing.T) {
	t.Parallel()
	cluster := startClusterOnSmallDisks(t, 3)
	cluster.WriteKeys(cluster.Members[0], 3)
	writer := cluster.NewClient()
	for range 16 {
		require.NoError(t, putLargeValue(cluster.Context, writer, 1<<20))
	}
	cluster.RequireAcknowledgedWrites()
	for _, member := range cluster.Members {
		fillDisk(t, member, 4<<20)
	}
	// Further writes would use up the reserve before the members have noticed.
	processtest.WaitUntilSucceeds(t, func() error {
		alarms, err := writer.AlarmList(cluster.Context)
		if err == nil && len(alarms.Alarms) == 0 {
			return errors.New("no alarm is raised")
		}
		return err
	})
	requireRecoveryByPurge(t, cluster)
}

func TestStalledBackupEndsWhenItsFilesFillTheDisk(t *testing.T) {
	t.Parallel()
	cluster := startClusterOnSmallDisks(t, 1)
	member := cluster.Members[0]
	cluster.WriteKeys(member, 3)
	writer := cluster.NewClient()
	var err error
	for err == nil {
		err = putLargeValue(cluster.Context, writer, 1<<20)
	}
	require.ErrorIs(t, err, rpctypes.ErrNoSpace)
	connection, err := grpc.NewClient(strings.TrimPrefix(member.ClientURL, "http://"),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
	require.NoError(t, err)
	defer connection.Close()
	backup, err := pb.NewMaintenanceClient(connection).Snapshot(cluster.Context, &pb.SnapshotRequest{})
	require.NoError(t, err)
	_, err = backup.Recv()
	require.NoError(t, err)
	requireRecoveryByPurge(t, cluster)

	// The backup keeps the purged files open, so these puts fill the disk again.
	processtest.WaitUntilSucceeds(t, func() error {
		_ = putLargeValue(cluster.Context, writer, 256<<10)
		if !strings.Contains(localcluster.ReadLogTail(member.LogPath, 1<<20), "method=Snapshot") {
			return errors.New("the backup has not ended")
		}
		return nil
	})
	// Refused puts can have filled the disk with log entries. Nothing commits until the backup's files are closed.
	processtest.WaitUntilSucceeds(t, func() error {
		_, err := writer.Delete(cluster.Context, "/large/", clientv3.WithPrefix())
		return err
	})
	for err == nil {
		_, err = backup.Recv()
	}
	require.Equal(t, codes.ResourceExhausted, status.Code(err), err)
}

func requireRecoveryByPurge(t *testing.T, cluster *testCluster) {
	member := cluster.Members[0]
	cluster.writeUntilNoSpace(member)
	cluster.RequireAcknowledgedWrites()

	operator := client.Wrap(cluster.NewClient(member))
	deleted, err := operator.Delete(cluster.Context, "/large/", clientv3.WithPrefix())
	require.NoError(t, err)
	_, err = operator.Purge(cluster.Context, deleted.Header.Revision)
	require.NoError(t, err)
	cluster.WriteKeys(member, 3)
	cluster.RequireAcknowledgedWrites()
}

// startClusterOnSmallDisks gives each member its own 128 MiB file system, in a private mount namespace.
func startClusterOnSmallDisks(t *testing.T, memberCount int) *testCluster {
	directory := t.TempDir()
	binary := clustertest.WrapWithSmallDisk(t, directory, 128<<20)
	return startCluster(t, localcluster.Config{Binary: binary, MemberCount: memberCount, Directory: directory})
}

// fillDisk takes all but remainingBytes of the space of member's file system, and returns the function that frees it.
func fillDisk(t *testing.T, member *localcluster.Member, remainingBytes int64) (free func()) {
	file, err := os.Create(fmt.Sprintf("/proc/%d/root%s.filler", member.GetPID(), member.DataDirectory))
	require.NoError(t, err)
	defer file.Close()
	freeBytes, err := vfs.OS{}.GetFreeBytes(file.Name())
	require.NoError(t, err)
	if _, err := file.Write(make([]byte, freeBytes-remainingBytes)); err != nil {
		require.ErrorIs(t, err, syscall.ENOSPC)
	}
	return func() { require.NoError(t, os.Remove(file.Name())) }
}

func TestDisksFilledByAnotherProgramRefuseWritesUntilFreed(t *testing.T) {
	t.Parallel()
	cluster := startClusterOnSmallDisks(t, 3)
	first, second := cluster.Members[0], cluster.Members[1]
	cluster.MoveLeader(first)
	cluster.WriteKeys(first, 3)

	// One full disk costs only its member the leadership.
	freeFirst := fillDisk(t, first, 0)
	processtest.WaitUntilSucceeds(t, func() error {
		if cluster.RequireLeader() == first {
			return errors.New("the member with the full disk still leads")
		}
		return nil
	})
	cluster.WriteKeys(second, 3)

	freeSecond := fillDisk(t, second, 0)
	cluster.writeUntilNoSpace(cluster.Members[2])
	cluster.RequireAcknowledgedWrites(cluster.Members[2])
	// A member that cannot write has fallen behind, and must pass linearizable reads on to the others.
	balanced := cluster.NewClient()
	for range 2 * len(cluster.Members) {
		_, err := balanced.Get(cluster.Context, "key")
		require.NoError(t, err)
	}

	freeFirst()
	freeSecond()
	cluster.WriteKeys(first, 3)
	cluster.RequireAcknowledgedWrites()
}

func TestClientsWriteAroundOneFullDisk(t *testing.T) {
	t.Parallel()
	cluster := startClusterOnSmallDisks(t, 3)
	full, healthy := cluster.Members[0], cluster.Members[1]
	cluster.MoveLeader(healthy)
	fillDisk(t, full, 0)
	direct := cluster.NewClient(healthy)
	for range 16 {
		require.NoError(t, putLargeValue(cluster.Context, direct, 1<<20))
	}
	processtest.WaitUntilSucceeds(t, func() error {
		status, err := direct.Status(cluster.Context, full.ClientURL)
		if err == nil && len(status.Errors) == 0 {
			return errors.New("the member has not noticed its full disk")
		}
		return err
	})

	balanced := cluster.NewClient()
	for range 4 * len(cluster.Members) {
		_, err := balanced.Put(cluster.Context, "key", "value")
		require.NoError(t, err)
	}
}

// No alarm protects a minority, so the log fills this member's disk, and the purge is behind entries that do not fit.
func TestMemberWithSmallerDiskRecoversAfterPurge(t *testing.T) {
	t.Parallel()
	cluster := startClusterOnSmallDisks(t, 3)
	small, healthy := cluster.Members[0], cluster.Members[1]
	cluster.MoveLeader(healthy)
	fillDisk(t, small, 4<<20)
	operator := client.Wrap(cluster.NewClient(healthy))
	for range 12 {
		require.NoError(t, putLargeValue(cluster.Context, operator.Client, 1<<20))
	}
	processtest.WaitUntilSucceeds(t, func() error {
		freeBytes, err := vfs.OS{}.GetFreeBytes(fmt.Sprintf("/proc/%d/root%s", small.GetPID(), small.DataDirectory))
		if freeBytes > 0 {
			return fmt.Errorf("%d bytes are free", freeBytes)
		}
		return err
	})
	_, err := operator.Delete(cluster.Context, "/large/", clientv3.WithPrefix())
	require.NoError(t, err)
	_, err = operator.Purge(cluster.Context, 0)
	require.NoError(t, err)
	cluster.WriteKeys(small, 3)
	cluster.RequireAcknowledgedWrites()
}
