package access

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/api/migrationpb"
	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/api/lockpb"
	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

// deniedCaller lacks the permission for deniedScopes and for RootAccess.
type deniedCaller struct {
	caller
	// denialPattern matches its errors.
	denialPattern string
	// isAuthenticated means that it passes UserAccess, and isTenant that it has the permissions of allowedScope.
	isAuthenticated, isTenant bool
}

func (f *fixture) listDeniedCallers() map[string]deniedCaller {
	tenant := f.newTokenCaller("tenant")
	rootToken := f.newTokenCaller("root").metadata.Get(rpctypes.TokenFieldNameGRPC)[0]
	forgedToken := strings.Repeat("A", 21) + rootToken[21:]
	namedRoot := metadata.Pairs(rpcmeta.CallerKey, auth.Credentials{CertificateName: "root"}.Encode())
	callers := map[string]deniedCaller{
		"token": {tenant, "permission denied", true, true},
		"naming root": {
			caller:        caller{f.ClientTLS, metadata.Join(tenant.metadata, namedRoot)},
			denialPattern: "permission denied",
		},
		"forged token": {
			caller:        caller{f.ClientTLS, metadata.Pairs("token", forgedToken)},
			denialPattern: "invalid auth token",
		},
	}
	if f.Authority == nil {
		callers["anonymous"] = deniedCaller{denialPattern: "user name is empty"}
		callers["anonymous naming root"] = deniedCaller{
			caller:        caller{metadata: namedRoot},
			denialPattern: "permission denied",
		}
	} else {
		callers["certificate"] = deniedCaller{f.newCertificateCaller("tenant"), "permission denied", true, true}
		callers["unknown certificate"] = deniedCaller{
			f.newCertificateCaller("nobody"),
			"permission denied|user name not found",
			true,
			false,
		}
	}
	return callers
}

// checkEveryMethod sends each method of the method table to the server at url, as each caller, over gRPC and JSON.
// refusalPattern matches the error of a method that the server refuses to everybody.
func (f *fixture) checkEveryMethod(url, refusalPattern string) {
	for name, from := range f.listDeniedCallers() {
		senders := map[string]sender{"gRPC": f.newGRPCSender(url, from.caller)}
		if !f.skipsGateway {
			senders["JSON"] = f.newGatewaySender(url, from.caller)
		}
		for protocol, send := range senders {
			before := f.describeStore()
			for method, access := range api.ListMethodAccess() {
				for _, request := range f.listDeniedRequests(method, access, from) {
					if err := send(method, request); !errors.Is(err, errNoRoute) {
						assert.Regexp(
							f.T,
							from.denialPattern+"|"+refusalPattern,
							fmt.Sprint(err),
							"%s %s over %s: %v",
							name,
							method,
							protocol,
							request,
						)
					}
				}
			}
			require.Equal(f.T, before, f.describeStore(), "%s over %s", name, protocol)
			if from.isTenant {
				f.checkAllowedRequests(send, refusalPattern)
			}
		}
	}
}

func (f *fixture) listDeniedRequests(method string, access api.Access, from deniedCaller) (requests []proto.Message) {
	switch {
	case access == api.PublicAccess, access == api.UserAccess && from.isAuthenticated,
		slices.Contains(f.skippedMethods, method):
		return nil
	case method == pb.Maintenance_Alarm_FullMethodName:
		return []proto.Message{&pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_NOSPACE}}
	case access == api.UserAccess, access == api.RootAccess:
		return []proto.Message{newMessage(f.T, findMethod(f.T, method).Input())}
	}
	for _, denied := range deniedScopes {
		requests = append(requests, buildKeyRequests(f.T, denied)[method]...)
	}
	require.NotEmpty(f.T, requests, "buildKeyRequests lacks %s", method)
	return requests
}

