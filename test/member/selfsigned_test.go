package member

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/bootstrap"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

func TestAutoTLSWritesNothingToLockedDataDirectory(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	unlock, err := bootstrap.LockDirectory(directory)
	require.NoError(t, err)
	defer func() { require.NoError(t, unlock()) }()
	process, _ := processtest.StartRevstore(t, nil, "--data-dir", directory, "--auto-tls", "--peer-auto-tls",
		"--listen-client-urls=https://"+processtest.ReserveAddress(t), "--listen-peer-urls=https://"+processtest.ReserveAddress(t))
	processtest.RequireExit(t, process, 1, "locked by another process")
	require.NoDirExists(t, directory+"/"+bootstrap.CertificateDirectoryName)
}
