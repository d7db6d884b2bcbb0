package kube_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/apply"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// jobFixture writes the versions of one Job and its Pods.
type jobFixture struct {
	*fixture
	job *batchv1.Job
	key string
}

// createJob replaces all Jobs and Pods with a new Job.
func (f *fixture) createJob(spec batchv1.JobSpec) *jobFixture {
	f.deletePrefix("/registry/jobs/")
	f.deletePrefix("/registry/pods/")
	j := &jobFixture{fixture: f, job: &batchv1.Job{ObjectMeta: kubetest.NewMetadata("work"), Spec: spec}, key: trackedJobKey}
	j.job.UID = trackedJobUID
	j.putStatus(batchv1.JobStatus{})
	return j
}

func (j *jobFixture) putStatus(status batchv1.JobStatus) (revision int64) {
	j.job.Status = status
	return j.putObject(j.key, j.job)
}

func (j *jobFixture) getOwnerReference() metav1.OwnerReference {
	return *metav1.NewControllerRef(j.job, batchv1.SchemeGroupVersion.WithKind("Job"))
}

// createPod writes a running Pod, and one more version for each of edits. The first byte of suffix is its completion index.
func (j *jobFixture) createPod(suffix string, edits ...func(*corev1.Pod)) *corev1.Pod {
	pod := &corev1.Pod{ObjectMeta: newDependentMetadata(j.job.Name+"-"+suffix, j.getOwnerReference())}
	pod.UID, pod.Finalizers = types.UID("uid-"+suffix), []string{batchv1.JobTrackingFinalizer}
	if j.job.Spec.CompletionMode != nil {
		pod.Annotations = map[string]string{batchv1.JobCompletionIndexAnnotation: suffix[:1]}
	}
	j.updatePod(pod, func(pod *corev1.Pod) { pod.Status.Phase = corev1.PodRunning })
	j.updatePod(pod, edits...)
	return pod
}

func (j *jobFixture) updatePod(pod *corev1.Pod, edits ...func(*corev1.Pod)) {
	for _, edit := range edits {
		edit(pod)
		j.putObject("/registry/pods/shop/"+pod.Name, pod)
	}
}

func setPodSucceeded(pod *corev1.Pod)     { pod.Status.Phase = corev1.PodSucceeded }
func setPodFailed(pod *corev1.Pod)        { pod.Status.Phase = corev1.PodFailed }
func setPodTerminating(pod *corev1.Pod)   { pod.DeletionTimestamp = new(metav1.Now()) }
func removePodFinalizers(pod *corev1.Pod) { pod.Finalizers = nil }

var repeatingUndelete = kube.Request{Undelete: true, RepeatWork: true}

// deleteAndUndelete returns the status of the recreated Job if every choice is answered by repeating the work. It plans at a
// time at which no TTL has expired.
func (j *jobFixture) deleteAndUndelete() batchv1.JobStatus {
	j.deletePrefix(j.key)
	j.deletePrefix("/registry/pods/")
	request := repeatingUndelete
	request.Selection.Keys = client.SelectKey(j.key)
	startTime := time.Now()
	if j.job.Spec.TTLSecondsAfterFinished != nil {
		startTime = time.Unix(0, 0)
	}
	planned, err := apply.PlanRestore(j.t.Context(), j.store, request, func() time.Time { return startTime })
	require.NoError(j.t, err)
	requireDecision(j.t, planned, kube.ActionCreate, "")
	require.NoError(j.t, j.applyPlan(planned))
	return readObject[*batchv1.Job](j.fixture, j.key).Status
}

func newJobConditions(conditionType batchv1.JobConditionType, reason string) []batchv1.JobCondition {
	return []batchv1.JobCondition{{Type: conditionType, Status: corev1.ConditionTrue, Reason: reason, LastTransitionTime: metav1.Now()}}
}

func newUncountedSuccesses(uids ...types.UID) *batchv1.UncountedTerminatedPods {
	return &batchv1.UncountedTerminatedPods{Succeeded: uids}
}

