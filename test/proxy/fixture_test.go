package proxy

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

// testProxy has a plain gRPC connection, which hides no error by a retry.
type testProxy struct {
	*localcluster.Proxy
	clientv3.KV
	cluster    *testCluster
	connection *grpc.ClientConn
}

func (c *testCluster) addProxy(config localcluster.ProxyConfig) *testProxy {
	proxy := clustertest.AddProxy(c.T, c.Cluster, config)
	transport := insecure.NewCredentials()
	if proxy.ClientTLS != nil {
		transport = credentials.NewTLS(proxy.ClientTLS)
	}
	connection := c.dialURL(proxy.ClientURL, transport)
	return &testProxy{Proxy: proxy, KV: clientv3.NewKVFromKVClient(pb.NewKVClient(connection), nil), cluster: c, connection: connection}
}

func (c *testCluster) dialURL(url string, transport credentials.TransportCredentials) *grpc.ClientConn {
	_, address, _ := strings.Cut(url, "://")
	connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(transport),
		grpc.WithStaticStreamWindowSize(64<<10), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(1<<30)))
	require.NoError(c.T, err)
	c.T.Cleanup(func() { _ = connection.Close() })
	return connection
}

func (p *testProxy) waitForMetric(line string) {
	p.cluster.T.Helper()
	processtest.WaitUntilSucceeds(p.cluster.T, func() error {
		metrics, err := processtest.FetchURL(http.DefaultClient, p.MetricsURL+"/metrics")
		if err == nil && !strings.Contains(metrics, "\n"+line+"\n") {
			return fmt.Errorf("the metrics lack %q", line)
		}
		return err
	})
}

func (p *testProxy) putValue(key, value string) *pb.ResponseHeader {
	p.cluster.T.Helper()
	response, err := p.Put(p.cluster.Context, key, value)
	require.NoError(p.cluster.T, err)
	return response.Header
}

// proxyWatch is one stream with a watcher of the keys below /test/.
type proxyWatch struct {
	pb.Watch_WatchClient
	cluster  *testCluster
	revision int64
}

func (p *testProxy) openWatch(ctx context.Context) *proxyWatch {
	stream, err := pb.NewWatchClient(p.connection).Watch(ctx)
	require.NoError(p.cluster.T, err)
	request := &pb.WatchCreateRequest{Key: []byte("/test/"), RangeEnd: []byte("/test0")}
	require.NoError(p.cluster.T, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}))
	created, err := stream.Recv()
	require.NoError(p.cluster.T, err)
	return &proxyWatch{stream, p.cluster, created.Header.Revision}
}

// holdTestKeys returns once the proxy has a copy of the watched keys.
func (p *testProxy) holdTestKeys() *proxyWatch {
	stream := p.openWatch(p.cluster.Context)
	p.waitForMetric("revstore_proxy_held_ranges 1")
	return stream
}

// receiveEvents requires one event for each revision up to lastRevision.
func (w *proxyWatch) receiveEvents(lastRevision int64) (events []*mvccpb.Event) {
	w.cluster.T.Helper()
	for w.revision < lastRevision {
		response, err := w.Recv()
		require.NoError(w.cluster.T, err)
		require.False(w.cluster.T, response.Canceled)
		for _, event := range response.Events {
			w.revision++
			require.Equal(w.cluster.T, w.revision, event.Kv.ModRevision)
		}
		events = append(events, response.Events...)
	}
	return events
}

// startRequests repeats each request on its own goroutines, with a new key each time. stop returns their errors.
func (c *testCluster) startRequests(requests map[string]func(key string) error) (stop func() []error) {
	const goroutineCount = 2
	ctx, cancel := context.WithCancel(c.Context)
	var group sync.WaitGroup
	var mutex sync.Mutex
	var errs []error
	for name, sendRequest := range requests {
		for range goroutineCount {
			group.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
					err := sendRequest(fmt.Sprintf("/test/%08d", c.KeyCount.Add(1)))
					if err != nil {
						mutex.Lock()
						errs = append(errs, fmt.Errorf("%s: %w", name, err))
						mutex.Unlock()
					}
				}
			})
		}
	}
	return func() []error { cancel(); group.Wait(); return errs }
}

// listWrites returns a write that the proxy batches and one that it forwards, for startRequests.
func (p *testProxy) listWrites() map[string]func(key string) error {
	c := p.cluster
	newWrite := func(others ...clientv3.Op) func(string) error {
		return func(key string) error {
			response, err := p.Txn(c.Context).Then(append([]clientv3.Op{clientv3.OpPut(key, key)}, others...)...).Commit()
			if err == nil {
				c.RevisionsByKey.Store(key, response.Header.Revision)
			} else if strings.Contains(err.Error(), "there is no connection available") {
				// After this error, clientv3 would send the write again.
				c.RevisionsByKey.Store(key, int64(0))
			}
			return err
		}
	}
	return map[string]func(string) error{"batched write": newWrite(), "forwarded write": newWrite(clientv3.OpGet("other"))}
}

func (c *testCluster) waitForRequests(requestCount int64) {
	expectedCount := c.KeyCount.Load() + requestCount
	require.Eventually(c.T, func() bool { return c.KeyCount.Load() >= expectedCount }, clustertest.Timeout, time.Millisecond)
}
