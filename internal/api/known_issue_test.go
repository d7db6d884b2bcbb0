package api_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/membudget"
)

const unexpectedPassMessage = "the expected failure did not occur: remove the skip, and the known issue"

func TestClientOtherThanClientv3LeavesSlowMember(t *testing.T) {
	slow := startSheddingServers(t, 1)[0]
	slow.epoch.Store(1)
	for index := range 20 {
		_, err := slow.kv.Put(slow.ctx, &pb.PutRequest{Key: fmt.Append(nil, index)})
		require.NoError(t, err, unexpectedPassMessage)
	}
	require.Zero(t, slow.getRefusalCount()+slow.getDrainCount(), unexpectedPassMessage)
	t.Skip("expected failure: a slow member sheds only clients that it knows to retry")
}

func TestShedClientReturnsAfterLossOfOtherEndpoints(t *testing.T) {
	servers := startSheddingServers(t, 2)
	slow, client := servers[0], connectToServers(t, servers...)
	slow.putUntilServed(t, client)
	slow.shedClient(t, client)
	servers[1].GRPC.Stop()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := client.Get(ctx, "key")
	require.ErrorIs(t, err, context.DeadlineExceeded, unexpectedPassMessage)
	t.Skip("expected failure: a slow member delays the handshake of a shed client whose other endpoints have failed")
}

func TestRefusedRangeStreamIsRetriedOnOtherEndpoint(t *testing.T) {
	servers := startSheddingServers(t, 2)
	client := connectToServers(t, servers...)
	for _, s := range servers {
		s.putUntilServed(t, client)
	}
	servers[0].setServing(false)
	var resultCodes []codes.Code
	for range servers { // The client uses its connected endpoints in turn.
		stream, err := client.GetStream(t.Context(), "key")
		require.NoError(t, err)
		first := <-stream
		resultCodes = append(resultCodes, grpcstatus.Code(first.Err()))
	}
	require.ElementsMatch(t, []codes.Code{codes.OK, codes.Unimplemented}, resultCodes, unexpectedPassMessage)
	t.Skip("expected failure: clientv3 does not retry GetStream on another endpoint")
}

func TestGatewaySendsOneChunkWithoutResponseMemory(t *testing.T) {
	// The gateway's copies of an event with two such values exceed the 16 MiB for large responses.
	const valueBytes = 3 << 20
	s := startTestServer(t, api.Config{Memory: membudget.MinBudget, MaxRequestBytes: valueBytes + 1024})
	for range 2 {
		_, err := s.kv.Put(s.ctx, &pb.PutRequest{Key: []byte("key"), Value: make([]byte, valueBytes)})
		require.NoError(t, err)
	}
	reader := startGatewayWatch(t, s, `{"create_request":{"key":"a2V5","start_revision":3,"prev_kv":true}}`)
	require.Contains(t, readJSONChunk(t, reader), `"created":true`)
	chunk := readJSONChunk(t, reader)
	require.True(t, strings.Contains(chunk, `"events"`), "chunk starts with %.200s", chunk)
	require.Less(t, len(chunk), 2*valueBytes, unexpectedPassMessage)
	t.Skip("expected failure: without memory for a large response, the gateway writes it in parts")
}
