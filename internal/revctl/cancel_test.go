package revctl_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
	"github.com/voskar-cloud/revstore/internal/localcluster"
)

const cancelCommand = "undelete namespace/shop --cancel-deletion --wait 0"

func (term *terminal) putFinalizedConfigMap(name string, deletionTimestamp *metav1.Time) {
	metadata := kubetest.NewMetadata(name)
	metadata.Finalizers, metadata.DeletionTimestamp = []string{"example.com/cleanup"}, deletionTimestamp
	term.putValue("/registry/configmaps/shop/"+name, kubetest.Encode(&corev1.ConfigMap{ObjectMeta: metadata}))
}

// startWithStuckNamespace deletes a Namespace in which the ConfigMap "gone" is finalized, "stuck" is terminating, and
// "intact" has not been reached.
func startWithStuckNamespace(t *testing.T) *terminal {
	return startWithStalledPass(t, func(*terminal) {})
}

// startWithStalledPass is startWithStuckNamespace with a pass of the namespace controller that makes no progress for as
// long as revctl only waits. finishPass is its remainder.
func startWithStalledPass(t *testing.T, finishPass func(*terminal)) *terminal {
	term, deletionTimestamp := startTerminal(t, localcluster.Config{}), new(metav1.Unix(1, 0))
	term.putNamespace("shop", "shop")
	term.putConfigMap("shop/intact", "", "")
	term.putFinalizedConfigMap("gone", nil)
	term.putFinalizedConfigMap("stuck", nil)
	term.putValue("/registry/namespaces/shop", kubetest.Encode(&corev1.Namespace{
		ObjectMeta: metav1.ObjectMeta{Name: "shop", UID: "shop", DeletionTimestamp: deletionTimestamp},
		Status:     corev1.NamespaceStatus{Phase: corev1.NamespaceTerminating},
	}))
	term.putFinalizedConfigMap("gone", deletionTimestamp)
	term.putFinalizedConfigMap("stuck", deletionTimestamp)
	term.deletePrefix("/registry/configmaps/shop/gone")
	kubetest.StartNamespaceController(t, term.client, "/registry/namespaces/shop",
		sync.OnceFunc(func() { finishPass(term) }))
	return term
}

func (term *terminal) readNamespace() *corev1.Namespace {
	const key = "/registry/namespaces/shop"
	object, err := kube.Decode(key, []byte(term.listValues(key)[key]))
	require.NoError(term.t, err)
	return kube.ConvertObject[corev1.Namespace](object)
}

func TestDryRunOfCancellationListsFinalizersAndWritesNothing(t *testing.T) {
	term := startWithStuckNamespace(t)
	expectedValues := term.listValues("/registry/")
	output := term.requireSuccess(cancelCommand + " --dry-run")
	require.Contains(t, output, "example.com/cleanup is pending on shop/configmap/stuck\n")
	require.Contains(t, output, "example.com/cleanup has finished on shop/configmap/gone\n")
	term.requireFailure("nothing was changed", cancelCommand)
	require.Equal(t, expectedValues, term.listValues("/registry/"))
}

func TestCancellationPrintsOneJSONDocument(t *testing.T) {
	for _, flags := range []string{"--yes", "--yes --in-batches"} {
		t.Run(flags, func(t *testing.T) {
			term := startWithStuckNamespace(t)
			var report struct {
				Finalizers []struct{ Name, Pending, Finished any }
				Revisions  []int64
				Undo       string
			}
			term.decodeOutput(&report, cancelCommand+" "+flags)
			require.Equal(t, "[{example.com/cleanup [shop/configmap/stuck] [shop/configmap/gone]}]",
				fmt.Sprint(report.Finalizers))
			require.Len(t, report.Revisions, 3)
			require.Equal(t, "kubectl delete namespace/shop --wait=false", report.Undo)
			require.Equal(t, corev1.NamespaceActive, term.readNamespace().Status.Phase)
		})
	}
}

// Controllers do not retry a creation that admission refuses while its cache has the phase Terminating.
func TestNamespaceAdmitsObjectsBeforeItBecomesActive(t *testing.T) {
	term := startWithStuckNamespace(t)
	var report struct{ Revisions []int64 }
	term.decodeOutput(&report, cancelCommand+" --yes")
	// The Namespace is written after its content.
	first, last := report.Revisions[0], report.Revisions[len(report.Revisions)-1]
	for revision, expectedPhase := range map[int64]string{
		last: "Active", last - 1: "Restoring", first - 1: "Restoring", first - 2: "Terminating",
	} {
		output := term.requireSuccess("get namespace/shop --revision %d", revision)
		require.Contains(t, output, "phase: "+expectedPhase)
		require.NotContains(t, output, "deletionTimestamp")
	}
}

func TestCancellationAsksAgainIfMoreWasDeleted(t *testing.T) {
	term := startWithStuckNamespace(t)
	input := callbackReader{
		Reader:     strings.NewReader("y\n"),
		beforeRead: sync.OnceFunc(func() { term.deletePrefix("/registry/configmaps/shop/intact") }),
	}
	result := term.executeCommand(input, cancelCommand)
	require.Equal(t, 1, result.exitCode)
	require.Contains(t, result.stdout, "Plan: 2 create, 2 update.")
	require.Contains(t, result.stderr, "The deletion of namespace/shop may be suspended")
	suspended := term.readNamespace()
	require.Nil(t, suspended.DeletionTimestamp)
	require.Equal(t, corev1.NamespaceTerminating, suspended.Status.Phase)

	require.Contains(t, term.requireSuccess(cancelCommand+" --yes"), "Applied 4 changes")
	require.Len(t, term.listValues("/registry/configmaps/"), 3)
	require.Nil(t, term.readNamespace().DeletionGracePeriodSeconds)
}

func TestCancellationWaitsForStalledPass(t *testing.T) {
	term := startWithStalledPass(t, func(term *terminal) { term.deletePrefix("/registry/configmaps/shop/intact") })
	require.Contains(t, term.requireSuccess(cancelCommand+" --yes"), "Applied 4 changes")
	require.Len(t, term.listValues("/registry/configmaps/"), 3)
	namespace := term.readNamespace()
	require.Empty(t, namespace.Finalizers)
	require.Equal(t, []corev1.FinalizerName{corev1.FinalizerKubernetes}, namespace.Spec.Finalizers)
}
