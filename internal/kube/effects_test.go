package kube_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	admissionv1 "k8s.io/api/admissionregistration/v1"
	batchv1 "k8s.io/api/batch/v1"
	certificatesv1 "k8s.io/api/certificates/v1"
	corev1 "k8s.io/api/core/v1"
	policyv1 "k8s.io/api/policy/v1"
	rbacv1 "k8s.io/api/rbac/v1"
	resourcev1 "k8s.io/api/resource/v1"
	storagev1 "k8s.io/api/storage/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/types"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
)

func TestServiceAccountGetsNewUIDWithEachRecreation(t *testing.T) {
	runWithEachEncoding(t, func(t *testing.T, f *fixture) {
		const key = "/registry/serviceaccounts/shop/robot"
		account := &corev1.ServiceAccount{ObjectMeta: kubetest.NewMetadata("robot")}
		account.UID = "0b0e8f9c-5a1d-4c57-9d0e-3f6a7b8c9d0e"
		request, uids := kube.Request{Revision: f.putObject(key, account)}, []types.UID{account.UID}
		for range 2 {
			f.deletePrefix(key)
			f.restoreKey(key, request)
			account = readObject[*corev1.ServiceAccount](f, key)
			require.NotContains(t, uids, account.UID)
			require.Len(t, account.UID, len(uids[0]))
			uids = append(uids, account.UID)
			requireDecision(t, f.makePlan(client.SelectKey(key), request), kube.ActionUnchanged, "")
		}
		account.AutomountServiceAccountToken = new(false)
		f.putObject(key, account)
		f.restoreKey(key, request)
		require.Equal(t, account.UID, readObject[*corev1.ServiceAccount](f, key).UID)

		f.deletePrefix(key)
		request.ReviveCredentials = true
		f.restoreKey(key, request)
		require.Equal(t, uids[0], readObject[*corev1.ServiceAccount](f, key).UID)
	})
}

func TestRecreatedPodIsPendingAndOwnsItsClaim(t *testing.T) {
	runWithEachEncoding(t, func(t *testing.T, f *fixture) {
		f.putObject(podKey, &corev1.Pod{
			ObjectMeta: kubetest.NewMetadata("db-0"),
			Spec:       corev1.PodSpec{NodeName: "node1", Hostname: "db", EphemeralContainers: []corev1.EphemeralContainer{{}}},
			Status:     corev1.PodStatus{Phase: corev1.PodRunning, PodIP: "10.1.0.2", QOSClass: corev1.PodQOSBestEffort},
		})
		f.putClaim(metav1.OwnerReference{APIVersion: "v1", Kind: "Pod", Name: "db-0", UID: "uid-db-0"})
		f.deletePrefix(podKey)
		f.deletePrefix(ownedClaimKey)
		f.restoreKey(podKey, undelete)
		pod := readObject[*corev1.Pod](f, podKey)
		require.Equal(t, corev1.PodSpec{Hostname: "db"}, pod.Spec)
		require.Equal(t, corev1.PodStatus{Phase: corev1.PodPending, QOSClass: corev1.PodQOSBestEffort}, pod.Status)
		require.NotEqual(t, types.UID("uid-db-0"), pod.UID)
		require.Equal(t, pod.UID, readObject[*corev1.PersistentVolumeClaim](f, ownedClaimKey).OwnerReferences[0].UID)
	})
}

