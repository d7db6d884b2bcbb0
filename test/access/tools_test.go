package access

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

func TestRevctlAuthenticatesAndIsAudited(t *testing.T) {
	t.Parallel()
	f := startEnabledFixture(t, localcluster.Config{})
	key := ownPrefix + "key"
	for _, arguments := range [][]string{
		{"put", key, "value"},
		{"get", key},
		{"delete", key},
		{"history", key},
		{"undelete", key},
		{"restore", key, "--revision=4"},
		{"restore", key, "--written-in=8", "--revision=7"},
		{"changes", ownPrefix, "--prefix"},
		{"status"},
		{"member", "list"},
	} {
		f.requireSuccess(f.runRevctl("tenant", arguments...))
		_, err := f.runRevctl("", arguments...)
		require.ErrorContains(t, err, "pass --user", arguments)
	}
	backupPath := filepath.Join(t.TempDir(), "backup")
	for _, arguments := range [][]string{
		{"history", otherPrefix + "leased"}, {"snapshot", "save", backupPath}, {"purge", "--revision=3"},
	} {
		_, err := f.runRevctl("tenant", arguments...)
		require.ErrorContains(t, err, "permission denied", arguments)
		f.requireSuccess(f.runRevctl("root", arguments...))
	}
	_, err := f.runRevctl("", "status", "--user=root", "--password=wrong")
	require.ErrorContains(t, err, "invalid user ID or password")

	f.requireSuccess(f.root.UserAdd(f.Context, "added", "first secret"))
	f.requireSuccess(f.root.UserChangePassword(f.Context, "added", "second secret"))
	log, err := os.ReadFile(f.Members[0].LogPath)
	require.NoError(t, err)
	for _, pattern := range []string{
		"method=DeleteRange .* user=tenant .*/own/key.* code=OK",
		"method=ListVersions .* user=tenant .*/own/key.* code=OK",
		"method=ListVersions .* user=tenant .*/other/leased.* code=PermissionDenied",
		"method=Range .* user=tenant .*/own/key.* code=OK",
		"method=Purge .* user=root .* code=OK",
		"method=UserChangePassword .* user=root .*added.* code=OK",
	} {
		require.Regexp(t, pattern, string(log))
	}
	require.Empty(
		t,
		processtest.FindSecrets(
			t,
			filepath.Dir(f.Members[0].LogPath),
			map[string]string{"first": "first secret", "second": "second secret"},
		),
	)
}

// startSeededCluster calls seed with each member's data directory, and then checks the users of addUsers.
func startSeededCluster(t *testing.T, config localcluster.Config, seed func(member *localcluster.Member)) *fixture {
	cluster := clustertest.NewCluster(t, config)
	f := &fixture{
		Fixture: &processtest.Fixture{
			Cluster: cluster,
			T:       t,
			Context: clustertest.NewContext(t),
			Members: cluster.GetMembers(),
		},
	}
	for _, member := range f.Members {
		seed(member)
		require.NoError(t, member.Start())
	}
	require.NoError(t, f.WaitUntilReady(f.Context))
	f.root = f.newClient("root", f.GetEndpoints()...)
	for _, url := range f.GetEndpoints() {
		f.requireTenantIsRestricted(url)
	}
	return f
}

func TestImportBackupAndExportKeepUsersAndRoles(t *testing.T) {
	t.Parallel()
	directory, etcdConfig := t.TempDir(), localcluster.Config{Binary: clustertest.FindTool(t, "etcd")}
	snapshotPath, backupPath, exportPath := filepath.Join(
		directory,
		"etcd.db",
	), filepath.Join(
		directory,
		"backup",
	), filepath.Join(
		directory,
		"export.db",
	)
	etcd := startEnabledFixture(t, etcdConfig)
	etcd.runTool(
		"etcdctl",
		"--endpoints="+etcd.GetEndpoints()[0],
		"--user=root:"+password,
		"snapshot",
		"save",
		snapshotPath,
	)

	imported := startSeededCluster(t, localcluster.Config{MemberCount: 3}, func(member *localcluster.Member) {
		etcd.requireSuccess(etcd.RunRevctl("import", snapshotPath, "--data-dir="+member.DataDirectory))
	})
	time.Sleep(5 * time.Millisecond)
	rewindTime := time.Now().Format(time.RFC3339Nano)
	time.Sleep(5 * time.Millisecond)
	imported.requireSuccess(imported.root.Put(imported.Context, ownPrefix+"key", "overwritten"))
	imported.requireSuccess(imported.runRevctl("root", "snapshot", "save", backupPath))

	restored := startSeededCluster(t, localcluster.Config{}, func(member *localcluster.Member) {
		etcd.requireSuccess(
			etcd.RunRevctl(
				"snapshot",
				"restore",
				backupPath,
				"--voters=1",
				"--at="+rewindTime,
				"--data-dir="+member.DataDirectory,
			),
		)
	})
	require.NoError(t, restored.Members[0].Restart())
	require.NoError(t, restored.WaitUntilReady(restored.Context))
	restored.requireTenantIsRestricted(restored.GetEndpoints()[0])
	restored.requireSuccess(restored.runRevctl("root", "export", exportPath))

	startSeededCluster(t, etcdConfig, func(member *localcluster.Member) {
		etcd.runTool(
			"etcdutl",
			"snapshot",
			"restore",
			exportPath,
			"--data-dir="+member.DataDirectory,
			"--name="+member.Name,
			"--initial-cluster="+member.Name+"="+member.PeerURL,
			"--initial-advertise-peer-urls="+member.PeerURL,
		)
	})
}

