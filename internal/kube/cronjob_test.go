package kube_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/apply"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
)

const cronJobKey, scheduledJobKey = "/registry/cronjobs/shop/billing", "/registry/jobs/shop/billing-1"

// putActiveCronJob writes a CronJob and its active Job, of which one Pod has succeeded.
func (f *fixture) putActiveCronJob() (cronJob *batchv1.CronJob, job *batchv1.Job, revision int64) {
	cronJob = &batchv1.CronJob{ObjectMeta: kubetest.NewMetadata("billing")}
	owner := metav1.OwnerReference{APIVersion: "batch/v1", Kind: "CronJob", Name: cronJob.Name, UID: cronJob.UID, Controller: new(true)}
	job = &batchv1.Job{ObjectMeta: newDependentMetadata("billing-1", owner), Status: batchv1.JobStatus{Succeeded: 1}}
	job.UID = "0b0e8f9c-5a1d-4c57-9d0e-3f6a7b8c9d0e"
	cronJob.Status.LastScheduleTime = new(metav1.NewTime(time.Unix(60, 0)))
	cronJob.Status.Active = []corev1.ObjectReference{{APIVersion: "batch/v1", Kind: "Job", Namespace: "shop", Name: job.Name, UID: job.UID}}
	f.putObject(cronJobKey, cronJob)
	return cronJob, job, f.putObject(scheduledJobKey, job)
}

func (f *fixture) requireResumedJob(plan *apply.Plan) {
	f.t.Helper()
	require.Contains(f.t, listDecisions(plan), "create job/billing-1")
	require.NoError(f.t, f.applyPlan(plan))
	cronJob, job := readObject[*batchv1.CronJob](f, cronJobKey), readObject[*batchv1.Job](f, scheduledJobKey)
	require.Equal(f.t, batchv1.JobStatus{Succeeded: 1}, job.Status)
	require.Nil(f.t, job.DeletionTimestamp)
	require.True(f.t, metav1.IsControlledBy(job, cronJob))
	require.Equal(f.t, []corev1.ObjectReference{{APIVersion: "batch/v1", Kind: "Job", Namespace: "shop", Name: job.Name, UID: job.UID}}, cronJob.Status.Active)
	require.EqualValues(f.t, 60, cronJob.Status.LastScheduleTime.Unix())
}

func addJobCondition(job *batchv1.Job, conditionType batchv1.JobConditionType) *batchv1.Job {
	job.Status.Conditions = append(job.Status.Conditions, batchv1.JobCondition{Type: conditionType, Status: corev1.ConditionTrue})
	return job
}

func TestRecreatedCronJobResumesInterruptedJob(t *testing.T) {
	runWithEachEncoding(t, func(_ *testing.T, f *fixture) {
		_, _, revision := f.putActiveCronJob()
		for _, keys := range []client.Keys{client.SelectKey(cronJobKey), client.SelectPrefix("/registry/")} {
			for _, request := range []kube.Request{undelete, {Revision: revision}} {
				f.deletePrefix(cronJobKey)
				f.deletePrefix(scheduledJobKey)
				f.requireResumedJob(f.makePlan(keys, request))
			}
		}
	})
}

func TestCronJobResumesJobAfterForegroundDeletion(t *testing.T) {
	f := startFixture(t)
	cronJob, job, _ := f.putActiveCronJob()
	cronJob.DeletionTimestamp, job.DeletionTimestamp = new(metav1.Now()), new(metav1.Now())
	f.putObject(cronJobKey, cronJob)
	f.putObject(scheduledJobKey, addJobCondition(job, batchv1.JobFailureTarget)) // Its deleted Pods count as failed.
	f.deletePrefix(scheduledJobKey)
	f.deletePrefix(cronJobKey)
	f.requireResumedJob(f.makePlan(client.SelectKey(cronJobKey), undelete))
}

func TestCronJobResumesJobThatNamespaceDeletionFailed(t *testing.T) {
	for name, keys := range map[string]client.Keys{"Namespace": client.SelectKey(namespaceKey), "all deletions": client.SelectPrefix("/registry/")} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			cronJob, job, _ := f.putActiveCronJob()
			namespace := newNamespace()
			namespace.DeletionTimestamp, cronJob.Status.Active = new(metav1.Now()), nil
			f.putObject(namespaceKey, namespace)
			f.putObject(scheduledJobKey, addJobCondition(job, batchv1.JobFailed))
			f.putObject(cronJobKey, cronJob)
			for _, key := range []string{scheduledJobKey, cronJobKey, namespaceKey} {
				f.deletePrefix(key)
			}
			f.requireResumedJob(f.makePlan(keys, undelete))
		})
	}
}

