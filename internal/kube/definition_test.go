package kube_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube/apply"
	"github.com/voskar-cloud/revstore/internal/kube/kinds"
)

func TestDependentsOfCustomResourceWaitUntilItsDefinitionIsServed(t *testing.T) {
	const (
		definitionKey = "/registry/apiextensions.k8s.io/customresourcedefinitions/vaults.example.com"
		ownerKey      = "/registry/example.com/vaults/shop/main"
		definition    = `{"apiVersion":"apiextensions.k8s.io/v1beta1","kind":"CustomResourceDefinition",
"metadata":{"name":"vaults.example.com","uid":"uid-vaults"},
"spec":{"group":"example.com","scope":"Namespaced","names":{"kind":"Vault","plural":"vaults"},
"versions":[{"name":"v1","storage":true}]},"status":{"storedVersions":["v1"],
"acceptedNames":{"kind":"Vault","plural":"vaults"}}}`
	)
	for _, hasAPIServer := range []bool{false, true} {
		t.Run(fmt.Sprint("hasAPIServer=", hasAPIServer), func(t *testing.T) {
			f := startFixture(t)
			f.putValue(definitionKey, definition)
			f.putValue(ownerKey,
				`{"apiVersion":"example.com/v1","kind":"Vault","metadata":{"name":"main","namespace":"shop","uid":"uid-main"}}`)
			owner := metav1.OwnerReference{APIVersion: "example.com/v1", Kind: "Vault", Name: "main", UID: "uid-main"}
			f.putObject(laterSecretKey, &corev1.Secret{ObjectMeta: newDependentMetadata("later", owner)})
			for _, key := range []string{definitionKey, ownerKey, laterSecretKey} {
				f.deletePrefix(key)
			}
			if hasAPIServer {
				f.putValue("/registry/leases/kube-system/apiserver-1", "")
			}
			var writtenCounts []int
			planned := f.makePlan(client.SelectKey(definitionKey), undelete)
			require.NoError(t, planned.Apply(t.Context(), func(progress apply.Progress) {
				writtenCounts = append(writtenCounts, progress.WrittenCount)
				if len(writtenCounts) == 1 &&
					hasAPIServer {
					time.AfterFunc(kinds.InformerDelay+time.Second, func() {
						_, err := f.client.Put(t.Context(), definitionKey, definition)
						assert.NoError(t, err)
					})
				} else {
					require.Equal(t, hasAPIServer, f.getValue(definitionKey) == definition)
				}
			}))
			require.Equal(t, []int{1, 3}, writtenCounts)
			require.Contains(t, f.getValue(definitionKey), `"acceptedNames":{`)
			f.requireOwner(laterSecretKey, ownerKey)
		})
	}
}
