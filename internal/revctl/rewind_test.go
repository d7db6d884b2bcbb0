package revctl_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"sigs.k8s.io/yaml"

	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

type listedVersion struct {
	Revision     int64
	Time         time.Time
	Operation    string
	Key          string
	RestoredFrom int64 `json:"restored_from"`
}

func TestRewindOfOneKey(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	// The key also reads as a Kubernetes name.
	const key = "service/web"
	firstRevision := term.putValue(key, "blue")
	term.requireSuccess("put %s red", key)
	require.Contains(t, term.requireSuccess("diff %s --from %d", key, firstRevision), "\n-blue\n+red\n")
	term.requireSuccess("delete %s", key)
	term.requireFailure("does not exist at revision 4", "get %s", key)

	term.requireFailure("does not exist now or at revision 4", "restore %s --revision 4", key)
	term.requireFailure("pass --yes", "undelete %s", key)
	term.requireSuccess("undelete %s --yes", key)
	require.Equal(t, "red\n", term.requireSuccess("get %s", key))
	require.Contains(t, term.requireSuccess("undelete %s --yes", key), "Nothing to undelete")
	require.Zero(t, term.executeCommand(strings.NewReader(" Yes\n"), "restore %s --revision %d", key, firstRevision).exitCode)
	require.Equal(t, "blue", term.requireSuccess("get %s --raw", key))

	var versions, yamlVersions []listedVersion
	term.decodeOutput(&versions, "history %s --since -10m", key)
	var operations []string
	for _, version := range versions {
		operations = append(operations, fmt.Sprint(version.Operation, version.RestoredFrom))
	}
	require.Equal(t, []string{"update2", "create3", "delete0", "update0", "create0"}, operations)
	require.NoError(t, yaml.Unmarshal([]byte(term.requireSuccess("history %s -o YAML --limit 2", key)), &yamlVersions))
	require.Equal(t, versions[:2], yamlVersions)
	require.Equal(t, "red\n", term.requireSuccess("get %s --at %s", key, versions[1].Time.Format(time.RFC3339Nano)))
}

func TestRestoreOfPrefixAndItsUndo(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	term.putValue("/config/changed", "1")
	revision := term.putValue("/config/deleted", "1")
	term.putValue("/config/changed", "2")
	term.deletePrefix("/config/deleted")
	term.putValue("/config/created", "2")
	term.putValue("/configuration", "2")
	before := term.listValues("/")

	require.Contains(t, term.requireSuccess("restore /config/ --prefix --revision %d --dry-run", revision), "Plan: 1 create, 1 update, 1 delete.")
	require.Equal(t, before, term.listValues("/"))
	output := term.requireSuccess("restore /config/ --prefix --revision %d --yes", revision)
	require.Equal(t, map[string]string{"/config/changed": "1", "/config/deleted": "1", "/configuration": "2"}, term.listValues("/"))
	term.runUndoCommand(output)
	require.Equal(t, before, term.listValues("/"))
}

func TestUndoOfPlainKeysLeavesNewerObjects(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	term.putValue("/config/color", "blue")
	term.deletePrefix("/config/")
	var report struct{ Undo string }
	term.decodeOutput(&report, "undelete / --prefix --yes")
	term.putValue("/registry/namespaces/shop", kubetest.Encode(&corev1.Namespace{ObjectMeta: metav1.ObjectMeta{Name: "shop"}}))
	result := runCommand(t, strings.NewReader("y\n"), strings.Fields(report.Undo)[1:]...)
	require.Len(t, term.listValues("/registry/"), 1)
	require.Contains(t, result.stdout, "Plan: 1 delete.")
}

func TestUndoOfRawNamespaceRestoreLeavesItsObjects(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	putNamespace := func(team string) int64 {
		metadata := metav1.ObjectMeta{Name: "shop", Labels: map[string]string{"team": team}}
		return term.putValue("/registry/namespaces/shop", kubetest.Encode(&corev1.Namespace{ObjectMeta: metadata}))
	}
	putConfigMap := func(color string) {
		metadata := metav1.ObjectMeta{Name: "theme", Namespace: "shop"}
		term.putValue("/registry/configmaps/shop/theme", kubetest.Encode(&corev1.ConfigMap{ObjectMeta: metadata, Data: map[string]string{"color": color}}))
	}
	revision := putNamespace("first")
	putNamespace("second")
	putConfigMap("blue")
	expectedNamespaces := term.listValues("/registry/namespaces/")
	output := term.requireSuccess("restore namespace/shop --raw --object-only --revision %d --yes", revision)
	putConfigMap("green")
	expectedConfigMaps := term.listValues("/registry/configmaps/")
	term.runUndoCommand(output)
	require.Equal(t, expectedConfigMaps, term.listValues("/registry/configmaps/"))
	require.Equal(t, expectedNamespaces, term.listValues("/registry/namespaces/"))
}