func TestCronJobOmitsJobThatItsDeletionDidNotInterrupt(t *testing.T) {
	for name, endJob := range map[string]func(*fixture, *batchv1.Job){
		"complete": func(f *fixture, job *batchv1.Job) {
			f.putObject(scheduledJobKey, addJobCondition(job, batchv1.JobComplete))
		},
		"failed": func(f *fixture, job *batchv1.Job) {
			f.putObject(scheduledJobKey, addJobCondition(job, batchv1.JobFailed))
		},
		"deleted earlier": func(f *fixture, _ *batchv1.Job) { f.deletePrefix(scheduledJobKey) },
		"complete while terminating": func(f *fixture, job *batchv1.Job) {
			f.deletePrefix(cronJobKey)
			job.DeletionTimestamp = new(metav1.Now())
			f.putObject(scheduledJobKey, addJobCondition(job, batchv1.JobComplete))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			_, job, revision := f.putActiveCronJob()
			endJob(f, job)
			f.deletePrefix(cronJobKey)
			f.deletePrefix(scheduledJobKey)
			for _, request := range []kube.Request{undelete, {Revision: revision}} {
				require.Equal(t, []string{"create cronjob/billing", "skip job/billing-1"}, listDecisions(f.makePlan(client.SelectPrefix("/registry/"), request)))
			}
		})
	}
}

func TestRestoredCronJobOmitsJobThatWasOrphanedAndDeleted(t *testing.T) {
	f := startFixture(t)
	_, job, revision := f.putActiveCronJob()
	job.OwnerReferences = nil
	f.putObject(scheduledJobKey, job)
	f.deletePrefix(cronJobKey)
	f.deletePrefix(scheduledJobKey)
	require.NotContains(t, listDecisions(f.makePlan(client.SelectKey(cronJobKey), kube.Request{Revision: revision})), "create job/billing-1")
}

func TestRestoredCronJobResumesJobCreatedAfterRevision(t *testing.T) {
	f := startFixture(t)
	revision := f.putObject(cronJobKey, &batchv1.CronJob{ObjectMeta: kubetest.NewMetadata("billing")})
	f.putActiveCronJob()
	for _, keys := range []client.Keys{client.SelectKey(cronJobKey), client.SelectKey(namespaceKey), client.SelectPrefix("/registry/")} {
		for _, prunes := range []bool{false, true} {
			f.deletePrefix(cronJobKey)
			f.deletePrefix(scheduledJobKey)
			f.requireResumedJob(f.makePlan(keys, kube.Request{Revision: revision, Prune: prunes}))
		}
	}
}

func TestRestoredCronJobOmitsLaterJob(t *testing.T) {
	for name, test := range map[string]struct {
		oldSpec                      batchv1.CronJobSpec
		request                      kube.Request
		isComplete, isDeletedEarlier bool
	}{
		"other template":  {oldSpec: batchv1.CronJobSpec{JobTemplate: batchv1.JobTemplateSpec{Spec: batchv1.JobSpec{Parallelism: new(int32(2))}}}},
		"other schedule":  {oldSpec: batchv1.CronJobSpec{Schedule: "@daily"}},
		"other time zone": {oldSpec: batchv1.CronJobSpec{TimeZone: new("Asia/Tokyo")}},
		"suspended":       {oldSpec: batchv1.CronJobSpec{Suspend: new(true)}},
		"old status":      {request: kube.Request{RepeatWork: true}},
		"excluded":        {request: kube.Request{Filter: kube.Filter{ExcludedKeys: []string{scheduledJobKey}}}},
		"complete":        {isComplete: true},
		"deleted earlier": {isDeletedEarlier: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			test.request.Revision = f.putObject(cronJobKey, &batchv1.CronJob{ObjectMeta: kubetest.NewMetadata("billing"), Spec: test.oldSpec})
			_, job, _ := f.putActiveCronJob()
			if test.isComplete {
				f.putObject(scheduledJobKey, addJobCondition(job, batchv1.JobComplete))
			} else if test.isDeletedEarlier {
				f.deletePrefix(scheduledJobKey)
			}
			f.deletePrefix(cronJobKey)
			f.deletePrefix(scheduledJobKey)
			for _, keys := range []client.Keys{client.SelectKey(cronJobKey), client.SelectPrefix("/registry/")} {
				require.Equal(t, []string{"create cronjob/billing"}, listDecisions(f.makePlan(keys, test.request)))
			}
		})
	}
}

