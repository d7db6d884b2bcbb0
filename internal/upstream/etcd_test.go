package upstream_test

import (
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/upstream"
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
	etcd := &upstream.Etcd{GetEndpoints: func() []byte { return []byte("https://" + listener.Addr().String()) }, GetTLSConfig: currentConfig.Load}
	defer etcd.Close()
	checkHealth := func() error {
		response, err := etcd.ForwardUnary(t.Context(), grpc_health_v1.Health_Check_FullMethodName, &grpc_health_v1.HealthCheckRequest{}, true, 1<<10)
		response.Free()
		return err
	}
	require.Error(t, checkHealth(), "the authority is not trusted yet")

	trustingConfig, err := files.LoadClientConfig()
	require.NoError(t, err)
	currentConfig.Store(trustingConfig)
	require.Eventually(t, func() bool { return checkHealth() == nil }, 30*time.Second, 10*time.Millisecond)
}
