package migration_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

func (f *fixture) saveRescueBackup(path string, endpoints []string) (string, error) {
	output, err := exec.CommandContext(f.ctx, clustertest.BuildProgram(f, "revctl"),
		"snapshot", "save", path, "--without-quorum", "--endpoints", strings.Join(endpoints, ",")).CombinedOutput()
	return string(output), err
}

func TestRescueBeforeCutoverFails(t *testing.T) {
	f := newFixture(t, 1)
	f.copyOnce()
	directory := t.TempDir()
	output, err := f.saveRescueBackup(filepath.Join(directory, "rescue"), f.storeCluster.GetEndpoints())
	require.Error(t, err)
	require.NoError(t, os.Remove(directory), "the failed rescue left a file")
	require.Contains(t, output, "before the cutover of a migration")
}

func TestRescueComparesSurvivorThatMissedCutover(t *testing.T) {
	f := newFixture(t, 5)
	f.copyOnce()
	members := f.storeCluster.GetMembers()
	// The refusal shows that this member has applied the start of the migration.
	require.Eventually(t, func() bool {
		output, _ := exec.CommandContext(f.ctx, clustertest.BuildProgram(f, "revctl"),
			"snapshot", "save", filepath.Join(t.TempDir(), "backup"), "--endpoints", f.storeCluster.GetEndpoints()[0]).CombinedOutput()
		return strings.Contains(string(output), "before the cutover of a migration")
	}, clustertest.Timeout, pollInterval)
	require.NoError(t, members[0].Stop())
	f.runCommand("cutover")
	f.commitOperations(clustertest.NewClient(t, f.storeCluster, members[1]), clientv3.OpPut("after", "value"))
	for _, member := range members[2:] {
		require.NoError(t, member.Kill())
	}
	require.NoError(t, members[1].Stop())
	require.NoError(t, members[0].Start())
	require.NoError(t, members[1].Start())
	path := filepath.Join(t.TempDir(), "rescue")
	require.Eventually(t, func() bool {
		_, err := f.saveRescueBackup(path, f.storeCluster.GetEndpoints()[:2])
		return err == nil
	}, clustertest.Timeout, pollInterval)
	output, err := exec.CommandContext(f.ctx, clustertest.BuildProgram(f, "revctl"), "snapshot", "restore", path, "--data-dir", t.TempDir()).CombinedOutput()
	require.NoError(t, err, string(output))
	require.Contains(t, string(output), "Restored 1 key")
}
