package api_test

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/membudget"
)

// truncatingConnection discards everything after its first remainingBytes, like a client that was paused there.
type truncatingConnection struct {
	net.Conn
	remainingBytes int
}

func (c *truncatingConnection) Write(buffer []byte) (int, error) {
	writtenBytes, err := c.Conn.Write(buffer[:min(len(buffer), c.remainingBytes)])
	c.remainingBytes -= writtenBytes
	return len(buffer), err
}

// dialThrough returns a client whose connection is wrapped by wrap.
func (s *testServer) dialThrough(t *testing.T, wrap func(net.Conn) net.Conn) *grpc.ClientConn {
	connection, err := grpc.NewClient(s.connection.Target(), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(64<<10), grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			dialed, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			return wrap(dialed), err
		}))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func TestIncompleteRequestsAreBoundedAndDoNotExcludeOthers(t *testing.T) {
	const callCount, admittedCount = 10, 4
	registry := prometheus.NewRegistry()
	server := startTestServer(t, api.Config{Memory: membudget.MinBudget, Registry: registry})
	request := &pb.PutRequest{Key: []byte("key"), Value: make([]byte, 1e6)}
	results := make(chan error, callCount)
	for range callCount {
		connection := server.dialThrough(t, func(dialed net.Conn) net.Conn { return &truncatingConnection{dialed, 100 << 10} })
		go func() {
			_, err := pb.NewKVClient(connection).Put(server.ctx, request)
			results <- err
		}()
	}
	for range callCount - admittedCount {
		require.ErrorIs(t, <-results, rpctypes.ErrGRPCRequestTooManyRequests)
	}
	_, err := server.client.Put(server.ctx, "key", "small")
	require.NoError(t, err)

	require.Eventually(t, func() bool {
		_, err = server.kv.Put(server.ctx, request)
		return !errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests)
	}, testTimeout, 50*time.Millisecond)
	require.NoError(t, err)
	server.GRPC.Stop()
	waitForMetric(t, registry, "revstore_message_memory_bytes", 0)
}
