package revctl_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"
)

// test/kubeadm runs the printed steps.
func TestKubeadmValidatesFlags(t *testing.T) {
	const valid = "--nodes CP1=10.0.0.7,cp2=[fd00::2] --image-repository host:5000/store/ "
	result := runCommand(t, nil, strings.Fields("kubeadm migrate "+valid)...)
	require.Contains(t, result.stdout, "--initial-cluster=cp1=https://10.0.0.7:2480,cp2=https://[fd00::2]:2480\n")
	require.Contains(t, result.stdout, "image: host:5000/store/etcd:100.0.0\n")
	require.NotContains(t, result.stdout, "10.0.0.1")
	for arguments, expected := range map[string]string{
		"migrate --image-repository r":                           "expected every control plane node",
		"migrate --nodes cp1=10.0.0.1":                           "--image-repository is",
		"migrate " + valid + "--nodes cp3=10.0.0.3:2379":         "without a port",
		"migrate " + valid + "--nodes cp3=10.0.0.7":              "repeats",
		"migrate " + valid + "--data-dir /var/lib/etcd/":         "outside --etcd-data-dir",
		"migrate " + valid + "--data-dir /var/$HOME":             "expected an absolute path",
		"restore " + valid + "revstore.backup":                   "expected an absolute path",
		"restore " + valid + "/var/lib/revstore/revstore.backup": "outside --data-dir",
		"restore " + valid + "--archive /var/lib/revstore":       "outside --data-dir",
		"restore " + valid + "--archive s3://bucket/$HOME":       "or s3://BUCKET/PREFIX",
		"restore " + valid + "--archive /archive --at never":     "--at",
	} {
		require.Contains(t, runCommand(t, nil, strings.Fields("kubeadm "+arguments)...).stderr, expected)
	}
}

func TestKubeadmRestorePassesIdentity(t *testing.T) {
	identity, err := age.GenerateX25519Identity()
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "backup.key")
	require.NoError(t, os.WriteFile(path, []byte(identity.String()), 0o600))
	result := runCommand(t, nil, "kubeadm", "restore", "/backup", "--nodes=cp1=10.0.0.1", "--image-repository=r",
		"--identity", path)
	require.Contains(t, result.stdout, "snapshot status /backup --identity "+path)
	require.Contains(t, result.stdout, "snapshot restore /backup --identity "+path)
}

func TestKubeadmRestoreSelectsOnePointOfArchive(t *testing.T) {
	result := runCommand(t, nil, "kubeadm", "restore", "--archive", " s3://bucket/a ", "--at=2026-01-02T04:00:00+01:00",
		"--nodes=cp1=10.0.0.1,cp2=10.0.0.2", "--image-repository=r")
	const restore = "revctl snapshot restore --archive s3://bucket/a --at 2026-01-02T03:00:00Z --data-dir "
	require.Contains(t, result.stdout, "revctl archive status s3://bucket/a\n")
	require.Contains(t, result.stdout, "--replaces-cluster")
	require.Contains(t, result.stdout, restore+`"$directory/data"`)
	require.Contains(t, result.stdout,
		restore+`/var/lib/revstore --voters 2 --revision "${REVISION:?}" --point "${POINT:?}"`)
}

func TestKubeadmRestoreKeepsTheDataDirectoryWhichCanBeAMountPoint(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "replica"), 0o700))
	original, err := os.Stat(directory)
	require.NoError(t, err)
	result := runCommand(t, nil, "kubeadm", "restore", "/backup", "--nodes=cp1=10.0.0.1", "--image-repository=r",
		"--data-dir", directory)
	for line := range strings.Lines(result.stdout) {
		if strings.Contains(line, "before-restore") && !strings.HasPrefix(line, "#") {
			output, err := exec.CommandContext(t.Context(), "bash", "-ec", line).CombinedOutput()
			require.NoError(t, err, "%s: %s", line, output)
		}
	}
	current, err := os.Stat(directory)
	require.NoError(t, err)
	require.True(t, os.SameFile(original, current))
	require.NoDirExists(t, filepath.Join(directory, "replica"))
	require.DirExists(t, filepath.Join(directory, ".before-restore", "replica"))
}
