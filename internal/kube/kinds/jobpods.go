package kinds

import (
	"cmp"
	"context"
	"slices"

	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/types"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/graph"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// isCountingPods reports whether kube-controller-manager still counts the Pods of job, a decodable version.
func isCountingPods(job *kube.Entry) bool {
	manager := kube.ConvertEntry[batchv1.Job](job).Spec.ManagedBy
	return (manager == nil || *manager == batchv1.JobControllerName) &&
		!hasJobCondition(job.Object, batchv1.JobComplete, batchv1.JobFailed)
}

// IsUncountedOrphan reports whether pod is finished, has no controller, and is selected by one of jobs, which holds
// live versions by UID, that still counts its Pods.
func IsUncountedOrphan(pod *kube.Entry, jobs map[types.UID]*kube.Entry) bool {
	converted := convertPod(pod)
	job := jobs[types.UID(converted.Labels[batchv1.ControllerUidLabel])]
	return job != nil && pod.GetController() == nil && isFinalPhase(converted.Status.Phase) && isCountingPods(job)
}

// restoreJobTracking gives an adopted Pod of job the finalizer without which the controller would ignore its result.
func restoreJobTracking(s *plan.Step, job *plan.Step, adopted *kube.Document) {
	metadata := s.Live.Object.Metadata
	controller := metav1.GetControllerOfNoCopy(metadata)
	if s.Ref.Path != kube.PathPods || s.IsCounted || controller == nil || !job.ReplacesReference(*controller) ||
		!isCountingPods(job.StatusSource) ||
		slices.Contains(metadata.GetFinalizers(), batchv1.JobTrackingFinalizer) {
		return
	}
	adopted.Metadata.SetField(
		kube.FieldFinalizers,
		append(adopted.Metadata.GetField(kube.FieldFinalizers),
			adopted.EncodeString(kube.FieldFinalizers, batchv1.JobTrackingFinalizer)),
	)
	s.Fields = append(s.Fields, "metadata.finalizers")
}

// subtractOrphans removes the step's CountedOrphans from its Job's counters, because the controller counts each Pod
// that it adopts. The successes of an Indexed Job are a set of indexes, and need no correction.
func (e *Evaluation) subtractOrphans(ctx context.Context, step *plan.Step, recreated *kube.Document) {
	if len(step.CountedOrphans) == 0 {
		return
	}
	written := &kube.Entry{Object: recreated.DecodeObject(step.Key)} // Includes the corrections of resumeJob.
	if written.Object == nil || !isCountingPods(written) {
		return
	}
	job := kube.ConvertEntry[batchv1.Job](written)
	isIndexed := isIndexedJob(job)
	ignoresFailures := slices.ContainsFunc(
		cmp.Or(job.Spec.PodFailurePolicy, &batchv1.PodFailurePolicy{}).Rules,
		func(rule batchv1.PodFailurePolicyRule) bool {
			return rule.Action == batchv1.PodFailurePolicyActionIgnore
		},
	)
	uncounted := cmp.Or(job.Status.UncountedTerminatedPods, &batchv1.UncountedTerminatedPods{})
	succeededCount, failedCount := int64(job.Status.Succeeded), int64(job.Status.Failed)
	for _, orphan := range step.CountedOrphans {
		live, uid := e.GetLive(ctx, string(orphan.Key)), orphan.Object.Metadata.GetUID()
		if !live.SatisfiesReference(uid) || slices.Contains(uncounted.Succeeded, uid) ||
			slices.Contains(uncounted.Failed, uid) {
			continue
		}
		step.Guards[string(orphan.Key)] = live.ModRevision
		switch pod := kube.ConvertEntry[corev1.Pod](orphan); {
		case pod.Status.Phase == corev1.PodSucceeded:
			if !isIndexed {
				succeededCount--
			}
		case ignoresFailures:
			step.SetAction(kube.ActionConflict,
				"its podFailurePolicy may have ignored the orphaned pod/%s, which could be counted twice; delete its failed Pods first",
				pod.Name)
			return
		default:
			failedCount--
		}
	}
	status := recreated.OpenMessage(recreated.Body, recreated.Status)
	recreated.SetInteger(status, fieldSucceeded, max(succeededCount, 0))
	recreated.SetInteger(status, fieldFailed, max(failedCount, 0))
	recreated.SetMessage(recreated.Body, recreated.Status, status)
	step.AddDetail("without the results of its orphaned Pods, which its controller counts again")
}

// jobAdapter holds the indexes that the Jobs of one plan share.
type jobAdapter struct {
	// uncontrolledPods holds, for the Pods of a namespace, those without a controller: all under "", and each under
	// GetUIDPrefix of the Job UID in its labels.
	uncontrolledPods map[kube.Ref]map[types.UID][]*graph.Incarnation
}

func getJobLabel(pod *graph.Incarnation) types.UID {
	return types.UID(convertPod(pod.GetLastVersion()).Labels[batchv1.ControllerUidLabel])
}

// listOrphans returns the live and the deleted Pods without a controller that the selector of job matches, under any of
// its UIDs.
func (a *jobAdapter) listOrphans(g *graph.Graph, job *plan.Step) []*graph.Incarnation {
	scope := kube.Ref{Prefix: job.Ref.Prefix, Path: kube.PathPods, Namespace: job.Ref.Namespace}
	pods := a.uncontrolledPods[scope]
	if pods == nil {
		pods = map[types.UID][]*graph.Incarnation{}
		a.uncontrolledPods[scope] = pods
		for _, pod := range g.ListByPrefix(scope.GetKey()) {
			if pod.Next == nil && pod.UID != "" && pod.GetLastVersion().GetController() == nil {
				for _, uid := range slices.Compact([]types.UID{"", kube.GetUIDPrefix(getJobLabel(pod))}) {
					pods[uid] = append(pods[uid], pod)
				}
			}
		}
	}
	spec := convertJob(job.Source).Spec
	if spec.ManualSelector == nil || !*spec.ManualSelector {
		return pods[kube.GetUIDPrefix(job.SourceUID)]
	}
	selector, err := metav1.LabelSelectorAsSelector(spec.Selector)
	return slices.DeleteFunc(slices.Clone(pods[""]), func(pod *graph.Incarnation) bool {
		return err != nil || !selector.Matches(labels.Set(convertPod(pod.GetLastVersion()).Labels))
	})
}

// isCountedAt reports whether its Job had counted pod at revision, which the removal of the finalizer from a finished
// Pod records. After the Job's deletion, the controller removes it from all Pods.
func isCountedAt(pod *graph.Incarnation, revision int64) bool {
	version := pod.GetVersionAt(revision)
	if pod.CreateRevision > revision || version != nil && version.GetController() == nil {
		return false
	}
	converted := convertPod(cmp.Or(version, pod.Versions[0]))
	return isFinalPhase(converted.Status.Phase) && !isTrackedPod(converted)
}

// linkPods makes a recreated Job count each of its surviving and orphaned Pods once, and adds it to its CronJob.
func (a *jobAdapter) linkPods(p *plan.Planner, job *plan.Step) {
	if !job.IsAbsent() {
		return
	}
	cronJob := findAbsentParent(job, kube.PathCronJobs)
	if cronJob != nil && job.Source.GetController() != nil &&
		!hasJobOutcome(convertJob(job.StatusSource)) {
		cronJob.InterruptedJobs = append(cronJob.InterruptedJobs, job)
	}
	revision := job.Deleted.DeletionRevision - 1
	var hasTrackedPod, hasReleasedPod, hasExitingPod bool
	for _, pod := range p.Graph.ListLiveDependents(job.Deleted) {
		adoption, isTracked := p.GetStep(pod.Key), isTrackedPod(convertPod(pod.GetLastVersion()))
		if pod.Ref.Path == kube.PathPods && adoption != nil && adoption.Adopters != nil {
			adoption.IsCounted = isCountedAt(pod, revision)
			hasTrackedPod, hasReleasedPod = hasTrackedPod ||
				isTracked, hasReleasedPod ||
				!isTracked && !adoption.IsCounted
		} else if pod.Ref.Path == kube.PathPods && pod.DeletionRevision != 0 {
			hasReleasedPod = true
			hasExitingPod = hasExitingPod || convertPod(pod.GetLastVersion()).Status.Phase == corev1.PodRunning
		}
	}
	if hasExitingPod && !p.Request.RepeatWork && !hasJobOutcome(convertJob(job.StatusSource)) {
		job.SetFinalAction(kube.ActionConflict, "a Pod is still terminating, and may finish its work; "+
			"repeat the command when it is gone, or give --repeat-work")
	}
	// The controller would go on to remove the tracking finalizer from the adopted Pods.
	if hasTrackedPod && hasReleasedPod {
		job.SetFinalAction(kube.ActionConflict,
			"its Pods are still being deleted, and their results would not be counted; repeat the command when they are gone")
	}
	if restoresOldStatus(p.Request, job) {
		revision = job.ReadRevision
	}
	// A finished Job adopts no Pod, and the garbage collector may have cached its UID.
	keepsUID := isCountingPods(job.StatusSource) || job.Deleted.OrphansDependents()
	for _, pod := range a.listOrphans(p.Graph, job) {
		// With any other UID, the Job would repeat the work of the Pods that its deletion orphaned.
		if uid := getJobLabel(pod); keepsUID && !pod.IsRemoved() && uid == job.Deleted.UID {
			if job.NewUID = uid; uid == job.SourceUID {
				job.NewUID = ""
			}
		}
		switch step := p.GetStep(pod.Key); {
		case !isCountedAt(pod, revision):
		case !pod.IsRemoved():
			if job.CountedOrphans = append(job.CountedOrphans, pod.GetLastVersion()); step != nil {
				step.CountingJob = job
			}
		case step != nil && step.Deleted == pod && isCountingPods(job.StatusSource):
			step.SetFinalAction(kube.ActionSkip, "%s has counted its result, and would count it again", job.Ref)
		}
	}
}
