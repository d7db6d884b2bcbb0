package kube_test

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube/apply"
)

func TestOwnershipTreeAboveRestoreLimitIsWrittenInBatches(t *testing.T) {
	f := startFixture(t)
	f.putObject(deploymentKey, newDeployment("web:1", 1))
	var keys []string
	for index := range 10 {
		name, content := fmt.Sprint("panel-", index), make([]byte, 900_000)
		_, _ = rand.Read(content)
		keys = append(keys, "/registry/configmaps/shop/"+name)
		f.putObject(keys[index], &corev1.ConfigMap{
			ObjectMeta: newDependentMetadata(name, deploymentOwner), BinaryData: map[string][]byte{"panel": content},
		})
	}
	f.deletePrefix(deploymentKey)
	f.deletePrefix("/registry/configmaps/")
	planned := f.makePlan(client.SelectKey(deploymentKey), undelete)
	require.ErrorIs(t, f.applyPlan(planned), apply.ErrNeedsBatches)

	require.NoError(t, planned.ApplyInBatches(t.Context(), func(progress apply.Progress) {
		if progress.WrittenCount == 1 {
			// The garbage collector would delete an object that refers to the absent Deployment.
			require.Empty(t, readObject[*corev1.ConfigMap](f, keys[0]).OwnerReferences)
		}
	}))
	for _, key := range keys {
		f.requireOwner(key, deploymentKey)
	}
	findings, err := planned.Verify(t.Context())
	require.NoError(t, err)
	require.Empty(t, findings)
}