func TestJobResumesIfItsPodsWereDeletedFirst(t *testing.T) {
	runWithEachEncoding(t, func(t *testing.T, f *fixture) {
		j := f.createJob(batchv1.JobSpec{})
		j.createPod("0", setPodFailed, removePodFinalizers)
		j.putStatus(batchv1.JobStatus{Failed: 1, Succeeded: 1})
		j.createPod("1", setPodTerminating, setPodFailed, removePodFinalizers)
		j.putStatus(batchv1.JobStatus{Failed: 2, Succeeded: 1})
		j.createPod("2", setPodTerminating, removePodFinalizers)
		j.putStatus(batchv1.JobStatus{Failed: 3, Succeeded: 2, Conditions: newJobConditions(batchv1.JobFailed, batchv1.JobReasonBackoffLimitExceeded)})
		require.Equal(t, batchv1.JobStatus{Failed: 1, Succeeded: 2}, j.deleteAndUndelete())
	})
}

func TestCronJobResumesJobWhosePodsWereDeletedFirst(t *testing.T) {
	f := startFixture(t)
	_, job, _ := f.putActiveCronJob()
	j := &jobFixture{fixture: f, job: job, key: scheduledJobKey}
	j.createPod("0", setPodTerminating)
	f.deletePrefix("/registry/pods/")
	j.putStatus(batchv1.JobStatus{Failed: 1, Succeeded: 1, Conditions: newJobConditions(batchv1.JobFailed, batchv1.JobReasonBackoffLimitExceeded)})
	f.deletePrefix(cronJobKey)
	f.deletePrefix(scheduledJobKey)
	plan := f.makePlan(client.SelectPrefix("/registry/"), repeatingUndelete)
	f.purgeHistory(f.putValue("/other", "")) // Apply must not need the history.
	f.requireResumedJob(plan)
}

func TestResumedJobDoesNotCountOrphanedPodTwice(t *testing.T) {
	j := startFixture(t).createJob(batchv1.JobSpec{})
	j.createPod("0", func(pod *corev1.Pod) { pod.Labels = map[string]string{batchv1.ControllerUidLabel: trackedJobUID} }, setPodSucceeded, removePodFinalizers)
	j.putStatus(batchv1.JobStatus{Succeeded: 1})
	j.createPod("1", setPodTerminating)
	j.deletePrefix("/registry/pods/shop/work-1")
	j.putStatus(batchv1.JobStatus{Failed: 1, Succeeded: 1, Conditions: newJobConditions(batchv1.JobFailed, batchv1.JobReasonBackoffLimitExceeded)})
	j.deletePrefix(j.key)
	j.updatePod(readObject[*corev1.Pod](j.fixture, "/registry/pods/shop/work-0"), func(pod *corev1.Pod) { pod.OwnerReferences = nil })
	j.restoreKey(j.key, repeatingUndelete)
	require.Equal(t, batchv1.JobStatus{}, readObject[*batchv1.Job](j.fixture, j.key).Status)
}

func TestJobKeepsFailureThatItsDeletionDidNotCause(t *testing.T) {
	f := startFixture(t)
	for name, failJob := range map[string]func(*jobFixture) (reason string){
		"failed Pod": func(j *jobFixture) string {
			j.job.Spec.BackoffLimit = new(int32(0))
			failed := j.createPod("0", setPodFailed)
			j.createPod("1", setPodTerminating)
			j.updatePod(failed, removePodFinalizers)
			return batchv1.JobReasonBackoffLimitExceeded
		},
		"deadline": func(j *jobFixture) string {
			j.createPod("0", setPodTerminating)
			return batchv1.JobReasonDeadlineExceeded
		},
		"container restarts": func(j *jobFixture) string {
			j.job.Spec.BackoffLimit, j.job.Spec.Template.Spec.RestartPolicy = new(int32(2)), corev1.RestartPolicyOnFailure
			j.createPod("0", func(pod *corev1.Pod) { pod.Status.ContainerStatuses = []corev1.ContainerStatus{{RestartCount: 2}} }, setPodTerminating)
			return batchv1.JobReasonBackoffLimitExceeded
		},
		"earlier eviction": func(j *jobFixture) string {
			j.createPod("0", setPodEvicted, func(pod *corev1.Pod) { pod.DeletionTimestamp = new(metav1.Unix(1, 0)) })
			return batchv1.JobReasonBackoffLimitExceeded
		},
	} {
		j := f.createJob(batchv1.JobSpec{})
		j.putStatus(batchv1.JobStatus{Failed: 1, Conditions: newJobConditions(batchv1.JobFailed, failJob(j))})
		require.Len(t, j.deleteAndUndelete().Conditions, 1, name)
	}
}

