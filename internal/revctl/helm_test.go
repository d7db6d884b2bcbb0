package revctl_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
	"github.com/voskar-cloud/revstore/internal/localcluster"
)

const revertRelease = "revert --helm-release web -n shop --yes --wait 0 "

func (term *terminal) putHelmRecord(number int, status, content string) (revision int64) {
	name := fmt.Sprint("sh.helm.release.v1.web.v", number)
	record := &corev1.Secret{
		ObjectMeta: kubetest.NewMetadata(name), Data: map[string][]byte{"release": []byte(status + content)},
	}
	record.Labels = map[string]string{"status": status}
	return term.putValue("/registry/secrets/shop/"+name, kubetest.Encode(record))
}

func (term *terminal) putReleaseConfigMap(name, version, policy string) {
	configMap := &corev1.ConfigMap{ObjectMeta: kubetest.NewMetadata(name), Data: map[string]string{"version": version}}
	configMap.Labels = map[string]string{"version": version}
	configMap.Annotations = map[string]string{
		"meta.helm.sh/release-name": "web", "meta.helm.sh/release-namespace": "shop", "helm.sh/resource-policy": policy,
	}
	term.putValue("/registry/configmaps/shop/"+name, kubetest.Encode(configMap))
}

// startUpgrade installs a release, and writes the objects of an upgrade. It returns the first revision of the latter.
func startUpgrade(t *testing.T) (term *terminal, revision int64) {
	term = startTerminal(t, localcluster.Config{})
	term.putNamespace("shop", "shop")
	term.putReleaseConfigMap("settings", "good", "")
	term.putHelmRecord(1, "deployed", "")
	revision = term.putHelmRecord(2, "pending-upgrade", "")
	term.putReleaseConfigMap("settings", "bad", "")
	term.putReleaseConfigMap("kept", "bad", "keep")
	return term, revision
}

func TestRevertOfReleaseWritesWholeRecords(t *testing.T) {
	for _, flags := range []string{"", "--keep data", "--keep metadata.labels", "--exclude secrets"} {
		t.Run(flags, func(t *testing.T) {
			term, _ := startUpgrade(t)
			expectedRecords := term.listValues("/registry/secrets/shop/sh.helm.release.v1.web.v1")
			term.putHelmRecord(1, "superseded", "")
			term.putHelmRecord(2, "deployed", "")
			term.putHelmRecord(2, "deployed", " with the results of helm test")

			require.Contains(t, term.requireSuccess(revertRelease+"%s", flags), "its helm.sh/resource-policy is keep")
			require.Equal(t, expectedRecords, term.listValues("/registry/secrets/"))
			require.Len(t, term.listValues("/registry/configmaps/"), 2)
		})
	}
}

func TestRevertAfterAtomicUpgradeNeedsRevisions(t *testing.T) {
	term, upgradeRevision := startUpgrade(t)
	term.putHelmRecord(2, "failed", "")
	rollbackRevision := term.putHelmRecord(3, "pending-rollback", "")
	term.putReleaseConfigMap("settings", "good", "")
	term.putHelmRecord(1, "superseded", "")
	term.putHelmRecord(3, "deployed", "")

	revisions := fmt.Sprint(upgradeRevision, "..", rollbackRevision)
	term.requireFailure("revctl revert "+revisions+" --helm-release web -n shop  undoes both", revertRelease)
	term.requireSuccess(revertRelease+"%s", revisions)
	require.Len(t, term.listValues("/registry/secrets/"), 1)
	require.Contains(t, term.requireSuccess("get cm/settings -n shop"), "version: good")
}

