package revctl_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	appsv1 "k8s.io/api/apps/v1"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

const deploymentPrefix = "/registry/deployments/shop/"

func newDeploymentPut(index int, annotation string, readyCount int32) clientv3.Op {
	deployment := &appsv1.Deployment{ObjectMeta: kubetest.NewMetadata(fmt.Sprint("web-", index))}
	deployment.Generation, deployment.Annotations = 1, map[string]string{"text": annotation}
	deployment.Status.ReadyReplicas = readyCount
	return clientv3.OpPut(deploymentPrefix+deployment.Name, kubetest.Encode(deployment))
}

// writeBadDeployments writes objectCount Deployments twice, and returns the last revision of each pass.
func (term *terminal) writeBadDeployments(objectCount int, goodAnnotation string) (goodRevision, badRevision int64) {
	term.putValue("/registry/namespaces/shop", `{"apiVersion":"v1","kind":"Namespace","metadata":{"name":"shop"}}`)
	for _, annotation := range []string{goodAnnotation, "bad"} {
		goodRevision = badRevision
		for index := range objectCount {
			put := newDeploymentPut(index, annotation, 0)
			badRevision = term.putValue(string(put.KeyBytes()), string(put.ValueBytes()))
		}
	}
	return goodRevision, badRevision
}

func (term *terminal) requireNoRestore() {
	require.NotContains(term.t, term.requireSuccess("history deployments -n shop -o json"), "restored_from")
}

func TestRestoreReportsAndUndoesRangeOfRevisions(t *testing.T) {
	for _, target := range []string{"deployments -n shop", "/config/ --prefix"} {
		t.Run(target, func(t *testing.T) {
			term := startTerminal(t, localcluster.Config{})
			goodRevision, _ := term.writeBadDeployments(3, "good")
			term.putValue("/config/a", "bad")
			term.putValue("/config/b", "bad")
			revision := term.putValue("/config/c", "bad")
			output := term.requireSuccess("restore %s --revision %d --yes --wait 0", target, goodRevision)
			require.Contains(t, output, fmt.Sprintf("Applied 3 changes in revisions %d to %d.", revision+1, revision+3))
			require.Contains(t, term.runUndoCommand(strings.TrimSpace(output)+" --wait 0"), "Applied 3 changes")
			for offset, isInside := range []bool{false, true, true, false} {
				result := term.executeCommand(nil, "restore %s --revision %d --dry-run", target, revision+int64(offset))
				require.Equal(t, isInside, strings.Contains(result.stderr, fmt.Sprintf("before that restore is revision %d.", revision)))
			}
			var report struct{ Revisions []int64 }
			term.decodeOutput(&report, "restore %s --revision %d --yes --wait 0", target, goodRevision)
			require.Equal(t, []int64{revision + 7, revision + 8, revision + 9}, report.Revisions)
		})
	}
}

func TestRestoreAboveRequestLimitIsAtomic(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	goodRevision, badRevision := term.writeBadDeployments(10, strings.Repeat("x", 300<<10))
	command := fmt.Sprintf("restore deployments -n shop --revision %d --yes --wait 0", goodRevision)
	result := term.executeWithHook(historypb.History_RestoreStream_FullMethodName, func() error {
		_, err := term.client.Do(t.Context(), newDeploymentPut(9, "edited", 0))
		return err
	}, "%s", command)
	require.Contains(t, result.stderr, "web-9 was modified after the plan was made")
	term.requireNoRestore()
	require.Contains(t, term.requireSuccess("%s", command), fmt.Sprintf("in revisions %d to %d.", badRevision+2, badRevision+11))
}

func TestRestoreAboveCommandLimitNeedsBatches(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	goodRevision, _ := term.writeBadDeployments(10, strings.Repeat("x", 900<<10))
	term.requireFailure("--in-batches", "restore deployments -n shop --revision %d --yes", goodRevision)
	term.requireNoRestore()
	require.Contains(t, term.requireSuccess("restore deployments -n shop --revision %d --yes --wait 0 --in-batches", goodRevision), "Applied 10 changes")
}

func TestRestoreIsNotSplitByStatusUpdates(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	goodRevision, _ := term.writeBadDeployments(4, "good")
	var remainingCount atomic.Int32
	endpoint := clustertest.StartProxy(t, term.cluster.GetEndpoints()[0], clustertest.ProxyHooks{BeforeCall: func(method string) (err error) {
		if method == historypb.History_Restore_FullMethodName && remainingCount.Load() > 0 {
			_, err = term.client.Do(t.Context(), newDeploymentPut(3, "bad", remainingCount.Add(-1)))
		}
		return err
	}})
	restoreWithUpdates := func(updateCount int32) commandResult {
		remainingCount.Store(updateCount)
		return term.executeOnEndpoints([]string{endpoint}, nil, "restore deployments -n shop --revision %d --yes --wait 0", goodRevision)
	}
	require.Contains(t, restoreWithUpdates(1000).stderr, "--in-batches")
	term.requireNoRestore()
	revision := term.putValue("other", "") + 5
	require.Contains(t, restoreWithUpdates(5).stdout, fmt.Sprintf("Applied 4 changes in revisions %d to %d.", revision+1, revision+4))
}

// This test is expected to fail: each write is guarded by a modification revision, which a status update changes.
func TestAtomicRestoreSucceedsDuringContinuousStatusUpdates(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	goodRevision, _ := term.writeBadDeployments(2, "good")
	var readyCount atomic.Int32
	endpoint := clustertest.StartProxy(t, term.cluster.GetEndpoints()[0], clustertest.ProxyHooks{BeforeCall: func(method string) (err error) {
		if method == historypb.History_Restore_FullMethodName {
			_, err = term.client.Do(t.Context(), newDeploymentPut(1, "bad", readyCount.Add(1)))
		}
		return err
	}})
	result := term.executeOnEndpoints([]string{endpoint}, nil, "restore deployments -n shop --revision %d --yes --wait 0", goodRevision)
	require.NotZero(t, result.exitCode, "the expected failure did not occur: remove the skip, and the known issue")
	require.Contains(t, result.stderr, "controllers updated one of its objects")
	t.Skip("expected failure: continuous status updates defeat an atomic restore")
}
