package revctl_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	batchv1 "k8s.io/api/batch/v1"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

func formatCurrentTime() string { return time.Now().Format(time.RFC3339Nano) }

// saveBackup receives the backup on standard output.
func (term *terminal) saveBackup() (path string) {
	path = filepath.Join(term.t.TempDir(), "backup")
	require.NoError(term.t, os.WriteFile(path, []byte(term.requireSuccess("snapshot save -")), 0o600))
	return path
}

func (term *terminal) expireHistory() {
	term.putValue("/clock", "")
	_, err := client.Wrap(term.client).Purge(clustertest.NewContext(term.t), 0)
	require.NoError(term.t, err)
}

// This test is not parallel, because it sets TMPDIR.
func TestReadingABackupNeedsNoClusterAndLeavesNoFiles(t *testing.T) {
	cluster := clustertest.StartCluster(t, localcluster.Config{})
	term := &terminal{t: t, cluster: cluster, client: clustertest.NewClient(t, cluster)}
	first := term.putConfigMap("shop/settings", "app=web", "first")
	firstTime := formatCurrentTime()
	second := term.putConfigMap("shop/settings", "app=web", "second")
	path, temporaryDirectory := term.saveBackup(), t.TempDir()
	require.NoError(t, cluster.GetMembers()[0].Kill())
	t.Setenv("TMPDIR", temporaryDirectory)

	require.Contains(t, term.requireSuccess("history cm/settings -n shop --from-backup %s", path), "data.data")
	require.Contains(t, term.requireSuccess("get cm/settings -n shop --at %s --from-backup %s", firstTime, path), "data: first")
	require.Contains(t, term.requireSuccess("diff -l app=web --from %d --to %d --from-backup %s", first, second, path), "-  data: first\n+  data: second")
	term.requireFailure("the backup was saved before that time", "get cm/settings -n shop --at now --from-backup %s", path)
	term.requireFailure("History holds revisions 1 to 3", "get cm/settings -n shop --revision 9 --from-backup %s", path)
	require.NoError(t, os.Truncate(path, 2000))
	term.requireFailure("truncated or damaged", "get /key --from-backup %s", path)
	remainingFiles, err := os.ReadDir(temporaryDirectory)
	require.NoError(t, err)
	require.Empty(t, remainingFiles)
}

func TestRestoreFromBackup(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	term.putNamespace("shop", "shop")
	for _, name := range []string{"updated", "unchanged", "deleted-before", "deleted-after"} {
		term.putConfigMap("shop/"+name, "app=web", "old")
	}
	revision := term.putValue("/config/a", "old")
	expectedValues := term.listValues("/registry/")
	term.deletePrefix("/registry/configmaps/shop/deleted-before")
	path := term.saveBackup()
	term.deletePrefix("/registry/configmaps/shop/deleted-after")
	term.putConfigMap("shop/updated", "", "new")
	term.putConfigMap("shop/created", "app=web", "new")
	term.putValue("/config/a", "new")
	term.putValue("/config/b", "new")
	term.expireHistory()

	var diffs keyList
	term.decodeOutput(&diffs, "diff -n shop --from-backup %s", path)
	require.Equal(t, "created deleted-after updated", diffs.formatNames())
	require.Contains(t, term.requireSuccess("undelete -n shop --dry-run --from-backup %s", path), "Plan: 2 create.")
	require.Contains(t, term.requireSuccess("undelete cm/deleted-after -n shop --dry-run --from-backup %s", path), "Plan: 1 create.")
	require.Contains(t, term.requireSuccess("undelete cm/updated -n shop --from-backup %s", path), "Nothing to undelete")
	replacedValues := term.listValues("/registry/")
	output := term.requireSuccess("restore -n shop -l app=web --prune --yes --wait 0 --revision %d --from-backup %s", revision, path)
	// The history of this deletion has expired, so nothing shows that the object owned nothing.
	const renewedKey = "/registry/configmaps/shop/deleted-after"
	restoredValues := term.listValues("/registry/")
	renewed, err := kube.Decode(renewedKey, []byte(restoredValues[renewedKey]))
	require.NoError(t, err)
	require.Regexp(t, "^uid-deleted-after-[0-9a-f]{12}$", renewed.Metadata.GetUID())
	renewed.Metadata.SetUID("uid-deleted-after")
	restoredValues[renewedKey] = kubetest.Encode(renewed.Typed)
	require.Equal(t, expectedValues, restoredValues)
	term.runUndoCommand(output)
	require.Equal(t, replacedValues, term.listValues("/registry/"))

	term.requireSuccess("restore /config/ --prefix --yes --wait 0 --from-backup %s", path)
	require.Equal(t, map[string]string{"/config/a": "old"}, term.listValues("/config/"))
}

