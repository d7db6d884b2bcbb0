package member

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

func TestMemberWithFullDiskForwardsBackup(t *testing.T) {
	t.Parallel()
	cluster := startClusterOnSmallDisks(t, 3)
	leader, full := cluster.Members[0], cluster.Members[2]
	cluster.MoveLeader(leader)
	fillDisk(t, full, 0)
	// The member needs new blocks for a checkpoint with this value.
	require.NoError(t, putLargeValue(cluster.Context, cluster.NewClient(leader), 256<<10))
	// A member refuses a call if its first connection to the others is slow.
	processtest.WaitUntilSucceeds(t, func() error {
		output, err := exec.Command(clustertest.BuildProgram(t, "revctl"), "snapshot", "save", filepath.Join(t.TempDir(), "backup"),
			"--endpoints", full.ClientURL, "--dial-timeout=1m", "--command-timeout=1m").CombinedOutput()
		t.Log(string(output))
		return err
	})
}
