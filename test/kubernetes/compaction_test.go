package kubernetes

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

func TestContinueTokenExpiresWhileItsRevisionCanBeRestored(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, localcluster.Config{TLS: true, ExtraFlags: []string{"--hide-compacted-revisions"}})
	admin := &operator{t: t, plane: startAPIServer(t, cluster, "--etcd-compaction-interval=1s", "--watch-cache=false")}
	admin.runScript("kubectl create namespace paged; for name in a b; do kubectl -n paged create configmap $name --from-literal=key=old; done")
	const pagePath = "/api/v1/namespaces/paged/configmaps?limit=1"
	var page struct {
		Metadata struct{ Continue, ResourceVersion string }
	}
	require.NoError(t, json.Unmarshal([]byte(admin.runScript("kubectl get --raw '"+pagePath+"'")), &page))
	admin.runScript(`kubectl -n paged patch configmap a -p '{"data": {"key": "new"}}'; kubectl -n paged delete configmap b`)
	admin.waitForOutput("(kubectl get --raw '"+pagePath+"&continue="+page.Metadata.Continue+"' 2>&1 || true) | grep -o Expired", "Expired")

	admin.runScript("revctl -n paged restore configmap/a --yes --revision " + page.Metadata.ResourceVersion + "; revctl -n paged undelete configmap/b --yes")
	admin.waitForOutput("kubectl -n paged get configmaps -o jsonpath='{.items[*].data.key}'", "old old")
}
