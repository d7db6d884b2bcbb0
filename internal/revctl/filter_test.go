package revctl_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	rbacv1 "k8s.io/api/rbac/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/types"

	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
	"github.com/voskar-cloud/revstore/internal/localcluster"
)

func (term *terminal) putNamespace(name string, uid types.UID) {
	term.putValue("/registry/namespaces/"+name, kubetest.Encode(&corev1.Namespace{ObjectMeta: metav1.ObjectMeta{Name: name, UID: uid}}))
}

// putConfigMap writes the ConfigMap at path, which is NAMESPACE/NAME.
func (term *terminal) putConfigMap(path, labelList, data string, owners ...metav1.OwnerReference) (revision int64) {
	namespace, name, _ := strings.Cut(path, "/")
	labelSet, err := labels.ConvertSelectorToLabelsMap(labelList)
	require.NoError(term.t, err)
	metadata := kubetest.NewMetadata(name)
	metadata.Namespace, metadata.Labels, metadata.OwnerReferences = namespace, labelSet, owners
	return term.putValue("/registry/configmaps/"+path, kubetest.Encode(&corev1.ConfigMap{ObjectMeta: metadata, Data: map[string]string{"data": data}}))
}

func (term *terminal) putClusterRole(name, releaseNamespace string) {
	term.putValue("/registry/clusterroles/"+name, kubetest.Encode(&rbacv1.ClusterRole{ObjectMeta: metav1.ObjectMeta{
		Name: name, Labels: map[string]string{"app": "web"}, Annotations: map[string]string{"meta.helm.sh/release-namespace": releaseNamespace},
	}}))
}

type keyList []struct{ Key string }

// formatNames returns the last segments of the keys, sorted and without repetitions.
func (l keyList) formatNames() string {
	var names []string
	for _, record := range l {
		names = append(names, record.Key[strings.LastIndex(record.Key, "/")+1:])
	}
	slices.Sort(names)
	return strings.Join(slices.Compact(names), " ")
}

func TestNegativeSelectorPrunesNoClusterScopedObject(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	term.putNamespace("shop", "shop")
	revision := term.putConfigMap("shop/settings", "", "old")
	term.putConfigMap("shop/created", "app=web", "new")
	term.putClusterRole("role", "")
	for selectors, expectedNames := range map[string]string{
		"-l !hotfix": "created", "-l app!=db": "created", "-l app=web -l !hotfix": "created role",
		"-l !hotfix,app": "created role",
	} {
		var report struct{ Steps keyList }
		term.decodeOutput(&report, "restore -n shop %s --revision %d --prune --dry-run", selectors, revision)
		require.Equal(t, expectedNames, report.Steps.formatNames(), selectors)
	}
}

func TestFiltersSelectOneRelease(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	term.putNamespace("shop", "shop")
	term.putNamespace("staging", "staging")
	var revision int64
	for path, labelList := range map[string]string{
		"shop/updated": "app=web", "shop/deleted": "app=web", "shop/unlabeled": "app=web", "shop/labeled": "", "shop/hotfix": "app=web",
		"shop/other": "app=db", "staging/copy": "app=web",
	} {
		revision = term.putConfigMap(path, labelList, "old")
	}
	since := formatCurrentTime()
	for path, labelList := range map[string]string{
		"shop/updated": "app=web", "shop/created": "app=web", "shop/unlabeled": "", "shop/labeled": "app=web", "shop/hotfix": "app=web,hotfix=yes",
		"shop/other": "app=db", "staging/copy": "app=web",
	} {
		term.putConfigMap(path, labelList, "new")
	}
	term.deletePrefix("/registry/configmaps/shop/deleted")
	term.putClusterRole("role", "shop")
	term.putClusterRole("staging-role", "staging")

	for filter, expectedNames := range map[string]string{
		"-l app=web":                                    "copy created deleted hotfix labeled role staging-role unlabeled updated",
		"-l app=web -n shop":                            "created deleted hotfix labeled role unlabeled updated",
		"-l app=web,!hotfix -n shop":                    "created deleted labeled role unlabeled updated",
		"-l app=web -l hotfix":                          "hotfix",
		"cm -l app!=web":                                "other",
		"-l app=web --exclude cm":                       "role staging-role",
		"-l app=web --exclude ns/shop,clusterrole/role": "copy staging-role",
		"-n shop --exclude CM/hotfix,shop/cm/created --exclude /registry/configmaps/shop/other": "deleted labeled unlabeled updated",
	} {
		var changes, diffs keyList
		var report struct{ Steps keyList }
		term.decodeOutput(&changes, "changes %s --since %s", filter, since)
		term.decodeOutput(&diffs, "diff %s --from %d", filter, revision)
		term.decodeOutput(&report, "restore %s --revision %d --prune --dry-run", filter, revision)
		for _, keys := range []keyList{changes, diffs, report.Steps} {
			require.Equal(t, expectedNames, keys.formatNames(), filter)
		}
	}
	require.Contains(t, term.requireSuccess("undelete -l app=web --dry-run"), "Plan: 1 create.")
	require.Contains(t, term.requireSuccess("undelete -l app=db"), "Nothing to undelete")

	expectedValues := term.listValues("/registry/")
	output := term.requireSuccess("restore -l app=web -n shop --exclude cm/hotfix --revision %d --prune --yes --wait 0", revision)
	require.Contains(t, output, "Plan: 1 create, 3 update, 2 delete.")
	// The undo must keep a later object that matches the same filter.
	const laterKey = "/registry/configmaps/shop/later"
	term.putConfigMap("shop/later", "app=web", "new")
	expectedValues[laterKey] = term.listValues(laterKey)[laterKey]
	term.runUndoCommand(output)
	require.Equal(t, expectedValues, term.listValues("/registry/"))
}

