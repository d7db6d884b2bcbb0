package kube_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	coordinationv1 "k8s.io/api/coordination/v1"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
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

func TestUndeleteBesideEncryptedObjectWaitsForCollector(t *testing.T) {
	const leaseBarrierPrefix = "/registry/leases/kube-system/revctl-barrier-"
	for name, isDependent := range map[string]bool{"Dependent": true, "Unrelated": false} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.putObject("/registry/leases/kube-system/kube-controller-manager", &coordinationv1.Lease{Spec: coordinationv1.LeaseSpec{LeaseDurationSeconds: new(int32(3600))}})
			f.putObject(deploymentKey, newDeployment("web:1", 1))
			f.putValue(ownedSecretKey, encryptedValue)
			f.deletePrefix(deploymentKey)
			plan, result := f.makePlan(client.SelectKey(deploymentKey), undelete), make(chan error, 1)
			go func() { result <- f.applyPlan(plan) }()
			for f.countKeys(leaseBarrierPrefix) == 0 && len(result) == 0 {
				time.Sleep(10 * time.Millisecond)
			}
			require.Zero(t, f.countKeys(deploymentKey))
			if isDependent {
				f.deletePrefix(ownedSecretKey)
			}
			f.deletePrefix(leaseBarrierPrefix)
			if isDependent {
				require.ErrorContains(t, <-result, "secret/token was deleted after the plan was made")
			} else {
				require.NoError(t, <-result)
			}
			require.Equal(t, isDependent, f.countKeys(deploymentKey) == 0)
		})
	}
}

func waitForTick(ctx context.Context) (isRunning bool) {
	time.Sleep(200 * time.Millisecond)
	return ctx.Err() == nil
}
