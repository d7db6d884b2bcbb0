package kubernetes

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/linkemu"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

func TestAPIServerOnASlowLinkReceivesCompressedResponses(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, localcluster.Config{TLS: true})
	_, endpoints := clustertest.StartLink(t, linkemu.Config{BitsPerSecond: 20e6}, cluster.GetEndpoints()...)
	cluster.GetMembers()[0].ClientURL = endpoints[0] // A second --etcd-servers flag would add to the direct endpoint.
	plane := startAPIServer(t, cluster)
	admin, value := &operator{t: t, plane: plane}, strings.Repeat("value", 150_000)
	admin.runScript("kubectl create namespace large; kubectl -n large create configmap large --from-file=" + plane.writeFile(t, "key", value))
	admin.runScript("for step in 1 2 3; do kubectl -n large label --overwrite configmap large step=$step; done")
	// The watch cache answers this list.
	admin.waitForOutput("kubectl -n large get configmaps -l step=3 -o jsonpath='{.items[0].data.key}'", value)

	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, cluster.GetMembers()[0].MetricsURL+"/metrics", nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Regexp(t, `revstore_grpc_gzip_saved_bytes_total [1-9]`, string(metrics))
}