func TestUndoOfPruneResumesInterruptedJob(t *testing.T) {
	f := startFixture(t)
	_, job, _ := f.putActiveCronJob()
	owner := job.OwnerReferences[0]
	owner.Controller = nil
	f.putValue("/registry/jobs/shop/encrypted", encryptedValue)
	revision := f.putObject("/registry/jobs/shop/uncontrolled", &batchv1.Job{ObjectMeta: newDependentMetadata("uncontrolled", owner)})
	request := newUndoRequest(revision, cronJobKey)
	for _, request.ObjectOnly = range []bool{false, true} {
		f.deletePrefix(cronJobKey)
		f.deletePrefix("/registry/jobs/")
		plan := f.makePlan(client.SelectPrefix("/"), request)
		require.Equal(t, []string{"create cronjob/billing", "create job/billing-1"}, listDecisions(plan))
		f.requireResumedJob(plan)
	}
}

func TestPlanNamesJobThatCronJobDoesNotRepeat(t *testing.T) {
	f := startFixture(t)
	f.putActiveCronJob()
	f.deletePrefix(cronJobKey)
	f.deletePrefix(scheduledJobKey)
	plan := f.makePlan(client.SelectKey(cronJobKey), kube.Request{Undelete: true, ObjectOnly: true})
	requireDecision(t, plan, kube.ActionCreate, "does not repeat the run of job/billing-1")
	require.NoError(t, f.applyPlan(plan))
	requireDecision(t, f.makePlan(client.SelectKey(scheduledJobKey), undelete), kube.ActionConflict, "does not repeat a run")
	require.NotContains(t, listDecisions(f.makePlan(client.SelectPrefix("/registry/"), undelete)), "create job/billing-1")
}

func TestOnlyUnfinishedJobDeletedAfterPlanStopsUndeleteOfCronJob(t *testing.T) {
	f := startFixture(t)
	keys := client.SelectKey(cronJobKey)
	applyOutdatedPlan := func() error {
		f.deletePrefix(cronJobKey)
		plan := f.makePlan(keys, undelete)
		require.Equal(t, []string{"create cronjob/billing", "update job/billing-1"}, listDecisions(plan))
		f.deletePrefix(scheduledJobKey)
		return f.applyPlan(plan)
	}
	f.putActiveCronJob()
	require.ErrorIs(t, applyOutdatedPlan(), client.ErrConflict)
	f.requireResumedJob(f.makePlan(keys, undelete))

	f.putObject(scheduledJobKey, addJobCondition(readObject[*batchv1.Job](f, scheduledJobKey), batchv1.JobComplete))
	require.NoError(t, applyOutdatedPlan())
}

func TestCronJobIsConflictIfItsInterruptedJobIs(t *testing.T) {
	f := startFixture(t)
	const jobQuotaKey = "/registry/resourcequotas/shop/jobs"
	f.putActiveCronJob()
	f.deletePrefix(cronJobKey)
	f.deletePrefix(scheduledJobKey)
	f.putObject(jobQuotaKey, &corev1.ResourceQuota{
		ObjectMeta: kubetest.NewMetadata("jobs"), Spec: corev1.ResourceQuotaSpec{Hard: corev1.ResourceList{"count/jobs.batch": {}}},
	})
	keys := client.SelectKey(cronJobKey)
	require.Equal(t, []string{"conflict cronjob/billing", "conflict job/billing-1"}, listDecisions(f.makePlan(keys, undelete)))
	withoutJob := kube.Request{Undelete: true, Filter: kube.Filter{ExcludedKeys: []string{scheduledJobKey}}}
	require.Equal(t, []string{"create cronjob/billing"}, listDecisions(f.makePlan(keys, withoutJob)))
	f.deletePrefix(jobQuotaKey)
	f.requireResumedJob(f.makePlan(keys, undelete))
}