func TestJobDoesNotCountInterruptedPodAsSucceeded(t *testing.T) {
	runWithEachEncoding(t, func(t *testing.T, f *fixture) {
		for _, isComplete := range []bool{true, false} {
			j := f.createJob(batchv1.JobSpec{})
			namespace := newNamespace()
			namespace.DeletionTimestamp = new(metav1.Now())
			f.putObject(namespaceKey, namespace)
			finished, interrupted := j.createPod("0", setPodSucceeded, setPodTerminating), j.createPod("1", setPodTerminating, setPodSucceeded)
			j.putStatus(batchv1.JobStatus{UncountedTerminatedPods: newUncountedSuccesses(finished.UID, interrupted.UID)})
			expected := batchv1.JobStatus{UncountedTerminatedPods: newUncountedSuccesses(finished.UID)}
			if isComplete {
				f.deletePrefix("/registry/pods/")
				j.putStatus(batchv1.JobStatus{Succeeded: 2, CompletionTime: new(metav1.Now()), Conditions: newJobConditions(batchv1.JobComplete, "")})
				expected = batchv1.JobStatus{Succeeded: 1}
			}
			f.deletePrefix("/registry/")
			f.restoreKey(namespaceKey, repeatingUndelete)
			require.Equal(t, expected, readObject[*batchv1.Job](f, j.key).Status)
		}
	})
}

func TestIndexedJobRepeatsOnlyInterruptedIndexes(t *testing.T) {
	runWithEachEncoding(t, func(t *testing.T, f *fixture) {
		j := f.createJob(batchv1.JobSpec{CompletionMode: new(batchv1.IndexedCompletion)})
		j.createPod("1", setPodTerminating, setPodSucceeded, removePodFinalizers)
		j.createPod("1-replacement", setPodSucceeded, removePodFinalizers)
		j.createPod("3", setPodTerminating, setPodSucceeded, removePodFinalizers)
		j.putStatus(batchv1.JobStatus{Succeeded: 5, CompletedIndexes: "0-4", Conditions: newJobConditions(batchv1.JobComplete, "")})
		require.Equal(t, batchv1.JobStatus{Succeeded: 4, CompletedIndexes: "0-2,4"}, j.deleteAndUndelete())
	})
}

func TestJobStaysCompleteIfReplacementOfDeletedPodSucceeded(t *testing.T) {
	j := startFixture(t).createJob(batchv1.JobSpec{})
	j.createPod("0", setPodTerminating, removePodFinalizers, setPodSucceeded)
	replacement := j.createPod("1", setPodSucceeded)
	j.putStatus(batchv1.JobStatus{Failed: 1, UncountedTerminatedPods: newUncountedSuccesses(replacement.UID)})
	j.updatePod(replacement, removePodFinalizers)
	j.putStatus(batchv1.JobStatus{Failed: 1, Succeeded: 1, Conditions: newJobConditions(batchv1.JobComplete, "")})
	expected := readObject[*batchv1.Job](j.fixture, j.key).Status
	require.Equal(t, expected, j.deleteAndUndelete())
}

func TestJobCountsPodThatSucceededBeforeItsDeletion(t *testing.T) {
	runWithEachEncoding(t, func(t *testing.T, f *fixture) {
		for name, test := range map[string]struct {
			spec           batchv1.JobSpec
			last, expected batchv1.JobStatus
		}{
			"default": {batchv1.JobSpec{}, batchv1.JobStatus{Succeeded: 1}, batchv1.JobStatus{Succeeded: 1, UncountedTerminatedPods: newUncountedSuccesses("uid-1")}},
			"indexed": {
				batchv1.JobSpec{CompletionMode: new(batchv1.IndexedCompletion)},
				batchv1.JobStatus{Succeeded: 1, CompletedIndexes: "0"},
				batchv1.JobStatus{Succeeded: 2, CompletedIndexes: "0-1"},
			},
		} {
			j := f.createJob(test.spec)
			j.createPod("0", setPodSucceeded, removePodFinalizers)
			j.putStatus(test.last)
			uncounted, interrupted := j.createPod("1", setPodSucceeded), j.createPod("2")
			f.deletePrefix(j.key)
			j.updatePod(uncounted, removePodFinalizers)
			j.updatePod(interrupted, setPodTerminating, setPodSucceeded)
			for range 2 {
				require.Equal(t, test.expected, j.deleteAndUndelete(), name)
			}
		}
	})
}

