package kube_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	appsv1 "k8s.io/api/apps/v1"
	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
	rbacv1 "k8s.io/api/rbac/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// newHolderMetadata returns the metadata of an object that has been created anew under name.
func newHolderMetadata(name string, owners ...metav1.OwnerReference) metav1.ObjectMeta {
	metadata := newDependentMetadata(name, owners...)
	metadata.UID, metadata.CreationTimestamp = "holder-"+metadata.UID, metav1.Unix(1000, 0)
	return metadata
}

// replaceObject writes old, deletes it, and writes holder. It returns the request that overwrites holder with old.
func (f *fixture) replaceObject(key string, old, holder runtime.Object) kube.Request {
	request := kube.Request{Revision: f.putObject(key, old), OverwriteRecreated: true}
	f.deletePrefix(key)
	f.putObject(key, holder)
	return request
}

func TestOverwriteCoversChildrenAndKeepsIdentities(t *testing.T) {
	runWithEachEncoding(t, func(t *testing.T, f *fixture) {
		const absentKey, revokedKey = "/registry/configmaps/shop/absent", "/registry/secrets/shop/revoked"
		f.putObject(laterSecretKey, &corev1.Secret{
			ObjectMeta: newDependentMetadata("later", deploymentOwner),
			Data:       map[string][]byte{"password": []byte("old")},
		})
		f.putObject(absentKey, &corev1.ConfigMap{ObjectMeta: newDependentMetadata("absent", deploymentOwner)})
		f.putObject(revokedKey, &corev1.Secret{ObjectMeta: newDependentMetadata("revoked", deploymentOwner)})
		old := newDeployment("web:1", 7)
		old.Spec.Paused = true
		f.putObject(replicaSetKey, &appsv1.ReplicaSet{ObjectMeta: newDependentMetadata("web-1", deploymentOwner)})
		request := kube.Request{Revision: f.putObject(deploymentKey, old), OverwriteRecreated: true}
		for _, key := range []string{revokedKey, deploymentKey, laterSecretKey, absentKey, replicaSetKey} {
			f.deletePrefix(key)
		}
		holder, holderOwner := newDeployment("web:2", 1), deploymentOwner
		holder.ObjectMeta, holder.Status.Replicas = newHolderMetadata("web"), 3
		holder.Generation, holderOwner.UID = 1, holder.UID
		f.putObject(deploymentKey, holder)
		f.putObject(laterSecretKey, &corev1.Secret{
			ObjectMeta: newHolderMetadata("later", holderOwner), Data: map[string][]byte{"password": []byte("new")},
		})
		keys := client.SelectKey(deploymentKey)
		requireDecision(t, f.makePlan(keys, kube.Request{Revision: request.Revision}), kube.ActionConflict,
			"--overwrite-recreated")

		planned := f.makePlan(keys, request)
		require.Equal(t, []string{
			"create configmap/absent", "update secret/later", "update deployment/web", "skip replicaset/web-1",
		}, listDecisions(planned))
		require.NoError(t, f.applyPlan(planned))
		deployment, secret := readObject[*appsv1.Deployment](f, deploymentKey), readObject[*corev1.Secret](f,
			laterSecretKey)
		require.Equal(t, old.Spec, deployment.Spec)
		holder.Generation++
		require.Equal(t, holder.ObjectMeta, deployment.ObjectMeta)
		require.Equal(t, holder.Status, deployment.Status)
		require.Equal(t, newHolderMetadata("later", holderOwner), secret.ObjectMeta)
		require.Equal(t, "old", string(secret.Data["password"]))
		f.requireOwner(absentKey, deploymentKey)
		findings, err := planned.Verify(t.Context())
		require.NoError(t, err)
		require.Empty(t, findings)
		require.Empty(t, f.makePlan(keys, request).ListSteps(kube.Action.IsWrite))
	})
}

func TestOverwriteRefusesWhatCannotChangeInPlace(t *testing.T) {
	f := startFixture(t)
	old, holder := kubetest.NewMetadata("x"), newHolderMetadata("x")
	for _, test := range []struct {
		path, expectedDetail string
		old, holder          runtime.Object
	}{
		{"secrets", "its type differs", &corev1.Secret{ObjectMeta: old, Type: corev1.SecretTypeTLS}, &corev1.Secret{ObjectMeta: holder}},
		{
			"configmaps", "immutable", &corev1.ConfigMap{ObjectMeta: old, Data: map[string]string{"a": ""}},
			&corev1.ConfigMap{ObjectMeta: holder, Immutable: new(true)},
		},
		{
			"deployments", "its spec.selector differs", &appsv1.Deployment{ObjectMeta: old},
			&appsv1.Deployment{ObjectMeta: holder, Spec: appsv1.DeploymentSpec{Selector: metav1.SetAsLabelSelector(map[string]string{"a": "b"})}},
		},
		{
			"rolebindings", "its roleRef differs", &rbacv1.RoleBinding{ObjectMeta: old},
			&rbacv1.RoleBinding{ObjectMeta: holder, RoleRef: rbacv1.RoleRef{Name: "admin"}},
		},
		{
			"services/specs", "its spec.clusterIP differs", &corev1.Service{ObjectMeta: old, Spec: corev1.ServiceSpec{ClusterIP: "None"}},
			&corev1.Service{ObjectMeta: holder, Spec: corev1.ServiceSpec{ClusterIP: "10.96.0.9"}},
		},
		{
			"services/specs", "selector would remain", &corev1.Service{ObjectMeta: old},
			&corev1.Service{ObjectMeta: holder, Spec: corev1.ServiceSpec{Selector: map[string]string{"a": "b"}}},
		},
		{
			"persistentvolumeclaims", "the old volume",
			&corev1.PersistentVolumeClaim{ObjectMeta: old, Spec: corev1.PersistentVolumeClaimSpec{VolumeName: "disk"}},
			&corev1.PersistentVolumeClaim{ObjectMeta: holder},
		},
		{"jobs", "cannot be overwritten", &batchv1.Job{ObjectMeta: old, Spec: batchv1.JobSpec{Completions: new(int32(2))}}, &batchv1.Job{ObjectMeta: holder}},
	} {
		key := "/registry/" + test.path + "/shop/x"
		f.deletePrefix(key)
		requireDecision(t, f.makePlan(client.SelectKey(key), f.replaceObject(key, test.old, test.holder)),
			kube.ActionConflict, test.expectedDetail)
	}
}

