package revctl_test

import (
	"bytes"
	"context"
	"crypto/aes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apiserver/pkg/storage/value"
	aestransformer "k8s.io/apiserver/pkg/storage/value/encrypt/aes"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

// writeEncryptionConfig writes a file with aesgcm keys that differ only in their names.
func writeEncryptionConfig(t testing.TB, keyNames ...string) (path string) {
	var keys []string
	for _, name := range keyNames {
		keys = append(keys, "{name: "+name+", secret: AAAAAAAAAAAAAAAAAAAAAA==}")
	}
	path = filepath.Join(t.TempDir(), "encryption")
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, `apiVersion: apiserver.config.k8s.io/v1
kind: EncryptionConfiguration
resources: [{resources: ["*.*"], providers: [{aesgcm: {keys: [%s]}}]}]`, strings.Join(keys, ", ")), 0o600))
	return path
}

func encryptValue(keyName, key, plaintext string) string {
	return encryptWithKey(make([]byte, aes.BlockSize), keyName, key, plaintext)
}

func encryptWithKey(secret []byte, keyName, key, plaintext string) string {
	// These calls fail only for an invalid key size.
	block, _ := aes.NewCipher(secret)
	transformer, _ := aestransformer.NewGCMTransformer(block)
	ciphertext, _ := transformer.TransformToStorage(context.Background(), []byte(plaintext), value.DefaultContext(key))
	return "k8s:enc:aesgcm:v1:" + keyName + ":" + string(ciphertext)
}

// putSecret writes plain text if keyName is empty.
func (term *terminal) putSecret(name, keyName string) (revision int64) {
	key, stored := "/registry/secrets/shop/"+name, kubetest.Encode(&corev1.Secret{ObjectMeta: kubetest.NewMetadata(name)})
	if keyName != "" {
		stored = encryptValue(keyName, key, stored)
	}
	return term.putValue(key, stored)
}

func TestRestoreRefusesKeyThatNoStoredValueUses(t *testing.T) {
	term := startTerminal(t, localcluster.Config{ExtraFlags: []string{"--hide-compacted-revisions"}})
	term.putNamespace("shop", "shop")
	term.putSecret("db", "current")
	term.deletePrefix("/registry/secrets/")
	_, err := term.client.Compact(clustertest.NewContext(t), term.putSecret("other", "current"))
	require.NoError(t, err)

	const command = "undelete secret/db -n shop --yes --wait 0 --encryption-config %s"
	// The first step of a rotation has this order.
	outdatedPath := writeEncryptionConfig(t, "retired", "current")
	term.requireFailure("cannot be restored safely", command, outdatedPath)
	require.Contains(t, term.requireSuccess(command+" --dry-run --allow-unreadable", outdatedPath), `would write with "aesgcm:v1:retired"`)
	term.requireSuccess(command, writeEncryptionConfig(t, "current", "retired"))
	require.Contains(t, term.listValues("/registry/secrets/")["/registry/secrets/shop/db"], "k8s:enc:aesgcm:v1:current:")
}

func TestRestoreFromBackupFindsLastWriteBeforeWindow(t *testing.T) {
	for name, oldKeyName := range map[string]string{"PlainText": "", "RetiredKey": "retired"} {
		t.Run(name, func(t *testing.T) {
			term := startTerminal(t, localcluster.Config{ExtraFlags: []string{"--hide-compacted-revisions"}})
			term.putNamespace("shop", "shop")
			term.putSecret("a-unmigrated", oldKeyName)
			term.putSecret("db", oldKeyName)
			term.putSecret("z-unmigrated", oldKeyName)
			command := "undelete secret/db -n shop --yes --wait 0 --from-backup " + term.saveBackup()
			term.putSecret("newest", "current")
			term.deletePrefix("/registry/secrets/shop/db")
			term.expireHistory()

			if oldKeyName == "" {
				term.requireFailure("cannot be restored safely", "%s", command)
			} else {
				term.requireFailure("cannot be restored safely", "%s --encryption-config %s", command, writeEncryptionConfig(t, oldKeyName))
			}
			term.requireSuccess("%s --encryption-config %s", command, writeEncryptionConfig(t, "current", "retired"))
			require.Contains(t, term.listValues("/registry/secrets/")["/registry/secrets/shop/db"], "k8s:enc:aesgcm:v1:current:")
		})
	}
}

