package kubernetes

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

// TestMigrationFromEtcd uses one subtest for each store, because a control plane stops when its test ends.
func TestMigrationFromEtcd(t *testing.T) {
	clustertest.FindTool(t, "etcdctl")
	clustertest.FindTool(t, "kube-apiserver")
	etcdBinary, snapshotPath := clustertest.FindTool(t, "etcd"), filepath.Join(t.TempDir(), "etcd.db")
	var namespace, configMap string
	require.True(t, t.Run("Etcd", func(t *testing.T) {
		o := startControlPlane(t, clustertest.StartCluster(t, localcluster.Config{Binary: etcdBinary, TLS: true})).newOperator(t)
		o.createDeployment()
		o.runScript("kubectl create configmap settings -n $NS --from-literal color=red")
		namespace, configMap = o.namespace, o.runScript("kubectl get configmap/settings -n $NS -o json")
		o.runScript("etcdctl snapshot save " + snapshotPath)
	}))

	cluster := clustertest.NewCluster(t, localcluster.Config{MemberCount: 3, TLS: true})
	for _, member := range cluster.GetMembers() {
		output, err := exec.CommandContext(t.Context(), clustertest.BuildProgram(t, "revctl"),
			"import", snapshotPath, "--data-dir", member.DataDirectory).CombinedOutput()
		require.NoError(t, err, string(output))
		require.NoError(t, member.Start())
	}
	require.NoError(t, cluster.WaitUntilReady(clustertest.NewContext(t)))
	o := &operator{t: t, plane: startControlPlane(t, cluster), namespace: namespace}
	require.Equal(t, configMap, o.runScript("kubectl get configmap/settings -n $NS -o json"))

	// The update is guarded by the resource version that etcd assigned.
	revision := o.getRevision()
	o.runScript("sed 's/\"red\"/\"blue\"/' " + o.plane.writeFile(t, "settings.json", configMap) + " | kubectl replace -f -")
	require.Equal(t, "blue", o.getField("configmap/settings", "{.data.color}"))
	o.runScript("revctl restore configmap/settings -n $NS --yes --wait 0 --revision " + revision)
	o.waitForOutput(formatFieldQuery("configmap/settings", "{.data.color}"), "red")

	o.runScript("kubectl scale deployment/web -n $NS --replicas 3")
	o.waitForOutput(podImagesQuery, "web:1 web:1 web:1")
}
