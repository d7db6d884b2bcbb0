package kinds

import (
	"cmp"
	"context"
	"errors"
	"slices"

	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// CheckUnknownProgress skips work that was unfinished in the backup, and whose later versions have expired.
func (e *Evaluation) CheckUnknownProgress(_ context.Context, step *plan.Step) {
	if !step.IsLatestExpired() || step.Live != nil || e.request.RepeatWork {
		return
	}
	var mayHaveFinished bool
	switch step.Ref.Path {
	case kube.PathJobs:
		mayHaveFinished = !hasJobCondition(step.GetLatest().GetObject(), batchv1.JobComplete, batchv1.JobFailed)
	case kube.PathPods:
		pod := kube.ConvertEntry[corev1.Pod](step.GetLatest())
		mayHaveFinished = pod.Spec.RestartPolicy != corev1.RestartPolicyAlways && !isFinalPhase(pod.Status.Phase)
	case "cronjobs":
		step.AddDetail("may repeat its last run, because its status is that of the backup")
	}
	if mayHaveFinished {
		step.SetAction(kube.ActionSkip, "it may have finished after the backup was saved; --repeat-work runs it again")
	}
}

var (
	fieldNodeName            = kube.Field{Name: "nodeName", Number: 10}
	fieldEphemeralContainers = kube.Field{Name: "ephemeralContainers", Number: 34}
)

// RecreationEdits adapt the objects whose old status the control plane would act on.
var RecreationEdits = map[string]func(*Evaluation, *plan.Step, *kube.Document){
	kube.PathCRDs:          (*Evaluation).requestNameCheck,
	kube.PathPods:          (*Evaluation).resetPod,
	kube.PathCronJobs:      (*Evaluation).keepProgress,
	kube.PathJobs:          (*Evaluation).resumeJob,
	"poddisruptionbudgets": (*Evaluation).invalidateBudget,
	"resourceclaims":       (*Evaluation).releaseDevices,
}

// RecreateObject returns the value for a step whose key is absent, or nil if the source needs no edit.
func (e *Evaluation) RecreateObject(ctx context.Context, step *plan.Step) ([]byte, error) {
	if !step.IsAbsent() {
		return nil, errors.New("it was deleted after planning began; repeat the command")
	}
	owners, edit := e.checkOwners(ctx, step), RecreationEdits[step.Ref.Path]
	if !step.Action.IsWrite() ||
		len(owners) == 0 && edit == nil && step.NewUID == "" && step.Latest == nil &&
			!slices.Contains(kube.TokenResources, step.Ref.Path) {
		return nil, nil
	}
	recreated := kube.OpenDocument(step.Source.Object)
	if recreated.Err != nil {
		return nil, recreated.Err
	}
	recreated.ReplaceOwners(step.Source.Object, owners)
	if step.Latest != nil {
		recreated.AdvanceCounters(step.Latest.Object)
	}
	if edit != nil {
		edit(e, step, recreated)
	}
	e.subtractOrphans(ctx, step, recreated)
	e.updateActiveJobs(ctx, step, recreated)
	if step.Action.IsWrite() {
		e.replaceUID(step, recreated)
	}
	value, err := recreated.EncodeObject()
	return step.Source.Object.ReplaceSelectorUID(value, step.NewUID), err
}

// restoresOldStatus reports whether request asks for the status that the step's absent object had at an earlier
// revision.
func restoresOldStatus(request kube.Request, step *plan.Step) bool {
	return request.RepeatWork && !request.Undelete && step.IsSelected &&
		step.ReadRevision < step.Deleted.BaseRevision
}

// getStatusSource returns the version with whose status the step recreates its object.
func getStatusSource(request kube.Request, step *plan.Step) *kube.Entry {
	if step.StatusSource == nil && restoresOldStatus(request, step) {
		return step.Source
	}
	return cmp.Or(step.StatusSource, step.GetLatest())
}

// keepProgress gives the object the status of getStatusSource, which records the work that has been done.
func (e *Evaluation) keepProgress(step *plan.Step, recreated *kube.Document) {
	source, latest := step.Source.Object, getStatusSource(e.request, step).Object
	switch {
	case latest == source:
	case e.request.ThroughAPI:
		return
	case latest.Kind != source.Kind || (latest.Typed == nil) != (source.Typed == nil):
		recreated.Err = errors.New(
			"its last status has another API version or encoding; --repeat-work restores the old status")
	default:
		recreated.Body.SetField(recreated.Status, kube.OpenDocument(latest).Body.GetField(recreated.Status))
	}
	if restoresOldStatus(e.request, step) && step.Latest != nil {
		step.AddDetail("repeats the work that it has done since revision %d", step.Source.ModRevision)
	} else if latest != source {
		step.AddDetail("with its last status, so that it repeats only the work that was interrupted")
	}
}

// classifyPod leaves a Pod to the controller that it had last, beside whose replacement it would run. It opens a choice
// for any other that runs to completion, and exited with 0 while terminating.
func classifyPod(p *plan.Planner, step *plan.Step) {
	if !step.IsAbsent() {
		return
	}
	intact, last := convertPod(step.GetLatest()), step.Deleted.GetLastVersion()
	if last.GetController() != nil && step.Source.GetController() == nil {
		step.Omit("%s", kube.FindEntryExclusion(step.Ref, last))
	}
	if job := p.Graph.FindLiveByUID("Job", getJobLabel(step.Deleted)); job != nil && last.GetController() == nil &&
		isFinalPhase(intact.Status.Phase) && isCountingPods(job.GetLastVersion()) &&
		(!p.Request.Prune || !p.IsNewer(job)) {
		step.Omit("%s has counted or repeated its work, and would count it again", job.Ref)
	}
	if p.Request.RepeatWork || isFinalPhase(intact.Status.Phase) ||
		convertPod(last).Status.Phase != corev1.PodSucceeded ||
		intact.Spec.RestartPolicy == corev1.RestartPolicyAlways {
		return
	}
	if p.Request.KeepOutcome {
		step.StatusSource = last
	} else {
		step.Choice = newOutcomeChoice(step.Ref)
	}
}

// resetPod makes an unfinished Pod start as a new one. Its IP, and the ports and capacity of its Node, were released.
func (e *Evaluation) resetPod(step *plan.Step, recreated *kube.Document) {
	pod := kube.ConvertObject[corev1.Pod](step.Source.Object)
	if isFinalPhase(convertPod(getStatusSource(e.request, step)).Status.Phase) {
		e.keepProgress(step, recreated)
		return
	}
	status := &corev1.PodStatus{Phase: corev1.PodPending, QOSClass: pod.Status.QOSClass}
	recreated.Body.SetField(recreated.Status, [][]byte{recreated.EncodeValue(recreated.Status, status)})
	spec := recreated.OpenMessage(recreated.Body, kube.FieldSpec)
	spec.SetField(fieldEphemeralContainers, nil)
	// A binding records no field manager, so a nodeName that has one was set by the Pod's creator.
	isPinned := slices.ContainsFunc(pod.ManagedFields, func(entry metav1.ManagedFieldsEntry) bool {
		return kube.OwnsPath(entry, kube.FieldPath{kube.FieldSpec.Name, fieldNodeName.Name})
	})
	if !isPinned {
		spec.SetField(fieldNodeName, nil)
	}
	recreated.SetMessage(recreated.Body, kube.FieldSpec, spec)
	step.AddDetail("starts again as a Pending Pod")
}

func isFinalPhase(phase corev1.PodPhase) bool {
	return phase == corev1.PodSucceeded || phase == corev1.PodFailed
}

// invalidateBudget makes the API server refuse evictions until the controller has counted the healthy Pods again.
func (*Evaluation) invalidateBudget(step *plan.Step, recreated *kube.Document) {
	recreated.AdvanceCounters(step.GetLatest().Object)
}

// releaseDevices leaves the allocation to the scheduler, which holds its pending allocations only in memory.
func (*Evaluation) releaseDevices(step *plan.Step, recreated *kube.Document) {
	recreated.Body.SetField(recreated.Status, nil)
	step.AddDetail("without its devices, which the scheduler allocates again")
}
