package kube

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/equality"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/voskar-cloud/revstore/client"
)

const (
	pathCronJobs = "cronjobs"
	// instantiateAnnotation marks a Job of kubectl create job --from, which its CronJob does not list as active.
	instantiateAnnotation = "cronjob.kubernetes.io/instantiate"
)

var (
	fieldActiveJobs       = field{"active", 1}
	fieldLastScheduleTime = field{"lastScheduleTime", 4}
)

// includeInterruptedJobs gives a source to each skipped Job among owners that was unfinished when the deletion of its
// CronJob, or of its Namespace, began. The CronJob's lastScheduleTime keeps its controller from creating that Job again.
func (p *Plan) includeInterruptedJobs(ctx context.Context, owners []*Step) error {
	e := p.newEvaluation()
	cronJobs := e.indexAbsentCronJobs(ctx, owners)
	for _, step := range owners {
		index := slices.IndexFunc(step.ownerUIDs, func(uid types.UID) bool { return cronJobs[getUIDPrefix(uid)] != nil })
		if index < 0 || step.Ref.Path != pathJobs || step.Action != ActionSkip || e.getLive(ctx, step.Key) != nil {
			continue
		}
		cronJob := cronJobs[getUIDPrefix(step.ownerUIDs[index])]
		source, err := p.findInterruptedSource(ctx, step, cronJob)
		if err != nil && (!p.request.Undelete || !errors.Is(err, rpctypes.ErrCompacted)) {
			return err
		}
		if source != nil {
			step.source, step.isFinal, cronJob.interruptedJobs = source, false, append(cronJob.interruptedJobs, step)
		}
	}
	return e.err
}

// readLaterJobs reads each interrupted Job among steps that was absent at the restored revision as an undelete does, if
// the restored version of its CronJob among owners starts the same runs. includeInterruptedJobs then resumes it.
func (p *Plan) readLaterJobs(ctx context.Context, owners, steps []*Step) error {
	if p.request.Undelete && p.store.backup == nil {
		return nil
	}
	e := p.newEvaluation()
	cronJobs := e.indexAbsentCronJobs(ctx, owners)
	for _, step := range steps {
		index := slices.IndexFunc(step.ownerUIDs, func(uid types.UID) bool { return cronJobs[getUIDPrefix(uid)] != nil })
		if index < 0 || step.Ref.Path != pathJobs || step.source != nil || step.isFinal || e.getLive(ctx, step.Key) != nil {
			continue
		}
		job, cronJob := *step, cronJobs[getUIDPrefix(step.ownerUIDs[index])]
		job.readRevision, job.sourceUID = job.deletionRevision-1, job.lastUID
		source, err := p.findInterruptedSource(ctx, &job, cronJob)
		if err != nil {
			return err
		} else if source == nil || p.request.RepeatWork && !job.isExpiredRun {
			continue // With the old status that RepeatWork restores, a CronJob starts the missed run itself.
		}
		revision := max(source.CreateRevision, cronJob.readRevision)
		found, err := p.store.selectStore(revision).readKeys(ctx, clientv3.OpGet(cronJob.Key, clientv3.WithRev(revision)))
		var creator *entry
		if err == nil {
			creator = p.store.newEntry(ctx, found[0])
		} else if p.store.backup != nil && errors.Is(err, rpctypes.ErrCompacted) {
			// The Job was created after the backup and before the cluster's window.
			creator, err = p.store.findLastVersion(ctx, cronJob.Key, 0, func(version *Object) bool { return isSameObject(version.metadata.GetUID(), cronJob.sourceUID) })
		}
		if err == nil && startsSameRuns(cronJob.source, creator) {
			*step = job
			err = p.setSource(ctx, step, source)
		}
		if err != nil {
			return err
		}
	}
	return e.err
}