func TestRecreationRepeatsWorkOnlyOnRequest(t *testing.T) {
	f := startFixture(t)
	metadata := kubetest.NewMetadata("backup")
	for key, versions := range map[string][2]runtime.Object{
		"/registry/jobs/shop/backup": {&batchv1.Job{ObjectMeta: metadata}, &batchv1.Job{ObjectMeta: metadata, Status: batchv1.JobStatus{Succeeded: 1}}},
		"/registry/cronjobs/shop/backup": {
			&batchv1.CronJob{ObjectMeta: metadata},
			&batchv1.CronJob{ObjectMeta: metadata, Status: batchv1.CronJobStatus{LastScheduleTime: new(metav1.NewTime(time.Unix(60, 0)))}},
		},
		"/registry/pods/shop/backup": {
			&corev1.Pod{ObjectMeta: metadata, Status: corev1.PodStatus{Phase: corev1.PodPending}},
			&corev1.Pod{ObjectMeta: metadata, Status: corev1.PodStatus{Phase: corev1.PodSucceeded}},
		},
	} {
		revision := f.putObject(key, versions[0])
		f.putObject(key, versions[1])
		for _, index := range []int{1, 0} {
			f.deletePrefix(key)
			f.restoreKey(key, kube.Request{Revision: revision, RepeatWork: index == 0, ReviveCredentials: true})
			restored := readObject[runtime.Object](f, key)
			if job, isJob := restored.(*batchv1.Job); isJob {
				job.UID = metadata.UID // An owner of Pods gets a new one.
			}
			require.Equal(t, kubetest.Encode(versions[index]), kubetest.Encode(restored), key)
		}
	}
}

func TestRecreatedBudgetHasUnobservedGeneration(t *testing.T) {
	f := startFixture(t)
	const key = "/registry/poddisruptionbudgets/shop/web"
	budget := &policyv1.PodDisruptionBudget{ObjectMeta: kubetest.NewMetadata("web")}
	budget.Generation, budget.Status.ObservedGeneration = 1, 1
	require.NoError(t, f.applyPlan(f.planUndelete(key, budget)))
	budget = readObject[*policyv1.PodDisruptionBudget](f, key)
	require.Greater(t, budget.Generation, budget.Status.ObservedGeneration)
}

func TestUndeleteNamesOrRefusesSideEffect(t *testing.T) {
	f := startFixture(t)
	newWebhooks := func(policy admissionv1.FailurePolicyType) runtime.Object {
		return &admissionv1.ValidatingWebhookConfiguration{Webhooks: []admissionv1.ValidatingWebhook{{
			FailurePolicy: &policy, ClientConfig: admissionv1.WebhookClientConfig{Service: &admissionv1.ServiceReference{Namespace: "shop", Name: "policy"}},
		}}}
	}
	for key, test := range map[string]struct {
		object         runtime.Object
		expectedAction kube.Action
		expectedDetail string
	}{
		"secrets/shop/robot": {
			&corev1.Secret{ObjectMeta: kubetest.NewMetadata("robot"), Type: corev1.SecretTypeServiceAccountToken}, kube.ActionConflict, "--revive-credentials",
		},
		"secrets/kube-system/bootstrap-token-abcdef": {
			&corev1.Secret{ObjectMeta: metav1.ObjectMeta{Namespace: "kube-system"}}, kube.ActionConflict, "--revive-credentials",
		},
		"clusterrolebindings/admin": {
			&rbacv1.ClusterRoleBinding{RoleRef: rbacv1.RoleRef{Kind: "ClusterRole", Name: "admin"}, Subjects: []rbacv1.Subject{{Kind: "Group", Name: "staff"}}},
			kube.ActionCreate, "grants ClusterRole admin to Group staff",
		},
		"devicetaintrules/repair": {
			&resourcev1.DeviceTaintRule{Spec: resourcev1.DeviceTaintRuleSpec{Taint: resourcev1.DeviceTaint{Effect: "NoExecute"}}}, kube.ActionConflict, "would evict",
		},
		"certificatesigningrequests/user":          {&certificatesv1.CertificateSigningRequest{}, kube.ActionConflict, "one-time request"},
		"volumeattachments/disk":                   {&storagev1.VolumeAttachment{}, kube.ActionConflict, "rebuilt"},
		"resourceslices/pool":                      {&resourcev1.ResourceSlice{}, kube.ActionConflict, "published by its driver"},
		"validatingwebhookconfigurations/required": {newWebhooks(admissionv1.Fail), kube.ActionConflict, "without service/policy"},
		"validatingwebhookconfigurations/optional": {newWebhooks(admissionv1.Ignore), kube.ActionCreate, "new UID"},
	} {
		requireDecision(t, f.planUndelete("/registry/"+key, test.object), test.expectedAction, test.expectedDetail)
	}
}