func TestRevertOfUninstallRecreatesContentOfItsNamespace(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	term.putNamespace("shop", "shop")
	const namespaceKey = "/registry/namespaces/team"
	namespace := &corev1.Namespace{ObjectMeta: metav1.ObjectMeta{Name: "team", UID: "team"}}
	namespace.Annotations = map[string]string{
		"meta.helm.sh/release-name": "web", "meta.helm.sh/release-namespace": "shop",
	}
	term.putValue(namespaceKey, kubetest.Encode(namespace))
	term.putConfigMap("team/manual", "", "data")
	term.putHelmRecord(1, "deployed", "")
	term.putHelmRecord(1, "uninstalling", "")
	namespace.DeletionTimestamp = new(metav1.Now())
	term.putValue(namespaceKey, kubetest.Encode(namespace))
	term.deletePrefix("/registry/secrets/")
	term.deletePrefix("/registry/configmaps/")
	term.deletePrefix(namespaceKey)

	require.Contains(t, term.requireSuccess(revertRelease), "Plan: 3 create.")
	require.Contains(t, term.listValues("/registry/configmaps/"), "/registry/configmaps/team/manual")
}

func TestRestoreBeforeCreationOfNamespaceSuggestsNoPrune(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	term.putNamespace("shop", "shop")
	require.Contains(t, term.executeCommand(nil, "restore namespace/shop --revision 1").stdout,
		`"revctl history" shows when it existed`)
}

func TestRevertIsRefusedBelowLaterOperation(t *testing.T) {
	term, revision := startUpgrade(t)
	term.putHelmRecord(2, "failed", "")
	term.putHelmRecord(3, "pending-upgrade", "")
	lastRevision := term.putHelmRecord(3, "failed", "")
	revisions := fmt.Sprint(revision, "..", lastRevision)
	term.requireFailure("revctl revert "+revisions+" --helm-release web -n shop", revertRelease+"%d", revision)
	term.requireFailure("a record is excluded", revertRelease+"%s --exclude secret/sh.helm.release.v1.web.v3", revisions)
	term.requireSuccess(revertRelease+"%s", revisions)
	require.Len(t, term.listValues("/registry/secrets/"), 1)
}

func TestRewindLeavesNoPendingRecord(t *testing.T) {
	term, revision := startUpgrade(t)
	uninstallRevision := term.putHelmRecord(2, "uninstalling", "")
	term.deletePrefix("/registry/configmaps/")
	term.deletePrefix("/registry/secrets/")
	expectedText := fmt.Sprintf(`pending-upgrade, from which Helm cannot continue; "revctl revert %d..`, revision)
	term.requireFailure(expectedText, revertRelease)
	term.requireFailure(expectedText, "restore --helm-release web -n shop --yes --revision %d", uninstallRevision-1)
	term.requireSuccess(revertRelease+"%d..%d", revision, uninstallRevision)
	require.Contains(t, term.requireSuccess("get cm/settings -n shop"), "version: good")
}

func TestExpiredPendingRecordIsNoOperation(t *testing.T) {
	term, _ := startUpgrade(t)
	term.putHelmRecord(3, "pending-rollback", "")
	term.putReleaseConfigMap("settings", "good", "")
	term.putHelmRecord(1, "superseded", "")
	revision := term.putHelmRecord(3, "deployed", "")
	term.requireSuccess("purge --all --yes")
	term.putValue("unrelated", "")
	term.putHelmRecord(4, "pending-upgrade", "")
	term.putReleaseConfigMap("settings", "bad", "")
	term.putHelmRecord(4, "failed", "")
	term.putHelmRecord(2, "pending-upgrade", "") // As in the rotation of an encryption key.
	for _, command := range []string{fmt.Sprint("restore --revision ", revision), "revert"} {
		require.Contains(t, term.requireSuccess("%s --helm-release web -n shop --dry-run", command), "1 update, 1 delete")
	}
}

func TestRevertIsRefusedIfUpgradeBeginsAfterPlan(t *testing.T) {
	term, _ := startUpgrade(t)
	term.putHelmRecord(2, "failed", "")
	input := callbackReader{
		Reader:     strings.NewReader("y\n"),
		beforeRead: sync.OnceFunc(func() { term.putHelmRecord(3, "pending-upgrade", "") }),
	}
	result := term.executeCommand(input, "revert --helm-release web -n shop --wait 0")
	require.Contains(t, result.stderr, "web.v3 was created after the plan was made")
	require.Len(t, term.listValues("/registry/secrets/"), 3)
}