// collectJobsAfterBackup returns the results of readLaterJobs for the Jobs that were created and deleted after the backup.
// listChanges omits them, because it compares the backup with the live state.
func (p *Plan) collectJobsAfterBackup(ctx context.Context, steps []*Step) ([]*Step, error) {
	cronJobs := slices.DeleteFunc(listDeletedOwners(steps), func(step *Step) bool { return step.Ref.Path != pathCronJobs })
	if p.store.backup == nil || len(cronJobs) == 0 || p.request.omitsDependents() {
		return nil, nil
	}
	stepsByKey := indexSteps(steps)
	// The first revision after the backup can at most have created such a Job.
	jobs, err := p.listChangedKeys(ctx, selectOwnerScope(cronJobs), true, p.store.backupRevision+2, func(key string) bool {
		return stepsByKey[key] != nil || parseKey(cronJobs[0].Ref.Prefix, key).Path != pathJobs
	})
	for _, job := range jobs {
		job.Ref = parseKey(cronJobs[0].Ref.Prefix, job.Key)
	}
	if err == nil {
		err = p.store.readSteps(ctx, jobs, (*Step).getReadRevision, func(ctx context.Context, job *Step, keyValue *mvccpb.KeyValue, err error) error {
			if last := p.store.newEntry(ctx, keyValue); last.getObject() != nil && last.CreateRevision > p.store.backupRevision {
				job.setLastVersion(last)
			}
			return job.ignoreExpiry(true, err)
		})
	}
	if err == nil {
		err = p.readLaterJobs(ctx, cronJobs, jobs)
	}
	return selectDependents(cronJobs, jobs), err
}

// startsSameRuns reports whether the CronJob version restored starts the Jobs that the version later starts.
func startsSameRuns(restored, later *entry) bool {
	restoredSpec, laterSpec := convertEntry[batchv1.CronJob](restored).Spec, convertEntry[batchv1.CronJob](later).Spec
	return (restoredSpec.Suspend == nil || !*restoredSpec.Suspend) && restoredSpec.Schedule == laterSpec.Schedule &&
		equality.Semantic.DeepEqual(restoredSpec.TimeZone, laterSpec.TimeZone) && equality.Semantic.DeepEqual(restoredSpec.JobTemplate, laterSpec.JobTemplate)
}

// indexAbsentCronJobs returns, under getUIDPrefix, the CronJobs among owners that the plan may recreate.
func (e *evaluation) indexAbsentCronJobs(ctx context.Context, owners []*Step) map[types.UID]*Step {
	cronJobs := map[types.UID]*Step{}
	for _, step := range owners {
		if step.Ref.Path == pathCronJobs && step.source.getObject() != nil && e.getLive(ctx, step.Key) == nil {
			cronJobs[getUIDPrefix(step.sourceUID)] = step
		}
	}
	return cronJobs
}

// findInterruptedSource returns the version of job to restore, or nil if job has finished, was orphaned, or was deleted before cronJob.
// The exception is a job for which it sets isExpiredRun.
func (p *Plan) findInterruptedSource(ctx context.Context, job, cronJob *Step) (*entry, error) {
	isJob := func(version *Object) bool { return isSameObject(version.metadata.GetUID(), job.sourceUID) }
	isIntact := func(version *Object) bool { return isJob(version) && !version.IsTerminating() }
	// A terminating version counts only if it has succeeded, because the deletion of the Job's Pods can fail it.
	isDecisive := func(version *Object) bool { return isIntact(version) || isJob(version) && hasJobSucceeded(version) }
	last, err := p.store.findLastVersion(ctx, job.Key, 0, isDecisive)
	if last == nil && err == nil && p.store.backup != nil {
		last, err = p.store.findLastVersion(ctx, job.Key, p.store.backupRevision, isDecisive)
	}
	if last == nil || !isControlledBy(last, cronJob.sourceUID) {
		return nil, err
	}
	uninterrupted, err := p.store.findUninterruptedJob(ctx, &Step{Key: job.Key, Ref: job.Ref, sourceUID: job.sourceUID, source: last})
	if err != nil || hasJobOutcome(convertEntry[batchv1.Job](cmp.Or(uninterrupted, last))) {
		return nil, err
	}
	isInterrupted, err := p.isDeletedWithCronJob(ctx, job, cronJob)
	if err == nil && !isInterrupted {
		job.isExpiredRun, err = p.isExpiredBeforeCronJob(ctx, job, convertEntry[batchv1.Job](last), cronJob)
	}
	if !isInterrupted && !job.isExpiredRun {
		return nil, err
	}
	if isSuperseded, err := p.isSupersededRun(ctx, convertEntry[batchv1.Job](last), cronJob); err != nil || isSuperseded {
		return nil, err
	}
	source, err := p.store.findLastVersion(ctx, job.Key, job.readRevision, isIntact)
	if source == nil || !isControlledBy(source, cronJob.sourceUID) {
		return nil, err
	}
	return source, nil
}

