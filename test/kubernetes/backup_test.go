package kubernetes

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

func TestRunningCollectorKeepsDependentOfOwnerRestoredFromSnapshot(t *testing.T) {
	t.Skip("expected failure: a kube-controller-manager that outlives a snapshot restore still caches the restored owners as absent")
	t.Parallel()
	cluster := clustertest.StartCluster(t, localcluster.Config{TLS: true})
	o, member := startControlPlane(t, cluster).newOperator(t), cluster.GetMembers()[0]
	o.createDeployment()
	o.runScript("revctl snapshot save backup && kubectl delete deployment/web -n $NS")
	o.waitForOutput("kubectl get replicasets,pods -n $NS -o name", "")
	require.NoError(t, member.Kill())
	require.NoError(t, member.Wipe())
	o.runScript("revctl snapshot restore backup --data-dir " + member.DataDirectory)
	require.NoError(t, member.Start())
	o.waitForOutput("kubectl get deployment/web -n $NS -o name", "deployment.apps/web")

	o.runScript("kubectl create configmap second -n $NS")
	o.applyManifest(`{apiVersion: v1, kind: Secret, metadata: {name: shared, ownerReferences: [
  {apiVersion: apps/v1, kind: Deployment, name: web, uid: ` + o.getField("deployment/web", uidPath) + `},
  {apiVersion: v1, kind: ConfigMap, name: second, uid: ` + o.getField("configmap/second", uidPath) + `}]}}`)
	o.runScript("kubectl delete configmap/second -n $NS")
	o.waitForOutput(formatFieldQuery("secret/shared", "{.metadata.ownerReferences[*].name}"), "web")
}