// checkAllowedRequests shows that the denials are due to the keys, and not to the form of the requests.
func (f *fixture) checkAllowedRequests(send sender, refusalPattern string) {
	requests := buildKeyRequests(f.T, allowedScope)
	delete(requests, pb.Lease_LeaseLeases_FullMethodName) // It needs the keys of every lease.
	require.NoError(
		f.T,
		send(
			lockpb.Election_Campaign_FullMethodName,
			&lockpb.CampaignRequest{Name: []byte(ownPrefix + "observed"), Lease: ownLease},
		),
	)
	for _, method := range slices.Sorted(maps.Keys(requests)) {
		for _, request := range requests[method] {
			if err := send(method, request); err != nil && !errors.Is(err, errNoRoute) {
				assert.Regexp(
					f.T,
					"lease not found|election: not leader|has been compacted|"+refusalPattern,
					err.Error(),
					"%s: %v",
					method,
					request,
				)
			}
		}
	}
}

func (f *fixture) describeStore() string {
	keys, err := f.root.Get(f.Context, "/", clientv3.WithPrefix())
	require.NoError(f.T, err)
	alarms, err := f.root.AlarmList(f.Context)
	require.NoError(f.T, err)
	access, err := f.root.AuthStatus(f.Context)
	require.NoError(f.T, err)
	return fmt.Sprint(keys.Header.Revision, keys.Kvs, alarms.Alarms, access.Enabled, access.AuthRevision)
}

// noRefusal matches no error.
const noRefusal = "^$"

func TestEveryMethodOnMembersAndProxies(t *testing.T) {
	t.Parallel()
	for _, usesTLS := range []bool{false, true} {
		t.Run(fmt.Sprint("TLS=", usesTLS), func(t *testing.T) {
			t.Parallel()
			f := startEnabledFixture(t, localcluster.Config{MemberCount: 2, TLS: usesTLS})
			proxy := f.addProxy("proxy", f.GetEndpoints()...)
			outerProxy := f.addProxy("proxy", proxy.ClientURL)
			f.waitForCopy(proxy)
			f.waitForCopy(outerProxy)
			for _, url := range append(f.GetEndpoints(), proxy.ClientURL, outerProxy.ClientURL) {
				f.checkEveryMethod(url, noRefusal)
			}
		})
	}
}

// waitForCopy returns once proxy holds all keys of the tests.
func (f *fixture) waitForCopy(proxy *localcluster.Proxy) {
	<-f.newClient("root", proxy.ClientURL).Watch(f.Context, "/", clientv3.WithPrefix(), clientv3.WithCreatedNotify())
	processtest.WaitUntilSucceeds(f.T, func() error {
		metrics, err := processtest.FetchURL(http.DefaultClient, proxy.MetricsURL+"/metrics")
		if err == nil && !strings.Contains(metrics, "\nrevstore_proxy_held_ranges 1\n") {
			err = errors.New("the proxy has no copy")
		}
		return err
	})
}

