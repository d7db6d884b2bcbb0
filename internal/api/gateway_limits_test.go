package api_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// gatewayWatchResponse is one line of the response to /v3/watch.
type gatewayWatchResponse struct {
	Error  any
	Result struct {
		Created, Canceled, Fragment bool
		CompactRevision             int64 `json:"compact_revision,string"`
		Events                      []any
	}
}

// watchThroughGateway sends body to /v3/watch, and returns a function that decodes the next response.
func watchThroughGateway(t *testing.T, server *testServer, body string) (readResponse func() gatewayWatchResponse) {
	gateway := httptest.NewServer(server.Gateway)
	t.Cleanup(gateway.Close)
	request, err := http.NewRequestWithContext(server.ctx, http.MethodPost, gateway.URL+"/v3/watch", strings.NewReader(body))
	require.NoError(t, err)
	stream, err := gateway.Client().Do(request)
	require.NoError(t, err)
	t.Cleanup(func() { _ = stream.Body.Close() })
	decoder := json.NewDecoder(stream.Body)
	return func() (response gatewayWatchResponse) {
		require.NoError(t, decoder.Decode(&response))
		return response
	}
}

func TestRevisionAboveTheGatewayLimitEndsOnlyItsWatcher(t *testing.T) {
	const keyCount, deletionRevision = 48, 50
	const createRequest = `{"create_request": {"key": "a2V5", "range_end": "a2V6", "prev_kv": true, "fragment": %t, "start_revision": %d}}`
	member := startTestServer(t, api.Config{Memory: membudget.MinBudget})
	forwarding, _ := startForwardingServer(t, member.client.Endpoints()[0])
	for index := range keyCount {
		_, err := member.client.Put(member.ctx, fmt.Sprint("key", index), strings.Repeat("v", 1<<19))
		require.NoError(t, err)
	}
	// The first stream is open during the deletion, and the others start after it.
	body := fmt.Sprintf(createRequest, false, deletionRevision) + fmt.Sprintf(createRequest, true, deletionRevision)
	for index, server := range []*testServer{member, member, forwarding} {
		readResponse := watchThroughGateway(t, server, body)
		var compactRevision int64
		for createdCount, eventCount := 0, 0; eventCount < keyCount || compactRevision == 0; {
			response := readResponse()
			require.Nil(t, response.Error)
			eventCount += len(response.Result.Events)
			require.LessOrEqual(t, eventCount, keyCount)
			compactRevision = max(compactRevision, response.Result.CompactRevision)
			if response.Result.Created {
				createdCount++
			}
			if response.Result.Created && createdCount == 2 && index == 0 {
				_, err := member.client.Delete(member.ctx, "key", clientv3.WithPrefix())
				require.NoError(t, err)
			}
		}
		require.EqualValues(t, deletionRevision+1, compactRevision)
	}
}

func TestGatewayWatchDeliversSingleEventAboveItsLimit(t *testing.T) {
	server := startTestServer(t, api.Config{Memory: membudget.MinBudget, MaxRequestBytes: 4 << 20})
	for range 2 {
		_, err := server.kv.Put(server.ctx, &pb.PutRequest{Key: []byte("key"), Value: make([]byte, 3<<20)})
		require.NoError(t, err)
	}
	readResponse := watchThroughGateway(t, server, `{"create_request": {"key": "a2V5", "prev_kv": true, "fragment": true, "start_revision": 3}}`)
	require.True(t, readResponse().Result.Created)
	require.Len(t, readResponse().Result.Events, 1)
}

// largeResponseEtcd sends one watch response with a value of 20 MiB.
type largeResponseEtcd struct{ fakeEtcd }

func (largeResponseEtcd) ForwardStream(_ string, client grpc.ServerStream) error {
	events := []*mvccpb.Event{{Kv: &mvccpb.KeyValue{Value: make([]byte, 20<<20)}}}
	response, err := wire.Codec{}.Marshal(&pb.WatchResponse{Header: &pb.ResponseHeader{Revision: 1}, Events: events})
	if err != nil {
		return err
	}
	return client.SendMsg(response)
}

func TestGatewayWatchPassesLargeRevisionOfEtcd(t *testing.T) {
	server := startTestServer(t, api.Config{Memory: membudget.MinBudget, Etcd: largeResponseEtcd{}})
	server.startMigration(t)
	response := watchThroughGateway(t, server, `{"create_request": {"key": "a2V5"}}`)()
	require.Contains(t, fmt.Sprint(response.Error), "received message larger than max", "the stream survives now: invert this assertion")
	t.Skip("expected failure: etcd ignores the gateway's limit, so its large response ends the whole stream")
}

// putSmallKeys writes keyCount keys that listRequestJSON selects.
func putSmallKeys(t *testing.T, server *testServer, keyCount int) {
	const batchKeyCount = 100
	for firstIndex := 0; firstIndex < keyCount; firstIndex += batchKeyCount {
		var puts []clientv3.Op
		for index := range batchKeyCount {
			puts = append(puts, clientv3.OpPut(fmt.Sprint("key", firstIndex+index), ""))
		}
		_, err := server.client.Txn(server.ctx).Then(puts...).Commit()
		require.NoError(t, err)
	}
}

func TestGatewayChargesEachSmallKey(t *testing.T) {
	const keyCount = 2000
	const listOperation = `{"request_range": ` + listRequestJSON + `}`
	memberRegistry, forwardingRegistry := prometheus.NewRegistry(), prometheus.NewRegistry()
	member := startTestServer(t, api.Config{Registry: memberRegistry, StallTimeout: testTimeout})
	putSmallKeys(t, member, keyCount)
	forwarding := startTestServer(t, api.Config{Registry: forwardingRegistry, StallTimeout: testTimeout, Forwarder: startLinkToAny(t, member)})
	forwarding.setServing(false)
	for _, call := range []struct{ path, body string }{
		{"/v3/kv/range", listRequestJSON},
		{"/v3/kv/txn", `{"success": [{"request_txn": {"success": [` + listOperation + `]}}]}`},
		{"/v3/kv/txn", `{"success": [{"request_put": {"key": "YQ=="}}, ` + listOperation + `]}`},
	} {
		for server, registry := range map[*testServer]*prometheus.Registry{member: memberRegistry, forwarding: forwardingRegistry} {
			var chargedBytes int
			recorder := blockedRecorder{httptest.NewRecorder(), sync.OnceFunc(func() {
				chargedBytes = getMetricSum(registry, "revstore_message_memory_bytes")
			}), make(chan struct{})}
			close(recorder.resumed)
			server.Gateway.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, call.path, strings.NewReader(call.body)))
			require.Equal(t, keyCount, strings.Count(recorder.Body.String(), `"key"`))
			require.Greater(t, chargedBytes, 3*recorder.Body.Len(), "body %s, forwarded %t", call.body, server == forwarding)
		}
	}
}

func TestGatewayRefusesForwardedListOfTooManySmallKeys(t *testing.T) {
	member := startTestServer(t, api.Config{})
	putSmallKeys(t, member, 60_000)
	forwarding := startTestServer(t, api.Config{Memory: membudget.MinBudget, Forwarder: startLinkToAny(t, member)})
	forwarding.setServing(false)
	recorder := httptest.NewRecorder()
	forwarding.Gateway.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, "/v3/kv/range", strings.NewReader(listRequestJSON)))
	require.Equal(t, http.StatusTooManyRequests, recorder.Code)
	require.Contains(t, recorder.Body.String(), "range response needs more than 16 MiB of memory")
}