func TestJobOmitsUncountedSuccess(t *testing.T) {
	f := startFixture(t)
	for name, test := range map[string]struct {
		spec     batchv1.JobSpec
		keepsPod bool
	}{
		"adopted Pod": {keepsPod: true},
		"work queue":  {spec: batchv1.JobSpec{Parallelism: new(int32(2))}},
	} {
		j := f.createJob(test.spec)
		j.createPod("0", setPodSucceeded)
		j.createPod("1")
		f.deletePrefix(j.key)
		if !test.keepsPod {
			f.deletePrefix("/registry/pods/")
		}
		f.restoreKey(j.key, undelete)
		require.Equal(t, batchv1.JobStatus{}, readObject[*batchv1.Job](f, j.key).Status, name)
	}
}

func TestDeadlineOfUnfinishedJobStartsAgain(t *testing.T) {
	runWithEachEncoding(t, func(t *testing.T, f *fixture) {
		j := f.createJob(batchv1.JobSpec{ActiveDeadlineSeconds: new(int64(20))})
		startTime, testStartTime := metav1.Unix(60, 0), metav1.Now()
		j.putStatus(batchv1.JobStatus{StartTime: &startTime})
		require.GreaterOrEqual(t, j.deleteAndUndelete().StartTime.Unix(), testStartTime.Unix())
		j.putStatus(batchv1.JobStatus{StartTime: &startTime, Conditions: newJobConditions(batchv1.JobFailureTarget, batchv1.JobReasonDeadlineExceeded)})
		require.Equal(t, startTime.Unix(), j.deleteAndUndelete().StartTime.Unix())
	})
}

// createExpiredJob writes a Job whose ttlSecondsAfterFinished has expired. It was unfinished at the returned revision.
func (f *fixture) createExpiredJob() (*jobFixture, int64) {
	j := f.createJob(batchv1.JobSpec{TTLSecondsAfterFinished: new(int32(86400))})
	revision, conditions := j.putStatus(batchv1.JobStatus{Active: 1}), newJobConditions(batchv1.JobComplete, "")
	conditions[0].LastTransitionTime = metav1.Unix(60, 0)
	j.putStatus(batchv1.JobStatus{Conditions: conditions})
	return j, revision
}

func TestJobIsSkippedOnlyIfItsTTLWouldDeleteIt(t *testing.T) {
	f := startFixture(t)
	j, revision := f.createExpiredJob()
	f.deletePrefix(j.key)
	for _, request := range []kube.Request{undelete, {Revision: revision}} {
		requireDecision(t, f.makePlan(client.SelectPrefix("/registry/"), request), kube.ActionSkip, "ttlSecondsAfterFinished")
		requireDecision(t, f.makePlan(client.SelectKey(j.key), request), kube.ActionConflict, "ttlSecondsAfterFinished")
	}
	f.restoreKey(j.key, kube.Request{Revision: revision, RepeatWork: true})

	j.putStatus(batchv1.JobStatus{Conditions: newJobConditions(batchv1.JobComplete, "")})
	require.Len(t, j.deleteAndUndelete().Conditions, 1)

	j = f.createJob(batchv1.JobSpec{TTLSecondsAfterFinished: new(int32(0))})
	j.createPod("0", setPodTerminating)
	j.putStatus(batchv1.JobStatus{Failed: 1, Conditions: newJobConditions(batchv1.JobFailed, batchv1.JobReasonBackoffLimitExceeded)})
	require.Equal(t, batchv1.JobStatus{}, j.deleteAndUndelete())
}

