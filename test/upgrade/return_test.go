package upgrade

import (
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

func TestRollingReturnUnderLoad(t *testing.T) { runForEachRelease(t, testRollingReturn) }

func testRollingReturn(t *testing.T, source release) {
	released, current, holding := source.getBuild(t), getCurrentBuild(t), getHoldingBuild(t)
	f := startFixture(t, released)
	members := f.GetMembers()
	first, second, third, learner := members[0], members[1], members[2], members[3]

	t.Log("the version stays after the last upgrade")
	for _, member := range members {
		f.restartMember(member, holding)
	}
	f.runExpiry(first)
	f.requireVersion(first, source.version)

	t.Log("the current build creates a data directory, installs a snapshot and changes the membership")
	require.NoError(t, second.Wipe())
	f.restartMember(second, holding)
	f.restartFromSnapshot(learner, holding, first, second, third)
	operator := f.newClient(first)
	added, err := f.AddMember(f.ctx, true)
	require.NoError(t, err)
	f.waitUntilServing(added)
	f.requireVersion(added, source.version)
	f.restartMember(added, released)
	addedStatus, err := added.GetStatus(f.ctx)
	require.NoError(t, err)
	require.NoError(t, added.Stop())
	_, err = operator.MemberRemove(f.ctx, addedStatus.Header.MemberId)
	require.NoError(t, err)
	f.ForgetMember(added)

	t.Log("the released programs restore a backup")
	f.requireReleasedRestore(source)

	t.Log("each proxy opens the directory of the other build")
	for index, selected := range []build{current, released} {
		proxy := f.GetProxies()[index]
		require.NoError(t, proxy.Stop())
		f.startServer(&proxy.Server, selected)
		require.NoError(t, proxy.WaitUntilReady(f.ctx))
	}

	t.Log("the released build replays a log and installs a snapshot of the current one")
	f.requireVersion(first, source.version)
	require.NoError(t, first.Kill())
	f.restartMember(first, released)
	f.restartMember(first, holding)
	f.restartFromSnapshot(third, released, first, second, learner)
	for _, member := range []*localcluster.Member{first, second, learner} {
		f.restartMember(member, released)
	}
	f.runExpiry(second)
	f.requireVersion(second, source.version)

	t.Log("a second upgrade is finalized")
	for _, member := range members {
		f.restartMember(member, holding)
	}
	f.requireRevctl("cluster-version", "finalize", "--yes")
	for _, member := range members {
		f.waitForVersion(clusterversion.Max, member)
		f.requireVersion(member, clusterversion.Max)
	}
	f.restartFromSnapshot(third, holding, first, second, learner)
	f.stopAndVerify()
}

// requireReleasedRestore expects the released server to open a backup, whichever revctl has restored that.
func (f *fixture) requireReleasedRestore(source release) {
	expected, err := f.newClient().Get(f.ctx, "/objects/", clientv3.WithPrefix())
	require.NoError(f.t, err)
	backupPath := filepath.Join(f.t.TempDir(), "backup")
	f.requireRevctl("snapshot", "save", backupPath)
	for _, revctl := range []string{
		clustertest.FindTool(f.t, "revctl-"+source.commit), clustertest.BuildProgram(f.t, "revctl"),
	} {
		restored := newMixedCluster(f.ctx, f.t, localcluster.Config{})
		member := restored.GetMembers()[0]
		restore := exec.CommandContext(f.ctx, revctl, "snapshot", "restore", backupPath, "--data-dir", member.DataDirectory)
		if source != oldestRelease {
			restore.Args = append(restore.Args, "--voters=1")
		}
		output, err := restore.CombinedOutput()
		require.NoError(f.t, err, "%s", output)
		restored.startMembers(source.getBuild(f.t), member)
		actual, err := restored.newClient().Get(f.ctx, "/objects/",
			clientv3.WithPrefix(), clientv3.WithRev(expected.Header.Revision))
		require.NoError(f.t, err)
		require.EqualExportedValues(f.t, expected.Kvs, actual.Kvs)
		require.NoError(f.t, restored.Stop())
	}
}

func TestSecondUpgradeAcceptsMachinesThatEarlierReleaseHasReplaced(t *testing.T) {
	released, holding := oldestRelease.getBuild(t), getHoldingBuild(t)
	cluster := newMixedCluster(clustertest.NewContext(t), t, localcluster.Config{MemberCount: 3})
	members := cluster.GetMembers()
	cluster.startMembers(holding, members...)
	for _, member := range members {
		cluster.restartMember(member, released)
	}
	// Another parent directory has no location file, like another machine.
	machineFlags := [][]string{{"--data-dir=" + t.TempDir() + "/data"}, {"--data-dir=" + t.TempDir() + "/data"}, nil}
	for index, member := range members[:2] {
		cluster.restartMember(member, build{released.binary, machineFlags[index]})
		require.NoError(t, member.WaitUntilReady(cluster.ctx))
	}
	for index, member := range members {
		cluster.writeRevision(cluster.newClient(member))
		cluster.restartMember(member, build{holding.binary, slices.Concat(holding.flags, machineFlags[index])})
	}
	for _, member := range members {
		cluster.writeRevision(cluster.newClient(member))
		require.NotContains(t, localcluster.ReadLogTail(member.LogPath, 1<<20), "has since run on another data directory")
	}
}
