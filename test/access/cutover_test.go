package access

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

func TestCutoverWithPasswordCanBeRepeated(t *testing.T) {
	t.Parallel()
	etcd := startEnabledFixture(t, localcluster.Config{Binary: clustertest.FindTool(t, "etcd")})
	f, _, _ := startMigration(t, etcd)
	for range 2 {
		output, err := f.runRevctl("root", "migrate", "cutover", "--from="+etcd.GetEndpoints()[0], "--work-dir="+t.TempDir())
		require.NoError(t, err, output)
		require.Contains(t, output, "The migration is completed")
	}
}
