package kube_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	coordinationv1 "k8s.io/api/coordination/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/apply"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
)

const (
	keptKey             = "/registry/configmaps/shop/kept"
	bucketDefinitionKey = "/registry/apiextensions.k8s.io/customresourcedefinitions/buckets.example.com"
	bucketKey           = "/registry/example.com/buckets/shop/images"
	deletionMark        = `"deletionTimestamp": "2000-01-01T00:00:00Z",`
)

func (f *fixture) putBucketDefinition(mark, conversionStrategy string) {
	f.putValue(bucketDefinitionKey, fmt.Sprintf(`{"apiVersion": "apiextensions.k8s.io/v1beta1",
		"kind": "CustomResourceDefinition", "metadata": {%s "name": "buckets.example.com", "uid": "uid-buckets"},
		"spec": {"group": "example.com", "scope": "Namespaced", "names": {"kind": "Bucket", "plural": "buckets"},
			"versions": [{"name": "v1", "storage": true}, {"name": "v0"}], "conversion": {"strategy": %q}},
		"status": {"storedVersions": ["v0", "v1"]}}`, mark, conversionStrategy))
}

func (f *fixture) putBucket(mark string) {
	f.putValue(bucketKey, fmt.Sprintf(`{"apiVersion": "example.com/v1", "kind": "Bucket", "metadata": {%s
		"name": "images", "namespace": "shop", "uid": "uid-images", "finalizers": ["example.com/drop"]}}`, mark))
}

func (f *fixture) deleteStuckDefinition(conversionStrategy string) {
	f.putBucketDefinition("", conversionStrategy)
	f.putBucket("")
	f.putBucketDefinition(deletionMark, conversionStrategy)
	f.putBucket(deletionMark)
}

func (f *fixture) isTerminating(key string) bool {
	return decodeObject(f.t, key, f.getValue(key)).IsTerminating()
}

func TestCancellationNeedsSuspendedContainer(t *testing.T) {
	f := startFixture(t)
	f.putStuckContent()
	f.deleteStuckNamespace()
	require.ErrorContains(t, f.applyPlan(f.planCancellation()), "is not suspended")

	planned := f.suspendDeletions(namespaceKey, cancelDeletion)
	f.putTerminating(namespaceKey, newNamespace())
	require.ErrorContains(t, f.applyPlan(planned), "is not suspended")
	require.Zero(t, f.countKeys(passwordKey))
}

func TestLateDeletionLeavesContainerSuspendedUntilRepetition(t *testing.T) {
	for name, test := range map[string]struct {
		containerKey, lostKey string
		deleteObject          func(*fixture)
	}{
		"KeptObject":      {namespaceKey, keptKey, func(f *fixture) { f.deletePrefix(keptKey) }},
		"RecreatedObject": {namespaceKey, passwordKey, func(f *fixture) { f.deletePrefix(passwordKey) }},
		"MarkedResource":  {bucketDefinitionKey, bucketKey, func(f *fixture) { f.putBucket(deletionMark) }},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			if test.containerKey == namespaceKey {
				f.putObject(keptKey, &corev1.ConfigMap{ObjectMeta: kubetest.NewMetadata("kept")})
				f.putStuckContent()
				f.deleteStuckNamespace()
			} else {
				f.deleteStuckDefinition("None")
			}
			planned := f.suspendDeletions(test.containerKey, cancelDeletion)
			err := planned.Apply(t.Context(), func(apply.Progress) { test.deleteObject(f) })
			require.ErrorContains(t, err, "deleted after the plan was made")
			require.True(t, f.isTerminating(test.containerKey))

			require.NoError(t, f.applyPlan(f.makePlan(client.SelectKey(test.containerKey), cancelDeletion)))
			require.False(t, f.isTerminating(test.containerKey))
			require.False(t, f.isTerminating(test.lostKey))
		})
	}
}

func TestInterruptedWaitForNamespaceControllerLeavesResumableDeletion(t *testing.T) {
	f := startFixture(t)
	f.putStuckContent()
	f.deleteStuckNamespace()
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	// The stalled pass outlasts the command.
	kubetest.StartNamespaceController(t, f.client.Client, namespaceKey, func() {
		interrupt()
		<-t.Context().Done()
	})
	require.ErrorIs(t, f.planCancellation().SuspendDeletions(ctx), context.Canceled)
	suspended := readObject[*corev1.Namespace](f, namespaceKey)
	require.Nil(t, suspended.DeletionTimestamp)
	require.Empty(t, suspended.Finalizers)
	require.Equal(t, []corev1.FinalizerName{corev1.FinalizerKubernetes}, suspended.Spec.Finalizers)
	require.Equal(t, corev1.NamespaceTerminating, suspended.Status.Phase)
}

