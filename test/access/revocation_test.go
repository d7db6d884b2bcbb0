package access

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/linkemu"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

func (f *fixture) startWatch(watcher clientv3.Watcher, prefix string) clientv3.WatchChan {
	events := watcher.Watch(f.Context, prefix, clientv3.WithPrefix(), clientv3.WithCreatedNotify())
	created := <-events
	require.NoError(f.T, created.Err())
	require.True(f.T, created.Created)
	return events
}

// requireDeniedWatch checks that events ends without a further event.
func (f *fixture) requireDeniedWatch(events clientv3.WatchChan) {
	f.T.Helper()
	for response := range events {
		require.Empty(f.T, response.Events)
	}
	require.NoError(f.T, f.Context.Err())
}

func (f *fixture) requireEvent(events clientv3.WatchChan, key string) {
	f.T.Helper()
	f.requireSuccess(f.root.Put(f.Context, key, "value"))
	response := <-events
	require.Len(f.T, response.Events, 1, response.Err())
	require.Equal(f.T, key, string(response.Events[0].Kv.Key))
}

// listPaths returns the URLs of a member, of a proxy, and of a proxy of that.
func (f *fixture) listPaths() []string {
	proxy := f.addProxy("proxy", f.GetEndpoints()...)
	return []string{f.GetEndpoints()[0], proxy.ClientURL, f.addProxy("proxy", proxy.ClientURL).ClientURL}
}

func TestHealthNeedsNoIdentityOnAnyPath(t *testing.T) {
	t.Parallel()
	f := startEnabledFixture(t, localcluster.Config{})
	for _, url := range f.listPaths() {
		processtest.WaitUntilSucceeds(t, func() error {
			_, err := processtest.FetchURL(http.DefaultClient, url+"/health")
			return err
		})
	}
}

func TestRevocationEndsOnlyAffectedWatchers(t *testing.T) {
	t.Parallel()
	f := startEnabledFixture(t, localcluster.Config{})
	for _, url := range f.listPaths() {
		tenant := f.newClient("tenant", url)
		kept, revoked := f.startWatch(tenant, ownPrefix), f.startWatch(tenant, readablePrefix)
		batched := f.startWatch(client.Wrap(tenant).NewBatchWatcher(), readablePrefix)
		ctx, connection := f.dialServer(url, f.newTokenCaller("tenant"))
		subscription, err := deltapb.NewDeltaClient(connection).Subscribe(ctx)
		require.NoError(t, err)
		requests := buildKeyRequests(t, scope{readPrefix: readablePrefix})
		require.NoError(t, subscription.SendMsg(requests[deltapb.Delta_Subscribe_FullMethodName][0]))
		f.requireSuccess(subscription.Recv())

		f.revokePrefix(readablePrefix)
		f.requireSuccess(f.root.Put(f.Context, readablePrefix+"secret", "value"))
		_, err = tenant.Get(f.Context, readablePrefix, clientv3.WithPrefix())
		require.ErrorIs(t, err, rpctypes.ErrPermissionDenied)
		f.requireDeniedWatch(revoked)
		f.requireDeniedWatch(batched)
		for err = nil; err == nil; {
			var response *deltapb.SubscribeResponse
			response, err = subscription.Recv()
			require.Empty(t, response.GetEvents())
			require.Empty(t, response.GetAccess())
		}
		require.ErrorIs(t, err, rpctypes.ErrGRPCPermissionDenied)
		f.requireEvent(kept, ownPrefix+"key")

		// A grant is usable at once on every path.
		f.grantPrefix(readablePrefix, clientv3.PermissionType(clientv3.PermRead))
		f.requireEvent(f.startWatch(tenant, readablePrefix), readablePrefix+"key")
	}
}

