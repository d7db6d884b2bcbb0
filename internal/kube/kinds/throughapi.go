package kinds

import (
	"cmp"
	"context"
	"fmt"

	batchv1 "k8s.io/api/batch/v1"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// CheckAPICreate refuses, with Request.ThroughAPI, to recreate an object that depends on its UID or its status. The API
// server drops both in a create.
func (e *Evaluation) CheckAPICreate(_ context.Context, step *plan.Step) {
	if !e.request.ThroughAPI || step.Live != nil || step.Source.Object == nil {
		return
	}
	var effect string
	switch path := step.Ref.Path; {
	case path == kube.PathClaims && (!isUnboundClaim(step.Source) || !isUnboundClaim(step.GetLatest())):
		effect = "it was bound, and its volume refers to its old UID"
	case path == kube.PathJobs && hasJobStarted(step.GetLatest()):
		effect = "it had started, and would repeat its work without its status"
	case path == kube.PathPods && isFinalPhase(convertPod(getStatusSource(e.request, step)).Status.Phase):
		effect = "it had finished, and would run again without its status"
	case hasHeldRollout(step):
		effect = "its partition holds a rollout, which would advance without its status"
	case path == kube.PathControllerRevisions && step.IsRolloutRecord:
		step.SetAction(kube.ActionSkip, "rebuilt by the StatefulSet that controls it")
	}
	if effect != "" {
		step.SetAction(kube.ActionConflict, "%s", AppendRevctlCommand(effect, step))
	}
}

func hasJobStarted(version *kube.Entry) bool {
	status := kube.ConvertEntry[batchv1.Job](version).Status
	return status.StartTime != nil || status.Active+status.Succeeded+status.Failed > 0 ||
		status.UncountedTerminatedPods != nil &&
			len(status.UncountedTerminatedPods.Succeeded)+len(status.UncountedTerminatedPods.Failed) > 0
}

// AppendRevctlCommand completes the reason why the API server cannot write step with the command that writes it to the
// store.
func AppendRevctlCommand(reason string, step *plan.Step) string {
	step = cmp.Or(step.CascadeOwner, step)
	target := step.Ref.String()
	if step.Ref.Namespace != "" {
		target += " -n " + step.Ref.Namespace
	}
	command := fmt.Sprintf("restore %s --revision %d", target, step.ReadRevision)
	if step.Rule == plan.RuleUndelete {
		command = "undelete " + target
	} else if step.Action == kube.ActionDelete {
		command += " --prune"
	}
	return reason + "; an administrator can run: revctl " + command
}