func TestSelectorIncludesCollectedDependents(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	term.putNamespace("shop", "shop")
	term.putConfigMap("shop/owner", "app=web", "")
	term.putConfigMap("shop/owned", "", "", metav1.OwnerReference{APIVersion: "v1", Kind: "ConfigMap", Name: "owner", UID: "uid-owner"})
	term.putConfigMap("shop/other", "", "")
	term.deletePrefix("/registry/configmaps/")
	require.Contains(t, term.requireSuccess("undelete -l app=web --exclude cm/owned --dry-run"), "Plan: 1 create.")
	output := term.requireSuccess("undelete -l app=web --yes --wait 0")
	require.Contains(t, output, "Plan: 2 create.")
	term.runUndoCommand(output)
	require.Empty(t, term.listValues("/registry/configmaps/"))
}

func TestSelectorLeavesUnselectedNamespace(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	term.putNamespace("shop", "shop")
	revision := term.putConfigMap("shop/web", "app=web", "old")
	term.putValue("/registry/namespaces/shop", kubetest.Encode(&corev1.Namespace{ObjectMeta: metav1.ObjectMeta{Name: "shop", UID: "shop", Labels: map[string]string{"team": "new"}}}))
	term.putConfigMap("shop/web", "app=web", "new")
	require.Contains(t, term.requireSuccess("restore ns/shop -l app=web --revision %d --dry-run", revision), "Plan: 1 update, 1 unchanged.")
}

func TestExcludeProtectsPlainKeys(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	term.putValue("/config/a", "old")
	revision := term.putValue("/config/b", "old")
	for _, flags := range []string{"", "--raw"} {
		for _, name := range []string{"a", "b", "c"} {
			term.putValue("/config/"+name, "new")
		}
		term.requireSuccess("restore /config/ --prefix --exclude /config/b --revision %d --yes --wait 0 %s", revision, flags)
		require.Equal(t, map[string]string{"/config/a": "old", "/config/b": "new"}, term.listValues("/config/"))
	}
}

func TestUnusableFiltersAreRefused(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	term.putNamespace("shop", "shop")
	term.putValue("/registry/secrets/shop/db", "k8s:enc:aescbc:v1:first:ciphertext")
	term.deletePrefix("/registry/secrets/")
	for filter, expectedText := range map[string]string{
		"--selector=": "--selector is empty", "--exclude=cm --exclude=": "--exclude is empty", "-l app=(": `--selector "app=("`,
		"--exclude secret,": "empty item", "--exclude cm": "not found",
		"--exclude cm/typo": "not found", "--exclude /typo": "not found", "--exclude typo": "unknown resource type",
		"-l app=web": "cannot be restored safely", "-l app=web --raw --allow-unreadable": "cannot be restored safely",
	} {
		term.requireFailure(expectedText, "undelete -n shop --yes %s", filter)
	}
	term.requireFailure("namespace/typo: not found", "diff -n typo -l app=web --from 1")
}