func TestDefinitionWithConversionWebhookNeedsRestartedAPIServers(t *testing.T) {
	f := startFixture(t)
	f.deleteStuckDefinition(kube.ConversionWebhook)
	keys, unchecked := client.SelectKey(bucketDefinitionKey), cancelDeletion
	unchecked.AllowUnchecked = true
	// The flag may have been given for another risk, so it counts only in a repetition.
	for _, request := range []kube.Request{unchecked, cancelDeletion} {
		require.ErrorContains(t, f.makePlan(keys, request).SuspendDeletions(t.Context()), "restart every API server")
	}
	require.NoError(t, f.makePlan(keys, unchecked).SuspendDeletions(t.Context()))
	require.Nil(t, decodeObject(t, bucketDefinitionKey, f.getValue(bucketDefinitionKey)).Metadata.GetDeletionTimestamp())
}

func TestDefinitionStaysSuspendedWhileAPIServerIsPaused(t *testing.T) {
	f := startFixture(t)
	f.putValue("/registry/leases/kube-system/apiserver-paused", "")
	f.deleteStuckDefinition("None")
	planned := f.suspendDeletions(bucketDefinitionKey, cancelDeletion)
	require.ErrorContains(t, f.applyPlan(planned), "has not renewed /registry/leases/kube-system/apiserver-paused")
	require.True(t, f.isTerminating(bucketDefinitionKey))
}

func TestCancellationWaitsForGarbageCollector(t *testing.T) {
	for _, finalizer := range []string{metav1.FinalizerDeleteDependents, metav1.FinalizerOrphanDependents} {
		t.Run(finalizer, func(t *testing.T) {
			f := startFixture(t)
			owner := newDeployment("web:1", 1)
			f.putObject(deploymentKey, owner)
			f.putObject(passwordKey, &corev1.Secret{ObjectMeta: newControlledMetadata("password")})
			owner.Finalizers = []string{finalizer}
			f.putTerminating(deploymentKey, owner)
			requireDecision(t, f.makePlan(client.SelectKey(deploymentKey), cancelDeletion), kube.ActionConflict,
				"has yet to process its dependent secret/password")
		})
	}
}

func TestBarrierOfAnotherLeaderIsNoProof(t *testing.T) {
	for name, transitionCount := range map[string]int32{"Same": 3, "Changed": 4} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			putLease := func(transitionCount int32) {
				f.putObject("/registry/leases/kube-system/kube-controller-manager",
					&coordinationv1.Lease{Spec: coordinationv1.LeaseSpec{LeaseTransitions: &transitionCount}})
			}
			putLease(3)
			f.putStuckContent()
			f.deleteStuckNamespace()
			putLease(transitionCount)
			kubetest.StartNamespaceController(t, f.client.Client, namespaceKey, func() {})
			if err := f.planCancellation().SuspendDeletions(t.Context()); name == "Same" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, "has changed its leader")
			}
		})
	}
}

func TestCancellationOfDefinitionWaitsForStalledRequest(t *testing.T) {
	const leaseKey = "/registry/leases/kube-system/apiserver-running"
	const message = "the expected failure did not occur: remove the skip, and the known issue"
	f := startFixture(t)
	f.putValue(leaseKey, "")
	f.putBucketDefinition("", "None")
	f.putBucket("")
	// The API server renews its Lease, while its request to delete the Bucket stalls until the command has ended.
	f.putBucketDefinition(deletionMark, "None")
	var renewals sync.WaitGroup
	t.Cleanup(renewals.Wait)
	renewals.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
			if _, err := f.client.Put(t.Context(), leaseKey, ""); t.Context().Err() == nil {
				assert.NoError(t, err)
			}
		}
	})
	keys := client.SelectKey(bucketDefinitionKey)
	require.NoError(t, f.makePlan(keys, cancelDeletion).SuspendDeletions(t.Context()), message)
	planned := f.makePlan(keys, cancelDeletion)
	require.False(t, planned.WaivesProof)
	require.NoError(t, planned.Apply(t.Context(), func(apply.Progress) {}), message)
	findings, err := planned.Verify(t.Context())
	require.NoError(t, err)
	require.Empty(t, findings, message)
	require.False(t, f.isTerminating(bucketDefinitionKey))

	f.putBucket(deletionMark)
	findings, err = planned.Verify(t.Context())
	require.NoError(t, err)
	require.Len(t, findings, 1)
	require.Equal(t, bucketKey, findings[0].Step.Key)
	require.True(t, findings[0].IsDeleted)
	t.Skip("expected failure: a renewed Lease ends the cancellation, although a stalled request can still mark an object")
}
