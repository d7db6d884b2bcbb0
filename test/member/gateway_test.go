package member

import (
	"bufio"
	"cmp"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	etcdtransport "go.etcd.io/etcd/client/pkg/v3/transport"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

// postJSON checks the status of the response, and returns a function that reads its next line without spaces.
func postJSON(t *testing.T, client *http.Client, url, body string, header http.Header, expectedStatus int) (readLine func() string) {
	t.Helper()
	request, err := http.NewRequestWithContext(clustertest.NewContext(t), http.MethodPost, url, strings.NewReader(body))
	require.NoError(t, err)
	request.Header, request.Host = header, cmp.Or(header.Get("Host"), request.Host)
	response, err := client.Do(request)
	require.NoError(t, err)
	t.Cleanup(func() { _ = response.Body.Close() })
	require.Equal(t, expectedStatus, response.StatusCode, url)
	reader := bufio.NewReader(response.Body)
	return func() string {
		line, _ := reader.ReadString('\n') // The last line has no terminator.
		return strings.ReplaceAll(line, " ", "")
	}
}

func TestJSONGateway(t *testing.T) {
	t.Parallel()
	for name, variant := range map[string]struct{ usesHTTP2, usesProxy bool }{"HTTP1": {}, "HTTP2": {usesHTTP2: true}, "Proxy": {usesProxy: true}} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, localcluster.Config{TLS: true, ExtraFlags: []string{"--log-format=json"}})
			files, url := c.Certificates, c.Members[0].ClientURL
			if variant.usesProxy {
				url = clustertest.AddProxy(t, c.Cluster, localcluster.ProxyConfig{}).ClientURL
			}
			tlsConfig, err := etcdtransport.TLSInfo{CertFile: files.CertFile, KeyFile: files.KeyFile, TrustedCAFile: files.CAFile}.ClientConfig()
			require.NoError(t, err)
			client := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, ForceAttemptHTTP2: variant.usesHTTP2}}
			callGateway := func(path, body string) func() string { return postJSON(t, client, url+path, body, nil, http.StatusOK) }

			readEvent := callGateway("/v3/watch", `{"create_request": {"key": "YQ=="}}`)
			require.Contains(t, readEvent(), `"created":true`)
			require.Contains(t, callGateway("/v3/lease/grant", `{"ID": 7, "TTL": 600}`)(), `"TTL":"600"`)
			require.Contains(t, callGateway("/v3/lease/keepalive", `{"ID": "7"}`)(), `"TTL":"600"`)
			require.Contains(t, callGateway("/v3/kv/txn", `{"compare": [{"key": "YQ==", "target": "CREATE", "create_revision": 0}],
				"success": [{"request_put": {"key": "YQ==", "value": "Yg==", "lease": "7"}}], "unknown": 1}`)(), `"succeeded":true`)
			require.Contains(t, readEvent(), `"mod_revision":"2"`)
			require.Contains(t, callGateway("/v3beta/kv/range", `{"key": "YQ=="}`)(), `"value":"Yg==","lease":"7"`)
			require.Contains(t, callGateway("/v3/cluster/member/list", "")(), `"clientURLs":["https://`)

			// The body exceeds the flow control window of a stream.
			largeValue := strings.Repeat("eHh4", 450_000)
			callGateway("/v3/kv/put", `{"key": "Yg==", "value": "`+largeValue+`"}`)
			require.Greater(t, len(callGateway("/v3/kv/range", `{"key": "Yg=="}`)()), len(largeValue))

			require.Contains(t, postJSON(t, client, url+"/v3/auth/authenticate", `{}`, nil, http.StatusBadRequest)(), "authenticationisnotenabled")
			postJSON(t, client, url+"/v3/kv/range", `{"key":`, nil, http.StatusBadRequest)
			postJSON(t, client, url+"/v3/cluster/member/remove", `{"ID": 1}`, nil, http.StatusNotFound)
			require.Contains(t, readAuditLines(t, c.Members[0].LogPath)[0].ForwardedFor[0], "CN=")
			postJSON(t, http.DefaultClient, c.Members[0].MetricsURL+"/v3/kv/range", `{"key": "YQ=="}`, nil, http.StatusNotFound)
		})
	}
}

func TestJSONGatewayAccessRules(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{ExtraFlags: []string{"--cors=https://allowed.example", "--host-whitelist=allowed.example", "--max-request-bytes=1000"}})
	member := c.Members[0]
	requireStatus := func(host, origin string, paddingBytes, expectedStatus int) {
		header := http.Header{"Host": {host}, "Origin": {origin}}
		postJSON(t, http.DefaultClient, member.ClientURL+"/v3/kv/put", strings.Repeat(" ", paddingBytes)+`{"key": "YQ=="}`, header, expectedStatus)
	}
	requireStatus("allowed.example", "https://allowed.example", 0, http.StatusOK)
	requireStatus("allowed.example", "https://other.example", 0, http.StatusForbidden)
	requireStatus("other.example", "", 0, http.StatusMisdirectedRequest)
	requireStatus("allowed.example", "", 1<<20+4000, http.StatusBadRequest)
	require.NoError(t, member.Stop())
	require.NoError(t, member.Start("--enable-grpc-gateway=false"))
	require.NoError(t, member.WaitUntilReady(c.Context))
	requireStatus("allowed.example", "", 0, http.StatusNotFound)
}