func TestIdleWatchEndsWithItsToken(t *testing.T) {
	t.Parallel()
	f := startEnabledFixture(t, localcluster.Config{})
	for _, url := range f.listPaths() {
		ctx, connection := f.dialServer(url, f.newTokenCaller("tenant"))
		stream, err := pb.NewWatchClient(connection).Watch(ctx)
		require.NoError(t, err)
		require.NoError(
			t,
			stream.Send(buildKeyRequests(t, allowedScope)[pb.Watch_Watch_FullMethodName][0].(*pb.WatchRequest)),
		)
		f.requireSuccess(stream.Recv())
		f.requireSuccess(f.root.UserChangePassword(f.Context, "tenant", password))
		_, err = stream.Recv()
		require.ErrorContains(t, err, "permission denied")
		_, err = pb.NewKVClient(connection).Put(ctx, &pb.PutRequest{Key: []byte(ownPrefix)})
		require.ErrorIs(t, err, rpctypes.ErrGRPCInvalidAuthToken)
	}
}

func TestEnablingEndsAnonymousWatchesAndKeepsOthers(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{})
	urls := f.listPaths()
	var anonymous, authenticated []clientv3.WatchChan
	for _, url := range urls {
		anonymous = append(anonymous, f.startWatch(f.newClient("", url), readablePrefix))
		tenant := f.newClient("tenant", url)
		authenticated = append(authenticated, f.startWatch(tenant, readablePrefix))
		f.requireSuccess(tenant.Put(f.Context, otherPrefix+"key", "opens the stream for transactions"))
	}
	f.addUsers()
	f.enableAuthentication()
	f.requireSuccess(f.root.Put(f.Context, readablePrefix+"key", "value"))
	for index, url := range urls {
		f.requireDeniedWatch(anonymous[index])
		require.Len(t, (<-authenticated[index]).Events, 1)
		f.requireTenantIsRestricted(url)
	}
	f.requireSuccess(f.root.AuthDisable(f.Context))
	for _, url := range urls {
		f.requireSuccess(f.newClient("", url).Get(f.Context, otherPrefix, clientv3.WithPrefix()))
	}
}

func TestProxyWithoutItsRoleLendsNoPermissions(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{TLS: true})
	f.addUsers()
	proxy := f.addProxy("root", f.GetEndpoints()...)
	f.waitForCopy(proxy)
	f.enableAuthentication()
	for _, user := range []string{"nobody", "root"} {
		send := f.newGRPCSender(proxy.ClientURL, f.newCertificateCaller(user))
		require.Error(t, send(pb.KV_Put_FullMethodName, &pb.PutRequest{Key: []byte(otherPrefix + "key")}))
		processtest.WaitUntilLogged(t, proxy.LogPath, auth.ProxyRole)
		for method, requests := range buildKeyRequests(t, deniedScopes[0]) {
			require.ErrorContains(t, send(method, requests[0]), "the role "+auth.ProxyRole, method)
		}
	}
	f.requireSuccess(f.root.UserGrantRole(f.Context, "root", auth.ProxyRole))
	require.NoError(t, proxy.WaitUntilReady(f.Context))
	f.checkEveryMethod(proxy.ClientURL, noRefusal)
}

func TestProxyOfPreviousReleaseServesNobody(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{TLS: true})
	f.addUsers()
	config := f.buildProxyConfig("root", f.GetEndpoints()...)
	config.Binary = clustertest.FindTool(t, "revstore-"+clusterversion.PreviousRelease)
	proxy := clustertest.AddProxy(t, f.Cluster, config)
	events := f.startWatch(f.newClient("", proxy.ClientURL), otherPrefix)
	f.enableAuthentication()
	f.requireSuccess(f.root.Put(f.Context, otherPrefix+"secret", "value"))
	send := f.newGRPCSender(proxy.ClientURL, f.newCertificateCaller("nobody"))
	require.Error(t, send(pb.KV_Put_FullMethodName, &pb.PutRequest{Key: []byte(otherPrefix + "key")}))
	require.Error(t, send(pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: []byte(otherPrefix + "secret")}))
	processtest.WaitUntilLogged(t, proxy.LogPath, "upgrade this proxy")
	require.Empty(t, events)
}

