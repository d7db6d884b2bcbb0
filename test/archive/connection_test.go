package archive_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/localcluster"
)

func TestArchiverFollowsReplacedAuthority(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Config{MemberCount: 1, TLS: true}, t.TempDir())
	files := f.cluster.Certificates
	f.startArchiver("--cacert", files.CAFile, "--cert", files.CertFile, "--key", files.KeyFile)
	f.putAndWait("first")

	member := f.cluster.GetMembers()[0]
	require.NoError(t, member.Stop())
	authority, err := localcluster.NewAuthority()
	require.NoError(t, err)
	files, err = authority.IssueCertificate(filepath.Dir(files.CAFile))
	require.NoError(t, err)
	f.cluster.ClientTLS, err = files.LoadClientConfig()
	require.NoError(t, err)
	require.NoError(t, member.Start())
	require.NoError(t, f.cluster.WaitUntilReady(f.ctx))
	f.useCluster(f.cluster)
	f.requirePoint(f.putAndWait("second").Newest.Sequence)
}