func TestExpiredJobThatOwnsDataIsSkipped(t *testing.T) {
	const key = "/registry/configmaps/shop/result"
	j, _ := startFixture(t).createExpiredJob()
	j.putObject(key, &corev1.ConfigMap{ObjectMeta: newDependentMetadata("result", j.getOwnerReference())})
	j.deletePrefix(j.key)
	j.deletePrefix(key)
	decisions := listDecisions(j.makePlan(client.SelectPrefix("/registry/"), undelete))
	require.Contains(t, decisions, "create configmap/result")
	require.Contains(t, decisions, "skip job/work")
}

func TestJobResumesAfterMuchEarlierPodDeletion(t *testing.T) {
	j := startFixture(t).createJob(batchv1.JobSpec{})
	j.createPod("0", func(pod *corev1.Pod) { pod.DeletionTimestamp = new(metav1.Unix(1, 0)) })
	j.putFailedStatus()
	require.Zero(t, j.deleteAndUndelete().Failed)
}

func TestCronJobResumesJobThatInterruptedPodCompleted(t *testing.T) {
	f := startFixture(t)
	for _, isForegroundDeletion := range []bool{false, true} {
		_, job, _ := f.putActiveCronJob()
		j := &jobFixture{fixture: f, job: job, key: scheduledJobKey}
		if isForegroundDeletion {
			f.deletePrefix(cronJobKey)
			job.DeletionTimestamp = new(metav1.Now())
			j.putStatus(job.Status)
		}
		pod := j.createPod("0", setPodTerminating, setPodSucceeded)
		j.putStatus(batchv1.JobStatus{Succeeded: 1, UncountedTerminatedPods: newUncountedSuccesses(pod.UID)})
		f.deletePrefix("/registry/pods/")
		j.putStatus(batchv1.JobStatus{Succeeded: 2, Conditions: newJobConditions(batchv1.JobComplete, "")})
		f.deletePrefix(cronJobKey)
		f.deletePrefix(scheduledJobKey)
		requireChoice(t, f.makePlan(client.SelectKey(cronJobKey), undelete), scheduledJobKey, plan.ChoicePodOutcome)
		f.requireResumedJob(f.makePlan(client.SelectPrefix("/registry/"), repeatingUndelete))
	}
}

func setPodEvicted(pod *corev1.Pod) {
	pod.Status.Conditions = []corev1.PodCondition{{Type: corev1.DisruptionTarget, Status: corev1.ConditionTrue}}
}

func (j *jobFixture) putFailedStatus() {
	j.putStatus(batchv1.JobStatus{Failed: 1, Conditions: newJobConditions(batchv1.JobFailed, batchv1.JobReasonBackoffLimitExceeded)})
}

func TestJobKeepsOutcomeOfEviction(t *testing.T) {
	f := startFixture(t)
	for name, test := range map[string]struct {
		backoffLimit           int32
		deletesOtherPod        bool
		expectedConditionCount int
	}{
		"only an eviction":               {0, false, 1},
		"deletion by the Job controller": {0, true, 1},
		"kubectl delete all":             {1, true, 0},
	} {
		j := f.createJob(batchv1.JobSpec{BackoffLimit: &test.backoffLimit})
		j.createPod("0", setPodEvicted, setPodTerminating)
		if test.deletesOtherPod {
			j.createPod("1", setPodTerminating)
		}
		j.putFailedStatus()
		require.Len(t, j.deleteAndUndelete().Conditions, test.expectedConditionCount, name)
	}
}

func TestExpiredJobKeepsOutcomeOfUnrelatedPodDeletion(t *testing.T) {
	j := startFixture(t).createJob(batchv1.JobSpec{TTLSecondsAfterFinished: new(int32(0))})
	j.createPod("0", setPodTerminating)
	j.putFailedStatus()
	j.deletePrefix(j.key)
	j.deletePrefix("/registry/pods/")
	keys := client.SelectPrefix("/registry/jobs/")
	requireChoice(t, j.makePlan(keys, undelete), j.key, plan.ChoiceJobFailure)
	requireDecision(t, j.makePlan(keys, kube.Request{Undelete: true, KeepOutcome: true}), kube.ActionSkip, "ttlSecondsAfterFinished")
}

