package backup_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/backup"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

// ageKey is a key pair whose private key is in the file at path.
type ageKey struct {
	identity        *age.X25519Identity
	path, recipient string
}

func generateKey(t *testing.T) ageKey {
	identity, err := age.GenerateX25519Identity()
	require.NoError(t, err)
	key := ageKey{identity, filepath.Join(t.TempDir(), "key"), identity.Recipient().String()}
	require.NoError(t, os.WriteFile(key.path, []byte("# created by a test\n"+identity.String()+"\n"), 0o600))
	return key
}

func TestEncryptedBackupNeedsOneOfItsKeys(t *testing.T) {
	t.Parallel()
	original, path := clustertest.StartCluster(t, localcluster.Config{}), filepath.Join(t.TempDir(), "backup")
	first, second, other := generateKey(t), generateKey(t), generateKey(t)
	client := clustertest.NewClient(t, original)
	_, revision := writeData(t, client)
	save := []string{"--endpoints", original.GetEndpoints()[0], "snapshot", "save", path, "--encrypt-to"}
	for _, text := range []string{"", "age1short", first.path, first.identity.String()} {
		requireRevctlError(t, "--encrypt-to: recipient 1 is not a public key", append(save, text)...)
	}
	runRevctl(t, append(save, first.recipient, "--encrypt-to", " "+second.recipient+"\n")...)

	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NotContains(t, string(content), "/leased/")
	decrypted, err := age.Decrypt(bytes.NewReader(content), first.identity)
	require.NoError(t, err)
	_, err = backup.VerifyStream(decrypted)
	require.NoError(t, err)
	require.Equal(t, revision, runRevctl(t, "snapshot", "status", path, "--identity", second.path))
	runRevctl(t, "get", "/key/01", "--from-backup", path, "--identity", first.path)
	runRevctl(t, "export", path+".db", "--from-backup", path, "--identity", first.path)

	restored := clustertest.NewCluster(t, localcluster.Config{})
	dataDirectory := restored.GetMembers()[0].DataDirectory
	restore := []string{"snapshot", "restore", "--data-dir", dataDirectory}
	requireRevctlError(t, "pass the file of its key with --identity", append(restore, path)...)
	requireRevctlError(t, "a key that is not in the file", append(restore, path, "--identity", other.path)...)
	requireRevctlError(
		t,
		"expected the name of its file",
		append(restore, path, "--identity", first.identity.String())...)
	require.NoError(t, os.WriteFile(path+".cut", content[:len(content)-1], 0o600))
	requireRevctlError(t, "read backup "+path+".cut", append(restore, path+".cut", "--identity", first.path)...)
	require.NoDirExists(t, filepath.Join(dataDirectory, "replica"))
	runRevctl(t, append(restore, path, "--identity", first.path)...)
	require.Equal(t, readKeys(t, client, 0), readKeys(t, startMember(t, restored), 0))
}