func TestFinishedJobResumesOnlyIfConcurrencyPolicyPermits(t *testing.T) {
	f := startFixture(t)
	for _, test := range []struct {
		policy           batchv1.ConcurrencyPolicy
		scheduledTime    string // The CronJob's lastScheduleTime is 00:01.
		expectedDecision string
	}{
		{batchv1.ForbidConcurrent, "1970-01-01T00:00:00Z", "skip"},
		{batchv1.ReplaceConcurrent, "1970-01-01T00:00:00Z", "skip"},
		{batchv1.AllowConcurrent, "1970-01-01T00:00:00Z", "create"},
		{batchv1.ForbidConcurrent, "1970-01-01T09:01:00+09:00", "create"},
		{batchv1.ForbidConcurrent, "", "create"},
	} {
		cronJob, job, _ := f.putActiveCronJob()
		cronJob.Spec.ConcurrencyPolicy, job.Annotations = test.policy, map[string]string{batchv1.CronJobScheduledTimestampAnnotation: test.scheduledTime}
		j := &jobFixture{fixture: f, job: job, key: scheduledJobKey}
		j.createPod("0", setPodTerminating)
		f.deletePrefix("/registry/pods/")
		j.putFailedStatus()
		f.putObject(cronJobKey, cronJob)
		f.deletePrefix(cronJobKey)
		f.deletePrefix(scheduledJobKey)
		require.Contains(t, listDecisions(f.makePlan(client.SelectPrefix("/registry/"), repeatingUndelete)), test.expectedDecision+" job/billing-1", test)
	}
}

func TestObjectOnlyResumesJobThatTargetSelects(t *testing.T) {
	f := startFixture(t)
	_, _, revision := f.putActiveCronJob()
	f.deletePrefix(cronJobKey)
	f.deletePrefix(scheduledJobKey)
	f.requireResumedJob(f.makePlan(client.SelectPrefix("/registry/"), kube.Request{Revision: revision, ObjectOnly: true}))
}

// putRunWithTTL is putActiveCronJob for a Job whose ttlSecondsAfterFinished is zero.
func (f *fixture) putRunWithTTL() (j *jobFixture, revision int64) {
	cronJob, job, _ := f.putActiveCronJob()
	job.Spec.TTLSecondsAfterFinished = new(int32(0))
	cronJob.Spec.JobTemplate.Spec = job.Spec
	f.putObject(cronJobKey, cronJob)
	return &jobFixture{fixture: f, job: job, key: scheduledJobKey}, f.putObject(scheduledJobKey, job)
}

func (j *jobFixture) failByPodDeletion() {
	j.createPod("0", setPodTerminating)
	j.deletePrefix("/registry/pods/")
	j.putStatus(batchv1.JobStatus{Failed: 1, Succeeded: 1, Conditions: newJobConditions(batchv1.JobFailed, batchv1.JobReasonBackoffLimitExceeded)})
}

func TestCronJobResumesJobThatTTLDeletedFirst(t *testing.T) {
	for name, keys := range map[string]client.Keys{"CronJob": client.SelectKey(cronJobKey), "all deletions": client.SelectPrefix("/registry/")} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			earlierRevision := f.putObject(cronJobKey, &batchv1.CronJob{ObjectMeta: kubetest.NewMetadata("billing")})
			j, revision := f.putRunWithTTL()
			j.failByPodDeletion()
			f.deletePrefix(scheduledJobKey)
			f.deletePrefix(cronJobKey)
			for _, request := range []kube.Request{undelete, {Revision: revision}, {Revision: earlierRevision}} {
				plan := f.makePlan(keys, request)
				require.Equal(t, []string{"create cronjob/billing", "choice job/billing-1"}, listDecisions(plan)[:min(len(plan.Steps), 2)])
				require.Contains(t, plan.Steps[1].Details[0], "Pods were deleted before it")
				request.Filter.ExcludedKeys = []string{scheduledJobKey}
				require.Contains(t, listDecisions(f.makePlan(keys, request)), "create cronjob/billing")
			}
			f.requireResumedJob(f.makePlan(keys, kube.Request{Undelete: true, RepeatWork: true}))
		})
	}
}

