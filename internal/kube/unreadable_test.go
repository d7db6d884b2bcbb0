package kube_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	appsv1 "k8s.io/api/apps/v1"
	coordinationv1 "k8s.io/api/coordination/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
)

const encryptedValue = "k8s:enc:aescbc:v1:first:1"

func TestUndeleteRefusesOwnerOfEncryptedObjectWhileDependentsAwaitCollection(t *testing.T) {
	f := startFixture(t)
	keys := client.SelectKey(deploymentKey)
	f.putValue("/registry/secrets/shop/older", encryptedValue)
	f.putReplicaSet()
	requireDecision(t, f.planUndelete(deploymentKey, newDeployment("web:1", 1)), kube.ActionCreate, "")

	f.putValue(ownedSecretKey, encryptedValue)
	requireDecision(t, f.makePlan(keys, undelete), kube.ActionConflict, "the owners of secret/token cannot be read")
	requireDecision(t, f.makePlan(keys, kube.Request{Undelete: true, AllowUnchecked: true}), kube.ActionCreate, "")
	f.deletePrefix(replicaSetKey)
	requireDecision(t, f.makePlan(keys, undelete), kube.ActionCreate, "")
}

func TestUndeleteRefusesCustomResourceBesideLaterEncryptedObject(t *testing.T) {
	f := startFixture(t)
	f.putWidgetDefinition(bothVersions, `"v1","v2"`)
	f.putValue(widgetKey, `{"apiVersion":"example.com/v1","kind":"Widget","metadata":{"name":"web","uid":"1"}}`)
	f.putValue(ownedSecretKey, encryptedValue)
	f.deletePrefix(widgetKey)
	requireDecision(t, f.makePlan(client.SelectKey(widgetKey), undelete), kube.ActionConflict, "the owners of secret/token cannot be read")
}

func TestUndeleteObservesOnlyEncryptedObjectsThatPrecedeTheDeletion(t *testing.T) {
	const secretCount = 300
	for expected, isOwnerDeletedFirst := range map[kube.Action]bool{kube.ActionCreate: true, kube.ActionConflict: false} {
		t.Run(string(expected), func(t *testing.T) {
			f := startFixture(t)
			f.putObject(deploymentKey, newDeployment("web:1", 1))
			f.putValue(ownedSecretKey, encryptedValue)
			if isOwnerDeletedFirst {
				f.deletePrefix(deploymentKey)
			}
			getKey := func(index int) string { return fmt.Sprintf("/registry/secrets/shop/temporary-%03d", index) }
			for index := range secretCount {
				f.putValue(getKey(index), encryptedValue)
			}
			f.deletePrefix(deploymentKey)
			ctx := t.Context()
			go func() {
				for index := 0; index < secretCount && waitForTick(ctx); index++ {
					_, _ = f.client.Delete(ctx, getKey(index)) // A failure changes the decision of the second case.
				}
			}()
			require.Contains(t, listDecisions(f.makePlan(client.SelectKey(deploymentKey), undelete)), fmt.Sprint(expected, " deployment/web"))
		})
	}
}

func TestUndeleteRefusesOwnerBesideLaterEncryptedClaim(t *testing.T) {
	f := startFixture(t)
	const key = "/registry/statefulsets/shop/db"
	f.putObject(key, &appsv1.StatefulSet{ObjectMeta: kubetest.NewMetadata("db")})
	f.putValue("/registry/persistentvolumeclaims/shop/data", encryptedValue)
	f.putValue(ownedSecretKey, encryptedValue)
	f.deletePrefix(key)
	requireDecision(t, f.makePlan(client.SelectKey(key), undelete), kube.ActionConflict, "the owners of persistentvolumeclaim/data cannot be read")
}

func (f *fixture) undeleteBesideEncryptedSecret(processSecret func()) error {
	f.putObject(deploymentKey, newDeployment("web:1", 1))
	f.putValue(ownedSecretKey, encryptedValue)
	f.deletePrefix(deploymentKey)
	return f.undeleteWithCollector(deploymentKey, processSecret)
}

