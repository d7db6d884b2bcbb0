package member

import (
	"crypto/tls"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

// openWatch returns a stream that, unlike one of clientv3, is not resumed.
func (f *tlsFixture) openWatch(config *tls.Config) pb.Watch_WatchClient {
	connection, err := grpc.NewClient(strings.TrimPrefix(f.member.ClientURL, "https://"),
		grpc.WithTransportCredentials(credentials.NewTLS(config)))
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = connection.Close() })
	stream, err := pb.NewWatchClient(connection).Watch(clustertest.NewContext(f.t))
	require.NoError(f.t, err)
	create := &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("key")}}
	require.NoError(f.t, stream.Send(&pb.WatchRequest{RequestUnion: create}))
	_, err = stream.Recv()
	require.NoError(f.t, err)
	return stream
}

func TestRevokedClientLosesItsConnections(t *testing.T) {
	t.Parallel()
	for _, method := range []string{"RevocationList", "RemovedAuthority"} {
		t.Run(method, func(t *testing.T) {
			t.Parallel()
			fixture, directory := newTLSFixture(t, 1), t.TempDir()
			listPath, authorityPath := filepath.Join(directory, "crl"), filepath.Join(directory, "authorities")
			otherAuthority, err := localcluster.NewAuthority()
			require.NoError(t, err)
			files, err := otherAuthority.IssueCertificate(t.TempDir())
			require.NoError(t, err)
			ownPEM, err := os.ReadFile(fixture.Certificates.CAFile)
			require.NoError(t, err)
			otherPEM, err := os.ReadFile(files.CAFile)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(authorityPath, slices.Concat(ownPEM, otherPEM), 0o600))
			require.NoError(t, otherAuthority.WriteRevocationList(listPath))
			fixture.restartMember("--client-crl-file", listPath, "--trusted-ca-file", authorityPath)
			require.NoError(t, fixture.WaitUntilReady(clustertest.NewContext(t)))

			files.CAFile = authorityPath
			config, err := files.LoadClientConfig()
			require.NoError(t, err)
			revoked, trusted := fixture.openWatch(config), fixture.openWatch(fixture.ClientTLS)
			response, err := newHTTPClient(config, false).Post(fixture.member.ClientURL+"/v3/watch", "application/json",
				strings.NewReader(`{"create_request": {"key": "a2V5"}}`))
			require.NoError(t, err)
			defer response.Body.Close()

			if method == "RevocationList" {
				require.NoError(t, otherAuthority.WriteRevocationList(listPath, files))
			} else {
				require.NoError(t, os.Truncate(authorityPath, int64(len(ownPEM))))
			}
			_, err = revoked.Recv()
			require.Equal(t, codes.Unavailable, status.Code(err), err)
			_, err = io.ReadAll(response.Body)
			require.ErrorIs(t, err, io.ErrUnexpectedEOF)
			_, err = pb.NewKVClient(clustertest.NewClient(t, fixture.Cluster).ActiveConnection()).Put(
				clustertest.NewContext(t), &pb.PutRequest{Key: []byte("key")}, grpc.WaitForReady(true))
			require.NoError(t, err)
			_, err = trusted.Recv()
			require.NoError(t, err)
		})
	}
}

func TestRevokedPeerReceivesNoWrites(t *testing.T) {
	t.Parallel()
	ctx, fixture := clustertest.NewContext(t), newTLSFixture(t, 3)
	members, listPath := fixture.GetMembers(), filepath.Join(t.TempDir(), "crl")
	files := fixture.issueCertificate("revoked", "127.0.0.1")
	require.NoError(t, fixture.Authority.WriteRevocationList(listPath))
	require.NoError(t, members[0].Start("--peer-cert-file", files.CertFile, "--peer-key-file", files.KeyFile))
	for _, member := range members[1:] {
		require.NoError(t, member.Start("--peer-crl-file", listPath))
	}
	require.NoError(t, fixture.WaitUntilReady(ctx))

	require.NoError(t, fixture.Authority.WriteRevocationList(listPath, files))
	// Each of the others closes the connection that it has dialed to the revoked member's port.
	for _, member := range members[1:] {
		expectedText := `msg="closed a connection" remote=` + strings.TrimPrefix(members[0].PeerURL, "https://")
		require.Eventually(t, func() bool {
			return strings.Contains(localcluster.ReadLogTail(member.LogPath, 1<<20), expectedText)
		}, clustertest.Timeout, 50*time.Millisecond)
	}
	writer := clustertest.NewClient(t, fixture.Cluster, members[1])
	require.Eventually(t, func() bool {
		_, err := writer.Put(ctx, "key", "value")
		return err == nil
	}, clustertest.Timeout, 50*time.Millisecond)
	// The revoked member either refuses the read or lacks the key.
	response, err := pb.NewKVClient(clustertest.NewClient(t, fixture.Cluster, members[0]).ActiveConnection()).Range(
		clientv3.WithRequireLeader(
			ctx,
		),
		&pb.RangeRequest{Key: []byte("key"), Serializable: true},
		grpc.WaitForReady(true),
	)
	require.Empty(t, response.GetKvs(), err)
}
