package kubernetes

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/scan"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

func TestControlPlane(t *testing.T) {
	t.Parallel()
	testControlPlane(t, clustertest.StartCluster(t, localcluster.Config{MemberCount: 5, TLS: true}))
}

func TestControlPlaneThroughProxy(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, localcluster.Config{MemberCount: 5, TLS: true})
	clustertest.AddProxy(t, cluster, localcluster.ProxyConfig{})
	testControlPlane(t, cluster)
}

// testControlPlane shares one control plane among its cases, because starting one dominates their time.
func testControlPlane(t *testing.T, cluster *localcluster.Cluster) {
	plane := startControlPlane(t, cluster)
	cases := maps.Clone(collectorCases)
	cases["TokenBoundToSecret"], cases["StuckOwner"] = testTokenBoundToSecret, testStuckOwner
	// Without keys, an encrypted object that is written during testBadRelease could be a dependent of its pruned ClusterRole.
	t.Run("EncryptedValue", func(t *testing.T) { testEncryptedValue(plane.newOperator(t)) })
	runRewindCases(t, plane, cases)
	t.Run("LeaderKilled", func(t *testing.T) { testLeaderKilled(plane.newOperator(t)) })
}

// runRewindCases runs cases and commonRewindCases in parallel, each in its own namespace.
func runRewindCases(t *testing.T, plane *controlPlane, cases map[string]func(*operator)) {
	maps.Copy(cases, commonRewindCases)
	t.Run("Rewind", func(t *testing.T) {
		for name, test := range cases {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				test(plane.newOperator(t))
			})
		}
	})
}

var commonRewindCases = map[string]func(*operator){
	"BadUpdate": testBadUpdate, "DeletedConfigMap": testDeletedConfigMap, "DeletedDeployment": testDeletedDeployment,
	"DeletedSecret": testDeletedSecret, "DeletedService": testDeletedService, "DeletedNamespace": testDeletedNamespace,
	"DeletedCRD": testDeletedCRD, "DeletedClaim": testDeletedClaim, "OwnedSecret": testOwnedSecret,
	"ReusedName": testReusedName, "TerminatingObject": testTerminatingObject, "BadRelease": testBadRelease,
	"DeletedAgain": testDeletedAgain, "AdoptedClaim": testAdoptedClaim, "ResourceCatalog": testResourceCatalog,
	"ScaledClaims": testScaledClaims, "IndirectlyOwnedSecret": testIndirectlyOwnedSecret, "RemovedVersion": testRemovedVersion,
	"ReassignedPodCIDR": testReassignedPodCIDR, "DaemonSetRollout": testDaemonSetRollout, "AppliedFinalizer": testAppliedFinalizer,
	"RevokedTokens": testRevokedTokens, "ObjectsOwnedByCustomResource": testObjectsOwnedByCustomResource,
	"FinishedJob": testFinishedJob, "ScheduledPod": testScheduledPod, "AllocatedDevice": testAllocatedDevice,
	"ExportedManifests": testExportedManifests, "ReinstalledNamespace": testReinstalledNamespace,
	"StuckNamespace": testStuckNamespace,
	"RevertedChange": testRevertedChange, "RevertedCustomResource": testRevertedCustomResource,
	"HelmRelease": testHelmRelease,
}

// testLeaderKilled requires that no request fails, that a watch stays open and that controllers keep working.
func testLeaderKilled(o *operator) {
	o.createDeployment()
	waitForImages := o.startWatch("deployment/web", imagePath)
	expectedLines := []string{"ADDED web:1"}
	waitForImages(expectedLines...)
	for round := range 2 {
		revision, image := o.getRevision(), fmt.Sprintf("web:%d", round+2)
		leader, err := o.plane.cluster.FindLeader(clustertest.NewContext(o.t))
		require.NoError(o.t, err)
		require.NoError(o.t, leader.Kill())

		o.runScript("kubectl set image -n $NS deployment/web web=" + image)
		o.waitForOutput(formatFieldQuery("replicasets", `{.items[?(@.spec.replicas>0)]`+imagePath+`}`), image)
		o.runScript("revctl restore deployment/web -n $NS --yes --wait 0 --revision " + revision)
		o.waitForOutput(podImagesQuery, "web:1 web:1")
		expectedLines = append(expectedLines, "MODIFIED "+image, "MODIFIED web:1")
		waitForImages(expectedLines...)
	}
	require.Equal(o.t, 2, strings.Count(o.runScript("revctl status"), "unreachable"))
}

// testResourceCatalog compares revctl's names and scopes with the API server's discovery, and decodes the whole store.
func testResourceCatalog(o *operator) {
	lines := strings.Split(o.runScript("kubectl api-resources --verbs=watch --no-headers | grep -v -e example.com -e events.k8s.io"), "\n")
	require.Greater(o.t, len(lines), 40)
	store := scan.NewStore(client.Wrap(clustertest.NewClient(o.t, o.plane.cluster)), kube.DefaultPrefix)
	for _, line := range lines {
		// The columns are the plural, any short names, the API version, whether it is namespaced, and the kind.
		columns := strings.Fields(strings.ReplaceAll(line, ",", " "))
		names, details := columns[:len(columns)-3], columns[len(columns)-3:]
		for _, name := range append([]string{details[2]}, names...) {
			resource, err := store.FindResource(o.t.Context(), name)
			require.NoError(o.t, err)
			require.Equal(o.t, []string{path.Dir(details[0]), details[1], details[2]},
				[]string{cmp.Or(resource.Group, "."), fmt.Sprint(resource.Namespaced), resource.Kind}, name)
		}
	}

	o.applyManifest(`{apiVersion: v1, kind: List, items: [
  {apiVersion: v1, kind: Node, metadata: {name: catalog}, spec: {unschedulable: true}},
  {apiVersion: v1, kind: Endpoints, metadata: {name: catalog}},
  {apiVersion: networking.k8s.io/v1, kind: Ingress, metadata: {name: catalog}, spec: {defaultBackend: {service: {name: web, port: {number: 80}}}}},
  {apiVersion: v1, kind: ReplicationController, metadata: {name: catalog},
   spec: {replicas: 0, template: {metadata: {labels: {app: web}}, spec: {containers: [{name: web, image: web}]}}}}]}`)
	for _, object := range []string{"no/catalog", "ep/catalog", "ing/catalog", "rc/catalog", "apiservice/v1.apps", "clusterrole/system:node"} {
		require.Contains(o.t, o.runScript("revctl get -n $NS "+object), "uid: "+o.getField(object, "{.metadata.uid}"))
	}
	output, err := o.executeScript("revctl changes --all --since 1h")
	require.NoError(o.t, err)
	require.NotContains(o.t, output, "cannot be decoded")
}