func TestOverwriteOfCustomResourceRespectsTransitionRules(t *testing.T) {
	f := startFixture(t)
	const key, prefix = "/registry/example.com/vaults/shop/main", `{"apiVersion":"example.com/v1","kind":"Vault","metadata":{"name":"main","namespace":"shop",`
	request := kube.Request{
		Revision:           f.putValue(key, prefix+`"uid":"old"},"spec":{"size":1}}`),
		OverwriteRecreated: true,
	}
	f.deletePrefix(key)
	f.putValue(key, prefix+`"uid":"holder"},"spec":{"size":2}}`)
	for rule, expectedAction := range map[string]kube.Action{"self > 0": kube.ActionUpdate, "self == oldSelf": kube.ActionConflict} {
		f.putValue(
			"/registry/apiextensions.k8s.io/customresourcedefinitions/vaults.example.com",
			`{"apiVersion":"apiextensions.k8s.io/v1beta1","kind":"CustomResourceDefinition","metadata":{"name":"vaults.example.com"},
"spec":{"versions":[{"name":"v1","storage":true}],"validation":{"rule":"`+rule+`"}},"status":{"storedVersions":["v1"]}}`,
		)
		requireDecision(t, f.makePlan(client.SelectKey(key), request), expectedAction, "")
	}
	request.AllowUnchecked = true
	f.restoreKey(key, request)
	require.JSONEq(t, prefix+`"uid":"holder"},"spec":{"size":1}}`, f.getValue(key))
}

func TestOverwriteStopsIfHolderIsReplacedAfterPlan(t *testing.T) {
	f := startFixture(t)
	holder := &corev1.Secret{ObjectMeta: newHolderMetadata("later"), Data: map[string][]byte{"password": {1}}}
	request := f.replaceObject(laterSecretKey, &corev1.Secret{ObjectMeta: kubetest.NewMetadata("later")}, holder)
	planned := f.makePlan(client.SelectKey(laterSecretKey), request)
	f.deletePrefix(laterSecretKey)
	require.ErrorIs(t, f.applyPlan(planned), client.ErrConflict)
	holder.UID = "third"
	f.putObject(laterSecretKey, holder)
	require.ErrorIs(t, f.applyPlan(planned), client.ErrConflict)
}

func TestOverwriteByDataChangedInCascadeIsChoice(t *testing.T) {
	f := startFixture(t)
	secret := &corev1.Secret{ObjectMeta: newDependentMetadata("later", deploymentOwner)}
	f.putObject(laterSecretKey, secret)
	request := kube.Request{Revision: f.putObject(deploymentKey, newDeployment("web:1", 1)), OverwriteRecreated: true}
	f.deletePrefix(deploymentKey)
	secret.Data = map[string][]byte{"password": []byte("changed")}
	f.replaceObject(laterSecretKey, secret,
		&corev1.Secret{ObjectMeta: newHolderMetadata("later"), Data: map[string][]byte{"password": {1}}})
	keys := client.SelectKey(deploymentKey)
	choice := requireChoice(t, f.makePlan(keys, request), laterSecretKey, plan.ChoiceChangedData)
	request.Includes = map[string]int64{laterSecretKey: choice.Revisions[1]}
	require.NoError(t, f.applyPlan(f.makePlan(keys, request)))
	require.Equal(t, secret.Data, readObject[*corev1.Secret](f, laterSecretKey).Data)
}

func TestJobThatWasRecreatedThroughAPIIsUnchanged(t *testing.T) {
	const key = "/registry/jobs/shop/report"
	f := startFixture(t)
	job := &batchv1.Job{ObjectMeta: kubetest.NewMetadata("report")}
	job.Spec.Template.Labels = map[string]string{"job-name": "report", "controller-uid": "uid-report"}
	request := kube.Request{Revision: f.putObject(key, job), ThroughAPI: true}
	f.deletePrefix(key)
	job.UID, job.Spec.Template.Labels["controller-uid"] = "other", "other"
	job.Labels = job.Spec.Template.Labels
	f.putObject(key, job)
	requireDecision(t, f.makePlan(client.SelectKey(key), request), kube.ActionUnchanged, "")
	job.Spec.Parallelism = new(int32(2))
	f.putObject(key, job)
	requireDecision(t, f.makePlan(client.SelectKey(key), request), kube.ActionConflict, "another object")
}
