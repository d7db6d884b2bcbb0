package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

func putLargeValue(ctx context.Context, writer *clientv3.Client, valueBytes int) error {
	value := make([]byte, valueBytes)
	_, _ = rand.Read(value)
	_, err := writer.Put(ctx, "/large/"+rand.Text(), string(value))
	return err
}

// writeUntilNoSpace writes incompressible values through member until one is refused for lack of space.
func (c *testCluster) writeUntilNoSpace(member *localcluster.Member) {
	c.t.Helper()
	writer := c.newClient(member)
	waitUntilSucceeds(c.t, func() error {
		if err := putLargeValue(c.ctx, writer, 128<<10); !errors.Is(err, rpctypes.ErrNoSpace) {
			return fmt.Errorf("result of the write is %w, expected no space", err)
		}
		return nil
	})
}

func TestQuotaRefusesWritesUntilDataIsPurged(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{MemberCount: 3, ExtraFlags: []string{"--quota-backend-bytes=2000000"}})
	cluster.writeKeys(cluster.members[0], 3)
	requireRecoveryByPurge(t, cluster)
}

func TestNearlyFullDisksRefuseWritesUntilDataIsPurged(t *testing.T) {
	t.Parallel()
	cluster := startClusterOnSmallDisks(t, 3)
	cluster.writeKeys(cluster.members[0], 3)
	writer := cluster.newClient()
	for range 16 {
		require.NoError(t, putLargeValue(cluster.ctx, writer, 1<<20))
	}
	cluster.requireAcknowledgedWrites()
	for _, member := range cluster.members {
		fillDisk(t, member, 4<<20)
	}
	// Further writes would use up the reserve before the members have noticed.
	waitUntilSucceeds(t, func() error {
		alarms, err := writer.AlarmList(cluster.ctx)
		if err == nil && len(alarms.Alarms) == 0 {
			return errors.New("no alarm is raised")
		}
		return err
	})
	requireRecoveryByPurge(t, cluster)
}

func requireRecoveryByPurge(t *testing.T, cluster *testCluster) {
	member := cluster.members[0]
	cluster.writeUntilNoSpace(member)
	cluster.requireAcknowledgedWrites()

	operator := client.Wrap(cluster.newClient(member))
	deleted, err := operator.Delete(cluster.ctx, "/large/", clientv3.WithPrefix())
	require.NoError(t, err)
	_, err = operator.Purge(cluster.ctx, deleted.Header.Revision)
	require.NoError(t, err)
	cluster.writeKeys(member, 3)
	cluster.requireAcknowledgedWrites()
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
	first, second := cluster.members[0], cluster.members[1]
	cluster.moveLeader(first)
	cluster.writeKeys(first, 3)

	// One full disk costs only its member the leadership.
	freeFirst := fillDisk(t, first, 0)
	waitUntilSucceeds(t, func() error {
		if cluster.findLeader() == first {
			return errors.New("the member with the full disk still leads")
		}
		return nil
	})
	cluster.writeKeys(second, 3)

	freeSecond := fillDisk(t, second, 0)
	cluster.writeUntilNoSpace(cluster.members[2])
	cluster.requireAcknowledgedWrites(cluster.members[2])
	// A member that cannot write has fallen behind, and must pass default reads on to the others.
	balanced := cluster.newClient()
	for range 2 * len(cluster.members) {
		_, err := balanced.Get(cluster.ctx, "key")
		require.NoError(t, err)
	}

	freeFirst()
	freeSecond()
	cluster.writeKeys(first, 3)
	cluster.requireAcknowledgedWrites()
}

func TestClientsWriteAroundOneFullDisk(t *testing.T) {
	t.Parallel()
	cluster := startClusterOnSmallDisks(t, 3)
	full, healthy := cluster.members[0], cluster.members[1]
	cluster.moveLeader(healthy)
	fillDisk(t, full, 0)
	direct := cluster.newClient(healthy)
	for range 16 {
		require.NoError(t, putLargeValue(cluster.ctx, direct, 1<<20))
	}
	waitUntilSucceeds(t, func() error {
		status, err := direct.Status(cluster.ctx, full.ClientURL)
		if err == nil && len(status.Errors) == 0 {
			return errors.New("the member has not noticed its full disk")
		}
		return err
	})

	balanced := cluster.newClient()
	for range 4 * len(cluster.members) {
		_, err := balanced.Put(cluster.ctx, "key", "value")
		require.NoError(t, err)
	}
}

// No alarm protects a minority, so the log fills this member's disk, and the purge is behind entries that do not fit.
func TestMemberWithSmallerDiskRecoversAfterPurge(t *testing.T) {
	t.Parallel()
	cluster := startClusterOnSmallDisks(t, 3)
	small, healthy := cluster.members[0], cluster.members[1]
	cluster.moveLeader(healthy)
	fillDisk(t, small, 4<<20)
	operator := client.Wrap(cluster.newClient(healthy))
	for range 12 {
		require.NoError(t, putLargeValue(cluster.ctx, operator.Client, 1<<20))
	}
	waitUntilSucceeds(t, func() error {
		freeBytes, err := vfs.OS{}.GetFreeBytes(fmt.Sprintf("/proc/%d/root%s", small.GetPID(), small.DataDirectory))
		if freeBytes > 0 {
			return fmt.Errorf("%d bytes are free", freeBytes)
		}
		return err
	})
	_, err := operator.Delete(cluster.ctx, "/large/", clientv3.WithPrefix())
	require.NoError(t, err)
	_, err = operator.Purge(cluster.ctx, 0)
	require.NoError(t, err)
	cluster.writeKeys(small, 3)
	cluster.requireAcknowledgedWrites()
}
