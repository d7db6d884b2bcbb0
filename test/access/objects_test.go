package access

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/internal/localcluster"
)

func TestRevctlNamesObjectsForUserOfOneNamespace(t *testing.T) {
	t.Parallel()
	f := startEnabledFixture(t, localcluster.Config{})
	putObject := func(key, apiVersion, kind, namespace, color string) (revision int64) {
		response, err := f.root.Put(f.Context, key, fmt.Sprintf(`{"apiVersion": %q, "kind": %q,
"metadata": {"name": "shop", "namespace": %q, "uid": "a"}, "data": {"color": %q}}`, apiVersion, kind, namespace, color))
		require.NoError(t, err)
		return response.Header.Revision
	}
	grantPrefix := func(prefix string, permission clientv3.PermissionType) {
		f.requireSuccess(
			f.root.RoleGrantPermission(f.Context, "tenant", prefix, clientv3.GetPrefixRangeEnd(prefix), permission))
	}
	runCommand := func(command string) (string, error) { return f.runRevctl("tenant", strings.Fields(command)...) }
	putObject("/registry/namespaces/shop", "v1", "Namespace", "", "")
	putObject("/registry/example.com/widgets/shop/shop", "example.com/v1", "Widget", "shop", "")
	putObject("/registry/configmaps/default/shop", "v1", "ConfigMap", "default", "")
	revision := putObject("/registry/configmaps/shop/shop", "v1", "ConfigMap", "shop", "blue")
	putObject("/registry/configmaps/shop/shop", "v1", "ConfigMap", "shop", "red")
	for _, path := range []string{"configmaps/shop/", "configmaps/default/", "example.com/widgets/shop/"} {
		grantPrefix("/registry/"+path, clientv3.PermissionType(clientv3.PermReadWrite))
	}
	for _, command := range []string{
		"history cm/shop -n shop", "get cm/shop -n shop", "get cm/shop", "history widgets.example.com/shop -n shop",
	} {
		f.requireSuccess(runCommand(command))
	}
	_, err := runCommand("get cm/absent -n shop")
	require.ErrorContains(t, err, "not found, now or in the history window")

	restore := fmt.Sprint("restore cm/shop -n shop --wait=0 --revision=", revision)
	for _, prefix := range []string{"/registry/namespaces/shop", "/registry/resourcequotas/shop/"} {
		_, err = runCommand(restore)
		require.ErrorContains(t, err, fmt.Sprintf("%q", prefix))
		grantPrefix(prefix, clientv3.PermissionType(clientv3.PermRead))
	}
	output, err := runCommand(restore)
	require.NoError(t, err)
	_, undo, _ := strings.Cut(output, " restore ")
	for _, step := range []struct{ command, color string }{{"status", "blue"}, {"restore --wait=0 " + undo, "red"}} {
		f.requireSuccess(runCommand(step.command))
		output, err = runCommand("get cm/shop -n shop")
		require.NoError(t, err)
		require.Contains(t, output, "color: "+step.color)
	}
}
