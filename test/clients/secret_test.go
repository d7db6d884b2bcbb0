package clients

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

// readInEveryWay returns the result of each call that can read key with options.
func readInEveryWay(ctx context.Context, c *clientv3.Client, key string, options ...clientv3.OpOption) map[string]error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, get := map[string]error{}, clientv3.OpGet(key, options...)
	_, results["Range"] = c.Get(ctx, key, options...) // It also makes the server current for the watch.
	stream, err := c.GetStream(ctx, key, options...)
	if err == nil {
		_, err = clientv3.GetStreamToGetResponse(stream)
	}
	results["RangeStream"] = rpctypes.Error(err)
	_, results["ReadTxn"] = c.Txn(ctx).Then(get).Commit()
	_, results["WriteTxn"] = c.Txn(ctx).Then(clientv3.OpDelete("absent"), get).Commit()
	_, results["SmallWriteTxn"] = c.Txn(ctx).Then(get).Else(clientv3.OpDelete("absent")).Commit()
	_, results["NestedTxn"] = c.Txn(ctx).Then(clientv3.OpTxn(nil, []clientv3.Op{get}, nil)).Commit()
	response := <-c.Watch(ctx, key, options...)
	results["Watch"] = response.Err()
	return results
}

func TestCompactHidesOnlySecrets(t *testing.T) {
	t.Parallel()
	const otherKey, namespacedKey = "/config/web", "/registry/pods/secrets/web"
	secretKeys := []string{"/registry/secrets/default/a", "/custom/secrets/default/a", "/registry/b/secrets/default/a"}
	ctx, cluster := clustertest.NewContext(t), clustertest.StartCluster(t, localcluster.Config{})
	direct := clustertest.NewClient(t, cluster)
	addProxy := func(endpoints ...string) *clientv3.Client {
		return clustertest.NewProxyClient(t, clustertest.AddProxy(t, cluster, localcluster.ProxyConfig{Endpoints: endpoints}))
	}
	copying, forwarding := addProxy(), addProxy()
	running := copying.Watch(ctx, "/", clientv3.WithPrefix(), clientv3.WithCreatedNotify())
	require.True(t, (<-running).Created)
	var puts []clientv3.Op
	for _, key := range append(secretKeys, otherKey, namespacedKey) {
		puts = append(puts, clientv3.OpPut(key, "value"))
	}
	created, err := direct.Txn(ctx).Then(puts...).Commit()
	require.NoError(t, err)
	deleted, err := direct.Delete(ctx, "/", clientv3.WithPrefix())
	require.NoError(t, err)
	_, err = direct.Compact(ctx, deleted.Header.Revision)
	require.NoError(t, err)

	for _, c := range []*clientv3.Client{direct, copying, forwarding, addProxy(copying.Endpoints()...)} {
		requireResults := func(ctx context.Context, expected error, key string) {
			options := []clientv3.OpOption{clientv3.WithRev(created.Header.Revision)}
			if strings.HasSuffix(key, "/") {
				options = append(options, clientv3.WithPrefix())
			}
			for call, err := range readInEveryWay(ctx, c, key, options...) {
				require.ErrorIs(t, err, expected, "%s of %s on %s", call, key, c.Endpoints())
			}
		}
		for _, key := range append(secretKeys, "/registry/secrets/", "/custom/secrets/default/", "/registry/b/", "/") {
			requireResults(ctx, rpctypes.ErrCompacted, key)
			requireResults(client.WithHistory(ctx), nil, key)
		}
		requireResults(ctx, rpctypes.ErrCompacted, "/registry/secrets/empty/")
		for _, key := range []string{otherKey, namespacedKey, "/registry/pods/secrets/", "/registry/pods/"} {
			requireResults(ctx, nil, key)
		}

		// The deletion is at the compact revision, but its previous value is below.
		options := []clientv3.OpOption{clientv3.WithRev(deleted.Header.Revision)}
		require.Len(t, (<-c.Watch(ctx, secretKeys[0], options...)).Events, 1)
		refusal := <-c.Watch(ctx, secretKeys[0], append(options, clientv3.WithPrevKV())...)
		require.Equal(t, deleted.Header.Revision+1, refusal.CompactRevision)

		request := protojson.Format(&pb.RangeRequest{Key: []byte(secretKeys[0]), Revision: created.Header.Revision})
		require.Contains(t, postJSON(t, c.Endpoints()[0]+"/v3/kv/range", request), rpctypes.ErrCompacted.Error())
	}

	last, err := direct.Put(ctx, secretKeys[0], "again")
	require.NoError(t, err)
	for eventCount := 0; eventCount < 2*len(puts)+1; {
		response := <-running
		require.NotEmpty(t, response.Events, "before revision %d: %v", last.Header.Revision, response.Err())
		eventCount += len(response.Events)
	}
}

func TestCompactHidesSecretAtTheEndOfALargeRevision(t *testing.T) {
	t.Parallel()
	ctx := clustertest.NewContext(t)
	c := clustertest.NewClient(t, clustertest.StartCluster(t, localcluster.Config{}))
	for index := range 4 {
		_, err := c.Put(ctx, fmt.Sprint("/registry/pods/default/", index), strings.Repeat("x", 1<<20))
		require.NoError(t, err)
	}
	_, err := c.Put(ctx, "/registry/secrets/default/a", "value")
	require.NoError(t, err)
	deleted, err := c.Delete(ctx, "/", clientv3.WithPrefix())
	require.NoError(t, err)
	last, err := c.Put(ctx, "other", "value")
	require.NoError(t, err)
	_, err = c.Compact(ctx, last.Header.Revision)
	require.NoError(t, err)

	response := <-c.Watch(ctx, "/", clientv3.WithPrefix(), clientv3.WithPrevKV(), clientv3.WithRev(deleted.Header.Revision))
	require.Equal(t, last.Header.Revision, response.CompactRevision)
}

func postJSON(t *testing.T, url, body string) string {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader(body))
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(text)
}