// The renewal crosses the end of the proxy's session on a slow link. A stall of the host can let the session end first,
// so the test takes the first of several attempts that shows the defect.
func TestProxyOfPreviousReleaseRenewsNoLeaseAfterAuthEnable(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{TLS: true})
	f.addUsers()
	_, relayURLs := clustertest.StartLink(t, linkemu.Config{Delay: 50 * time.Millisecond}, f.GetEndpoints()...)
	config := f.buildProxyConfig("root", relayURLs...)
	config.Binary = clustertest.FindTool(t, "revstore-"+clusterversion.PreviousRelease)
	proxy := clustertest.AddProxy(t, f.Cluster, config)
	ctx, connection := f.dialServer(proxy.ClientURL, f.newCertificateCaller("nobody"))
	renewLease := func() error {
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		stream, err := pb.NewLeaseClient(connection).LeaseKeepAlive(ctx)
		if err != nil {
			return err
		}
		if err := stream.Send(&pb.LeaseKeepAliveRequest{ID: otherLease}); err != nil {
			return err
		}
		response, err := stream.Recv()
		if err == nil {
			require.Positive(t, response.TTL)
		}
		return err
	}
	for range 10 {
		processtest.WaitUntilSucceeds(t, renewLease)
		f.requireSuccess(f.root.AuthEnable(f.Context))
		if renewLease() == nil {
			t.Skip("expected failure: the renewals of an earlier proxy look like those of its own root user")
		}
		f.requireSuccess(f.newClient("root", f.GetEndpoints()...).AuthDisable(f.Context))
	}
	require.Fail(t, "the expected failure did not occur: remove the skip, and the known issue")
}

func TestDeniedRenewalLeavesOtherClientsOfProxyUnaffected(t *testing.T) {
	t.Parallel()
	f := startEnabledFixture(t, localcluster.Config{})
	url := f.listPaths()[2]
	ctx, connection := f.dialServer(url, f.newTokenCaller("root"))
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := pb.NewLeaseClient(connection).LeaseKeepAlive(ctx)
	require.NoError(t, err)
	send := f.newGRPCSender(url, f.newTokenCaller("tenant"))
	for range 20 {
		for range 10 {
			require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: otherLease}))
		}
		require.ErrorIs(
			t,
			send(pb.Lease_LeaseKeepAlive_FullMethodName, &pb.LeaseKeepAliveRequest{ID: otherLease}),
			rpctypes.ErrGRPCPermissionDenied,
		)
		for range 10 {
			response, err := stream.Recv()
			require.NoError(t, err)
			require.Positive(t, response.TTL)
		}
	}
}

func TestCacheOfGoClientAuthenticates(t *testing.T) {
	t.Parallel()
	f := startEnabledFixture(t, localcluster.Config{})
	cache, err := client.OpenCache(f.Context, client.CacheConfig{
		Endpoints: f.GetEndpoints(), Keys: client.SelectPrefix(ownPrefix), Username: "tenant", Password: password,
	})
	require.NoError(t, err)
	defer cache.Close()
	f.requireSuccess(f.root.UserChangePassword(f.Context, "tenant", password))
	f.requireSuccess(f.root.Put(f.Context, ownPrefix+"key", "value"))
	require.Eventually(t, func() bool {
		found, _, err := cache.Get(ownPrefix + "key")
		return err == nil && found != nil
	}, clustertest.Timeout, 10*time.Millisecond)
}

func TestNoWriteIsAppliedAfterConcurrentRevocation(t *testing.T) {
	t.Parallel()
	f := startEnabledFixture(t, localcluster.Config{MemberCount: 3})
	var writers sync.WaitGroup
	var writeCount atomic.Int64
	for index, url := range append(f.listPaths(), f.GetEndpoints()[1:]...) {
		tenant := f.newClient("tenant", url)
		for range 8 {
			writers.Go(func() {
				var err error
				for ; err == nil; writeCount.Add(1) {
					_, err = tenant.Put(f.Context, fmt.Sprint(ownPrefix, index), "value")
				}
			})
		}
	}
	require.Eventually(t, func() bool { return writeCount.Load() > 500 }, clustertest.Timeout, time.Millisecond)
	revocation, err := f.root.UserRevokeRole(f.Context, "tenant", "tenant")
	require.NoError(t, err)
	writers.Wait()
	current, err := f.root.Get(f.Context, ownPrefix)
	require.NoError(t, err)
	require.Equal(t, revocation.Header.Revision, current.Header.Revision)
}
