package plugin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
	rbacv1 "k8s.io/api/rbac/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/apply"
	"github.com/voskar-cloud/revstore/internal/kube/kinds"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
	"github.com/voskar-cloud/revstore/rewind/internal/protocol"
)

const concurrentDryRuns = 16

// CheckPlan implements revctl.Gateway.
func (g *Gateway) CheckPlan(ctx context.Context, planned *apply.Plan) error {
	for _, findRefusals := range []func(context.Context, *apply.Plan) (map[*plan.Step]string, error){
		g.findHiddenDependencies, g.findUnservedVersions, g.findRejections,
	} {
		refusals, err := findRefusals(ctx, planned)
		if err == nil {
			err = planned.RefuseSteps(ctx, refusals)
		}
		if err != nil {
			return err
		}
	}
	g.lostOwners = planLostOwners(planned.Steps)
	return nil
}

// recheckPrunes fails with client.ErrConflict if the garbage collector would now extend a prune among steps to an
// object that must survive. An adoption does not change the resourceVersion of the owner, so no precondition covers it.
func (g *Gateway) recheckPrunes(ctx context.Context, planned *apply.Plan, steps []*plan.Step) error {
	prunes := slices.DeleteFunc(slices.Clone(steps), func(step *plan.Step) bool {
		return step.Action != kube.ActionDelete || step.SelectorService != nil
	})
	if len(prunes) == 0 {
		return nil
	}
	refusals, err := g.findHiddenDependencies(ctx, &apply.Plan{SourceRevision: planned.SourceRevision, Steps: prunes})
	for _, step := range prunes {
		if err == nil && refusals[step] != "" {
			err = fmt.Errorf("%w: %s: %s", client.ErrConflict, step.Ref, refusals[step])
		}
	}
	if err != nil {
		return err
	}
	return planned.RecheckPrunes(ctx, prunes)
}

// hasHiddenSource reports whether the live object of step existed at sourceRevision, at which the view lacks it. The
// forced finalization of a Namespace leaves such objects to the next one of its name.
func hasHiddenSource(step *plan.Step, sourceRevision int64) bool {
	return step.Rule == plan.RuleRestore && !step.IsFinal && step.SelectorService == nil && step.Live != nil &&
		step.Live.CreateRevision <= min(sourceRevision, step.ReadRevision) &&
		(step.Source == nil || step.Source.ModRevision > sourceRevision)
}

func grantsHistory(step *plan.Step) bool {
	return step.Ref.Path == "rolebindings" &&
		kube.ConvertEntry[rbacv1.RoleBinding](step.Live).RoleRef.Name == historyRole
}

func (g *Gateway) findHiddenDependencies(ctx context.Context, planned *apply.Plan) (map[*plan.Step]string, error) {
	var request protocol.DependencyRequest
	refusals := map[*plan.Step]string{}
	for _, step := range planned.Steps {
		for _, job := range step.DeletedJobs {
			request.Writes = append(request.Writes,
				protocol.PlannedWrite{Key: string(job.Key), Revision: job.ModRevision, Action: kube.ActionDelete})
		}
		write := protocol.PlannedWrite{Key: step.Key, Revision: step.ReadRevision, Action: step.Action}
		switch {
		case step.Ref.Namespace == "" && step.Action.IsWrite():
			refusals[step] = kinds.AppendRevctlCommand("it is cluster-scoped", step)
			continue
		case hasHiddenSource(step, planned.SourceRevision):
			refusals[step] = fmt.Sprintf("it existed at revision %d, at which you cannot read it",
				planned.SourceRevision)
			continue
		case step.Action == kube.ActionDelete && grantsHistory(step):
			refusals[step] = "without its permission, you may be unable to finish or undo the command; exclude it"
			continue
		case step.Action == kube.ActionDelete:
			write.Revision = step.Live.ModRevision
		case step.Action == kube.ActionCreate:
		case step.Action == kube.ActionUnchanged && step.Overwrites && step.IsNamed:
			write.Action = kube.ActionCreate // Its copy does not replace the dependents that were deleted with it.
		case step.Action == kube.ActionSkip && step.IsAbsent() && len(step.Source.ListOwners()) > 0:
			write.Action = kube.ActionCreate // Its owner may be hidden instead of absent.
		case step.Action != kube.ActionUpdate || step.Ref.Path != kube.PathStatefulSets ||
			!slices.Contains(step.Fields, "spec.replicas"):
			continue
		}
		request.Writes = append(request.Writes, write)
	}
	if len(request.Writes) == 0 {
		return refusals, nil
	}
	var response protocol.DependencyResponse
	err := g.sendQuery(ctx, protocol.MethodCheckDependencies, &request, &response)
	for _, step := range planned.Steps {
		if reason := response.Refusals[step.Key]; reason != "" {
			refusals[step] = kinds.AppendRevctlCommand(reason, step)
		}
		for _, job := range step.DeletedJobs {
			if reason := response.Refusals[string(job.Key)]; reason != "" {
				refusals[step] = kinds.AppendRevctlCommand(
					fmt.Sprintf("job/%s would be deleted, and %s", job.Object.Metadata.GetName(), reason), step)
			}
		}
	}
	return refusals, err
}

