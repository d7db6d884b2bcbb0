package clustertest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// WriteScript returns the path of an executable that runs the shell command.
func WriteScript(t testing.TB, command string) string {
	path := filepath.Join(t.TempDir(), "revstore")
	// A child that is forked while the file is open for writing would make its execution fail with ETXTBSY.
	syscall.ForkLock.RLock()
	err := os.WriteFile(path, []byte("#!/bin/sh\n"+command+"\n"), 0o700)
	syscall.ForkLock.RUnlock()
	require.NoError(t, err)
	return path
}

// WrapWithSmallDisk returns an executable that runs revstore in a private mount namespace, with an empty file system of
// sizeBytes at directory.
func WrapWithSmallDisk(t testing.TB, directory string, sizeBytes int) string {
	mountCommand := fmt.Sprintf("unshare --map-root-user --mount sh -c 'mount -t tmpfs -o size=%d tmpfs %s", sizeBytes, directory)
	output, err := exec.Command("sh", "-c", mountCommand+"'").CombinedOutput()
	if err != nil {
		t.Skipf("cannot mount a file system in a user namespace: %v: %s", err, output)
	}
	return WriteScript(t, fmt.Sprintf("exec %s && exec \"$0\" \"$@\"' %s \"$@\"", mountCommand, BuildProgram(t, "revstore")))
}