func TestEveryMethodDuringAndAfterMigration(t *testing.T) {
	t.Parallel()
	for _, usesTLS := range []bool{false, true} {
		t.Run(fmt.Sprint("TLS=", usesTLS), func(t *testing.T) {
			t.Parallel()
			etcd := startEnabledFixture(t, localcluster.Config{Binary: clustertest.FindTool(t, "etcd"), TLS: usesTLS})
			memberFlags := []string{"--etcd-user=root", "--etcd-password-file=" + etcd.writePasswordFile()}
			flags := []string{
				"--from=" + etcd.GetEndpoints()[0],
				"--work-dir=" + t.TempDir(),
				"--from-user=root:" + password,
			}
			if usesTLS {
				files := etcd.issueCertificate("root")
				memberFlags = []string{
					"--etcd-cafile=" + files.CAFile,
					"--etcd-certfile=" + files.CertFile,
					"--etcd-keyfile=" + files.KeyFile,
				}
				flags = append(
					flags[:2],
					"--from-cacert="+files.CAFile,
					"--from-cert="+files.CertFile,
					"--from-key="+files.KeyFile,
				)
			}
			f := startFixture(t, localcluster.Config{TLS: usesTLS, ExtraFlags: memberFlags})
			url := f.GetEndpoints()[0]
			if flags = append(flags, "--endpoints="+url); usesTLS {
				files := f.issueCertificate("root")
				flags = append(flags, "--cacert="+files.CAFile, "--cert="+files.CertFile, "--key="+files.KeyFile)
			}
			follower := exec.CommandContext(
				f.Context,
				clustertest.BuildProgram(t, "revctl"),
				append([]string{"migrate", "follow"}, flags...)...)
			follower.Stderr = t.Output()
			require.NoError(t, follower.Start())
			processtest.WaitUntilSucceeds(t, func() error {
				f.root = f.newClient("root", url)
				state, err := migrationpb.NewMigrationClient(
					f.root.ActiveConnection(),
				).GetState(
					f.Context,
					&migrationpb.GetStateRequest{},
				)
				if err == nil && state.Phase != migrationpb.Phase_PHASE_FOLLOWING {
					err = fmt.Errorf("phase is %s", state.Phase)
				}
				return err
			})
			f.root = f.newClient("root", url) // One from before the first step would keep using its certificate.
			// While the follower is paused, only etcd knows the key of this lease.
			require.NoError(t, follower.Process.Signal(syscall.SIGSTOP))
			lease, err := f.root.Grant(f.Context, 3600)
			require.NoError(t, err)
			f.requireSuccess(f.root.Put(f.Context, otherPrefix+"uncopied", "value", clientv3.WithLease(lease.ID)))
			tenant := f.newClient("tenant", url)
			_, err = tenant.Revoke(f.Context, lease.ID)
			require.ErrorIs(t, err, rpctypes.ErrPermissionDenied)
			_, err = tenant.KeepAliveOnce(f.Context, lease.ID)
			require.ErrorIs(t, err, rpctypes.ErrPermissionDenied)
			require.NoError(t, follower.Process.Signal(syscall.SIGCONT))
			f.checkEveryMethod(url, "the store is a copy of etcd")

			// A change on etcd reaches the store, and ends the watches that it no longer allows.
			events := f.startWatch(tenant, readablePrefix)
			etcd.revokePrefix(readablePrefix)
			f.requireDeniedWatch(events)
			etcd.grantPrefix(readablePrefix, clientv3.PermissionType(clientv3.PermRead))

			f.requireSuccess(f.RunRevctl(append([]string{"migrate", "cutover"}, flags...)...))
			require.NoError(t, follower.Wait())
			f.checkEveryMethod(url, noRefusal)
		})
	}
}

func TestEveryMethodOnMemberThatForwardsCalls(t *testing.T) {
	t.Parallel()
	for _, scheme := range []string{"http", "https"} {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, localcluster.Config{MemberCount: 3, TLS: scheme == "https"})
			member := f.Members[0]
			require.NoError(t, member.Stop())
			f.root = f.newClient("root", f.GetEndpoints()[1:]...)
			processtest.WaitUntilSucceeds(t, func() error { return f.PutNewKey(f.Context, f.root) })
			f.addUsers()
			f.enableAuthentication()
			// The others cannot reach the member at this address, so it never learns that authentication is enabled.
			require.NoError(
				t,
				member.Start(fmt.Sprintf("--listen-peer-urls=%s://%s", scheme, processtest.ReserveAddress(t))),
			)
			send := f.newGRPCSender(member.ClientURL, f.newTokenCaller("root"))
			processtest.WaitUntilSucceeds(t, func() error {
				return send(pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: []byte(ownPrefix)})
			})
			// These two describe or recover the member itself, and use the permissions that it has applied.
			f.skippedMethods = []string{pb.Maintenance_Status_FullMethodName, historypb.History_Attest_FullMethodName}
			f.skipsGateway = true // It holds each refusal for 7 s.
			f.checkEveryMethod(member.ClientURL, "member is catching up|there is no connection available")
			f.requireTenantIsRestricted(member.ClientURL)
		})
	}
}
