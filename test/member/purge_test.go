package member

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

func checkErased(ctx context.Context, member *client.Client, revision int64) error {
	retention, err := member.GetRetention(ctx)
	if err == nil && retention.ErasedRevision < revision {
		return fmt.Errorf("erased revision is %d, expected %d", retention.ErasedRevision, revision)
	}
	return err
}

// purgeWithoutMember requires that a purge fails and names absent. It returns the names of all members that did not confirm.
func purgeWithoutMember(t *testing.T, cluster *testCluster, revctlPath string, absent *localcluster.Member) (pendingNames []string) {
	purge := exec.CommandContext(cluster.Context, revctlPath, "--endpoints", cluster.Members[0].ClientURL, "--yes", "purge", "--all", "--wait=3s")
	output, err := purge.CombinedOutput()
	require.Error(t, err, "%s", output)
	match := regexp.MustCompile(`may still be in the files of (.+), until`).FindSubmatch(output)
	require.NotNil(t, match, "%v: %s", err, output)
	pendingNames = strings.Split(string(match[1]), ", ")
	require.Contains(t, pendingNames, absent.Name)
	return pendingNames
}

func TestPurgeErasesSecretsFromEveryFile(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{MemberCount: 5})
	writer, absent, restarted := cluster.NewClient(cluster.Members[0]), cluster.Members[4], cluster.Members[3]
	put := func(key, value string, options ...clientv3.OpOption) int64 {
		response, err := writer.Put(cluster.Context, key, value, options...)
		require.NoError(t, err)
		return response.Header.Revision
	}
	secrets := map[string]string{}
	for _, name := range []string{"overwritten", "edited", "deleted", "leased", "key", "sampled"} {
		secrets[name] = processtest.NewRandomText(48)
	}
	lease, err := writer.Grant(cluster.Context, 3600)
	require.NoError(t, err)
	publicText := processtest.NewRandomText(2000)
	put("/overwritten", secrets["overwritten"])
	editedRevision := put("/edited", publicText+secrets["edited"]+publicText[:500]) // The next version is a delta against it.
	put("/deleted/value", secrets["deleted"])
	put("/deleted/"+secrets["key"], "")
	put("/leased", secrets["leased"], clientv3.WithLease(lease.ID))
	// Compressible values that fill a storage file, so that the secret is sampled into a dictionary.
	for index := range 1200 {
		put(fmt.Sprintf("/deleted/%d", index), secrets["sampled"]+processtest.NewRandomText(15_000)+string(make([]byte, 8000)))
	}
	cluster.WriteKeys(cluster.Members[0], 3)
	cluster.RequireAcknowledgedWrites()
	// A graceful stop writes a checkpoint, so these members hold the secrets in storage as well as in the log.
	cluster.ApplyToEach((*localcluster.Member).Stop, absent, restarted)
	require.NoError(t, restarted.Start())
	for name, secret := range secrets {
		require.NotEmpty(t, processtest.FindSecrets(t, absent.DataDirectory, map[string]string{name: secret}), "secret %s before the purge", name)
	}

	cluster.WriteKeys(cluster.Members[0], 1)
	put("/overwritten", "new")
	edit := clientv3.OpPut("/edited", publicText+publicText[:500])
	edited, err := writer.Txn(cluster.Context).If(clientv3.Compare(clientv3.ModRevision("/edited"), "=", editedRevision)).Then(edit).Commit()
	require.NoError(t, err)
	require.True(t, edited.Succeeded)
	_, err = writer.Delete(cluster.Context, "/deleted/", clientv3.WithPrefix())
	require.NoError(t, err)
	revoked, err := writer.Revoke(cluster.Context, lease.ID)
	require.NoError(t, err)
	require.NoError(t, restarted.WaitUntilReady(cluster.Context))

	revctlPath := clustertest.BuildProgram(t, "revctl")
	pendingNames := purgeWithoutMember(t, cluster, revctlPath, absent)
	// The files are searched after one purge. On a slow machine, --wait can end before a running member has confirmed.
	for _, member := range cluster.Members[:4] {
		if slices.Contains(pendingNames, member.Name) {
			pending := client.Wrap(cluster.NewClient(member))
			processtest.WaitUntilSucceeds(t, func() error { return checkErased(cluster.Context, pending, revoked.Header.Revision) })
		}
		require.Empty(t, processtest.FindSecrets(t, member.DataDirectory, secrets), "files of %s", member.Name)
	}
	for len(pendingNames) > 1 { // The deadline of cluster.Context bounds the loop.
		pendingNames = purgeWithoutMember(t, cluster, revctlPath, absent)
	}

	require.NoError(t, absent.Start())
	returned := client.Wrap(cluster.NewClient(absent))
	processtest.WaitUntilSucceeds(t, func() error { return checkErased(cluster.Context, returned, revoked.Header.Revision) })
	require.Empty(t, processtest.FindSecrets(t, absent.DataDirectory, secrets), "files of the member that was absent")
	cluster.RequireAcknowledgedWrites()
	current, err := returned.Get(cluster.Context, "/edited")
	require.NoError(t, err)
	require.Equal(t, edit.ValueBytes(), current.Kvs[0].Value)
}

func TestErasureIsNotConfirmedWhileTransferFilesRemain(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{})
	member, secrets := cluster.Members[0], map[string]string{"value": processtest.NewRandomText(48)}
	operator := client.Wrap(cluster.NewClient())
	_, err := operator.Put(cluster.Context, "key", secrets["value"])
	require.NoError(t, err)
	deleted, err := operator.Delete(cluster.Context, "key")
	require.NoError(t, err)
	// An interrupted snapshot transfer leaves this directory for a minute.
	stagingDirectory := filepath.Join(member.DataDirectory, "replica", "storage", "incoming")
	require.NoError(t, os.MkdirAll(filepath.Join(stagingDirectory, "parts"), 0o700))
	_, err = operator.Purge(cluster.Context, deleted.Header.Revision)
	require.NoError(t, err)

	require.Eventually(t, func() bool { return len(processtest.FindSecrets(t, member.DataDirectory, secrets)) == 0 }, clustertest.Timeout, 100*time.Millisecond)
	time.Sleep(2 * time.Second)
	if checkErased(cluster.Context, operator, deleted.Header.Revision) == nil {
		require.NoDirExists(t, stagingDirectory)
	}
	require.NoError(t, os.RemoveAll(stagingDirectory))
	processtest.WaitUntilSucceeds(t, func() error { return checkErased(cluster.Context, operator, deleted.Header.Revision) })
}