// isPodRead reports whether the undelete of a Job with jobName discounts its interrupted Pod with podName.
func (f *fixture) isPodRead(jobName, podName string, mode batchv1.CompletionMode) bool {
	j := f.createJob(batchv1.JobSpec{CompletionMode: &mode})
	f.deletePrefix(j.key)
	j.job.Name, j.key = jobName, "/registry/jobs/shop/"+jobName
	j.putStatus(batchv1.JobStatus{})
	pod := &corev1.Pod{ObjectMeta: newDependentMetadata(podName, j.getOwnerReference())}
	j.updatePod(pod, func(pod *corev1.Pod) { pod.Finalizers = []string{batchv1.JobTrackingFinalizer} }, setPodTerminating)
	j.putFailedStatus()
	return j.deleteAndUndelete().Failed == 0
}

func TestJobFindsItsPodsUnderAnyName(t *testing.T) {
	f, name := startFixture(t), strings.Repeat("n", 63)
	require.True(t, f.isPodRead(name, name[:58]+"bcdfg", batchv1.NonIndexedCompletion))
	require.True(t, f.isPodRead(name[:57], name[:51]+"-99999-bcdfg", batchv1.IndexedCompletion))
	require.True(t, f.isPodRead(name+"1", name+"2bcdf", batchv1.NonIndexedCompletion))
	for _, mode := range []batchv1.CompletionMode{batchv1.NonIndexedCompletion, batchv1.IndexedCompletion} {
		require.True(t, f.isPodRead(name[:48]+"1", name[:48]+"1-0-bcdfg", mode), mode)
		require.True(t, f.isPodRead(name[:48]+"1", name[:48]+"10-0-bcdfg", mode), mode)
	}
}

func TestJobResumesOnlyIfItContinuedAfterEviction(t *testing.T) {
	f := startFixture(t)
	for hasContinued, expectedConditionCount := range map[bool]int{true: 0, false: 1} {
		j := f.createJob(batchv1.JobSpec{TTLSecondsAfterFinished: new(int32(0)), BackoffLimit: new(int32(0))})
		evicted := j.createPod("0", setPodEvicted, setPodTerminating)
		if hasContinued {
			j.job.Spec.BackoffLimit = new(int32(1))
			j.updatePod(evicted, setPodFailed)
		}
		next := j.createPod("1")
		j.putStatus(batchv1.JobStatus{Failed: 1}) // The controller records a Pod before it removes the finalizer.
		j.updatePod(evicted, setPodFailed, removePodFinalizers)
		j.updatePod(next, setPodTerminating)
		j.putFailedStatus()
		require.Len(t, j.deleteAndUndelete().Conditions, expectedConditionCount, "hasContinued=%t", hasContinued)
	}
}

func TestParallelJobKeepsOutcomeOfNodeLoss(t *testing.T) {
	j := startFixture(t).createJob(batchv1.JobSpec{TTLSecondsAfterFinished: new(int32(0)), BackoffLimit: new(int32(0))})
	lost := j.createPod("0", setPodEvicted, setPodFailed, setPodTerminating)
	j.createPod("1", setPodTerminating)
	j.updatePod(lost, removePodFinalizers)
	j.putFailedStatus()
	require.Len(t, j.deleteAndUndelete().Conditions, 1)
}