// isSupersededRun reports whether job has an outcome, and cronJob has started a later run that must not be concurrent with it.
func (p *Plan) isSupersededRun(ctx context.Context, job *batchv1.Job, cronJob *Step) (bool, error) {
	scheduledTime, parseErr := time.Parse(time.RFC3339, job.Annotations[batchv1.CronJobScheduledTimestampAnnotation])
	if isScheduled := parseErr == nil; !isScheduled || !hasJobOutcome(job) {
		return false, nil
	}
	version, err := p.store.findLastVersion(ctx, cronJob.Key, 0, func(version *Object) bool { return isSameObject(version.metadata.GetUID(), cronJob.sourceUID) })
	last := convertEntry[batchv1.CronJob](cmp.Or(version, cronJob.source))
	isExclusive := last.Spec.ConcurrencyPolicy == batchv1.ForbidConcurrent || last.Spec.ConcurrencyPolicy == batchv1.ReplaceConcurrent
	return isExclusive && last.Status.LastScheduleTime != nil && last.Status.LastScheduleTime.After(scheduledTime), err
}

// isControlledBy reports whether the controller of version, which must be decodable, has ownerUID or a renewal of it.
func isControlledBy(version *entry, ownerUID types.UID) bool {
	controller := metav1.GetControllerOfNoCopy(version.object.metadata)
	return controller != nil && isSameObject(controller.UID, ownerUID)
}

func hasJobSucceeded(job *Object) bool {
	return hasJobCondition(job, batchv1.JobComplete, batchv1.JobSuccessCriteriaMet)
}

func isUnfinishedJob(object *Object) bool {
	return object != nil && object.isJob() && !hasJobSucceeded(object) && !hasJobCondition(object, batchv1.JobFailed, batchv1.JobFailureTarget)
}

// refuseCronJobWithoutRun marks a conflict if the evaluated step recreates a CronJob without one of its unfinished Jobs.
// No later plan would resume that Job, because the CronJob would then exist.
func (s *Step) refuseCronJobWithoutRun(stepsByKey map[string]*Step) (isRefused bool) {
	if s.Ref.Path != pathCronJobs {
		return false
	}
	for _, interrupted := range s.interruptedJobs {
		if job := stepsByKey[interrupted.Key]; job.Action == ActionConflict {
			s.setAction(ActionConflict, "it would not repeat the run of %s; resolve that conflict, or exclude the Job", job.Ref)
			job.isFinal, isRefused = true, true
		}
	}
	for _, object := range s.survivors {
		if job := stepsByKey[object.key]; job != nil && job.adopters != nil && !job.isOptional && (job.live == nil || job.live.isTerminating()) {
			s.setAction(ActionConflict, "%s was deleted while the plan was made; repeat the command", job.Ref)
			isRefused = true
		}
	}
	return isRefused
}

// isDeletedWithCronJob reports whether the deletion of job began after that of cronJob, or of their Namespace.
func (p *Plan) isDeletedWithCronJob(ctx context.Context, job, cronJob *Step) (bool, error) {
	jobRevision, jobErr := p.findLastIntactRevision(ctx, job)
	cronJobRevision, cronJobErr := p.findLastIntactRevision(ctx, cronJob)
	if err := cmp.Or(jobErr, cronJobErr); err != nil || jobRevision >= cronJobRevision {
		return err == nil, err
	}
	namespaceKey := GetNamespaceRef(job.Ref.Prefix, job.Ref.Namespace).GetKey()
	found, err := p.store.selectStore(jobRevision).readKeys(ctx, clientv3.OpGet(namespaceKey, clientv3.WithRev(jobRevision)))
	return err == nil && p.store.newEntry(ctx, found[0]).isTerminating(), err
}

