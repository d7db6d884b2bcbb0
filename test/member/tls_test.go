package member

import (
	"crypto/tls"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/bootstrap"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/snapshot"
	"github.com/voskar-cloud/revstore/internal/transport"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

// callMethod sends an empty request on a new connection and returns the code of the first response.
func callMethod(t *testing.T, member *localcluster.Member, transportCredentials credentials.TransportCredentials, method string) codes.Code {
	connection, err := grpc.NewClient(strings.TrimPrefix(member.ClientURL, "https://"), grpc.WithTransportCredentials(transportCredentials))
	require.NoError(t, err)
	defer connection.Close()
	return status.Code(connection.Invoke(t.Context(), method, &emptypb.Empty{}, &emptypb.Empty{}))
}

func newHTTPClient(config *tls.Config, useHTTP2 bool) *http.Client {
	return &http.Client{Transport: &http.Transport{TLSClientConfig: config.Clone(), ForceAttemptHTTP2: useHTTP2, DisableKeepAlives: true}}
}

// issueFromNewAuthority writes a certificate of a new authority into directory and returns its client configuration.
func issueFromNewAuthority(t *testing.T, directory string) *tls.Config {
	authority, err := localcluster.NewAuthority()
	require.NoError(t, err)
	files, err := authority.IssueCertificate(directory)
	require.NoError(t, err)
	config, err := files.LoadClientConfig()
	require.NoError(t, err)
	return config
}

func TestEveryServiceRequiresValidCertificate(t *testing.T) {
	t.Parallel()
	metricsURL := "https://" + processtest.ReserveAddress(t)
	cluster := startCluster(t, localcluster.Config{TLS: true})
	member := cluster.Members[0]
	require.NoError(t, member.Stop())
	require.NoError(t, member.Start("--enable-pprof", "--listen-metrics-urls="+member.MetricsURL+","+metricsURL))
	require.NoError(t, member.WaitUntilReady(cluster.Context))

	foreign := issueFromNewAuthority(t, t.TempDir())
	foreign.RootCAs = cluster.ClientTLS.RootCAs
	invalidConfigs := []*tls.Config{foreign, {RootCAs: cluster.ClientTLS.RootCAs}}

	for _, method := range []string{
		pb.KV_Range_FullMethodName, pb.Lease_LeaseLeases_FullMethodName, pb.Cluster_MemberList_FullMethodName,
		pb.Maintenance_Status_FullMethodName, historypb.History_GetRetention_FullMethodName, "/grpc.health.v1.Health/Check",
	} {
		require.Contains(t, []codes.Code{codes.OK, codes.InvalidArgument}, callMethod(t, member, credentials.NewTLS(cluster.ClientTLS), method), method)
		require.Equal(t, codes.Unavailable, callMethod(t, member, insecure.NewCredentials(), method), method)
		for _, config := range invalidConfigs {
			require.Equal(t, codes.Unavailable, callMethod(t, member, credentials.NewTLS(config), method), method)
		}
	}
	for _, url := range []string{
		member.ClientURL + "/version", member.ClientURL + "/metrics", member.ClientURL + "/debug/pprof/", metricsURL + "/health",
		member.PeerURL + bootstrap.Path, member.PeerURL + snapshot.Path, member.PeerURL + transport.Path,
	} {
		getStatusCode := func(client *http.Client, url string) int {
			response, err := client.Get(url)
			if err != nil {
				return 0
			}
			defer response.Body.Close()
			return response.StatusCode
		}
		require.NotZero(t, getStatusCode(newHTTPClient(cluster.ClientTLS, true), url), url)
		require.Zero(t, getStatusCode(http.DefaultClient, strings.Replace(url, "https", "http", 1)), url)
		for _, config := range invalidConfigs {
			require.Zero(t, getStatusCode(newHTTPClient(config, true), url), url)
		}
	}
}

func TestClientPortServesEveryALPNOffer(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{TLS: true})
	member := cluster.Members[0]
	for _, protocols := range [][]string{nil, {"h2"}, {"http/1.1"}, {"h2", "http/1.1"}} {
		config := cluster.ClientTLS.Clone()
		config.NextProtos = protocols
		require.Equal(t, codes.OK, callMethod(t, member, credentials.NewTLS(config), pb.Maintenance_Status_FullMethodName), protocols)
		_, err := processtest.FetchURL(newHTTPClient(config, true), member.ClientURL+"/health")
		require.NoError(t, err, protocols)
	}
	_, err := processtest.FetchURL(newHTTPClient(&tls.Config{
		RootCAs: cluster.ClientTLS.RootCAs, GetClientCertificate: cluster.ClientTLS.GetClientCertificate,
	}, false), member.ClientURL+"/health")
	require.NoError(t, err)
}

func TestCertificatesAndAuthorityAreReloaded(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	cluster := startCluster(t, localcluster.Config{MemberCount: 3, TLS: true, Directory: directory})
	cluster.WriteKeys(cluster.Members[0], 3)
	oldFiles, err := cluster.Authority.IssueCertificate(t.TempDir())
	require.NoError(t, err)
	oldConfig, err := oldFiles.LoadClientConfig()
	require.NoError(t, err)
	fetchHealth := func(config *tls.Config) error {
		_, err := processtest.FetchURL(newHTTPClient(config, true), cluster.Members[0].ClientURL+"/livez")
		return err
	}

	require.NoError(t, os.WriteFile(cluster.Certificates.KeyFile, []byte("partial"), 0o600))
	require.NoError(t, fetchHealth(oldConfig))

	cluster.ClientTLS = issueFromNewAuthority(t, directory+"/tls")
	require.NoError(t, fetchHealth(cluster.ClientTLS))
	oldConfig.RootCAs = cluster.ClientTLS.RootCAs
	require.Error(t, fetchHealth(oldConfig))

	// The running members must accept the new authority both as servers and as dialers, also for a snapshot.
	wiped := cluster.Members[2]
	require.NoError(t, wiped.Kill())
	require.NoError(t, os.RemoveAll(wiped.DataDirectory))
	require.NoError(t, wiped.Start())
	cluster.RequireAcknowledgedWrites()
}
