package access

import (
	"context"
	"crypto/tls"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

const (
	// The user "tenant" may read and write below ownPrefix, read below readablePrefix, and write below writablePrefix.
	ownPrefix, readablePrefix, writablePrefix, otherPrefix = "/own/", "/readable/", "/writable/", "/other/"
	// Each of these leases has one key, below ownPrefix and below otherPrefix.
	ownLease, otherLease = 1, 2
	password             = "pass:word"
	// peerNameFlag tells the members of a cluster with TLS from its clients.
	peerNameFlag = "--peer-cert-allowed-cn=localhost"
)

// fixture is a cluster of revstore or etcd with the users root, tenant and proxy.
type fixture struct {
	*processtest.Fixture
	root *clientv3.Client
	// These restrict checkEveryMethod.
	skippedMethods []string
	skipsGateway   bool
}

func startFixture(t *testing.T, config localcluster.Config) *fixture {
	config.ExtraFlags = append(config.ExtraFlags, "--bcrypt-cost=4")
	if config.TLS {
		config.ExtraFlags = append(config.ExtraFlags, peerNameFlag)
	}
	f := &fixture{Fixture: processtest.StartCluster(t, config)}
	f.root = f.newClient("root", f.GetEndpoints()...)
	return f
}

func startEnabledFixture(t *testing.T, config localcluster.Config) *fixture {
	f := startFixture(t, config)
	f.addUsers()
	f.enableAuthentication()
	return f
}

// enableAuthentication replaces f.root, which would otherwise keep using its certificate.
func (f *fixture) enableAuthentication() {
	f.requireSuccess(f.root.AuthEnable(f.Context))
	f.root = f.newClient("root", f.root.Endpoints()...)
}

func (f *fixture) requireSuccess(_ any, err error) {
	f.T.Helper()
	require.NoError(f.T, err)
}

func (f *fixture) addUsers() {
	ctx := f.Context
	for user, role := range map[string]string{"root": auth.RootRole, "tenant": "tenant", "proxy": auth.ProxyRole} {
		f.requireSuccess(f.root.UserAdd(ctx, user, password))
		f.requireSuccess(f.root.RoleAdd(ctx, role))
		f.requireSuccess(f.root.UserGrantRole(ctx, user, role))
	}
	f.grantPrefix(ownPrefix, clientv3.PermissionType(clientv3.PermReadWrite))
	f.grantPrefix(readablePrefix, clientv3.PermissionType(clientv3.PermRead))
	f.grantPrefix(writablePrefix, clientv3.PermissionType(clientv3.PermWrite))
	for id, prefix := range map[int64]string{ownLease: ownPrefix, otherLease: otherPrefix} {
		f.requireSuccess(
			pb.NewLeaseClient(f.root.ActiveConnection()).LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: id, TTL: 3600}),
		)
		f.requireSuccess(f.root.Put(ctx, prefix+"leased", "value", clientv3.WithLease(clientv3.LeaseID(id))))
	}
	// clientv3 resumes a watcher without events at the revision of its creation, whose event it then receives.
	f.requireSuccess(f.root.Put(ctx, "/unwatched", "value"))
}

func (f *fixture) grantPrefix(prefix string, kind clientv3.PermissionType) {
	f.requireSuccess(f.root.RoleGrantPermission(f.Context, "tenant", prefix, clientv3.GetPrefixRangeEnd(prefix), kind))
}

func (f *fixture) revokePrefix(prefix string) {
	f.requireSuccess(f.root.RoleRevokePermission(f.Context, "tenant", prefix, clientv3.GetPrefixRangeEnd(prefix)))
}

// newClient authenticates with a password, unless user is empty.
func (f *fixture) newClient(user string, endpoints ...string) *clientv3.Client {
	config := clientv3.Config{Endpoints: endpoints, TLS: f.ClientTLS, Logger: zap.NewNop(), Context: f.Context}
	if user != "" {
		config.Username, config.Password = user, password
	}
	client, err := clientv3.New(config)
	require.NoError(f.T, err)
	f.T.Cleanup(func() { _ = client.Close() })
	return client
}