// isExpiredBeforeCronJob reports whether last, the last version of job, finished at most podDeletionWindow before the deletion of
// cronJob, and its TTL had expired when it was deleted. It is false if a prune or the Namespace's deletion removed cronJob.
func (p *Plan) isExpiredBeforeCronJob(ctx context.Context, job *Step, last *batchv1.Job, cronJob *Step) (bool, error) {
	finished, ttlSeconds := findJobCondition(last, batchv1.JobComplete, batchv1.JobFailed), last.Spec.TTLSecondsAfterFinished
	if finished == nil || ttlSeconds == nil || p.request.Filter.OnlyKeys != nil {
		return false, nil
	}
	e := p.newEvaluation()
	var deletionDelays [2]time.Duration
	for index, step := range []*Step{job, cronJob} {
		start, err := e.findDeletionStart(ctx, step)
		if err != nil || start.isNamespace {
			return false, err
		}
		deletionTime, err := p.store.GetClient(start.revision+1).GetCommitTime(ctx, start.revision+1)
		if errors.Is(err, rpctypes.ErrCompacted) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		deletionDelays[index] = deletionTime.Sub(finished.LastTransitionTime.Time)
	}
	return deletionDelays[0]+maxControllerClockSkew >= time.Duration(*ttlSeconds)*time.Second && deletionDelays[1] <= podDeletionWindow, nil
}

// collectExpiredRuns returns the missing steps for the Jobs with isExpiredRun of the CronJobs that an undelete recreates.
// collectCascade omits them, because they were deleted before their CronJob.
func (p *Plan) collectExpiredRuns(ctx context.Context, steps []*Step) (runs []*Step, err error) {
	if !p.request.Undelete || p.request.omitsDependents() {
		return nil, nil
	}
	e, stepsByKey := p.newEvaluation(), indexSteps(steps)
	owners := slices.DeleteFunc(listDeletedOwners(steps), func(owner *Step) bool {
		return owner.Ref.Path != pathCronJobs || owner.intactRevision != 0
	})
	for _, cronJob := range e.indexAbsentCronJobs(ctx, owners) {
		jobs, err := p.listEarlierDeletedJobs(ctx, cronJob, stepsByKey)
		if err != nil {
			return nil, err
		}
		for _, job := range jobs {
			source, err := p.findInterruptedSource(ctx, job, cronJob)
			if job.ignoreExpiry(true, err) != nil {
				return nil, err
			}
			if source != nil && job.isExpiredRun {
				runs, stepsByKey[job.Key] = append(runs, job), job
			}
		}
	}
	return runs, e.err
}

// listEarlierDeletedJobs returns a skipped step for each scheduled Job of cronJob that has a TTL, is not in stepsByKey, and was
// deleted up to podDeletionWindow before cronJob.readRevision.
func (p *Plan) listEarlierDeletedJobs(ctx context.Context, cronJob *Step, stepsByKey map[string]*Step) (jobs []*Step, err error) {
	connection := p.store.GetClient(cronJob.readRevision)
	readTime, err := connection.GetCommitTime(ctx, cronJob.readRevision)
	if errors.Is(err, rpctypes.ErrCompacted) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	isListed := map[string]bool{}
	options := client.ListOptions{
		MinRevision: cronJob.source.CreateRevision, MaxRevision: cronJob.readRevision, DeletionsOnly: true, WithPrevious: true, PageSize: searchPageSize,
	}
	for version, err := range connection.ListVersions(ctx, client.SelectPrefix(cronJob.Ref.replacePath(pathJobs).GetKey()+"-"), options) {
		if errors.Is(err, rpctypes.ErrCompacted) || err == nil && readTime.Sub(client.ConvertUnixNanos(version.GetCommitUnixNanos())) > podDeletionWindow {
			break
		} else if err != nil {
			return nil, err
		}
		key := string(version.GetKey())
		if !isDeletion(version) || isListed[key] || stepsByKey[key] != nil || p.request.Filter.ExcludesKey(key) {
			continue
		}
		isListed[key] = true
		last := p.store.newEntry(ctx, &mvccpb.KeyValue{Key: version.GetKey(), Value: version.GetPreviousValue()})
		if convertEntry[batchv1.Job](last).Spec.TTLSecondsAfterFinished != nil && isControlledBy(last, cronJob.sourceUID) {
			jobs = append(jobs, &Step{Key: key, readRevision: version.GetRevision() - 1, deletionRevision: version.GetRevision(), isLastVersion: true})
		}
	}
	_, err = p.readSources(ctx, jobs, true)
	return jobs, err
}