// undeleteWithCollector acts as a garbage collector that calls processSecret between the two barriers.
func (f *fixture) undeleteWithCollector(ownerKey string, processSecret func()) error {
	const leaseBarrierPrefix = "/registry/leases/kube-system/revctl-barrier-"
	f.putObject("/registry/leases/kube-system/kube-controller-manager", &coordinationv1.Lease{Spec: coordinationv1.LeaseSpec{LeaseDurationSeconds: new(int32(3600))}})
	plan, result := f.makePlan(client.SelectKey(ownerKey), undelete), make(chan error, 1)
	go func() { result <- f.applyPlan(plan) }()
	for _, processBacklog := range []func(){func() {}, processSecret} {
		for f.countKeys(leaseBarrierPrefix) == 0 && len(result) == 0 {
			time.Sleep(10 * time.Millisecond)
		}
		require.Zero(f.t, f.countKeys(ownerKey))
		processBacklog()
		f.deletePrefix(leaseBarrierPrefix)
	}
	return <-result
}

func TestUndeleteBesideEncryptedObjectWaitsForCollector(t *testing.T) {
	const expected = "secret/token was deleted or updated after the plan was made"
	t.Run("Unrelated", func(t *testing.T) {
		f := startFixture(t)
		require.NoError(t, f.undeleteBesideEncryptedSecret(func() {}))
		require.EqualValues(t, 1, f.countKeys(deploymentKey))
	})
	t.Run("Deleted", func(t *testing.T) {
		f := startFixture(t)
		require.ErrorContains(t, f.undeleteBesideEncryptedSecret(func() { f.deletePrefix(ownedSecretKey) }), expected)
		require.Zero(t, f.countKeys(deploymentKey))
	})
	t.Run("Terminating", func(t *testing.T) {
		f := startFixture(t)
		require.ErrorContains(t, f.undeleteBesideEncryptedSecret(func() { f.putValue(ownedSecretKey, encryptedValue) }), expected)
		require.Zero(t, f.countKeys(deploymentKey))
	})
}

func TestUndeleteOfCustomResourceObservesEncryptedObjectCreatedAfterDeletion(t *testing.T) {
	f := startFixture(t)
	const dependentKey = "/registry/configmaps/shop/settings"
	owner := metav1.OwnerReference{APIVersion: "example.com/v1", Kind: "Widget", Name: "web", UID: "1"}
	f.putWidgetDefinition(bothVersions, `"v1","v2"`)
	f.putValue(widgetKey, `{"apiVersion":"example.com/v1","kind":"Widget","metadata":{"name":"web","namespace":"shop","uid":"1"}}`)
	f.putObject(dependentKey, &corev1.ConfigMap{ObjectMeta: newDependentMetadata("settings", owner)})
	f.deletePrefix(widgetKey)
	f.deletePrefix(dependentKey)
	f.putValue(ownedSecretKey, encryptedValue)
	require.ErrorContains(t, f.undeleteWithCollector(widgetKey, func() { f.deletePrefix(ownedSecretKey) }), "secret/token was deleted or updated")
	require.Zero(t, f.countKeys(widgetKey))
}

func TestUndeleteOfDeploymentObservesEncryptedObjectCreatedAfterDeletion(t *testing.T) {
	t.Skip("expected failure: an encrypted dependent that is created after the deletion of a built-in owner cannot be told from a short-lived Secret")
	f := startFixture(t)
	f.putObject(deploymentKey, newDeployment("web:1", 1))
	f.deletePrefix(deploymentKey)
	f.putValue(ownedSecretKey, encryptedValue)
	require.ErrorIs(t, f.undeleteWithCollector(deploymentKey, func() { f.deletePrefix(ownedSecretKey) }), client.ErrConflict)
}

// The collector passes the barriers while the Secret waits for a retry.
func TestUndeleteRefusesOwnerWhoseEncryptedDependentIsCollectedAfterBarriers(t *testing.T) {
	require.NoError(t, startFixture(t).undeleteBesideEncryptedSecret(func() {}), "the expected failure did not occur: remove the skip, and the known issue")
	t.Skip("expected failure: an encrypted dependent that the collector postpones cannot be told from an unrelated object")
}

func waitForTick(ctx context.Context) (isRunning bool) {
	time.Sleep(200 * time.Millisecond)
	return ctx.Err() == nil
}
