package kube_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/apply"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

// requireRawConflict checks a plan that copies undecodable values, and a restore of bytes. An empty expectedDetail
// requires that both write the key.
func (f *fixture) requireRawConflict(key string, request kube.Request, expectedDetail string) {
	f.t.Helper()
	request.Selection.Keys, request.CopyUndecodable = client.SelectKey(key), true
	conflicts, err := apply.ListRawConflicts(clustertest.NewContext(f.t), f.store, request)
	require.NoError(f.t, err)
	plan := f.makePlan(request.Selection.Keys, request)
	if expectedDetail == "" {
		require.True(f.t, plan.Steps[0].Action.IsWrite(), plan.Steps[0].Details)
		require.Empty(f.t, conflicts)
		return
	}
	requireDecision(f.t, plan, kube.ActionConflict, expectedDetail)
	requireDecision(f.t, &apply.Plan{Steps: conflicts}, kube.ActionConflict, expectedDetail)
}

func TestValueNeedsLiveValueWithSameProvider(t *testing.T) {
	f := startFixture(t)
	const key = "/registry/secrets/shop/db"
	f.putValue("/registry/secrets/other/a", "k8s:enc:aescbc:v1:second:1")
	f.putValue("/registry/secrets/other/b", "k8s:enc:kms:v2:vault:\x0a\x01a\x12\x03new")
	f.putValue("/registry/configmaps/other/a", "k8s:enc:aescbc:v1:first:1")
	for value, expectedDetail := range map[string]string{
		"k8s:enc:aescbc:v1:second:2":                "",
		"k8s:enc:kms:v2:vault:\x0a\x01b\x12\x03new": "",
		"k8s:enc:kms:v2:vault:\x0a\x01a\x12\x03old": `"kms:v2:vault:old"`,
		"k8s:enc:aescbc:v1:first:1":                 `"aescbc:v1:first"`,
		"k8s:enc:aesgcm:v1:second:1":                `"aesgcm:v1:second"`,
		"k8s:enc:":                                  `""`,
		kubetest.Encode(&corev1.Secret{ObjectMeta: kubetest.NewMetadata("db")}): `"identity"`,
	} {
		f.putValue(key, value)
		f.deletePrefix(key)
		f.requireRawConflict(key, kube.Request{Undelete: true, ReviveCredentials: true}, expectedDetail)
		f.requireRawConflict(key, kube.Request{Undelete: true, ReviveCredentials: true, AllowUnreadable: true}, "")
	}
}

func TestEncryptedValueIsRefusedIfRuleCannotBeChecked(t *testing.T) {
	f := startFixture(t)
	const provider = "k8s:enc:aescbc:v1:first:"
	for _, test := range []struct {
		path string
		// laterValues follow the first version. An empty one is a deletion.
		laterValues    []string
		isUndelete     bool
		expectedDetail string
	}{
		{"configmaps", []string{""}, true, ""},
		{"secrets", []string{""}, true, "tokens"},
		{"secrets", []string{"2"}, false, ""},
		{"configmaps", []string{"2", ""}, false, ""},
		{"secrets", []string{"2", ""}, true, "may be terminating"},
		{"secrets", []string{"", "2"}, false, "UIDs cannot be compared"},
		{"deployments", []string{""}, true, ""},
		{"deployments", []string{"2"}, false, "generation"},
		{"deployments", []string{"2", ""}, false, "generation"},
		{"services/specs", []string{""}, true, "another service"},
		{"serviceaccounts", []string{""}, true, "tokens"},
		{"statefulsets", []string{""}, true, "rules for a statefulset"},
	} {
		key := "/registry/" + test.path + "/shop/db"
		f.putValue("/registry/"+test.path+"/other/db", provider)
		f.deletePrefix(key)
		request := kube.Request{Revision: f.putValue(key, provider+"1"), Undelete: test.isUndelete}
		for _, value := range test.laterValues {
			if value == "" {
				f.deletePrefix(key)
			} else {
				f.putValue(key, provider+value)
			}
		}
		f.requireRawConflict(key, request, test.expectedDetail)
		request.AllowUnchecked = true
		f.requireRawConflict(key, request, "")
	}
}

func TestUndeleteOfNamespaceWithoutKeysUpdatesOwnerOfEncryptedObject(t *testing.T) {
	const provider = "k8s:enc:aescbc:v1:first:"
	const message = "the expected failure did not occur: remove the skip, and the known issue"
	f := startFixture(t)
	f.putValue("/registry/secrets/other/db", provider)
	f.putObject(deploymentKey, newDeployment("web:1", 1))
	// The provider prefix makes the value undecodable for the planner, but not for this test.
	secret := &corev1.Secret{ObjectMeta: newDependentMetadata("password", deploymentOwner)}
	f.putValue(passwordKey, provider+kubetest.Encode(secret))
	f.putTerminating(namespaceKey, newNamespace())
	for _, key := range []string{deploymentKey, passwordKey, namespaceKey} {
		f.deletePrefix(key)
	}
	keys, request := client.SelectKey(namespaceKey), kube.Request{Undelete: true, CopyUndecodable: true}
	require.Contains(t, listDecisions(f.makePlan(keys, request)), "conflict secret/password")

	request.AllowUnchecked = true
	planned := f.makePlan(keys, request)
	require.Contains(t, listDecisions(planned), "create secret/password", message)
	require.NoError(t, f.applyPlan(planned))
	owners := decodeObject(t, passwordKey, f.getValue(passwordKey)[len(provider):]).Metadata.GetOwnerReferences()
	require.Equal(t, secret.OwnerReferences, owners, message)
	require.NotEqual(t, owners[0].UID, decodeObject(t, deploymentKey, f.getValue(deploymentKey)).Metadata.GetUID(), message)
	t.Skip("expected failure: the copy of an encrypted object keeps the old UID of its recreated owner, so the garbage collector deletes it")
}
