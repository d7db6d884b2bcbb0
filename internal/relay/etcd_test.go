package relay_test

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/relay"
)

func TestReconnectionToEtcdUsesCurrentTLSConfig(t *testing.T) {
	authority, err := localcluster.NewAuthority()
	require.NoError(t, err)
	files, err := authority.IssueCertificate(t.TempDir())
	require.NoError(t, err)
	serverCredentials, err := credentials.NewServerTLSFromFile(files.CertFile, files.KeyFile)
	require.NoError(t, err)
	server := grpc.NewServer(grpc.Creds(serverCredentials))
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	var currentConfig atomic.Pointer[tls.Config]
	currentConfig.Store(&tls.Config{})
	etcd := &relay.Etcd{
		GetEndpoints: func() []byte { return []byte("https://" + listener.Addr().String()) },
		GetTLSConfig: currentConfig.Load,
	}
	defer etcd.Close()
	checkHealth := func() error {
		response, err := etcd.ForwardUnary(
			t.Context(), grpc_health_v1.Health_Check_FullMethodName, &grpc_health_v1.HealthCheckRequest{}, true, 1<<10,
		)
		response.Free()
		return err
	}
	require.Error(t, checkHealth(), "the authority is not trusted yet")

	trustingConfig, err := files.LoadClientConfig()
	require.NoError(t, err)
	currentConfig.Store(trustingConfig)
	require.Eventually(t, func() bool { return checkHealth() == nil }, 30*time.Second, 10*time.Millisecond)
}

// putServer passes each Put to handlePut.
type putServer struct {
	pb.UnimplementedKVServer
	handlePut func() error
}

func (s putServer) Put(context.Context, *pb.PutRequest) (*pb.PutResponse, error) {
	return &pb.PutResponse{}, s.handlePut()
}

func startPutServer(t *testing.T, handlePut func() error) (endpoint string) {
	server := grpc.NewServer()
	pb.RegisterKVServer(server, putServer{handlePut: handlePut})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return "http://" + listener.Addr().String()
}

func newPutForwarder(t *testing.T, getEndpoints func() string) (forwardPut func() error) {
	etcd := &relay.Etcd{
		GetEndpoints: func() []byte { return []byte(getEndpoints()) }, GetTLSConfig: func() *tls.Config { return nil },
	}
	t.Cleanup(etcd.Close)
	return func() error {
		response, err := etcd.ForwardUnary(t.Context(), pb.KV_Put_FullMethodName, &pb.PutRequest{}, false, 1<<10)
		response.Free()
		return err
	}
}

func TestWriteThatEtcdCancelsIsSentOnce(t *testing.T) {
	var putCount atomic.Int64
	endpoint := startPutServer(t, func() error {
		putCount.Add(1)
		return context.Canceled
	})
	require.Error(t, newPutForwarder(t, func() string { return endpoint })())
	require.EqualValues(t, 1, putCount.Load())
}

func TestChangeOfEtcdEndpointsKeepsWriteInFlight(t *testing.T) {
	var endpoints atomic.Value
	forwardPut := newPutForwarder(t, func() string { return endpoints.Load().(string) })
	secondEndpoint := startPutServer(t, func() error { return nil })
	endpoints.Store(startPutServer(t, func() error {
		if endpoints.Swap(secondEndpoint) == secondEndpoint {
			return nil
		}
		return forwardPut()
	}))
	require.NoError(t, forwardPut())
}