func TestUndoOfRawRestoreAcceptsSameRisks(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	const key = "/registry/services/specs/shop/web"
	revision := term.putValue(key, "k8s:enc:aescbc:v1:first:1")
	term.putValue(key, "k8s:enc:aescbc:v1:second:2")
	expected := term.listValues("/")
	for _, target := range []string{"service/web -n shop", key, "/registry/ --prefix"} {
		command := fmt.Sprintf("restore %s --revision %d --raw --yes", target, revision)
		require.Contains(t, term.executeCommand(nil, "%s --allow-unchecked", command).stdout, "give --allow-unreadable")
		require.Contains(t, term.executeCommand(nil, "%s --allow-unreadable", command).stdout, "--allow-unchecked accepts")
		require.Equal(t, expected, term.listValues("/"))
		term.runUndoCommand(term.requireSuccess("%s --allow-unreadable --allow-unchecked", command))
		require.Equal(t, expected, term.listValues("/"))
	}
}

// readerFunc lets a test act while revctl waits for confirmation.
type readerFunc func([]byte) (int, error)

func (read readerFunc) Read(buffer []byte) (int, error) { return read(buffer) }

func TestRestoreRefusesWriteDuringConfirmation(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	revision := term.putValue("color", "blue")
	term.putValue("color", "red")
	result := term.executeCommand(readerFunc(func(buffer []byte) (int, error) {
		_, err := term.client.Put(t.Context(), "color", "green")
		return copy(buffer, "y\n"), err
	}), "restore color --revision %d", revision)
	require.Contains(t, result.stderr, "concurrent change")
	require.Equal(t, "green\n", term.requireSuccess("get color"))
}

func TestRestoreReportsNoWriteIfKeyWasRevertedDuringConfirmation(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	revision := term.putValue("color", "blue")
	term.putValue("color", "red")
	result := term.executeCommand(readerFunc(func(buffer []byte) (int, error) {
		_, err := term.client.Put(t.Context(), "color", "blue")
		return copy(buffer, "y\n"), err
	}), "restore color --revision %d", revision)
	require.Contains(t, result.stdout, "Nothing was changed")
	require.NotContains(t, result.stdout, "To undo")
}

func TestUndoOfKeyThatLooksLikeFlag(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	revision := term.putValue("-color", "blue")
	term.putValue("-color", "red")
	term.runUndoCommand(term.requireSuccess("restore --revision %d --yes -- -color", revision))
	require.Equal(t, "red\n", term.requireSuccess("get -- -color"))
}

func TestUndoLeavesFinalizationToKubectl(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	claim := &corev1.PersistentVolumeClaim{ObjectMeta: kubetest.NewMetadata("data")}
	claim.Finalizers = []string{"kubernetes.io/pvc-protection"}
	term.putValue("/registry/namespaces/shop", kubetest.Encode(&corev1.Namespace{ObjectMeta: metav1.ObjectMeta{Name: "shop"}}))
	term.putValue("/registry/persistentvolumeclaims/shop/data", kubetest.Encode(claim))
	term.putValue("/registry/secrets/shop/db", kubetest.Encode(&corev1.Secret{ObjectMeta: kubetest.NewMetadata("db")}))
	term.deletePrefix("/registry/")
	output := term.requireSuccess("undelete -n shop --yes --wait 0")
	term.putConfigMap("shop/later", "", "")

	output = term.runUndoCommand(output)
	require.Regexp(t, "namespace/shop .* use kubectl delete", output)
	require.Regexp(t, "persistentvolumeclaim/data .* use kubectl delete", output)
	require.Empty(t, term.listValues("/registry/secrets/"))
	require.Len(t, term.listValues("/registry/"), 3)
}

