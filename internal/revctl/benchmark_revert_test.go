package revctl_test

import (
	"bytes"
	"compress/gzip"
	"encoding/base64"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"

	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
)

const releaseObjectCount = 100

// writeRelease installs and upgrades the Helm release "web" in the namespace team-3, one revision for each write, and
// then scales its Deployments. It returns the revision that upgrades the first.
func writeRelease(b *testing.B, connection *clientv3.Client) (upgradeRevision int64) {
	executePut := func(operation clientv3.Op) int64 {
		response, err := connection.Do(b.Context(), operation)
		require.NoError(b, err)
		return response.Put().Header.Revision
	}
	var content bytes.Buffer
	writer := gzip.NewWriter(&content)
	fmt.Fprint(writer, `{"manifest": "apiVersion: apps/v1\nkind: Deployment"}`)
	require.NoError(b, writer.Close())
	putRecord := func(number int, status string) {
		record := &corev1.Secret{ObjectMeta: kubetest.NewMetadata(fmt.Sprint("sh.helm.release.v1.web.v", number))}
		record.Namespace, record.Labels = "team-3", map[string]string{"status": status}
		record.Data = map[string][]byte{"release": base64.StdEncoding.AppendEncode(nil, content.Bytes())}
		executePut(newObjectPut("/registry/secrets/team-3/"+record.Name, record))
	}
	putDeployments := func(image string, replicaCount int32) (firstRevision int64) {
		for index := range releaseObjectCount {
			deployment := &appsv1.Deployment{ObjectMeta: kubetest.NewMetadata(fmt.Sprint("web-", index))}
			deployment.Namespace, deployment.Spec.Replicas = "team-3", &replicaCount
			deployment.Annotations = map[string]string{
				"meta.helm.sh/release-name": "web", "meta.helm.sh/release-namespace": "team-3",
			}
			deployment.Spec.Template.Spec.Containers = []corev1.Container{{Name: "web", Image: image}}
			revision := executePut(newObjectPut("/registry/deployments/team-3/"+deployment.Name, deployment))
			firstRevision = revision - int64(index)
		}
		return firstRevision
	}
	putDeployments("web:1", 3)
	putRecord(1, "deployed")
	putRecord(2, "pending-upgrade")
	upgradeRevision = putDeployments("web:2", 3)
	putRecord(1, "superseded")
	putRecord(2, "deployed")
	putDeployments("web:2", 12)
	return upgradeRevision
}
