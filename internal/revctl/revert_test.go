package revctl_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	appsv1 "k8s.io/api/apps/v1"
	autoscalingv1 "k8s.io/api/autoscaling/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
	"github.com/voskar-cloud/revstore/internal/localcluster"
)

func TestRevertOfPlainKeys(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	term.putValue("updated", "old")
	term.putValue("deleted", "old")
	first := term.putValue("updated", "bad")
	term.deletePrefix("deleted")
	term.putValue("created", "bad")
	last := term.putValue("changed", "bad")
	term.putValue("changed", "later")
	term.putValue("unrelated", "later")
	before := term.listValues("")

	term.requireFailure("--skip-conflicts restores the other 3", "revert %d..%d --yes", first, last)
	output := term.requireSuccess("revert %d-%d --yes --skip-conflicts --wait 0", last, first)
	require.Equal(t, map[string]string{"updated": "old", "deleted": "old", "changed": "later", "unrelated": "later"},
		term.listValues(""))
	require.Contains(t, term.requireSuccess("revert %d", first), "Nothing to revert in revision")
	term.runUndoCommand(strings.Replace(output, " restore ", " restore --wait=0 ", 1))
	require.Equal(t, before, term.listValues(""))

	term.requireSuccess("revert changed --yes --wait 0")
	require.Contains(t, term.requireSuccess("revert changed --yes"), "Nothing to revert")
	require.Equal(t, "bad", term.listValues("changed")["changed"])
	for arguments, expectedText := range map[string]string{
		"": "give a revision", "2...3": "expected one number or FIRST..LAST", "2,3": "expected one number",
		"2 .. 9998": "revision 9998",
		"0":         "expected a positive revision", "2..9999": "revision 9999", "-n shop": "give a revision",
		"secrets -n shop": "is a set of objects", "absent": "not found", "2 --keep=": "is no field",
		"--helm-release web": "its record in namespace default was not found", "--helm-release=": "is empty",
		"--helm-release web -l a=b": "takes no TARGET",
	} {
		term.requireFailure(expectedText, "revert %s", arguments)
	}
}

func TestRevertOfDeletionKeepsLaterPlainValue(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	deletionRevision := term.putValue("key", "old") + 1
	term.deletePrefix("key")
	lastRevision := term.putValue("key", "later")
	term.requireFailure("cannot be restored safely", "revert %d --yes", deletionRevision)
	term.requireSuccess("revert %d..%d --yes --wait 0", deletionRevision, lastRevision)
	require.Equal(t, "old", term.listValues("key")["key"])
}

func TestLastChangeIsNoAutoscaling(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	term.putNamespace("shop", "shop")
	putDeployment := func(image string, replicaCount int32, manager string) {
		deployment := &appsv1.Deployment{ObjectMeta: kubetest.NewMetadata("web")}
		deployment.ManagedFields = []metav1.ManagedFieldsEntry{{Manager: manager, Time: new(metav1.Unix(1, 0))}}
		deployment.Spec.Replicas = &replicaCount
		deployment.Spec.Template.Spec.Containers = []corev1.Container{{Name: "web", Image: image}}
		term.putValue("/registry/deployments/shop/web", kubetest.Encode(deployment))
	}
	putDeployment("good", 2, "kubectl-create")
	putDeployment("bad", 2, "kubectl-set")
	putDeployment("bad", 5, "kube-controller-manager")
	term.requireSuccess("revert deploy/web -n shop --yes --wait 0")
	require.Regexp(t, "(?s)replicas: 5.*image: good", term.requireSuccess("get deploy/web -n shop"))

	putDeployment("worse", 5, "kubectl-set")
	putDeployment("worse", 0, "")
	require.Contains(t, term.requireSuccess("revert deploy/web -n shop --dry-run"), "spec.replicas: 0 -> 5")
	autoscaler := &autoscalingv1.HorizontalPodAutoscaler{ObjectMeta: kubetest.NewMetadata("other")}
	autoscaler.Spec.ScaleTargetRef.Name = "web"
	term.putValue("/registry/horizontalpodautoscalers/shop/other", kubetest.Encode(autoscaler))
	putDeployment("worse", 8, "")
	term.requireFailure("deployment/web -n shop  undoes the last other change", "revert deploy/web -n shop --yes")
	putDeployment("worse", 0, "kubectl")
	require.Contains(t, term.requireSuccess("revert deploy/web -n shop --dry-run"), "spec.replicas: 0 -> 8")
}