// An unset shell variable must not widen a restore to all namespaces, or to the whole window.
func TestEmptyFlagValueDoesNotWidenRestore(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	revision := term.putValue("/registry/namespaces/shop", kubetest.Encode(&corev1.Namespace{ObjectMeta: metav1.ObjectMeta{Name: "shop"}}))
	for _, name := range []string{"created", "deleted"} {
		term.putValue("/registry/secrets/shop/"+name, kubetest.Encode(&corev1.Secret{ObjectMeta: kubetest.NewMetadata(name)}))
	}
	term.deletePrefix("/registry/secrets/shop/deleted")
	expected := term.listValues("/")
	term.requireFailure("--namespace is empty", "restore secrets --namespace= --revision %d --prune --yes", revision)
	term.requireFailure("--since is empty", "undelete -n shop --since= --yes --wait 0")
	require.Equal(t, expected, term.listValues("/"))
}

func TestDiffMasksAnnotationWithValueOfEitherVersion(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	putSecret := func(password string) (revision int64) {
		secret := &corev1.Secret{ObjectMeta: kubetest.NewMetadata("db"), Data: map[string][]byte{"password": []byte(password)}}
		secret.Annotations = map[string]string{"primary": "postgres://shop:first-password@db", "standby": "postgres://shop:other-password@db"}
		return term.putValue("/registry/secrets/shop/db", kubetest.Encode(secret))
	}
	revision := putSecret("first-password")
	putSecret("other-password\n") // As from a file.
	output := term.requireSuccess("diff secret/db -n shop --from %d", revision)
	require.Contains(t, output, "password: '*** (changed)'")
	require.NotContains(t, output, "-password")
	require.NotContains(t, term.requireSuccess("get secret/db -n shop"), "-password")
}

func TestRestoreRefusesNamespaceForClusterScopedType(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	term.putValue("/registry/minions/node1", kubetest.Encode(&corev1.Node{ObjectMeta: metav1.ObjectMeta{Name: "node1"}}))
	term.requireFailure("node is cluster-scoped", "restore nodes -n shop --revision 1 --prune --yes")
	require.Len(t, term.listValues("/"), 1)

	term.deletePrefix("/")
	term.requireFailure("node is cluster-scoped", "undelete nodes -n shop --yes")
	term.requireSuccess("undelete node/node1 -n shop --yes --wait 0")
	require.Len(t, term.listValues("/"), 1)
}

func TestUndeleteOfNamespaceTypeReportsOmittedContent(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	term.putValue("/registry/namespaces/shop", kubetest.Encode(&corev1.Namespace{ObjectMeta: metav1.ObjectMeta{Name: "shop"}}))
	term.deletePrefix("/")
	const note = "omits the objects in each namespace"
	require.Contains(t, term.executeCommand(strings.NewReader(""), "undelete namespaces --dry-run").stderr, note)
	require.NotContains(t, term.executeCommand(strings.NewReader(""), "undelete namespace/shop --dry-run").stderr, note)
}

func TestWrongEtcdPrefixIsReported(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	term.putValue("/custom/secrets/shop/db", kubetest.Encode(&corev1.Secret{ObjectMeta: kubetest.NewMetadata("db")}))
	for _, command := range []string{"changes", "changes secrets", "changes -n shop", "get secret/db -n shop", "undelete secrets"} {
		term.requireFailure("--etcd-prefix", "%s", command)
	}
	require.Contains(t, term.requireSuccess("changes --etcd-prefix /custom"), "secret/db")
	require.Empty(t, term.requireSuccess("changes pods --etcd-prefix /custom"))
}

func TestTimeInHistoryTableSelectsItsVersion(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	for _, value := range []string{"blue", "red", "green"} {
		term.putValue("/color", value)
		_, row, _ := strings.Cut(term.requireSuccess("history /color --limit 1"), "\n")
		cells := strings.Fields(row)
		require.Equal(t, value, term.requireSuccess("get /color --raw --at %sT%s%s", cells[1], cells[2], cells[3]))
	}
}

