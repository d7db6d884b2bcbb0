package kubernetes

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	kms "k8s.io/kms/pkg/service"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

// mockKMS is a KMS v2 plugin whose ciphertext is the key ID followed by the plaintext.
type mockKMS struct{ keyVersion atomic.Int64 }

func (m *mockKMS) getKeyID() string { return fmt.Sprint("kms-key-", m.keyVersion.Load()) }

func (m *mockKMS) Status(context.Context) (*kms.StatusResponse, error) {
	return &kms.StatusResponse{Version: "v2", Healthz: "ok", KeyID: m.getKeyID()}, nil
}

func (m *mockKMS) Encrypt(_ context.Context, _ string, plaintext []byte) (*kms.EncryptResponse, error) {
	keyID := m.getKeyID()
	return &kms.EncryptResponse{KeyID: keyID, Ciphertext: append([]byte(keyID), plaintext...)}, nil
}

func (*mockKMS) Decrypt(_ context.Context, _ string, request *kms.DecryptRequest) ([]byte, error) {
	return request.Ciphertext[len(request.KeyID):], nil
}

// startPlugin returns the plugin's entry for an EncryptionConfiguration.
func (m *mockKMS) startPlugin(t *testing.T) (provider string) {
	path := filepath.Join(t.TempDir(), "kms")
	server := kms.NewGRPCService(path, clustertest.Timeout, m)
	go func() { _ = server.ListenAndServe() }() // After a failure, the API server does not become ready.
	t.Cleanup(server.Close)
	return formatKMSProvider(path)
}

func formatKMSProvider(socketPath string) string {
	return fmt.Sprintf(`{kms: {apiVersion: v2, name: mock, endpoint: "unix://%s"}}`, socketPath)
}

func formatProvider(kind, keyName, secret string) string {
	return fmt.Sprintf("{%s: {keys: [{name: %s, secret: %q}]}}", kind, keyName, deriveKey(fmt.Sprintf("%32s", secret)))
}

func writeEncryptionConfig(t *testing.T, resource string, providers ...string) (path string) {
	path = filepath.Join(t.TempDir(), "encryption")
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, `apiVersion: apiserver.config.k8s.io/v1
kind: EncryptionConfiguration
resources: [{resources: [%q], providers: [%s]}]`, resource, strings.Join(providers, ", ")), 0o600))
	return path
}

// TestEncryptedControlPlane requires that every rewind works as on plain values if all resources are encrypted.
func TestEncryptedControlPlane(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, localcluster.Config{TLS: true})
	path := writeEncryptionConfig(t, "*.*", new(mockKMS).startPlugin(t))
	plane := startControlPlane(t, cluster, "--encryption-provider-config="+path)
	plane.environment = append(plane.environment, "REVCTL_ENCRYPTION_CONFIG="+path)
	requireNoPlaintext := func() {
		connection := client.Wrap(clustertest.NewClient(t, cluster))
		for version, err := range connection.ListVersions(clustertest.NewContext(t), client.SelectPrefix("/registry/"), client.ListOptions{WithValues: true}) {
			require.NoError(t, err)
			expectedPattern := "^(k8s:enc:kms:v2:mock:|$)"
			if strings.HasPrefix(string(version.GetKey()), "/registry/ranges/") {
				expectedPattern = "^k8s\x00" // The API server cannot read an encrypted allocation table.
			}
			if strings.HasPrefix(string(version.GetKey()), "/registry/peerserverleases/") {
				expectedPattern = "^(k8s\x00|$)" // Kubernetes 1.37 writes its own address without the transformer.
			}
			require.Regexp(t, expectedPattern, string(version.GetValue()), string(version.GetKey()))
		}
	}
	runRewindCases(t, plane, map[string]func(*operator){})
	requireNoPlaintext()
	t.Run("ExpiredDeletion", func(t *testing.T) { testExpiredDeletion(plane.newOperator(t)) })
	t.Run("ArchivedDeletion", func(t *testing.T) { testArchivedDeletion(plane.newOperator(t)) })
	requireNoPlaintext()
}

// TestKeyRotation undeletes, under each provider, a Secret that was written under the previous one.
func TestKeyRotation(t *testing.T) {
	t.Parallel()
	cluster, plugin := clustertest.StartCluster(t, localcluster.Config{TLS: true}), &mockKMS{}
	previous := ""
	for _, kind := range []string{"identity", "aescbc", "aesgcm", "secretbox", "kms"} {
		current := map[string]string{"identity": "{identity: {}}"}[kind]
		if kind == "kms" {
			current = plugin.startPlugin(t)
		} else if current == "" {
			current = formatProvider(kind, "key", kind)
		}
		t.Run(kind, func(t *testing.T) {
			path := writeEncryptionConfig(t, "secrets", current, previous)
			o := &operator{t: t, plane: startAPIServer(t, cluster, "--encryption-provider-config="+path), namespace: "default"}
			o.waitForOutput("kubectl get services/kubernetes -o name", "service/kubernetes")
			if previous == "" {
				o.runScript("kubectl create secret generic db --from-literal=password=secret && kubectl delete secret/db")
				return
			}
			// A live value shows that the API server has the current key.
			o.runScript("kubectl create secret generic other")
			defer o.runScript("kubectl delete secret/other")
			const undelete = "revctl undelete secret/db --yes --wait 0 --encryption-config "
			o.requireFailure(undelete+writeEncryptionConfig(t, "secrets", previous), "cannot decrypt it")
			o.requireFailure(undelete+writeEncryptionConfig(t, "secrets", "{identity: {}}", current, previous), "would write plain text")
			o.requireFailure(undelete+writeEncryptionConfig(t, "secrets", previous, current), "revctl would write")
			switch kind {
			case "aescbc":
				o.requireFailure("revctl undelete secret/db --yes", `encryption provider "identity"`)
				o.requireFailure(undelete+writeEncryptionConfig(t, "secrets", formatProvider(kind, "key", "wrong")), "cannot decrypt it")
				o.requireFailure("sed /^kind/d "+path+" > invalid; "+undelete+"invalid", "Object 'Kind' is missing\n")
			case "aesgcm":
				o.requireFailure(undelete+writeEncryptionConfig(t, "secrets", current), `"aescbc:v1:key", and that key is missing or wrong`)
				o.requireFailure(undelete+writeEncryptionConfig(t, "secrets", current, formatProvider("aescbc", "key", "wrong")), "missing or wrong")
			case "kms":
				o.requireFailure(undelete+writeEncryptionConfig(t, "secrets", formatKMSProvider(t.TempDir()+"/absent")), "a KMS plugin is unavailable")
				o.runScript(undelete + path + " && kubectl delete secret/db")
				plugin.keyVersion.Add(1)
			}
			o.runScript(undelete + path)
			stored := o.runScript("revctl get secret/db --raw")
			require.Regexp(t, "^k8s:enc:"+kind, stored)
			require.Equal(t, kind == "kms", strings.Contains(stored, plugin.getKeyID()))
			require.Equal(t, "c2VjcmV0", o.getField("secret/db", "{.data.password}"))
			o.runScript("kubectl delete secret/db")
		})
		previous = current
	}
}
