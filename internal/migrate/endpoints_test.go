package migrate

import (
	"context"
	"crypto/tls"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/voskar-cloud/revstore/internal/localcluster"
)

func TestSessionFollowsReplacedAuthority(t *testing.T) {
	directory := t.TempDir()
	replaceAuthority := func() localcluster.CertificateFiles {
		authority, err := localcluster.NewAuthority()
		require.NoError(t, err)
		files, err := authority.IssueCertificate(directory)
		require.NoError(t, err)
		return files
	}
	initialConfig, err := replaceAuthority().LoadClientConfig()
	require.NoError(t, err)
	files := replaceAuthority()
	certificate, err := tls.LoadX509KeyPair(files.CertFile, files.KeyFile)
	require.NoError(t, err)
	server := grpc.NewServer(grpc.Creds(credentials.NewServerTLSFromCert(&certificate)))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	endpoints := []string{"https://" + listener.Addr().String()}
	migrator := &Migrator{
		EtcdEndpoints: endpoints, StoreEndpoints: endpoints, RequestTimeout: time.Minute,
		StoreTLS: initialConfig, StoreTLSFiles: transport.TLSInfo{TrustedCAFile: files.CAFile},
	}
	// Only a server that has completed the handshake can report that.
	require.ErrorContains(t, migrator.runSession(context.Background(), nil), "has no Migration service")
}