func TestPlanShowsValuesAndHidesSecrets(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	term.putNamespace("shop", "shop")
	putSecret := func(password, tier string) (revision int64) {
		secret := &corev1.Secret{
			ObjectMeta: kubetest.NewMetadata("db"),
			Data:       map[string][]byte{"password": []byte(password)},
		}
		secret.Labels, secret.Annotations = map[string]string{
			"example.com/tier": tier,
		}, map[string]string{
			"copy": password,
		}
		return term.putValue("/registry/secrets/shop/db", kubetest.Encode(secret))
	}
	padding := strings.Repeat("x", 300)
	term.putConfigMap("shop/settings", "", padding+"old\x1b"+padding)
	revision := putSecret("first", "a")
	last := putSecret("second", "b")
	term.putConfigMap("shop/settings", "", padding+"new"+padding)

	output := term.requireSuccess("restore -n shop --revision %d --dry-run", revision)
	require.Contains(t, output, `shop/secret/db (live -> planned):
  data.password: "***" -> "***"
  metadata.annotations.copy: "***" -> "***"
  metadata.labels.example.com/tier: "b" -> "a"
`)
	require.Regexp(t, `data.data: \.\.\.x{20}newx{77}\.\.\. -> \.\.\.x{20}old\\u001bx+\.\.\.\n`, output)
	output += term.requireSuccess("restore -n shop --revision %d --dry-run -o json", revision)
	require.Contains(t, output, `"planned": "a"`)
	putSecret("third", "c")
	conflict := term.executeCommand(nil, "revert %d", last)
	require.Contains(t, conflict.stdout, "data.password has been changed again")
	require.Contains(t, conflict.stdout, `tier: "c" -> "a"`)
	require.NotRegexp(t, "first|second|third|Zmlyc3|c2Vjb25k|dGhpcm", output+conflict.stdout)
	require.Contains(
		t,
		term.requireSuccess("restore secret/db -n shop --revision %d --dry-run --show-secrets", revision),
		`copy: "third" -> "first"`,
	)

	term.requireFailure(
		`--keep "data.passwd" is a field of none`,
		"restore -n shop --revision %d --keep data.passwd",
		revision,
	)
	output = term.requireSuccess("restore secret/db -n shop --revision %d --yes --wait 0 --keep %s", revision,
		`.data,{.metadata.labels.example\.com/tier}`)
	require.Contains(t, output,
		"keeps data.password, metadata.labels.example.com/tier unchanged; metadata.annotations.copy")
	require.Regexp(t, "(?s)dGhpcmQ=.*copy: first.*tier: c", term.requireSuccess("get secret/db -n shop --show-secrets"))
}

func TestRevertFromBackup(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	term.putNamespace("shop", "shop")
	term.putConfigMap("shop/settings", "", "old")
	term.putConfigMap("shop/deleted", "", "old")
	first := term.putConfigMap("shop/settings", "", "bad")
	term.deletePrefix("/registry/configmaps/shop/deleted")
	term.putConfigMap("shop/unrelated", "", "later")
	path := filepath.Join(t.TempDir(), "backup")
	term.requireSuccess("snapshot save %s", path)
	term.putConfigMap("shop/settings", "tier=later", "bad")
	term.requireSuccess("purge --all --yes")
	term.requireFailure("window", "revert %d", first)

	require.Contains(t, term.requireSuccess("revert %d..%d --from-backup %s --yes --wait 0", first, first+1, path),
		"Plan: 1 create, 1 update.")
	require.Regexp(t, "(?s)data: old.*tier: later", term.requireSuccess("get cm/settings -n shop"))
}

func TestRevertOfPlainKeyComparesThreeStates(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	first := term.putValue("key", "old") + 1
	term.deletePrefix("key")
	last := term.putValue("key", "bad")
	term.deletePrefix("key")
	term.requireFailure("cannot be restored safely", "revert %d..%d --yes", first, last)
	term.requireSuccess("undelete key --yes")
	term.requireSuccess("revert %d..%d --yes --wait 0", first, last)
	require.Equal(t, "old", term.listValues("key")["key"])

	revision := term.putValue("key", "bad")
	term.deletePrefix("key")
	term.requireSuccess("undelete key --yes")
	term.requireSuccess("revert %d --yes --wait 0", revision)
	require.Equal(t, "old", term.listValues("key")["key"])
}

func TestUnmatchedKeptFieldRefusesPrune(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	term.putNamespace("shop", "shop")
	revision := term.putConfigMap("shop/created", "", "")
	term.requireFailure(`--keep "data" is a field of none`, "revert %d --keep data --yes", revision)
}
