package revctl_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/internal/localcluster"
)

func TestExportPrintsSelectionInOrderOfCreation(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	term.putConfigMap("shop/settings", "app=web", "blue", configMapOwner)
	term.putConfigMap("shop/kube-root-ca.crt", "", "")
	term.putConfigMap("other/settings", "app=web", "red")
	term.putNamespace("shop", "shop")
	term.putClusterRole("reader", "shop")
	revision := term.putSecret("db", "")
	term.deletePrefix("/registry/")

	require.Equal(t, `apiVersion: v1
kind: Namespace
metadata:
  name: shop
spec: {}
---
apiVersion: v1
data:
  data: blue
kind: ConfigMap
metadata:
  labels:
    app: web
  name: settings
  namespace: shop
`, term.requireSuccess("get --export -n shop --exclude secrets --revision %d", revision))
	for target, expectedNames := range map[string][]string{
		"namespace/shop":              {"shop", "settings", "db"},
		"-n shop -l app=web":          {"reader", "settings"},
		"configmaps":                  {"settings", "settings"},
		"cm/kube-root-ca.crt -n shop": {"kube-root-ca.crt"},
		"/registry/secrets/ --prefix": {"db"},
	} {
		var list struct {
			Items []struct{ Metadata metav1.ObjectMeta }
		}
		term.decodeOutput(&list, "get --export --show-secrets %s --revision %d", target, revision)
		var names []string
		for _, item := range list.Items {
			names = append(names, item.Metadata.Name)
		}
		require.Equal(t, expectedNames, names, target)
	}
	term.requireFailure("does not exist at revision", "get --export -n shop")
	term.requireFailure("not found", "get --export -n shoop")
	term.requireFailure("need --export", "get cm/settings -n shop -l app=web")
}

func TestExportPrintsNothingIfSecretIsHiddenOrUnreadable(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	term.putNamespace("shop", "shop")
	term.putSecret("db", "current")
	configFlag := "--encryption-config " + writeEncryptionConfig(t, "current")
	for flags, expectedError := range map[string]string{"--show-secrets": "encrypted", configFlag: "give --show-secrets"} {
		result := term.executeCommand(nil, "get --export -n shop %s", flags)
		require.Equal(t, 1, result.exitCode)
		require.Empty(t, result.stdout)
		require.Contains(t, result.stderr, expectedError)
	}
	require.Contains(t, term.requireSuccess("get --export -n shop --show-secrets %s", configFlag), "kind: Secret")
}
