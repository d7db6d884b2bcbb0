package kinds

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	batchv1 "k8s.io/api/batch/v1"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// JobCleanup holds the finished Jobs that a controller deletes because Cause is written.
type JobCleanup struct {
	Cause *plan.Step
	// Field is the path of the history limit or the time to live.
	Field string
	// Jobs are the versions after the plan's writes.
	Jobs []*kube.Entry
	// SurplusCreations are the oldest finished Jobs that the plan recreates for the same CronJob, at most one for each of
	// Jobs. If it is empty, Cause writes Field.
	SurplusCreations []*plan.Step
}

// historyLimit is the field of a CronJob that bounds the number of its Jobs with outcome.
type historyLimit struct {
	outcome  batchv1.JobConditionType
	field    string
	getValue func(*batchv1.CronJobSpec) *int32
}

var historyLimits = []historyLimit{
	{batchv1.JobComplete, "spec.successfulJobsHistoryLimit", func(spec *batchv1.CronJobSpec) *int32 {
		return spec.SuccessfulJobsHistoryLimit
	}},
	{batchv1.JobFailed, "spec.failedJobsHistoryLimit", func(spec *batchv1.CronJobSpec) *int32 {
		return spec.FailedJobsHistoryLimit
	}},
}

func (l historyLimit) getLimit(cronJob *kube.Entry) *int32 {
	return l.getValue(&kube.ConvertEntry[batchv1.CronJob](cronJob).Spec)
}

// isLowerLimit treats nil as unlimited.
func isLowerLimit(written, live *int32) bool {
	return written != nil && (live == nil || *written < *live)
}

// listFinishedJobs returns those of jobs that count toward the limit of cronJob, which may be nil, and the number of
// them that its controller deletes, from the first on. It follows removeOldestJobs in Kubernetes' pkg/controller/cronjob.
func (l historyLimit) listFinishedJobs(cronJob *kube.Entry, jobs []*kube.Entry) (finished []*kube.Entry, surplusCount int) {
	jobs = slices.DeleteFunc(slices.Clone(jobs), func(job *kube.Entry) bool {
		controller := job.GetController()
		return controller == nil || controller.UID != cronJob.GetUID() || !hasJobCondition(job.Object, l.outcome)
	})
	if limit := l.getLimit(cronJob); limit != nil {
		surplusCount = max(len(jobs)-int(max(*limit, 0)), 0)
	}
	getStartSeconds := func(job *kube.Entry) int64 {
		if startTime := convertJob(job).Status.StartTime; startTime != nil {
			return startTime.Unix()
		}
		return math.MaxInt64
	}
	slices.SortFunc(jobs, func(a, b *kube.Entry) int {
		return cmp.Or(cmp.Compare(getStartSeconds(a), getStartSeconds(b)), bytes.Compare(a.Key, b.Key))
	})
	return jobs, surplusCount
}

// ListJobCleanups returns the deletions that the writes among the evaluated steps cause: by a shorter time to live of a
// finished Job, by a lower history limit, or by another finished Job of a CronJob.
func (e *Evaluation) ListJobCleanups(ctx context.Context, steps []*plan.Step) (cleanups []JobCleanup) {
	byKey, stepsByPrefix := plan.IndexSteps(steps), map[string][]*plan.Step{}
	for _, step := range steps {
		if step.Ref.Path != kube.PathJobs && step.Ref.Path != kube.PathCronJobs || !step.Action.IsWrite() {
			continue
		}
		prefix := kube.Ref{Prefix: step.Ref.Prefix, Path: kube.PathJobs, Namespace: step.Ref.Namespace}.GetKey()
		stepsByPrefix[prefix] = append(stepsByPrefix[prefix], step)
		if job := step.GetResult(); step.Ref.Path == kube.PathJobs && step.Action == kube.ActionUpdate &&
			hasJobCondition(job.GetObject(), batchv1.JobComplete, batchv1.JobFailed) &&
			isLowerLimit(convertJob(job).Spec.TTLSecondsAfterFinished, convertJob(step.Live).Spec.TTLSecondsAfterFinished) {
			cleanups = append(cleanups, JobCleanup{Cause: step, Field: "spec.ttlSecondsAfterFinished", Jobs: []*kube.Entry{job}})
		}
	}
	for _, prefix := range slices.Sorted(maps.Keys(stepsByPrefix)) {
		cleanups = append(cleanups, e.listHistoryCleanups(ctx, prefix, stepsByPrefix[prefix], byKey)...)
	}
	return cleanups
}

// listHistoryCleanups handles the writes of the Jobs under prefix, and of the CronJobs in their namespace.
func (e *Evaluation) listHistoryCleanups(
	ctx context.Context,
	prefix string,
	writes []*plan.Step,
	byKey map[string]*plan.Step,
) (cleanups []JobCleanup) {
	var liveJobs, resultJobs []*kube.Entry
	readJobs := sync.OnceFunc(func() {
		e.ScanLive(ctx, prefix, func(keyValue *mvccpb.KeyValue) {
			job := e.NewEntry(ctx, keyValue)
			if liveJobs = append(liveJobs, job); byKey[string(job.Key)] == nil || !byKey[string(job.Key)].Action.IsWrite() {
				resultJobs = append(resultJobs, job)
			}
		})
		for _, step := range writes {
			if step.Ref.Path == kube.PathJobs {
				resultJobs = append(resultJobs, step.GetResult())
			}
		}
	})
	for _, limit := range historyLimits {
		causes := limit.indexCauses(writes)
		for _, key := range slices.Sorted(maps.Keys(causes)) {
			readJobs()
			live := e.GetLive(ctx, key)
			result, cleanup := live, JobCleanup{Cause: causes[key], Field: limit.field}
			if step := byKey[key]; step != nil && step.Action.IsWrite() {
				result = step.GetResult()
			}
			liveFinished, liveSurplusCount := limit.listFinishedJobs(live, liveJobs)
			finished, surplusCount := limit.listFinishedJobs(result, resultJobs)
			for index, job := range finished {
				if index < surplusCount && !job.IsTerminating() && !slices.Contains(liveFinished[:liveSurplusCount], job) {
					cleanup.Jobs = append(cleanup.Jobs, job)
				}
				if step := byKey[string(job.Key)]; step != nil && step.Action == kube.ActionCreate &&
					len(cleanup.SurplusCreations) < len(cleanup.Jobs) {
					cleanup.SurplusCreations = append(cleanup.SurplusCreations, step)
				}
			}
			if len(cleanup.Jobs) > 0 {
				cleanups = append(cleanups, cleanup)
			}
		}
	}
	return cleanups
}

// indexCauses returns, under the key of a CronJob, the write that lowers its limit, or else one that recreates a Job
// with the limit's outcome.
func (l historyLimit) indexCauses(writes []*plan.Step) map[string]*plan.Step {
	causes := map[string]*plan.Step{}
	for _, step := range writes {
		result := step.GetResult()
		switch controller := result.GetController(); {
		case step.Ref.Path == kube.PathCronJobs:
			if step.Action == kube.ActionUpdate && isLowerLimit(l.getLimit(result), l.getLimit(step.Live)) {
				causes[step.Key] = step
			}
		case step.Action == kube.ActionCreate && controller != nil && controller.Kind == "CronJob" &&
			hasJobCondition(result.Object, l.outcome):
			cronJob := step.Ref.ReplacePath(kube.PathCronJobs)
			cronJob.Name = controller.Name
			causes[cronJob.GetKey()] = cmp.Or(causes[cronJob.GetKey()], step)
		}
	}
	return causes
}
