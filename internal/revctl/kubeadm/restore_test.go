package kubeadm

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoreKeepsOnlyManifestOfSameMember(t *testing.T) {
	cluster, err := NewCluster([]string{"cp1=10.0.0.1", "cp2=fd00::2"}, "host:5000/store", "/var/lib/revstore")
	require.NoError(t, err)
	node := cluster.Nodes[1]
	standard := cluster.formatManifest(node, standardPorts)
	custom := strings.Replace(standard, "retention=1h", "retention=6h\n        - --initial-cluster-state=new", 1)
	joined := strings.NewReplacer("state=new", "state=existing", "cp1=https://10.0.0.1:2380,", "")
	quoted := strings.NewReplacer(
		"--name=cp2", `"--name=cp2"`, "--initial-cluster=", "'--initial-cluster=", "]:2380\n        - --cert",
		"]:2380'\n        - --cert",
	).Replace(custom)
	for name, test := range map[string]struct{ stopped, expected string }{
		"custom flags":    {custom, custom},
		"joined":          {joined.Replace(custom), custom},
		"quoted":          {joined.Replace(quoted), quoted},
		"absent":          {"", standard},
		"etcd":            {strings.Replace(custom, "host:5000/store", "registry.k8s.io", 1), standard},
		"other directory": {strings.Replace(custom, "dir=/var/lib/revstore", "dir=/var/lib/revstore2", 1), standard},
		"other address":   {strings.ReplaceAll(custom, "fd00::2", "fd00::3"), standard},
	} {
		root := t.TempDir()
		require.NoError(t, os.MkdirAll(root+manifestDirectory, 0o700))
		require.NoError(t, os.MkdirAll(root+stoppedDirectory, 0o700))
		if test.stopped != "" {
			require.NoError(t, os.WriteFile(root+stoppedDirectory+"/etcd.yaml", []byte(test.stopped), 0o600))
		}
		script := strings.NewReplacer(
			manifestDirectory, root+manifestDirectory, stoppedDirectory, root+stoppedDirectory,
		).Replace(cluster.startRestoredMember(node))
		output, err := exec.CommandContext(t.Context(), "bash", "-ec", script).CombinedOutput()
		require.NoError(t, err, "%s: %s", name, output)
		started, err := os.ReadFile(root + manifestDirectory + "/etcd.yaml")
		require.NoError(t, err)
		require.Equal(t, test.expected, string(started), name)
		require.Equal(t, test.expected == standard, strings.Contains(string(output), "default flags"), name)
	}
}