func TestParallelJobKeepsOnlyFailureThatDisruptionCaused(t *testing.T) {
	f := startFixture(t)
	newPolicySpec := func(action batchv1.PodFailurePolicyAction, exitCodes ...int32) batchv1.JobSpec {
		rule := batchv1.PodFailurePolicyRule{Action: action}
		if len(exitCodes) > 0 {
			rule.OnExitCodes = &batchv1.PodFailurePolicyOnExitCodesRequirement{Operator: batchv1.PodFailurePolicyOnExitCodesOpIn, Values: exitCodes}
		} else {
			rule.OnPodConditions = []batchv1.PodFailurePolicyOnPodConditionsPattern{{Type: corev1.DisruptionTarget, Status: corev1.ConditionTrue}}
		}
		return batchv1.JobSpec{PodFailurePolicy: &batchv1.PodFailurePolicy{Rules: []batchv1.PodFailurePolicyRule{rule}}}
	}
	setExitCode := func(pod *corev1.Pod) {
		pod.Status.ContainerStatuses = []corev1.ContainerStatus{{State: corev1.ContainerState{Terminated: &corev1.ContainerStateTerminated{ExitCode: 137}}}}
	}
	type podEdits = []func(*corev1.Pod)
	eviction, failure := podEdits{setPodEvicted, setPodTerminating}, podEdits{setPodEvicted, setExitCode, setPodFailed, setPodTerminating}
	for name, test := range map[string]struct {
		spec                      batchv1.JobSpec
		backoffLimit, failedCount int32
		edits                     podEdits
		policyPodName             string
		isFailureExpected         bool
	}{
		"eviction":                {edits: eviction, isFailureExpected: true},
		"last retry":              {edits: failure, backoffLimit: 1, failedCount: 1, isFailureExpected: true},
		"within backoffLimit":     {edits: failure, backoffLimit: 1},
		"already counted":         {edits: append(failure, removePodFinalizers), backoffLimit: 1, failedCount: 1},
		"evicted Pod succeeded":   {edits: append(eviction, setPodSucceeded)},
		"evicted Pod still runs":  {edits: eviction, spec: batchv1.JobSpec{PodReplacementPolicy: new(batchv1.Failed)}},
		"ignored condition":       {edits: failure, spec: newPolicySpec(batchv1.PodFailurePolicyActionIgnore)},
		"ignored exit code":       {edits: failure, spec: newPolicySpec(batchv1.PodFailurePolicyActionIgnore, 137)},
		"other ignored exit code": {edits: failure, spec: newPolicySpec(batchv1.PodFailurePolicyActionIgnore, 1), isFailureExpected: true},
		"FailJob":                 {edits: failure, spec: newPolicySpec(batchv1.PodFailurePolicyActionFailJob), policyPodName: "work-0", isFailureExpected: true},
		"FailJob for other Pod":   {edits: failure, spec: newPolicySpec(batchv1.PodFailurePolicyActionFailJob, 143), policyPodName: "work-1"},
	} {
		test.spec.BackoffLimit = &test.backoffLimit
		j := f.createJob(test.spec)
		disrupted, other := j.createPod("0"), j.createPod("1")
		j.updatePod(disrupted, test.edits...)
		j.putStatus(batchv1.JobStatus{Failed: test.failedCount})
		j.updatePod(other, setPodTerminating)
		j.updatePod(disrupted, removePodFinalizers)
		conditions := newJobConditions(batchv1.JobFailed, batchv1.JobReasonBackoffLimitExceeded)
		if test.policyPodName != "" {
			conditions[0].Reason, conditions[0].Message = batchv1.JobReasonPodFailurePolicy, "Pod shop/"+test.policyPodName+" has condition DisruptionTarget"
		}
		j.putStatus(batchv1.JobStatus{Failed: 2, Conditions: conditions})
		require.Equal(t, test.isFailureExpected, len(j.deleteAndUndelete().Conditions) > 0, name)
	}
}

func TestIndexedJobKeepsOutcomeOnlyIfNodeLossExceededMaxFailedIndexes(t *testing.T) {
	f := startFixture(t)
	for _, test := range []struct {
		backoffLimitPerIndex, maxFailedIndexes int32
		indexFailureCount, failedIndexes       string
		expectedConditionCount                 int
	}{{0, 0, "0", "", 1}, {1, 0, "0", "", 0}, {1, 0, "1", "", 1}, {0, 1, "0", "", 0}, {0, 1, "0", "2", 1}} {
		j := f.createJob(batchv1.JobSpec{
			CompletionMode: new(batchv1.IndexedCompletion), BackoffLimitPerIndex: &test.backoffLimitPerIndex, MaxFailedIndexes: &test.maxFailedIndexes,
		})
		j.putStatus(batchv1.JobStatus{FailedIndexes: &test.failedIndexes})
		setFailureCount := func(pod *corev1.Pod) {
			pod.Annotations[batchv1.JobIndexFailureCountAnnotation] = test.indexFailureCount
		}
		lost := j.createPod("0", setFailureCount, setPodEvicted, setPodFailed, setPodTerminating)
		j.createPod("1", setPodTerminating)
		j.updatePod(lost, removePodFinalizers)
		j.putStatus(batchv1.JobStatus{Failed: 2, Conditions: newJobConditions(batchv1.JobFailed, batchv1.JobReasonMaxFailedIndexesExceeded)})
		require.Len(t, j.deleteAndUndelete().Conditions, test.expectedConditionCount, test)
	}
}