func TestRestoreFromBackupDoesNotRepeatAJob(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	term.putNamespace("shop", "shop")
	term.putValue("/registry/jobs/shop/billing", kubetest.Encode(&batchv1.Job{ObjectMeta: kubetest.NewMetadata("billing")}))
	path := term.saveBackup()
	term.deletePrefix("/registry/jobs/")
	term.expireHistory()
	require.Contains(t, term.requireSuccess("undelete -n shop --from-backup %s", path), "it may have finished after the backup")
	require.Contains(t, term.requireSuccess("undelete -n shop --repeat-work --dry-run --from-backup %s", path), "Plan: 1 create.")
}

func TestBackupOfAnotherClusterIsRefused(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	cluster := clustertest.StartCluster(t, localcluster.Config{})
	other := &terminal{t: t, cluster: cluster, client: clustertest.NewClient(t, cluster)}
	term.putNamespace("kube-system", "first")
	other.putNamespace("kube-system", "second")
	term.requireFailure("is no earlier state of cluster", "restore -n kube-system --yes --from-backup %s", other.saveBackup())
}

func TestBackupOfAnotherStoreOfPlainKeysIsRefused(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	cluster := clustertest.StartCluster(t, localcluster.Config{})
	other := &terminal{t: t, cluster: cluster, client: clustertest.NewClient(t, cluster)}
	other.putValue("/config/database", "staging")
	term.putValue("/config/database", "production")
	path := other.saveBackup()
	term.requireFailure("is no earlier state of cluster", "restore /config/ --prefix --yes --from-backup %s", path)

	// A cluster that was restored from the backup has another id too.
	member := term.cluster.GetMembers()[0]
	require.NoError(t, member.Kill())
	require.NoError(t, member.Wipe())
	term.requireSuccess("snapshot restore %s --data-dir %s", path, member.DataDirectory)
	require.NoError(t, member.Start())
	require.Len(t, term.listValues("/config/"), 1)
	term.putValue("/config/database", "changed")
	term.requireSuccess("restore /config/ --prefix --yes --wait 0 --from-backup %s", path)
	require.Equal(t, "staging\n", term.requireSuccess("get /config/database"))
}

func TestSnapshotRestoreAtTime(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	ctx := clustertest.NewContext(t)
	term.putValue("/config/updated", "old")
	term.putValue("/config/deleted", "old")
	expectedValues := term.listValues("/config/")
	lease, err := term.client.Grant(ctx, 3600)
	require.NoError(t, err)
	_, err = term.client.Put(ctx, "/config/revoked", "old", clientv3.WithLease(lease.ID))
	require.NoError(t, err)
	at := formatCurrentTime()
	_, err = term.client.Revoke(ctx, lease.ID)
	require.NoError(t, err)
	term.putValue("/config/updated", "new")
	term.putValue("/config/created", "new")
	term.deletePrefix("/config/deleted")
	path := term.saveBackup()
	term.requireFailure("the backup was saved before that time", "snapshot restore %s --at %s --data-dir %s",
		path, time.Now().Add(time.Second).Format(time.RFC3339Nano), t.TempDir())

	command := "snapshot restore " + path + " --at " + at
	cluster := clustertest.StartCluster(t, localcluster.Config{MemberCount: 3})
	for _, member := range cluster.GetMembers() {
		require.NoError(t, member.Kill())
		require.NoError(t, member.Wipe())
		match := regexp.MustCompile(`revctl (.*) --data-dir DIR`).FindStringSubmatch(term.requireSuccess("%s --data-dir %s", command, member.DataDirectory))
		if match != nil {
			command = match[1]
		}
	}
	for _, member := range cluster.GetMembers() {
		require.NoError(t, member.Start())
	}
	restored := &terminal{t: t, cluster: cluster, client: clustertest.NewClient(t, cluster)}
	require.Equal(t, expectedValues, restored.listValues("/config/"))
	require.True(t, strings.HasSuffix(command, fmt.Sprint(" --revision ", restored.putValue("/next", "")-1)), command)
	require.Equal(t, "old\n", restored.requireSuccess("get /config/revoked --at %s", at))
}