// updateActiveJobs lists the step's interruptedJobs in status.active under the UIDs that they get. The controller
// enforces concurrencyPolicy by that list, and never removes an entry with another UID while the Job exists.
func (e *evaluation) updateActiveJobs(ctx context.Context, step *Step, recreated *document) {
	if step.Ref.Path != pathCronJobs {
		return
	}
	active := slices.Clone(convertEntry[batchv1.CronJob](e.getJobStatusSource(step)).Status.Active)
	for _, reference := range active {
		key := Ref{Prefix: step.Ref.Prefix, Path: pathJobs, Namespace: step.Ref.Namespace, Name: reference.Name}.GetKey()
		if !slices.ContainsFunc(step.interruptedJobs, func(job *Step) bool { return job.Key == key }) && e.getLive(ctx, key) == nil {
			step.addDetail("does not repeat the run of job/%s; kubectl create job --from starts another", reference.Name)
		}
	}
	if len(step.interruptedJobs) == 0 {
		return
	}
	for _, job := range step.interruptedJobs {
		if job.hadDependents && job.newUID == "" {
			job.newUID = renewUID(job.sourceUID)
		}
		// This puts the Job into the batch of its CronJob, unless it must be in that of its surviving Pods.
		if len(job.survivors) == 0 {
			job.deletedOwners = []*Step{step}
		}
		active = slices.DeleteFunc(active, func(reference corev1.ObjectReference) bool { return reference.Name == job.Ref.Name })
		if job.source.object.metadata.GetAnnotations()[instantiateAnnotation] == "" {
			active = append(active, corev1.ObjectReference{
				APIVersion: batchv1.SchemeGroupVersion.String(), Kind: "Job", Namespace: job.Ref.Namespace, Name: job.Ref.Name, UID: cmp.Or(job.newUID, job.sourceUID),
			})
		}
	}
	var values [][]byte
	for _, reference := range active {
		values = append(values, recreated.encodeValue(fieldActiveJobs, &reference))
	}
	if recreated.envelope == nil && len(active) > 0 {
		values = [][]byte{recreated.encodeJSON(active)}
	}
	status := recreated.openMessage(recreated.body, recreated.status)
	status.setField(fieldActiveJobs, values)
	if scheduledTime := e.findUnrecordedScheduleTime(step); scheduledTime != nil {
		status.setField(fieldLastScheduleTime, [][]byte{recreated.encodeValue(fieldLastScheduleTime, scheduledTime)})
	}
	recreated.setMessage(recreated.body, recreated.status, status)
}

// findUnrecordedScheduleTime returns the last scheduled time of the step's interruptedJobs with isExpiredRun, or nil unless that is after
// the restored lastScheduleTime. The controller would start such a run again once its TTL has deleted the resumed Job.
func (e *evaluation) findUnrecordedScheduleTime(step *Step) (unrecordedTime *metav1.Time) {
	lastTime := convertEntry[batchv1.CronJob](e.getJobStatusSource(step)).Status.LastScheduleTime
	for _, job := range step.interruptedJobs {
		scheduledTime, err := time.Parse(time.RFC3339, job.source.object.metadata.GetAnnotations()[batchv1.CronJobScheduledTimestampAnnotation])
		if err == nil && job.isExpiredRun && (lastTime == nil || scheduledTime.After(lastTime.Time)) {
			lastTime = new(metav1.NewTime(scheduledTime))
			unrecordedTime = lastTime
		}
	}
	return unrecordedTime
}
