package revctl_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	appsv1 "k8s.io/api/apps/v1"
	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
	"github.com/voskar-cloud/revstore/internal/localcluster"
)

func TestUndeleteFromBackupRenewsUIDOfOwnerWithLaterDependent(t *testing.T) {
	for _, isExpired := range []bool{false, true} {
		t.Run(fmt.Sprint("expired=", isExpired), func(t *testing.T) {
			term := startTerminal(t, localcluster.Config{})
			const key, dependentKey = "/registry/deployments/shop/web", "/registry/pods/shop/web-1"
			term.putNamespace("shop", "shop")
			term.putValue(key, kubetest.Encode(&appsv1.Deployment{ObjectMeta: kubetest.NewMetadata("web")}))
			path := term.saveBackup()
			pod := &corev1.Pod{ObjectMeta: kubetest.NewMetadata("web-1")}
			pod.OwnerReferences = []metav1.OwnerReference{{APIVersion: "apps/v1", Kind: "Deployment", Name: "web", UID: "uid-web", Controller: new(true)}}
			term.putValue(dependentKey, kubetest.Encode(pod))
			term.deletePrefix(key)
			term.deletePrefix(dependentKey)
			if isExpired {
				term.expireHistory()
			}
			output := term.requireSuccess("undelete deployment/web -n shop --from-backup %s --yes --wait 0", path)
			require.Contains(t, output, "with a new UID")
		})
	}
}

func TestUndeleteFromBackupRenewsUIDOfConfigMapWithExpiredDependent(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	term.putNamespace("shop", "shop")
	term.putConfigMap("shop/owner", "", "")
	path := term.saveBackup()
	term.putConfigMap("shop/owned", "", "", configMapOwner)
	term.deletePrefix("/registry/configmaps/shop/owner")
	term.deletePrefix("/registry/configmaps/shop/owned")
	term.expireHistory()
	output := term.requireSuccess("undelete configmap/owner -n shop --from-backup %s --yes --wait 0", path)
	require.Contains(t, output, "with a new UID")
}

func TestUndeleteFromBackupResumesOnlyUnfinishedJobOfCronJob(t *testing.T) {
	for _, state := range []string{"interrupted", "complete", "expired"} {
		t.Run(state, func(t *testing.T) {
			term := startTerminal(t, localcluster.Config{})
			const cronJobKey, jobKey = "/registry/cronjobs/shop/billing", "/registry/jobs/shop/billing-1"
			term.putNamespace("shop", "shop")
			term.putValue(cronJobKey, kubetest.Encode(&batchv1.CronJob{ObjectMeta: kubetest.NewMetadata("billing")}))
			job := &batchv1.Job{ObjectMeta: kubetest.NewMetadata("billing-1")}
			job.OwnerReferences = []metav1.OwnerReference{{APIVersion: "batch/v1", Kind: "CronJob", Name: "billing", UID: "uid-billing", Controller: new(true)}}
			term.putValue(jobKey, kubetest.Encode(job))
			path := term.saveBackup()
			if state != "interrupted" {
				job.Status.Conditions = []batchv1.JobCondition{{Type: batchv1.JobComplete, Status: corev1.ConditionTrue}}
				term.putValue(jobKey, kubetest.Encode(job))
			}
			term.deletePrefix(cronJobKey)
			term.deletePrefix(jobKey)
			if state == "expired" {
				term.expireHistory()
			}
			term.requireSuccess("undelete cronjob/billing -n shop --from-backup %s --yes --wait 0", path)
			require.Equal(t, state == "interrupted", len(term.listValues(jobKey)) == 1)
		})
	}
}

func TestUndeleteFromBackupResumesJobCreatedAfterBackup(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	const cronJobKey, jobKey = "/registry/cronjobs/shop/billing", "/registry/jobs/shop/billing-1"
	term.putNamespace("shop", "shop")
	term.putValue(cronJobKey, kubetest.Encode(&batchv1.CronJob{ObjectMeta: kubetest.NewMetadata("billing")}))
	path := term.saveBackup()
	job := &batchv1.Job{ObjectMeta: kubetest.NewMetadata("billing-1")}
	job.OwnerReferences = []metav1.OwnerReference{{APIVersion: "batch/v1", Kind: "CronJob", Name: "billing", UID: "uid-billing", Controller: new(true)}}
	term.putValue(jobKey, kubetest.Encode(job))
	term.deletePrefix(cronJobKey)
	term.deletePrefix(jobKey)
	term.requireSuccess("undelete cronjob/billing -n shop --from-backup %s --yes --wait 0", path)
	require.Len(t, term.listValues(jobKey), 1)
}