func TestParallelJobFailureIsChoiceAfterNodeLossAndReplacedPod(t *testing.T) {
	f := startFixture(t)
	for name, test := range map[string]struct {
		backoffLimit int32
		isReplaced   bool
	}{
		"replaced":            {1, true},
		"within backoffLimit": {2, true},
		"not replaced":        {1, false},
	} {
		j := f.createJob(batchv1.JobSpec{BackoffLimit: &test.backoffLimit})
		deleted, lost, other := j.createPod("0"), j.createPod("1"), j.createPod("2")
		j.updatePod(deleted, setPodTerminating, removePodFinalizers)
		j.putStatus(batchv1.JobStatus{Failed: 1})
		if test.isReplaced {
			j.createPod("3")
		}
		j.updatePod(lost, setPodEvicted, setPodFailed, setPodTerminating)
		j.updatePod(other, setPodTerminating)
		j.updatePod(lost, removePodFinalizers)
		j.putFailedStatus()
		t.Log(name)
		j.requireFailureChoice()
	}
}

func TestSerialJobKeepsOutcomeOfEvictionAfterReplacedPod(t *testing.T) {
	j := startFixture(t).createJob(batchv1.JobSpec{BackoffLimit: new(int32(1))})
	j.updatePod(j.createPod("0"), setPodTerminating, removePodFinalizers)
	j.putStatus(batchv1.JobStatus{Failed: 1})
	j.updatePod(j.createPod("1"), setPodEvicted, setPodTerminating, setPodFailed, removePodFinalizers)
	j.putFailedStatus()
	j.requireFailureChoice()
}

func TestEvictionKeepsNoIndexFailureThatDeletionCaused(t *testing.T) {
	j := startFixture(t).createJob(batchv1.JobSpec{BackoffLimitPerIndex: new(int32(0))})
	j.updatePod(j.createPod("0"), setPodTerminating, removePodFinalizers)
	j.putStatus(batchv1.JobStatus{Failed: 1, FailedIndexes: new("0")})
	j.updatePod(j.createPod("1"), setPodEvicted, setPodTerminating, removePodFinalizers)
	j.putStatus(batchv1.JobStatus{Failed: 1, FailedIndexes: new("0"), Conditions: newJobConditions(batchv1.JobFailed, batchv1.JobReasonFailedIndexes)})
	require.Empty(t, j.deleteAndUndelete().Conditions)
}

// requireFailureChoice deletes the failed Job, and checks that its undelete needs an answer, of which KeepOutcome keeps
// the failure.
func (j *jobFixture) requireFailureChoice() {
	j.deletePrefix(j.key)
	j.deletePrefix("/registry/pods/")
	requireChoice(j.t, j.makePlan(client.SelectKey(j.key), undelete), j.key, plan.ChoiceJobFailure)
	j.restoreKey(j.key, kube.Request{Undelete: true, KeepOutcome: true})
	require.NotEmpty(j.t, readObject[*batchv1.Job](j.fixture, j.key).Status.Conditions)
}

func TestJobThatWouldFailAfterRecreationIsChoice(t *testing.T) {
	j := startFixture(t).createJob(batchv1.JobSpec{BackoffLimit: new(int32(1))})
	j.createPod("0", setPodTerminating, removePodFinalizers)
	j.putStatus(batchv1.JobStatus{Failed: 1})
	j.createPod("1", setPodFailed)
	j.deletePrefix(j.key)
	j.deletePrefix("/registry/pods/")
	requireChoice(t, j.makePlan(client.SelectKey(j.key), undelete), j.key, plan.ChoiceJobFailure)
}
