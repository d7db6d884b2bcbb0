package kube_test

import (
	"bytes"
	"compress/gzip"
	"encoding/base64"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
)

func newHelmRecord(t *testing.T, status string, content []byte) *kube.Object {
	secret := &corev1.Secret{ObjectMeta: kubetest.NewMetadata("record"), Data: map[string][]byte{"release": content}}
	secret.Labels = map[string]string{"status": status}
	return decodeObject(t, "/record", kubetest.Encode(secret))
}

func TestFindHelmOperations(t *testing.T) {
	// Each write is a Helm revision and a status. The revisions of the store are 10, 20 and so on.
	for history, expected := range map[string]string{
		"1 deployed, 2 pending-upgrade, 1 superseded, 2 deployed, 2 deployed": "[{upgrade 2 20 40 false}]",
		"1 pending-install, 1 deployed, 1 uninstalling, 1 absent": "" +
			"[{install 1 10 20 false} {uninstall 1 30 40 false}]",
		"2 pending-upgrade, 3 pending-rollback, 1 superseded": "" +
			"[{upgrade 2 10 19 false} {rollback 3 20 0 false}]",
		"1 uninstalled, 1 superseded, 2 pending-install, 2 deployed":        "[{install 2 20 40 false}]",
		"1 deployed, 2 failed, 2 uninstalling, 2 uninstalled, 1 superseded": "[{uninstall 2 30 50 false}]",
		"1 deployed, 2 failed, 2 absent, 3 pending-upgrade, 3 deployed":     "[{upgrade 3 30 50 false}]",
		"1 superseded, 2 deployed, 1 absent, 3 pending-upgrade, 3 deployed": "[{upgrade 3 40 50 false}]",
		"2 pending-upgrade, 3 deployed, 2 pending-upgrade":                  "[{upgrade 2 10 19 false}]",
		"3 deployed, 2 pending-upgrade":                                     "[]",
		"2 pending-upgrade, 2 restored, 2 absent":                           "[{upgrade 2 10 19 false}]",
		"2 pending-upgrade, 2 failed":                                       "[{upgrade 2 10 20 true}]",
	} {
		var writes []kube.HelmWrite
		for index, text := range strings.Split(history, ", ") {
			write, status := kube.HelmWrite{Revision: int64(index+1) * 10}, ""
			_, err := fmt.Sscan(text, &write.Number, &status)
			require.NoError(t, err)
			if write.IsRestored = status == "restored"; status != "absent" {
				write.Record = newHelmRecord(t, status, nil)
			}
			writes = append(writes, write)
		}
		require.Equal(t, expected, fmt.Sprint(kube.FindHelmOperations(writes)), history)
	}
}

// FuzzHelmRecord requires that no other content of a manifest hides an object from FindScope.
func FuzzHelmRecord(f *testing.F) {
	f.Add("metadata:\n  namespace: shop\n")
	f.Add("{metadata: {namespace: \"kube-system\"}}")
	f.Fuzz(func(t *testing.T, manifest string) {
		release := kube.HelmRelease{Namespace: "shop", Name: "web"}
		findScope := func(manifest string) kube.HelmScope {
			var compressed bytes.Buffer
			writer := gzip.NewWriter(&compressed)
			fmt.Fprintf(writer, `{"manifest":%q}`, manifest)
			require.NoError(t, writer.Close())
			content := base64.StdEncoding.AppendEncode(nil, compressed.Bytes())
			return release.FindScope(newHelmRecord(t, "deployed", content))
		}
		const service = "---\n# Source: web.yaml\napiVersion: v1\nkind: Service\nmetadata: {namespace: shop}\n"
		require.Equal(t, kube.HelmScopeNamespace, findScope(service+service))
		documents := []string{"apiVersion: v1\nkind: Node", "apiVersion: a.b/v1\nkind: Service", "{kind: Node}"}
		for _, document := range documents {
			require.Greater(t, findScope(service+manifest+"\n---\n"+document), kube.HelmScopeNamespace)
		}
		require.Equal(t, kube.HelmScopeAll, findScope(service+"---\napiVersion: v1\nkind: Namespace\n---\n"+manifest))
		require.Equal(t, kube.HelmScopeAll, findScope("namespace: other\n---\n"+manifest))
		require.Equal(t, kube.HelmScopeAll, release.FindScope(newHelmRecord(t, "deployed", []byte("?"+manifest))))
	})
}
