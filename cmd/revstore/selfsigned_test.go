package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/bootstrap"
)

func TestAutoTLSWritesNothingToLockedDataDirectory(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	unlock, err := bootstrap.LockDirectory(directory)
	require.NoError(t, err)
	defer func() { require.NoError(t, unlock()) }()
	process, _ := startRevstore(t, nil, "--data-dir", directory, "--auto-tls", "--peer-auto-tls",
		"--listen-client-urls=https://"+reserveAddress(t), "--listen-peer-urls=https://"+reserveAddress(t))
	requireExit(t, process, 1, "locked by another process")
	require.NoDirExists(t, directory+"/"+bootstrap.CertificateDirectoryName)
}