func TestRecoveryWithoutMajorityNeedsRoot(t *testing.T) {
	t.Parallel()
	f := startEnabledFixture(t, localcluster.Config{MemberCount: 3})
	survivor := f.Members[0]
	f.requireTenantIsRestricted(survivor.ClientURL)
	f.ApplyToEach((*localcluster.Member).Kill, f.Members[1:]...)
	require.NoError(t, survivor.Restart())
	run := func(user string, arguments ...string) (string, error) {
		return f.RunRevctl(
			append(arguments, "--yes", "--endpoints="+survivor.ClientURL, "--user="+user+":"+password)...)
	}
	backupPath := filepath.Join(t.TempDir(), "backup")
	save := []string{"snapshot", "save", backupPath, "--without-quorum"}
	processtest.WaitUntilSucceeds(t, func() error {
		_, err := run("tenant", save...)
		require.Error(t, err)
		if strings.Contains(err.Error(), "permission denied") {
			return nil
		}
		return err
	})
	f.requireSuccess(run("root", save...))
	output, _ := run("tenant", "status") // Its exit code reports the missing majority.
	require.Contains(t, output, survivor.Name)
	startSeededCluster(t, localcluster.Config{}, func(member *localcluster.Member) {
		f.requireSuccess(
			f.RunRevctl("snapshot", "restore", backupPath, "--voters=1", "--data-dir="+member.DataDirectory),
		)
	})
}

func TestMemberWithEmptyDiskChecksRecoveryAgainstUsersOfPeers(t *testing.T) {
	t.Parallel()
	f := startEnabledFixture(t, localcluster.Config{MemberCount: 3})
	survivor, wiped := f.Members[0], f.Members[1]
	f.requireTenantIsRestricted(survivor.ClientURL)
	tenant := f.newTokenCaller("tenant")
	f.ApplyToEach((*localcluster.Member).Kill, f.Members[1:]...)
	require.NoError(t, os.RemoveAll(wiped.DataDirectory))
	require.NoError(t, wiped.Start())

	attest := func(from caller) error {
		ctx, connection := f.dialServer(wiped.ClientURL, from)
		_, err := historypb.NewHistoryClient(connection).Attest(ctx, &historypb.AttestRequest{}, grpc.WaitForReady(true))
		return err
	}
	require.ErrorIs(t, attest(caller{}), rpctypes.ErrGRPCUserEmpty)
	require.ErrorIs(t, attest(tenant), rpctypes.ErrGRPCPermissionDenied)
	_, err := f.RunRevctl("snapshot", "save", filepath.Join(t.TempDir(), "backup"), "--without-quorum", "--yes",
		"--endpoints="+wiped.ClientURL, "--user=tenant:"+password)
	require.ErrorContains(t, err, "permission denied")

	f.root = f.newClient("root", wiped.ClientURL)
	err = attest(f.newTokenCaller("root"))
	require.False(t, auth.IsDenial(err), err)
}

func TestMemberThatReachesNoPeerRefusesAttestation(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{MemberCount: 3})
	outdated := f.Members[0]
	require.NoError(t, outdated.Stop())
	f.root = f.newClient("root", f.GetEndpoints()[1:]...)
	processtest.WaitUntilSucceeds(t, func() error { return f.PutNewKey(f.Context, f.root) })
	f.addUsers()
	f.enableAuthentication()
	f.ApplyToEach((*localcluster.Member).Kill, f.Members[1:]...)
	copyDirectory := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, os.Rename(outdated.DataDirectory, copyDirectory))
	processtest.CopyDirectory(t, copyDirectory, outdated.DataDirectory)
	require.NoError(t, outdated.Start())

	ctx, connection := f.dialServer(outdated.ClientURL, caller{})
	history := historypb.NewHistoryClient(connection)
	processtest.WaitUntilSucceeds(t, func() error {
		response, err := history.Attest(ctx, &historypb.AttestRequest{Describe: true})
		if err == nil && !response.Evidence.WaitsForDisk {
			err = errors.New("the member does not wait for an attestation")
		}
		return err
	})
	_, err := history.Attest(ctx, &historypb.AttestRequest{DiskNotRestored: true})
	require.ErrorContains(t, err, "this member reaches no other")
}
