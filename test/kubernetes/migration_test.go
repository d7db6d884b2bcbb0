package kubernetes

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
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

// TestLiveMigrationAndReturnToEtcd requires that no process of the control plane exits, as every test here does.
func TestLiveMigrationAndReturnToEtcd(t *testing.T) {
	const stateQuery = "kubectl get configmaps -n $NS -o json"
	etcdutl, etcdConfig := clustertest.FindTool(t, "etcdutl"), localcluster.Config{Binary: clustertest.FindTool(t, "etcd"), TLS: true}
	clustertest.FindTool(t, "kube-apiserver")
	snapshotPath := filepath.Join(t.TempDir(), "etcd.db")
	var namespace, state string
	etcd := clustertest.StartCluster(t, etcdConfig)
	cluster, cutoverCommand := startFollowingCluster(t, etcd)
	exporter := &operator{t: t}
	require.True(t, t.Run("Cutover", func(t *testing.T) {
		exporter.plane = startControlPlane(t, cluster)
		o := exporter.plane.newOperator(t)
		o.createDeployment()
		o.runScript("kubectl create configmap counter -n $NS")
		initializationCount := o.countCacheInitializations()

		// The writer fails the script at its first error.
		lastValue := o.runScript(`i=0
			while [ ! -e done ]; do
				i=$((i + 1))
				kubectl patch configmap/counter -n $NS -p "{\"data\": {\"value\": \"$i\"}}" >/dev/null
				if [ $i = 1 ]; then (trap 'touch done' EXIT; ` + cutoverCommand + ` >&2) & fi
			done
			wait $!; echo $i`)
		require.Equal(t, lastValue, o.getField("configmap/counter", "{.data.value}"))
		o.runScript("kubectl scale deployment/web -n $NS --replicas 1")
		o.waitForOutput(podImagesQuery, "web:1")
		require.NoError(t, etcd.GetMembers()[0].Kill())
		o.runScript("kubectl scale deployment/web -n $NS --replicas 4")
		o.waitForOutput(podImagesQuery, "web:1 web:1 web:1 web:1")
		// A list waits until its watch cache is current, so a cache that lost its watch has listed again by now.
		o.runScript("kubectl get -A $(kubectl api-resources --verbs watch -o name | paste -sd,) >/dev/null")
		require.Equal(t, initializationCount, o.countCacheInitializations())

		namespace, state = o.namespace, o.runScript(stateQuery)
		o.requireFailure("revctl export "+snapshotPath, "stop every API server")
	}))
	exporter.plane.directory = t.TempDir() // The subtest has removed its own.
	exporter.runScript("revctl export " + snapshotPath)

	etcd = clustertest.NewCluster(t, etcdConfig)
	member := etcd.GetMembers()[0]
	output, err := exec.CommandContext(t.Context(), etcdutl, "snapshot", "restore", snapshotPath, "--data-dir", member.DataDirectory,
		"--name", member.Name, "--initial-cluster", member.Name+"="+member.PeerURL, "--initial-advertise-peer-urls", member.PeerURL).CombinedOutput()
	require.NoError(t, err, string(output))
	require.NoError(t, member.Start())
	o := &operator{t: t, plane: startAPIServer(t, etcd), namespace: namespace}
	require.Equal(t, state, o.runScript(stateQuery))
	// Without the earlier controller manager's lease, the next one starts at once.
	o.runScript("kubectl delete lease kube-controller-manager -n kube-system")
	o.plane = startControlPlane(t, etcd)
	o.runScript("kubectl scale deployment/web -n $NS --replicas 3")
	o.waitForOutput(podImagesQuery, "web:1 web:1 web:1")
}

// startFollowingCluster starts a new cluster that follows etcd, under another authority.
func startFollowingCluster(t *testing.T, etcd *localcluster.Cluster) (cluster *localcluster.Cluster, cutoverCommand string) {
	cluster = clustertest.StartCluster(t, localcluster.Config{MemberCount: 3, TLS: true, ExtraFlags: []string{
		"--etcd-cafile", etcd.Certificates.CAFile, "--etcd-certfile", etcd.Certificates.CertFile, "--etcd-keyfile", etcd.Certificates.KeyFile,
	}})
	flags := []string{
		"--from", etcd.GetEndpoints()[0], "--from-cacert", etcd.Certificates.CAFile, "--from-cert", etcd.Certificates.CertFile,
		"--from-key", etcd.Certificates.KeyFile, "--endpoints", cluster.GetEndpoints()[0], "--cacert", cluster.Certificates.CAFile,
		"--cert", cluster.Certificates.CertFile, "--key", cluster.Certificates.KeyFile, "--work-dir", t.TempDir(),
	}
	logPath := filepath.Join(t.TempDir(), "follow.log")
	follower, err := localcluster.StartProcess(localcluster.ProcessConfig{
		Binary: clustertest.BuildProgram(t, "revctl"), Arguments: append([]string{"migrate", "follow"}, flags...), LogPath: logPath,
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, follower.Kill()) })
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		require.Contains(collect, localcluster.ReadLogTail(logPath, failureLogBytes), "Following etcd")
	}, clustertest.Timeout, pollInterval)
	return cluster, "revctl migrate cutover " + strings.Join(flags, " ")
}

// countCacheInitializations returns how often the API server has filled a watch cache from a list.
func (o *operator) countCacheInitializations() string {
	count := o.runScript("kubectl get --raw /metrics | awk '/^apiserver_watch_cache_initializations_total/ { sum += $2 } END { print sum }'")
	require.NotEmpty(o.t, count)
	return count
}