func TestKeyIsNotIdentifiedByItsName(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	const key, retiredKey, currentKey = "/registry/configmaps/shop/db", "AAAAAAAAAAAAAAAAAAAAAA==", "AQEBAQEBAQEBAQEBAQEBAQ=="
	writeConfig := func(secrets ...string) string {
		path := filepath.Join(t.TempDir(), "encryption")
		require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, `apiVersion: apiserver.config.k8s.io/v1
kind: EncryptionConfiguration
resources: [{resources: [configmaps], providers: [{aesgcm: {keys: [{name: key1, secret: %s}]}}]}]`, strings.Join(secrets, "}, {name: key1, secret: ")), 0o600))
		return path
	}
	plaintext := kubetest.Encode(&corev1.ConfigMap{ObjectMeta: kubetest.NewMetadata("db")})
	term.putNamespace("shop", "shop")
	term.putValue(key, encryptValue("key1", key, plaintext))
	term.deletePrefix(key)
	const command = "undelete cm/db -n shop --yes --wait 0 --encryption-config %s"
	// No value has been written since the rotation.
	term.requireFailure("cannot be restored safely", command, writeConfig(retiredKey))

	term.putValue(key+"2", encryptWithKey(bytes.Repeat([]byte{1}, aes.BlockSize), "key1", key+"2", plaintext))
	term.requireFailure("cannot be restored safely", command, writeConfig(retiredKey, currentKey))
	term.requireSuccess(command, writeConfig(currentKey, retiredKey))
	term.requireSuccess("get cm/db -n shop --encryption-config %s", writeConfig(currentKey))
}

func TestUndeleteWithoutKeysRefusesOwnerWhileEncryptedObjectsAreDeleted(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	term.putNamespace("shop", "shop")
	term.putConfigMap("shop/owner", "", "")
	for index := range 100 {
		term.putSecret(fmt.Sprint("db-", index), "current")
	}
	term.deletePrefix("/registry/configmaps/")
	var deletedCount atomic.Int32
	endpoint := clustertest.StartProxy(t, term.cluster.GetEndpoints()[0], clustertest.ProxyHooks{BeforeCall: func(method string) (err error) {
		if method == historypb.History_ListVersions_FullMethodName {
			_, err = term.client.Delete(t.Context(), fmt.Sprint("/registry/secrets/shop/db-", deletedCount.Add(1)))
		}
		return err
	}})
	result := term.executeOnEndpoints([]string{endpoint}, nil, "undelete cm/owner -n shop --yes --wait 0")
	require.Equal(t, 1, result.exitCode)
	require.Regexp(t, "choice +shop +secret/db-0 .*its owners cannot be read", result.stdout)
	require.Contains(t, result.stdout, "the choices of all 100 unreadable objects")
}

// The owner is built in, has no decodable dependent, and no garbage collector runs.
func TestUndeleteWithoutKeysRefusesOwnerOfLiveEncryptedObject(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	const key = "/registry/secrets/shop/db"
	term.putNamespace("shop", "shop")
	term.putConfigMap("shop/owner", "", "")
	secret := &corev1.Secret{ObjectMeta: kubetest.NewMetadata("db")}
	secret.OwnerReferences = []metav1.OwnerReference{configMapOwner}
	term.putValue(key, encryptValue("current", key, kubetest.Encode(secret)))
	term.deletePrefix("/registry/configmaps/")
	const command = "undelete cm/owner -n shop --yes --wait 0"
	term.requireFailure("cannot be restored safely", command+" --encryption-config %s", writeEncryptionConfig(t, "current"))
	term.requireFailure("the plan has 1 open choice", command)
	require.Empty(t, term.listValues("/registry/configmaps/"))
	require.Empty(t, term.listValues("/registry/leases/"))
	term.requireSuccess(command + " --allow-unchecked")
}
