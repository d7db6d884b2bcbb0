package backup_test

import (
	"crypto/rand"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/internal/replica"
)

// hasWrittenFile reports whether the process has a file of at least minBytes open below directory, with or without a
// name.
func hasWrittenFile(processID int, directory string, minBytes int64) bool {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", processID))
	for _, path := range paths {
		target, _ := os.Readlink(path)
		info, err := os.Stat(path)
		if err == nil && strings.HasPrefix(target, directory+"/") && info.Mode().IsRegular() &&
			info.Size() >= minBytes {
			return true
		}
	}
	return false
}

func listFiles(t *testing.T, directory string) (paths []string) {
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}

// hasCompleteOutput reports whether paths has a backup, or the manifest of a restored store, whose files are then
// complete.
func hasCompleteOutput(directory string, paths []string) bool {
	return slices.Contains(paths, filepath.Join(directory, "output")) ||
		slices.Contains(
			paths,
			filepath.Join(replica.GetEnginePath(filepath.Join(directory, "output", "replica")), "MANIFEST"),
		)
}

func TestKilledCommandLeavesNoFile(t *testing.T) {
	t.Parallel()
	const valueBytes = 1 << 20
	ctx, cluster := clustertest.NewContext(t), clustertest.StartCluster(t, localcluster.Config{})
	client, value := clustertest.NewClient(t, cluster), make([]byte, valueBytes)
	for index := range 40 {
		_, _ = rand.Read(value) // It never fails.
		_, err := client.Put(ctx, fmt.Sprint("/", index), string(value))
		require.NoError(t, err)
	}
	path, program := saveBackup(t, cluster), clustertest.BuildProgram(t, "revctl")
	for name, arguments := range map[string]string{
		"Save":       "snapshot save output --endpoints " + cluster.GetEndpoints()[0],
		"Rescue":     "snapshot save output --without-quorum --endpoints " + cluster.GetEndpoints()[0],
		"Restore":    "snapshot restore --data-dir output " + path,
		"FromBackup": "get /0 --from-backup " + path,
	} {
		t.Run(name, func(t *testing.T) {
			// On a busy machine, a command can have completed its output before the signal.
			for isInterrupted := false; !isInterrupted; {
				require.NoError(t, ctx.Err(), "no command was interrupted")
				directory := t.TempDir()
				newCommand := func() *exec.Cmd {
					command := exec.CommandContext(ctx, program, strings.Fields(arguments)...)
					command.Dir, command.Env = directory, append(os.Environ(), "TMPDIR="+directory)
					return command
				}
				command, exited := newCommand(), make(chan error, 1)
				require.NoError(t, command.Start())
				go func() { exited <- command.Wait() }()
				for len(exited) == 0 && !hasWrittenFile(command.Process.Pid, directory, valueBytes) {
					time.Sleep(time.Millisecond)
				}
				_ = command.Process.Kill() // It fails if the command has ended.
				exitErr := <-exited
				paths := listFiles(t, directory)
				isInterrupted = exitErr != nil && !hasCompleteOutput(directory, paths)
				if isInterrupted {
					require.Empty(t, paths)
					output, err := newCommand().CombinedOutput()
					require.NoError(t, err, "%.500s", output)
				}
				require.NoError(t, os.RemoveAll(directory))
			}
		})
	}
}
