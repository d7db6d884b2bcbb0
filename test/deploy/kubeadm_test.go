package deploy_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/util/version"
	"sigs.k8s.io/yaml"

	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

const initConfiguration = `---
apiVersion: kubeadm.k8s.io/v1beta4
kind: InitConfiguration
localAPIEndpoint: {advertiseAddress: 10.0.0.1}
nodeRegistration: {name: cp1, criSocket: "unix:///unused.sock"}
`

func readContainer(t *testing.T, manifestPath string) corev1.Container {
	content, err := os.ReadFile(manifestPath)
	require.NoError(t, err)
	var pod corev1.Pod
	require.NoError(t, yaml.Unmarshal(content, &pod))
	return pod.Spec.Containers[0]
}

// generateContainer returns the container that kubeadm writes for clusterConfiguration, as it does in an upgrade.
func generateContainer(t *testing.T, clusterConfiguration string) corev1.Container {
	directory := t.TempDir()
	runKubeadm := func(arguments ...string) string {
		command := exec.CommandContext(t.Context(), clustertest.FindTool(t, "kubeadm"), arguments...)
		command.Env = append(os.Environ(), "KUBEADM_INIT_DRYRUN_DIR="+directory)
		output, err := command.CombinedOutput()
		require.NoError(t, err, string(output))
		return string(output)
	}
	path := filepath.Join(directory, "kubeadm.yaml")
	content := clusterConfiguration + "kubernetesVersion: " + runKubeadm("version", "-o", "short") + initConfiguration
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	runKubeadm("init", "phase", "etcd", "local", "--dry-run", "--config", path)
	return readContainer(t, filepath.Join(directory, "etcd.yaml"))
}

// "kubeadm upgrade" keeps a manifest only if its tag is a higher version than that of the one it would write.
func TestKubeadmGeneratesNoManifestThatReplacesRevstore(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(clustertest.GetRepositoryRoot(), "deploy")
	configuration, err := os.ReadFile(filepath.Join(directory, "kubeadm.yaml"))
	require.NoError(t, err)
	defaultConfiguration, _, _ := strings.Cut(string(configuration), "etcd:\n")
	stock, generated := generateContainer(t, defaultConfiguration), generateContainer(t, string(configuration))
	shipped := readContainer(t, filepath.Join(directory, "static-pod.yaml"))

	_, stockTag, _ := strings.Cut(stock.Image, ":")
	generatedName, generatedTag, _ := strings.Cut(generated.Image, ":")
	shippedName, shippedTag, _ := strings.Cut(shipped.Image, ":")
	require.True(t, version.MustParseSemantic(stockTag).LessThan(version.MustParseSemantic(generatedTag)))
	require.True(t, version.MustParseSemantic(generatedTag).LessThan(version.MustParseSemantic(shippedTag)))
	require.Equal(t, shippedName, generatedName)
	require.ElementsMatch(t, shipped.VolumeMounts, generated.VolumeMounts)
	require.Contains(t, generated.Command, "--data-dir=/var/lib/revstore")
}
