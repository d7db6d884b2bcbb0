package member

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

// moveToCopy restarts member on a copy of its data directory, and leaves the original untouched.
func (c *testCluster) moveToCopy(member *localcluster.Member) {
	c.T.Helper()
	c.moveToDirectory(member, member.DataDirectory+".new")
}

func (c *testCluster) moveToDirectory(member *localcluster.Member, copyDirectory string) {
	c.T.Helper()
	require.NoError(c.T, member.Stop())
	require.NoError(c.T, os.Mkdir(copyDirectory, 0o700))
	processtest.CopyDirectory(c.T, member.DataDirectory, copyDirectory)
	require.NoError(c.T, member.Start("--data-dir="+copyDirectory))
	require.NoError(c.T, member.WaitUntilReady(c.Context))
}

func TestReturnToPreviousDataDirectoryLosesNoWrite(t *testing.T) {
	t.Parallel()
	requireSafeReturn(t, (*testCluster).moveToCopy, "has run on another data directory")
}

// Two machines share no directory for the location file, so only the peers know of the run on the copy.
func TestReturnToOriginalMachineLosesNoWrite(t *testing.T) {
	t.Parallel()
	requireSafeReturn(t, func(cluster *testCluster, member *localcluster.Member) {
		cluster.moveToDirectory(member, filepath.Join(t.TempDir(), "data"))
	}, "has since run on another data directory")
}

// requireSafeReturn starts a moved member on its original directory, beside a voter that has missed the later writes.
func requireSafeReturn(t *testing.T, moveMember func(*testCluster, *localcluster.Member), expectedMessage string) {
	cluster := startCluster(t, localcluster.Config{MemberCount: 3})
	current, moved, outdated := cluster.Members[0], cluster.Members[1], cluster.Members[2]
	moveMember(cluster, moved)
	require.NoError(t, outdated.Kill())
	cluster.WriteKeys(current, 10)
	cluster.ApplyToEach((*localcluster.Member).Kill, current, moved)

	cluster.ApplyToEach(startMember, moved, outdated)
	processtest.WaitUntilLogged(t, moved.LogPath, expectedMessage)
	cluster.requireWriteFails(moved)
	require.NoError(t, current.Start())
	cluster.RequireAcknowledgedWrites()
}

// A data directory that is a mount point cannot be renamed, so its content is moved instead.
func TestReturnToPreviousContentOfDataDirectoryIsNotOriginal(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{MemberCount: 3})
	moved := cluster.Members[1]
	replicaPath, previousPath := filepath.Join(moved.DataDirectory, "replica"), moved.DataDirectory+".previous"
	cluster.WriteKeys(moved, 1)
	require.NoError(t, moved.Stop())
	require.NoError(t, os.Rename(replicaPath, previousPath))
	require.NoError(t, moved.Start())
	require.NoError(t, moved.WaitUntilReady(cluster.Context))
	cluster.ApplyToEach((*localcluster.Member).Kill, cluster.Members...)

	require.NoError(t, os.RemoveAll(replicaPath))
	require.NoError(t, os.Rename(previousPath, replicaPath))
	require.NoError(t, moved.Start())
	var output string
	for !strings.Contains(output, "nothing was attested") {
		require.NoError(t, cluster.Context.Err(), output)
		_, err := cluster.RunRevctl("member", "attest", "--disk-not-restored", "--yes",
			"--endpoints", strings.Join(cluster.GetEndpoints(), ","))
		require.Error(t, err)
		output = err.Error()
		require.NotContains(t, output, "accepted the statement")
	}
}

func TestPreviousDataDirectoryOfSingleVoterDoesNotElectItself(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{MemberCount: 1})
	first := cluster.Members[0]
	cluster.moveToCopy(first)
	for range 2 {
		_, err := cluster.AddMember(cluster.Context, false)
		require.NoError(t, err)
		require.NoError(t, cluster.WaitUntilReady(cluster.Context))
	}
	members := cluster.GetMembers()
	cluster.WriteKeys(first, 10)
	cluster.ApplyToEach((*localcluster.Member).Kill, members...)

	require.NoError(t, first.Start())
	processtest.WaitUntilLogged(t, first.LogPath, "the data may be an old copy")
	cluster.requireWriteFails(first)
	cluster.ApplyToEach(startMember, members[1:]...)
	cluster.RequireAcknowledgedWrites(members...)
}

func TestCopyOfReachableSingleVoterWaitsForAttestation(t *testing.T) {
	t.Parallel()
	for _, statement := range []string{"--disk-not-restored", "--members-lost"} {
		t.Run(statement, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, localcluster.Config{MemberCount: 1})
			member, copyDirectory := cluster.Members[0], t.TempDir()
			cluster.WriteKeys(member, 10)
			require.NoError(t, member.Stop())
			processtest.CopyDirectory(t, member.DataDirectory, copyDirectory)
			// The member still listens on loopback, and has no peer that could dial this URL.
			const peerURL = "http://revstore.invalid:2380"
			require.NoError(t, member.Start("--data-dir="+copyDirectory, "--initial-advertise-peer-urls="+peerURL,
				"--initial-cluster="+member.Name+"="+peerURL))
			processtest.WaitUntilLogged(t, member.LogPath, "it is the only voter in its data, which is a copy")
			cluster.requireWriteFails(member)
			processtest.WaitUntilSucceeds(t, func() error {
				_, err := cluster.RunRevctl("member", "attest", statement, "--latest-copy", "--yes", "--endpoints", member.ClientURL)
				return err
			})
			require.NoError(t, member.WaitUntilReady(cluster.Context))
			cluster.RequireAcknowledgedWrites()
		})
	}
}
