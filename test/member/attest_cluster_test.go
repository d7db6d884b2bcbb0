package member

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

// simulateReboot makes the directory of a stopped member unverified, and leaves its files untouched.
func simulateReboot(t *testing.T, member *localcluster.Member) {
	time.Sleep(100 * time.Millisecond) // The kernel's coarse clock could date the rename before the last write.
	require.NoError(t, os.Rename(member.DataDirectory, member.DataDirectory+".moved"))
	require.NoError(t, os.Rename(member.DataDirectory+".moved", member.DataDirectory))
}

// startRebootedMajority returns a cluster of three whose first two members were started again after prepare.
func startRebootedMajority(t *testing.T, prepare func(*localcluster.Member), flags ...string) *testCluster {
	cluster := startCluster(t, localcluster.Config{MemberCount: 3, ExtraFlags: flags})
	cluster.WriteKeys(cluster.Members[0], 10)
	cluster.RequireAcknowledgedWrites()
	cluster.ApplyToEach((*localcluster.Member).Stop, cluster.Members...)
	for _, member := range cluster.Members[:2] {
		simulateReboot(t, member)
	}
	prepare(cluster.Members[1])
	cluster.ApplyToEach(startMember, cluster.Members[:2]...)
	return cluster
}

func (c *testCluster) runClusterAttest() (string, error) {
	for _, member := range c.Members[:2] {
		processtest.WaitUntilLogged(c.T, member.LogPath, "this member's disk is unverified")
	}
	return c.RunRevctl("member", "attest", "--disk-not-restored", "--yes", "--dial-timeout=30s",
		"--endpoints", strings.Join(c.GetEndpoints(), ","))
}

func TestOneCommandAttestsEveryOriginalDisk(t *testing.T) {
	t.Parallel()
	cluster := startRebootedMajority(t, func(*localcluster.Member) {})
	cluster.requireWriteFails(cluster.Members[0])
	output, err := cluster.runClusterAttest()
	require.NoError(t, err)
	require.Contains(t, output, "the cluster serves")
	cluster.RequireAcknowledgedWrites(cluster.Members[:2]...)
}

func TestCopiedDiskPreventsAttestationAndUnattendedRecovery(t *testing.T) {
	t.Parallel()
	cluster := startRebootedMajority(t, func(member *localcluster.Member) {
		copyDirectory := t.TempDir()
		processtest.CopyDirectory(t, member.DataDirectory, copyDirectory)
		diskFaults["copied back"](t, member.DataDirectory, copyDirectory)
	}, "--assume-no-disk-snapshots")
	_, err := cluster.runClusterAttest()
	require.ErrorContains(t, err, "nothing was attested: the log of "+cluster.Members[1].ClientURL+" was copied")
	cluster.requireWriteFails(cluster.Members[0])
	log, err := os.ReadFile(cluster.Members[0].LogPath)
	require.NoError(t, err)
	require.NotContains(t, string(log), "accepted an operator's attestation")
}

func TestLossBelowClusterVersion6NeedsRescue(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{MemberCount: 3, ExtraFlags: []string{"--hold-cluster-version"}})
	wiped := cluster.Members[1]
	cluster.WriteKeys(cluster.Members[0], 10)
	cluster.RequireAcknowledgedWrites()
	cluster.ApplyToEach((*localcluster.Member).Kill, cluster.Members[1:]...)
	require.NoError(t, os.RemoveAll(wiped.DataDirectory))
	require.NoError(t, wiped.Start())

	const advice = `"revctl snapshot save --without-quorum", because the revision cannot jump below cluster version 6`
	processtest.WaitUntilSucceeds(t, func() error {
		_, err := cluster.RunRevctl("member", "attest", "--members-lost", "--yes", "--endpoints", wiped.ClientURL)
		require.Error(t, err)
		if strings.Contains(err.Error(), advice) {
			return nil
		}
		return err
	})
}

func TestAttestExplainsWaitThatHasNotBegun(t *testing.T) {
	t.Parallel()
	cluster := startRebootedMajority(t, func(*localcluster.Member) {})
	cluster.ApplyToEach((*localcluster.Member).Kill, cluster.Members[:2]...)
	require.NoError(t, cluster.Members[0].Start("--election-timeout=50000"))
	processtest.WaitUntilSucceeds(t, func() error {
		_, err := cluster.RunRevctl("member", "attest", "--disk-not-restored", "--yes", "--dial-timeout=1s",
			"--endpoints", strings.Join(cluster.GetEndpoints(), ","))
		require.Error(t, err)
		if !strings.Contains(err.Error(), "after five election timeouts without a leader") {
			return err
		}
		require.ErrorContains(t, err, cluster.Members[2].ClientURL+" gave no evidence")
		return nil
	})
}