func TestCronJobIgnoresOtherJobsWithTTL(t *testing.T) {
	for name, endJob := range map[string]func(*jobFixture){
		"failed Pod": func(j *jobFixture) {
			j.createPod("0", setPodFailed, removePodFinalizers)
			j.putFailedStatus()
		},
		"eviction": func(j *jobFixture) {
			j.createPod("0", setPodEvicted, setPodTerminating)
			j.putFailedStatus()
		},
		"deleted unfinished": func(j *jobFixture) { j.createPod("0") },
		"CronJob deleted with its Namespace": func(j *jobFixture) {
			j.failByPodDeletion()
			j.deletePrefix(scheduledJobKey)
			j.deleteNamespaceInOrder(cronJobKey)
			j.putObject(namespaceKey, newNamespace())
		},
	} {
		t.Run(name, func(t *testing.T) {
			j, _ := startFixture(t).putRunWithTTL()
			endJob(j)
			j.deletePrefix(scheduledJobKey)
			j.deletePrefix("/registry/pods/")
			j.deletePrefix(cronJobKey)
			require.Equal(t, []string{"create cronjob/billing"}, listDecisions(j.makePlan(client.SelectKey(cronJobKey), undelete)))
			require.Subset(t, listDecisions(j.makePlan(client.SelectPrefix("/registry/"), undelete)), []string{"create cronjob/billing", "skip job/billing-1"})
		})
	}
}

func TestRepeatWorkResumesExpiredRunCreatedAfterRevision(t *testing.T) {
	for _, mode := range []string{"CronJob", "prefix", "backup"} {
		t.Run(mode, func(t *testing.T) {
			runWithEachEncoding(t, func(_ *testing.T, f *fixture) {
				cronJob := &batchv1.CronJob{ObjectMeta: kubetest.NewMetadata("billing")}
				keys, request := client.SelectKey(cronJobKey), kube.Request{RepeatWork: true, Undelete: mode == "backup"}
				if request.Undelete {
					f.putValueWithBackup(cronJobKey, f.encodeObject(cronJob))
				} else {
					request.Revision = f.putObject(cronJobKey, cronJob)
				}
				if mode == "prefix" {
					keys = client.SelectPrefix("/registry/")
				}
				j, _ := f.putRunWithTTL()
				j.job.Annotations = map[string]string{batchv1.CronJobScheduledTimestampAnnotation: "1970-01-01T00:01:00Z"}
				j.failByPodDeletion()
				f.deletePrefix(scheduledJobKey)
				f.deletePrefix(cronJobKey)
				f.requireResumedJob(f.makePlan(keys, request))
			})
		})
	}
}

func TestUndeleteOfCronJobCoversRunWhoseTTLIsNotInTemplate(t *testing.T) {
	for name, ttlSeconds := range map[string]*int32{"expired": new(int32(0)), "unexpired": new(int32(3600)), "no TTL": nil} {
		t.Run(name, func(t *testing.T) {
			f, keys := startFixture(t), client.SelectKey(cronJobKey)
			_, job, _ := f.putActiveCronJob()
			job.Spec.TTLSecondsAfterFinished = ttlSeconds
			(&jobFixture{fixture: f, job: job, key: scheduledJobKey}).failByPodDeletion()
			f.deletePrefix(scheduledJobKey)
			f.deletePrefix(cronJobKey)
			if ttlSeconds == nil {
				require.Equal(t, []string{"create cronjob/billing"}, listDecisions(f.makePlan(keys, undelete)))
				return
			}
			require.Equal(t, []string{"create cronjob/billing", "choice job/billing-1"}, listDecisions(f.makePlan(keys, undelete)))
			f.requireResumedJob(f.makePlan(keys, kube.Request{Undelete: true, RepeatWork: true}))
		})
	}
}

func TestUndeleteOfCronJobCoversExpiredRunWithOtherName(t *testing.T) {
	j, _ := startFixture(t).putRunWithTTL()
	j.deletePrefix(scheduledJobKey)
	j.job.Name, j.job.UID, j.key = "manual", "uid-manual", "/registry/jobs/shop/manual"
	j.putStatus(batchv1.JobStatus{})
	j.failByPodDeletion()
	j.deletePrefix(j.key)
	j.deletePrefix(cronJobKey)
	require.Contains(t, listDecisions(j.makePlan(client.SelectPrefix("/registry/"), undelete)), "choice job/manual")
	decisions := listDecisions(j.makePlan(client.SelectKey(cronJobKey), undelete))
	require.Equal(t, []string{"create cronjob/billing", "choice job/manual"}, decisions)
}
