package migration_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

// The test runs the shell code of the migration guide.
func TestReturnToFencedEtcdReusesNoRevision(t *testing.T) {
	clustertest.FindTool(t, "etcdctl")
	clustertest.FindTool(t, "etcdutl")
	f := newFixture(t, 1)
	f.commitOperations(f.etcd, clientv3.OpPut("/key", "copied"))
	f.runCommand("cutover")
	seenRevision := f.commitOperations(f.store, clientv3.OpPut("/key", "lost"))
	require.NoError(t, f.storeCluster.Close())

	guide, err := os.ReadFile(filepath.Join("..", "..", "docs", "migration.md"))
	require.NoError(t, err)
	block := regexp.MustCompile("(?s)### Losing the new cluster\n.*?```sh\n(.*?)```").FindSubmatch(guide)
	require.NotEmpty(t, block)
	restored := clustertest.NewCluster(t, localcluster.Config{Binary: clustertest.FindTool(t, "etcd")})
	member := restored.GetMembers()[0]
	placeholders := strings.NewReplacer("ETCD_MEMBER", f.etcdEndpoints, "/var/lib/etcd-new", member.DataDirectory,
		"NAME", member.Name, "LIST", member.Name+"="+member.PeerURL, "URL", member.PeerURL)
	command := exec.CommandContext(f.ctx, "sh", "-ec", placeholders.Replace(string(block[1])))
	command.Dir = t.TempDir()
	output, err := command.CombinedOutput()
	require.NoError(t, err, string(output))
	require.NoError(t, member.Start())
	f.etcd = clustertest.NewClient(t, restored)
	f.disarmAlarms()

	require.Greater(t, f.commitOperations(f.etcd, clientv3.OpPut("/key", "later")), seenRevision)
	resumed := <-f.etcd.Watch(f.ctx, "/key", clientv3.WithRev(seenRevision+1))
	require.ErrorContains(t, resumed.Err(), "compacted")
}
