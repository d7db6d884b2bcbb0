package kube_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
)

const jobPrefix, reportKey = "/registry/jobs/shop/", "/registry/configmaps/shop/report"

func (f *fixture) putHistoryLimits(successfulLimit, failedLimit int32) (revision int64) {
	cronJob := &batchv1.CronJob{ObjectMeta: kubetest.NewMetadata("billing")}
	cronJob.Spec.SuccessfulJobsHistoryLimit, cronJob.Spec.FailedJobsHistoryLimit = &successfulLimit, &failedLimit
	return f.putObject(cronJobKey, cronJob)
}

// putFinishedRun writes a Job of the CronJob of putHistoryLimits, and returns a reference to it.
func (f *fixture) putFinishedRun(name string, startSeconds int64, outcome batchv1.JobConditionType) metav1.OwnerReference {
	cronJob := &batchv1.CronJob{ObjectMeta: kubetest.NewMetadata("billing")}
	owner := metav1.NewControllerRef(cronJob, batchv1.SchemeGroupVersion.WithKind("CronJob"))
	job := &batchv1.Job{ObjectMeta: newDependentMetadata(name, *owner)}
	job.Status.StartTime = new(metav1.Unix(startSeconds, 0))
	f.putObject(jobPrefix+name, addJobCondition(job, outcome))
	return *metav1.NewControllerRef(job, batchv1.SchemeGroupVersion.WithKind("Job"))
}

func (f *fixture) putReport(owner metav1.OwnerReference) {
	f.putObject(reportKey, &corev1.ConfigMap{ObjectMeta: newDependentMetadata("report", owner)})
}

func TestRestoreOfLowerHistoryLimitListsFinishedJobs(t *testing.T) {
	runWithEachEncoding(t, func(t *testing.T, f *fixture) {
		revision := f.putHistoryLimits(1, 0)
		lastRevision := f.putHistoryLimits(3, 1)
		owner := f.putFinishedRun("c", 60, batchv1.JobComplete)
		f.putObject("/registry/pods/shop/c-1", &corev1.Pod{ObjectMeta: newDependentMetadata("c-1", owner)})
		f.putFinishedRun("b", 120, batchv1.JobComplete)
		f.putReport(f.putFinishedRun("a", 180, batchv1.JobComplete))
		f.putFinishedRun("failed", 240, batchv1.JobFailed)
		f.putFinishedRun("suspended", 1, batchv1.JobSuspended)
		f.putObject(jobPrefix+"manual", addJobCondition(&batchv1.Job{ObjectMeta: kubetest.NewMetadata("manual")}, batchv1.JobComplete))
		keys := client.SelectKey(cronJobKey)
		for _, request := range []kube.Request{{Revision: revision}, {Revision: revision, LastReverted: lastRevision}} {
			planned := f.makePlan(keys, request)
			requireDecision(t, planned, kube.ActionUpdate, "spec.successfulJobsHistoryLimit then deletes the finished job/c, job/b,")
			requireDecision(t, planned, kube.ActionUpdate, "spec.failedJobsHistoryLimit then deletes the finished job/failed,")
			require.Len(t, planned.Steps[0].DeletedJobs, 3)
		}
		request := kube.Request{Revision: revision, KeptFields: []kube.FieldPattern{"spec.successfulJobsHistoryLimit"}}
		require.Len(t, f.makePlan(keys, request).Steps[0].DeletedJobs, 1)
	})
}

func TestHistoryLimitIsConflictIfObjectMustSurvive(t *testing.T) {
	f := startFixture(t)
	keys, request := client.SelectKey(cronJobKey), kube.Request{Revision: f.putHistoryLimits(1, 1)}
	f.putHistoryLimits(3, 1)
	owner := f.putFinishedRun("old", 60, batchv1.JobComplete)
	f.putFinishedRun("new", 120, batchv1.JobComplete)
	excluding := request
	excluding.Filter.ExcludedKeys = []string{jobPrefix + "old"}
	requireDecision(t, f.makePlan(keys, excluding), kube.ActionConflict, "job/old: that Job is excluded")
	f.putReport(owner)
	requireDecision(t, f.makePlan(keys, request), kube.ActionConflict, "would delete configmap/report")

	request.Prune = true
	planned := f.makePlan(client.SelectPrefix("/registry/"), request)
	requireDecision(t, planned, kube.ActionUpdate, "deletes the finished job/old,")
	require.Contains(t, listDecisions(planned), "delete configmap/report")
}

func TestRecreatedJobRespectsHistoryLimit(t *testing.T) {
	f := startFixture(t)
	f.putHistoryLimits(1, 1)
	f.putReport(f.putFinishedRun("deleted", 120, batchv1.JobComplete))
	f.deletePrefix(jobPrefix)
	f.deletePrefix(reportKey)
	keys := client.SelectPrefix("/registry/")
	require.Equal(t, []string{"create configmap/report", "create job/deleted"}, listDecisions(f.makePlan(keys, undelete)))

	// The controller would delete the live Job in the first case, and the recreated one in the second.
	for _, startSeconds := range []int64{60, 180} {
		f.putFinishedRun("live", startSeconds, batchv1.JobComplete)
		require.Equal(t, []string{"create configmap/report", "skip job/deleted"}, listDecisions(f.makePlan(keys, undelete)))
	}
	planned := f.makePlan(keys, undelete)
	require.NoError(t, f.applyPlan(planned))
	require.Empty(t, readObject[*corev1.ConfigMap](f, reportKey).OwnerReferences)
}

func TestRecreationOfCompletedJobListsItsTTL(t *testing.T) {
	f := startFixture(t)
	j := f.createJob(batchv1.JobSpec{Completions: new(int32(1)), TTLSecondsAfterFinished: new(int32(0))})
	j.putStatus(batchv1.JobStatus{Succeeded: 1})
	f.deletePrefix(j.key)
	requireDecision(t, f.makePlan(client.SelectKey(j.key), undelete), kube.ActionCreate, "0 seconds later its ttlSecondsAfterFinished")
}

func TestRestoreOfExpiredTTLListsDeletionOfJob(t *testing.T) {
	f := startFixture(t)
	j, revision := f.createExpiredJob()
	j.job.Spec.TTLSecondsAfterFinished = nil
	f.putObject(j.key, j.job)
	keys, request := client.SelectKey(j.key), kube.Request{Revision: revision}
	f.putReport(*metav1.NewControllerRef(j.job, batchv1.SchemeGroupVersion.WithKind("Job")))
	requireDecision(t, f.makePlan(keys, request), kube.ActionConflict, "--keep spec.ttlSecondsAfterFinished")

	f.deletePrefix(reportKey)
	planned := f.makePlan(keys, request)
	requireDecision(t, planned, kube.ActionUpdate, "spec.ttlSecondsAfterFinished then deletes the finished job/work,")
	require.NoError(t, f.applyPlan(planned))
	f.deletePrefix(j.key)
	findings, err := planned.Verify(t.Context())
	require.NoError(t, err)
	require.Empty(t, findings)
}
