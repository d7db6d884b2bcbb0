package backup_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

// A member of a cluster of one has the flags of kubeadm's first node.
func TestFewerVotersThanSourceNeedExplicitChoice(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"snapshot restore", "import"} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			config, path := localcluster.Config{MemberCount: 3}, filepath.Join(t.TempDir(), "file")
			if command == "import" {
				config.Binary = clustertest.FindTool(t, "etcd")
			}
			source := clustertest.StartCluster(t, config)
			writeData(t, clustertest.NewClient(t, source))
			expectedKeys := readKeys(t, clustertest.NewClient(t, source, source.GetMembers()[0]), 0)
			saveWithEtcdctl(t, source, path)

			cluster := clustertest.NewCluster(t, localcluster.Config{})
			member := cluster.GetMembers()[0]
			arguments := append(strings.Fields(command), path, "--data-dir", member.DataDirectory)
			runRevctl(t, arguments...)
			for range 2 {
				require.NoError(t, member.Start())
				require.ErrorContains(t, member.WaitUntilReady(clustertest.NewContext(t)), "again with --voters 1")
			}
			require.NoError(t, member.Wipe())
			requireRevctlError(t, "--voters is 0, expected 1 to", append(arguments, "--voters", "0")...)
			runRevctl(t, append(arguments, "--voters", "1")...)
			require.Equal(t, expectedKeys, readKeys(t, startMember(t, cluster), 0))
		})
	}
}
