package access

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/bootstrap"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/snapshot"
	"github.com/voskar-cloud/revstore/internal/transport"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

// unnamedPeersFlag undoes peerNameFlag.
const unnamedPeersFlag = "--peer-cert-allowed-cn="

func (f *fixture) newPeerDialer(files localcluster.CertificateFiles, sourceAddress string) *tls.Dialer {
	config, err := files.LoadClientConfig()
	require.NoError(f.T, err)
	return &tls.Dialer{NetDialer: &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(sourceAddress)}}, Config: config}
}

// listOpenPeerRoutes returns the routes of member's peer listener that accept files from sourceAddress.
func (f *fixture) listOpenPeerRoutes(
	member *localcluster.Member, files localcluster.CertificateFiles, sourceAddress string,
) (routes []string) {
	dialer := f.newPeerDialer(files, sourceAddress)
	client := &http.Client{Transport: &http.Transport{DialTLSContext: dialer.DialContext}}
	defer client.CloseIdleConnections()
	current, err := f.root.Get(f.Context, ownPrefix)
	require.NoError(f.T, err)
	for _, path := range []string{
		bootstrap.Path, transport.Path, snapshot.Path, fmt.Sprintf("/revstore/access/%x", current.Header.ClusterId),
	} {
		request, err := http.NewRequestWithContext(f.Context, http.MethodGet, member.PeerURL+path, nil)
		require.NoError(f.T, err)
		response, err := client.Do(request)
		require.NoError(f.T, err)
		require.NoError(f.T, response.Body.Close())
		if response.StatusCode != http.StatusForbidden {
			routes = append(routes, path)
		}
	}
	connection, err := grpc.NewClient("passthrough:peer", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			connection, err := dialer.DialContext(ctx, "tcp", strings.TrimPrefix(member.PeerURL, "https://"))
			if err == nil {
				_, err = io.WriteString(connection, "RF1")
			}
			return connection, err
		}))
	require.NoError(f.T, err)
	defer connection.Close()
	ctx := metadata.AppendToOutgoingContext(f.Context, rpcmeta.CallerKey, auth.Credentials{CertificateName: "root"}.Encode())
	if _, err = pb.NewMaintenanceClient(connection).Status(ctx, &pb.StatusRequest{}); err == nil {
		routes = append(routes, "forwarded calls")
	}
	return routes
}

func TestAuthEnableIsRefusedUnderSharedAuthority(t *testing.T) {
	t.Parallel()
	f := &fixture{Fixture: processtest.StartCluster(t, localcluster.Config{TLS: true, ExtraFlags: []string{"--bcrypt-cost=4"}})}
	f.root = f.newClient("root", f.GetEndpoints()...)
	f.addUsers()
	_, err := f.root.AuthEnable(f.Context)
	require.ErrorContains(t, err, "--peer-cert-allowed-cn")
	files, err := f.Authority.IssueClientCertificate(t.TempDir(), "nobody", "127.0.0.1")
	require.NoError(t, err)
	require.Empty(t, f.listOpenPeerRoutes(f.Members[0], files, "127.0.0.1"))
}

// An earlier release, an import or a change of the flags leads to such a cluster.
func TestClientOfSharedAuthorityGetsNoPeerRoute(t *testing.T) {
	t.Parallel()
	f := startEnabledFixture(t, localcluster.Config{MemberCount: 3, TLS: true})
	restartWithoutNames := func(member *localcluster.Member) {
		require.NoError(t, member.Start(unnamedPeersFlag))
		f.waitUntilServing(member.ClientURL)
	}
	for _, member := range f.Members {
		require.NoError(t, member.Stop())
		restartWithoutNames(member)
	}
	require.NoError(t, f.Members[2].Stop())
	require.NoError(t, os.RemoveAll(f.Members[2].DataDirectory))
	restartWithoutNames(f.Members[2])
	require.NoError(t, f.WaitUntilReady(f.Context))

	clientOnly, err := f.Authority.IssueClientCertificate(t.TempDir(), "nobody", "127.0.0.1")
	require.NoError(t, err)
	otherHost, err := f.Authority.IssueNamedCertificate(t.TempDir(), "nobody", "127.0.0.2")
	require.NoError(t, err)
	for _, member := range f.Members {
		require.Len(t, f.listOpenPeerRoutes(member, f.Certificates, "127.0.0.1"), 5)
		require.Empty(t, f.listOpenPeerRoutes(member, clientOnly, "127.0.0.1"))
		require.Empty(t, f.listOpenPeerRoutes(member, otherHost, "127.0.0.2"))
	}

	// The others cannot reach the member at this address, so only their reports tell it of the addition.
	outdated := f.Members[0]
	require.NoError(t, outdated.Stop())
	f.root = f.newClient("root", f.GetEndpoints()[1:]...)
	processtest.WaitUntilSucceeds(t, func() error { return f.PutNewKey(f.Context, f.root) })
	f.requireSuccess(f.root.MemberAddAsLearner(f.Context, []string{strings.Replace("https://"+processtest.ReserveAddress(t), "127.0.0.1", "127.0.0.2", 1)}))
	outdated.PeerURL = "https://" + processtest.ReserveAddress(t)
	require.NoError(t, outdated.Start(unnamedPeersFlag, "--listen-peer-urls="+outdated.PeerURL))
	f.waitUntilServing(outdated.ClientURL)
	require.Len(t, f.listOpenPeerRoutes(outdated, otherHost, "127.0.0.2"), 5)
}