// findRejections sends each write as a dry run, which passes authorization, admission and validation.
func (g *Gateway) findRejections(ctx context.Context, planned *apply.Plan) (map[*plan.Step]string, error) {
	steps, uids := planned.ListSteps(kube.Action.IsWrite), uidTable{}
	results := make([]error, len(steps))
	var group errgroup.Group
	group.SetLimit(concurrentDryRuns)
	// In the order of writing, to find the objects that get their owner references in an update.
	laterUIDs := newUIDTable(steps)
	for index, step := range steps {
		delete(laterUIDs, step.NewUID)
		var laterOwners []metav1.OwnerReference
		if step.Action == kube.ActionCreate {
			_, laterOwners, _ = buildCreate(step, laterUIDs, false) // sendDryRuns returns the same error.
		}
		group.Go(func() error {
			results[index] = g.sendDryRuns(ctx, step, uids, len(laterOwners) > 0)
			return nil
		})
	}
	_ = group.Wait() // The errors are in results.
	refusals := map[*plan.Step]string{}
	for index, err := range results {
		statusErr, isStatus := errors.AsType[*apierrors.StatusError](err)
		switch {
		case err == nil || lacksPlannedObject(err, steps[:index]):
		case isStatus && statusErr.ErrStatus.Code < http.StatusInternalServerError && !apierrors.IsTooManyRequests(err):
			refusals[steps[index]] = "the API server refuses it: " + err.Error()
		default:
			return nil, fmt.Errorf("%s: %w", steps[index].Ref, err)
		}
	}
	return refusals, nil
}

func (g *Gateway) sendDryRuns(ctx context.Context, step *plan.Step, uids uidTable, needsAttachment bool) error {
	if step.Action != kube.ActionCreate {
		_, _, err := g.changeObject(ctx, step, true, func(live *kube.Entry) (apiRequest, error) {
			return buildChange(step, live, uids)
		})
		return err
	}
	write, _, err := buildCreate(step, uids, false)
	if err == nil {
		_, err = g.sendRequest(ctx, write, true)
	}
	if write.method = http.MethodPut; err == nil && needsAttachment {
		// The object is absent, so any other result shows that the user may update it.
		if _, err = g.sendRequest(ctx, write, true); !apierrors.IsForbidden(err) {
			return nil
		}
	}
	return err
}

// lacksPlannedObject reports whether a dry run was authorized, and failed for lack of an object that one of
// earlierSteps creates, such as the Role of a RoleBinding or the ServiceAccount of a Pod.
func lacksPlannedObject(err error, earlierSteps []*plan.Step) bool {
	return slices.ContainsFunc(earlierSteps, func(step *plan.Step) bool {
		return step.Action == kube.ActionCreate &&
			(step.Ref.Path == "roles" || step.Ref.Path == kube.PathServiceAccounts) &&
			strings.HasSuffix(err.Error(), fmt.Sprintf("%q not found", step.Ref.Name))
	})
}