func TestHistoryPagesInsideOneRevision(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	const transactionCount, putsPerTransaction = 12, 100
	for transaction := range transactionCount {
		var puts []clientv3.Op
		for index := range putsPerTransaction {
			puts = append(puts, clientv3.OpPut(fmt.Sprintf("/many/%d/%d", transaction, index), "value"))
		}
		_, err := term.client.Txn(clustertest.NewContext(t)).Then(puts...).Commit()
		require.NoError(t, err)
	}
	term.deletePrefix("/many/")
	require.Equal(t, transactionCount*putsPerTransaction, strings.Count(term.requireSuccess("history /many/ --prefix"), " delete "))
	require.Contains(t, term.requireSuccess("undelete /many/ --prefix --yes"), "Not listed: 1160 more keys")
	require.Len(t, term.listValues("/many/"), transactionCount*putsPerTransaction)
}

func TestOutputEscapesControlCharacters(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	const key, value = "/text/\x1b[2J\u009b\u202e", "\x1b]0;title\a\r\x7f\u200b\U000e0041"
	revision := term.putValue(key, value)
	term.putValue("/text/\xff", "\xff")
	term.putValue(key, "")
	for _, format := range []string{"table", "json", "yaml"} {
		for _, command := range []string{
			"history /text/ --prefix", "get " + key + " --revision 2", "get /text/\xff", "diff " + key + " --from 2",
			"restore /text/ --prefix --revision 2 --dry-run", "get " + key + "-absent",
		} {
			result := term.executeCommand(nil, "%s -o %s", command, format)
			require.Regexp(t, `^[ -~\n]+$`, result.stdout+result.stderr)
			require.Equal(t, strings.HasSuffix(command, "-absent"), result.exitCode != 0)
		}
	}
	require.Equal(t, value, term.requireSuccess("get %s --revision %d --raw", key, revision))
	require.JSONEq(t, `{"key_base64": "L3RleHQv/w==", "value_base64": "/w==", "create_revision": 3, "mod_revision": 3, "version": 1}`,
		term.requireSuccess("get /text/\xff -o json"))
}

func TestErrorsNameTheirCause(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	term.putValue("/registry/configmaps/shop/settings", "1")
	term.putValue("/config/color", "blue")
	term.requireFailure("pass --yes", "purge --all")
	require.Contains(t, term.requireSuccess("purge --all --yes"), "Every member has erased")
	require.Contains(t, term.requireSuccess("history /config/color"), "written before the history window")
	for command, expectedText := range map[string]string{
		"get /config/color --revision 2":                   "outside the history window (compacted)\nHistory holds revisions 3 ",
		"get /config/color --at 1h":                        "outside the history window",
		"get /config/color --revision 99":                  "a future revision",
		"get /config/color --at 2999-01-01":                "is in the future",
		"get /config/color --at 10":                        "a number without a unit",
		"get /config/color --revision 10m":                 "with --at, a time",
		"get /config/color --revision 3 --at 1m":           "not both",
		"get /config/color --at=":                          "is not a time",
		"get /config/color -o xml":                         "expected one of table, json, yaml",
		"get /config/color -n shop":                        "is a key or key prefix",
		"get cm -n shop":                                   "is a set of objects",
		"get CM Settings":                                  "Did you mean -n shop?",
		"get cnofigmap settings":                           `unknown resource type "cnofigmap"`,
		"changes -n shpo":                                  "namespace/shpo: not found",
		"changes cm -n shpo":                               "namespace/shpo: not found",
		"history /config/":                                 `"revctl history /config/ --prefix" lists them`,
		"get /config/color --rev 99":                       "a future revision",
		"member add node1 --peer-urls http://127.0.0.1:1":  "already has the name",
		"member add node2 --peer-urls 127.0.0.1:1":         "expected http://HOST:PORT or https://HOST:PORT",
		"member add node,2 --peer-urls http://127.0.0.1:1": "expected a name without",
		"history":                       "name a key",
		"restore /config/color":         "give --revision N or --at TIME",
		"undelete cm/ -n shop --yes":    "expected TYPE/NAME",
		"undelete /config/absent --yes": "not found",
		"put /registry/pods/shop/web 1": "belongs to the Kubernetes API server",
		"delete /config/ --prefix":      "pass --yes",
		"delete /config/":               "no such key",
		"status --command-timeout 0":    "expected both to be positive",
		"changes -A -n shop":            "all-namespaces",
		"rollback":                      "Did you mean this?\n\trestore",
		"purge --yes":                   "exactly one of",
		"histroy":                       "Did you mean this?\n\thistory",
	} {
		term.requireFailure(expectedText, "%s", command)
	}
}