func TestMemberAcceptsPeerThatWasAddedWhileItWasDown(t *testing.T) {
	t.Parallel()
	f := startEnabledFixture(t, localcluster.Config{MemberCount: 3, TLS: true})
	outdated := f.Members[0]
	f.requireSuccess(f.newClient("root", outdated.ClientURL).Put(f.Context, ownPrefix, "value"))
	require.NoError(t, outdated.Stop())
	f.root = f.newClient("root", f.GetEndpoints()[1:]...)
	processtest.WaitUntilSucceeds(t, func() error { return f.PutNewKey(f.Context, f.root) })
	addedAddress := strings.Replace(processtest.ReserveAddress(t), "127.0.0.1", "127.0.0.2", 1)
	f.requireSuccess(f.root.MemberAddAsLearner(f.Context, []string{"https://" + addedAddress}))
	memberClient := &http.Client{Transport: &http.Transport{DialTLSContext: f.newPeerDialer(f.Certificates, "127.0.0.1").DialContext}}
	defer memberClient.CloseIdleConnections()
	var memberReport string
	require.Eventually(t, func() bool {
		memberReport, _ = processtest.FetchURL(memberClient, f.Members[1].PeerURL+bootstrap.Path)
		return strings.Contains(memberReport, addedAddress)
	}, clustertest.Timeout, 10*time.Millisecond)
	f.ApplyToEach((*localcluster.Member).Kill, f.Members[1:]...)
	require.NoError(t, outdated.Start(unnamedPeersFlag))

	// This server stands for the added member, or for a client that poses as it.
	files, err := f.Authority.IssueNamedCertificate(t.TempDir(), "added", "127.0.0.2")
	require.NoError(t, err)
	var servedReport atomic.Value
	servedReport.Store(strings.Replace(memberReport, `"foundingNonces":["`, `"foundingNonces":["guess`, 1))
	server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, servedReport.Load().(string))
	})}
	listener, err := net.Listen("tcp", addedAddress)
	require.NoError(t, err)
	go func() { _ = server.ServeTLS(listener, files.CertFile, files.KeyFile) }()
	defer server.Close()

	client := &http.Client{Transport: &http.Transport{DialTLSContext: f.newPeerDialer(files, "127.0.0.2").DialContext}}
	defer client.CloseIdleConnections()
	waitForStatus := func(expectedCode int) {
		request, err := http.NewRequestWithContext(f.Context, http.MethodGet, outdated.PeerURL+transport.Path, nil)
		require.NoError(t, err)
		request.Header.Set("Revstore-Sender-Url", "https://"+addedAddress)
		require.Eventually(t, func() bool {
			response, err := client.Do(request)
			return err == nil && response.Body.Close() == nil && response.StatusCode == expectedCode
		}, clustertest.Timeout, 10*time.Millisecond, "status %d", expectedCode)
	}
	waitForStatus(http.StatusForbidden)
	servedReport.Store(memberReport)
	waitForStatus(http.StatusUpgradeRequired) // The transport has received the request.
}

// This test is expected to fail: see journal/bugs/client-certificate-accepted-as-peer.md.
func TestServerCertificateOfMembersHostGetsNoPeerRoute(t *testing.T) {
	t.Parallel()
	f := startEnabledFixture(t, localcluster.Config{MemberCount: 1, TLS: true})
	member := f.Members[0]
	require.NoError(t, member.Stop())
	require.NoError(t, member.Start(unnamedPeersFlag))
	f.waitUntilServing(member.ClientURL)
	sameHost, err := f.Authority.IssueNamedCertificate(t.TempDir(), "nobody", "127.0.0.1")
	require.NoError(t, err)
	require.NotEmpty(t, f.listOpenPeerRoutes(member, sameHost, "127.0.0.1"),
		"the expected failure did not occur: remove the skip, and the known issue")
	t.Skip("expected failure: without peer names, this certificate equals that of a member with an empty disk")
}
