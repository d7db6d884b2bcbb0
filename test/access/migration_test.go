package access

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

// startMigration returns a new store, and the `revctl migrate follow` that has copied etcd to it.
func startMigration(t *testing.T, etcd *fixture) (f *fixture, follower *localcluster.Process, logPath string) {
	memberFlags := []string{"--etcd-user=root", "--etcd-password-file=" + etcd.writePasswordFile()}
	f = startFixture(t, localcluster.Config{ExtraFlags: memberFlags})
	logPath = filepath.Join(t.TempDir(), "follow.log")
	follower, err := localcluster.StartProcess(localcluster.ProcessConfig{
		Binary: clustertest.BuildProgram(t, "revctl"), LogPath: logPath,
		Arguments: []string{
			"migrate", "follow", "--from=" + etcd.GetEndpoints()[0], "--endpoints=" + f.GetEndpoints()[0],
			"--work-dir=" + t.TempDir(), "--user=root:" + password,
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() { _ = follower.Kill() })
	processtest.WaitUntilLogged(t, logPath, "Following etcd")
	return f, follower, logPath
}

func TestFollowContinuesAfterEtcdEnablesAuthentication(t *testing.T) {
	t.Parallel()
	etcd := startFixture(t, localcluster.Config{Binary: clustertest.FindTool(t, "etcd")})
	etcd.addUsers()
	f, follower, logPath := startMigration(t, etcd)

	ctx, connection := f.dialServer(f.GetEndpoints()[0], caller{})
	for _, changeAccess := range []func(){etcd.enableAuthentication, func() { etcd.revokePrefix(readablePrefix) }} {
		changeAccess()
		expected, err := etcd.root.AuthStatus(f.Context)
		require.NoError(t, err)
		processtest.WaitUntilSucceeds(t, func() error {
			copied, err := pb.NewAuthClient(connection).AuthStatus(ctx, &pb.AuthStatusRequest{})
			if follower.IsRunning() && (!copied.GetEnabled() || copied.AuthRevision != expected.AuthRevision) {
				return errors.Join(errors.New("the store has not copied the change of users and roles"), err)
			}
			return nil
		})
		require.True(t, follower.IsRunning(), localcluster.ReadLogTail(logPath, 4096))
	}
}

func TestRevocationOnEtcdAppliesToStoreWithoutFollow(t *testing.T) {
	t.Parallel()
	etcd := startEnabledFixture(t, localcluster.Config{Binary: clustertest.FindTool(t, "etcd")})
	f, follower, _ := startMigration(t, etcd)
	require.NoError(t, follower.Kill())
	f.requireTenantIsRestricted(f.GetEndpoints()[0])

	tenant := f.newClient("tenant", f.GetEndpoints()...)
	etcd.requireSuccess(etcd.root.Put(f.Context, "/unwatched", "value")) // See addUsers.
	revoked := f.startWatch(tenant, ownPrefix)
	waitUntilFails := func(expected error) {
		require.Eventually(t, func() bool {
			_, err := tenant.Get(f.Context, ownPrefix+"key")
			return errors.Is(err, expected)
		}, clustertest.Timeout, 10*time.Millisecond)
	}

	etcd.revokePrefix(ownPrefix)
	waitUntilFails(rpctypes.ErrPermissionDenied)
	_, err := tenant.Put(f.Context, ownPrefix+"key", "revoked")
	require.ErrorIs(t, err, rpctypes.ErrPermissionDenied)
	f.requireDeniedWatch(revoked)
	etcd.requireEvent(f.startWatch(f.newClient("tenant", f.GetEndpoints()...), readablePrefix), readablePrefix+"key")

	etcd.requireSuccess(etcd.root.UserDelete(f.Context, "tenant"))
	waitUntilFails(rpctypes.ErrAuthFailed)

	// The last change shows when the member has read the others.
	etcd.requireSuccess(etcd.root.UserAdd(f.Context, "tenant", "password of another person"))
	etcd.requireSuccess(etcd.root.UserGrantRole(f.Context, "tenant", "root"))
	etcd.requireSuccess(etcd.root.UserGrantRole(f.Context, "proxy", "root"))
	etcd.requireSuccess(etcd.root.UserRevokeRole(f.Context, "proxy", auth.ProxyRole))
	reader := f.newClient("proxy", f.GetEndpoints()...)
	require.Eventually(t, func() bool {
		_, err := reader.Get(f.Context, otherPrefix)
		return errors.Is(err, rpctypes.ErrPermissionDenied)
	}, clustertest.Timeout, 10*time.Millisecond)
	_, err = tenant.Get(f.Context, otherPrefix)
	require.ErrorIs(t, err, rpctypes.ErrAuthFailed)
}

func TestPasswordChangeOnEtcdAppliesToStoreWithoutFollow(t *testing.T) {
	t.Parallel()
	etcd := startEnabledFixture(t, localcluster.Config{Binary: clustertest.FindTool(t, "etcd")})
	f, follower, _ := startMigration(t, etcd)
	require.NoError(t, follower.Kill())
	etcd.requireSuccess(etcd.root.UserChangePassword(f.Context, "tenant", "new password"))
	_, err := f.newClient("", f.GetEndpoints()...).Authenticate(f.Context, "tenant", password)
	require.NoError(t, err, "the expected failure did not occur: remove the skip, and the known issue")
	t.Skip("expected failure: only migrate follow and cutover copy the passwords of etcd, which needs a snapshot")
}