func (f *fixture) issueCertificate(user string) localcluster.CertificateFiles {
	files, err := f.Authority.IssueNamedCertificate(f.T.TempDir(), user, "localhost", "127.0.0.1")
	require.NoError(f.T, err)
	return files
}

func (f *fixture) writePasswordFile() string {
	path := filepath.Join(f.T.TempDir(), "password")
	require.NoError(f.T, os.WriteFile(path, []byte(password+"\n"), 0o600))
	return path
}

// buildProxyConfig identifies the proxy as user: by a certificate if the cluster has TLS, and otherwise by a password.
func (f *fixture) buildProxyConfig(user string, endpoints ...string) localcluster.ProxyConfig {
	config := localcluster.ProxyConfig{Endpoints: endpoints}
	if f.Authority == nil {
		config.ExtraFlags = []string{"--user=" + user, "--password-file=" + f.writePasswordFile()}
	} else {
		files := f.issueCertificate(user)
		config.ExtraFlags = []string{"--cert=" + files.CertFile, "--key=" + files.KeyFile}
	}
	return config
}

func (f *fixture) addProxy(user string, endpoints ...string) *localcluster.Proxy {
	return clustertest.AddProxy(f.T, f.Cluster, f.buildProxyConfig(user, endpoints...))
}

// caller is how a client identifies itself.
type caller struct {
	tls      *tls.Config
	metadata metadata.MD
}

func (f *fixture) newTokenCaller(user string) caller {
	response, err := f.root.Authenticate(f.Context, user, password)
	require.NoError(f.T, err)
	return caller{f.ClientTLS, metadata.Pairs(rpctypes.TokenFieldNameGRPC, response.Token)}
}

func (f *fixture) newCertificateCaller(user string) caller {
	config, err := f.issueCertificate(user).LoadClientConfig()
	require.NoError(f.T, err)
	return caller{tls: config}
}

// dialServer returns a connection without clientv3's retries, and the context for its calls.
func (f *fixture) dialServer(url string, from caller) (context.Context, *grpc.ClientConn) {
	security := insecure.NewCredentials()
	if from.tls != nil {
		security = credentials.NewTLS(from.tls)
	}
	_, address, _ := strings.Cut(url, "://")
	connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(security))
	require.NoError(f.T, err)
	f.T.Cleanup(func() { _ = connection.Close() })
	return metadata.NewOutgoingContext(f.Context, from.metadata), connection
}

// runRevctl returns the output of revctl as user, who may be empty, on the founders.
func (f *fixture) runRevctl(user string, arguments ...string) (string, error) {
	if user != "" {
		arguments = append(arguments, "--user="+user+":"+password)
	}
	return f.RunRevctl(append(arguments, "--yes", "--endpoints="+strings.Join(f.GetEndpoints(), ","))...)
}

func (f *fixture) runTool(name string, arguments ...string) {
	output, err := exec.CommandContext(f.Context, clustertest.FindTool(f.T, name), arguments...).CombinedOutput()
	require.NoError(f.T, err, string(output))
}

// requireTenantIsRestricted checks the users of addUsers on the server at url.
func (f *fixture) requireTenantIsRestricted(url string) {
	f.T.Helper()
	tenant := f.newClient("tenant", url)
	f.requireSuccess(tenant.Put(f.Context, ownPrefix+"key", "value"))
	f.requireSuccess(tenant.Get(f.Context, readablePrefix, clientv3.WithPrefix()))
	_, err := tenant.Get(f.Context, otherPrefix+"leased")
	require.ErrorIs(f.T, err, rpctypes.ErrPermissionDenied)
	_, err = f.newClient("", url).Get(f.Context, ownPrefix+"key")
	require.Regexp(f.T, "user name is empty|permission denied", err) // With TLS, its certificate names no user.
}
