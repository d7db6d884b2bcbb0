package apply

import (
	"context"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/kinds"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

func (e *evaluation) evaluateCancellation(ctx context.Context, step *plan.Step) {
	e.EvaluateCancellation(ctx, step)
	for _, check := range []func(context.Context, *plan.Step){e.checkContainers, e.CheckEncryption} {
		if step.Action.IsWrite() {
			check(ctx, step)
		}
	}
}

// ListCancellations returns the steps that cancel a deletion.
func (p *Plan) ListCancellations() []*plan.Step {
	return slices.DeleteFunc(p.ListSteps(kube.Action.IsWrite),
		func(step *plan.Step) bool { return !step.CancelsDeletion })
}

// ListCanceledContainers returns those of ListCancellations that are a Namespace or CRD.
func (p *Plan) ListCanceledContainers() []*plan.Step {
	return slices.DeleteFunc(p.ListCancellations(), func(step *plan.Step) bool { return !step.Ref.HasContent() })
}

// checkSuspensions fails unless the live version of each of containers is suspended.
func checkSuspensions(containers []*plan.Step) error {
	for _, step := range containers {
		if !step.Live.IsSuspended() {
			return fmt.Errorf("%w: the deletion of %s is not suspended", client.ErrConflict, step.Ref)
		}
	}
	return nil
}

// admitContent makes the API servers accept new objects in the suspended Namespaces, before any controller needs one.
// Admission reads the phase from a cache, and controllers do not retry a creation that it refuses.
func (p *Plan) admitContent(ctx context.Context) error {
	containers := p.ListCanceledContainers()
	namespaces := filterByPath(containers, kube.PathNamespaces)
	if err := checkSuspensions(containers); err != nil || len(namespaces) == 0 {
		return err
	}
	err := p.editContainers(ctx, namespaces, func(step *plan.Step) ([]byte, error) {
		if err := checkSuspensions([]*plan.Step{step}); err != nil {
			return nil, err
		}
		return newSuspension(kube.PhaseRestoring)(step)
	})
	if err != nil {
		return err
	}
	return waitForDuration(ctx, kinds.InformerDelay)
}

// verifySuspendedContent fails unless the kept and the written objects survive, once the plan has written all but
// ListCanceledContainers. A deletion that it finds is cascaded, so a new plan for the request reverses it.
func (p *Plan) verifySuspendedContent(ctx context.Context) error {
	if definitions := filterByPath(p.ListCanceledContainers(), kube.PathCRDs); len(definitions) > 0 {
		if err := p.waitForAPIServers(ctx, definitions[0].Ref); err != nil {
			return err
		}
	}
	if err := waitForDuration(ctx, kinds.InformerDelay); err != nil {
		return err
	}
	findings, err := p.Verify(ctx)
	findings = slices.DeleteFunc(findings, func(finding Finding) bool { return !finding.IsDeleted })
	if err == nil && len(findings) > 0 {
		return fmt.Errorf("%s and %d more objects were deleted after the plan was made; if that recurs, restart the "+
			"controller that deletes them, or exclude them", findings[0].Step.Ref, len(findings)-1)
	}
	return err
}

// waitForAPIServers returns when each API server has renewed its Lease. Each of them deletes the objects of definition
// on its own, and records no end of that pass. One that runs marks a kept object at once, unlike one that is paused.
func (p *Plan) waitForAPIServers(ctx context.Context, definition kube.Ref) error {
	revision, err := p.store.ReadCurrentRevision(ctx)
	for startTime := time.Now(); err == nil; err = waitForDuration(ctx, barrierPollInterval) {
		var staleKey string
		err := p.store.ScanPrefix(ctx, getServerLeasePrefix(definition.Prefix), func(lease *mvccpb.KeyValue) {
			if lease.ModRevision <= revision {
				staleKey = string(lease.Key)
			}
		})
		isExpired := time.Since(startTime) > serverRenewalTimeout
		if err != nil || staleKey == "" || isExpired && p.WaivesProof {
			return err
		} else if isExpired {
			return fmt.Errorf("an API server has not renewed %s within %s, so it may still be deleting the objects of "+
				"%s; restart it and repeat the command or, if it is not running, repeat it with --allow-unchecked",
				staleKey, serverRenewalTimeout, definition)
		}
	}
	return err
}

// contentDeletion is a write that has marked or removed intact.
type contentDeletion struct {
	ref    kube.Ref
	intact *kube.Entry
	// isInNamespace is true if the canceled container of the object is a Namespace.
	isInNamespace bool
}

// listContentDeletions returns the deletions that began in ListCanceledContainers from minRevision on.
func (p *Plan) listContentDeletions(ctx context.Context, minRevision int64) (deletions []contentDeletion, err error) {
	options := client.ListOptions{MinRevision: minRevision, WithValues: true, WithPrevious: true}
	for _, container := range p.ListCanceledContainers() {
		for version, err := range p.store.ListVersions(ctx, container.Ref.GetContent(), options) {
			if err != nil {
				return nil, err
			}
			decodeValue := func(value []byte) *kube.Entry {
				return p.store.NewEntry(ctx, &mvccpb.KeyValue{Key: version.GetKey(), Value: value})
			}
			if version.GetPreviousRevision() == 0 || version.GetRestoredFrom() != 0 ||
				version.GetOperation() != historypb.Operation_OPERATION_DELETE && !decodeValue(version.GetValue()).IsTerminating() {
				continue
			}
			if previous := decodeValue(version.GetPreviousValue()); !previous.IsTerminating() {
				ref := p.store.IdentifyKey(string(version.GetKey()), previous.Object)
				if ref != container.Ref {
					deletions = append(deletions, contentDeletion{ref, previous, container.Ref.Path == kube.PathNamespaces})
				}
			}
		}
	}
	return deletions, nil
}

// listLostContent returns a step for each object of ListCanceledContainers that the plan has left as it was, and whose
// deletion has begun since the scan.
func (p *Plan) listLostContent(ctx context.Context) (lost []*plan.Step, err error) {
	deletions, err := p.listContentDeletions(ctx, p.scanRevision+1)
	if err != nil || len(deletions) == 0 {
		return nil, err
	}
	stepsByKey := plan.IndexSteps(p.Steps)
	for _, deletion := range deletions {
		key := string(deletion.intact.Key)
		// Controllers replace Pods and Events in a Namespace at any time.
		isReplaceable := deletion.isInNamespace && kube.FindEntryExclusion(deletion.ref, deletion.intact) != ""
		if step := stepsByKey[key]; !isReplaceable && !p.request.Filter.MatchesExclusion(key) && !isVerifiable(step) {
			lost = append(lost, &plan.Step{Key: key, Ref: deletion.ref})
		}
	}
	// An object that a controller has created since the scan is no content that the plan keeps.
	err = readSteps(ctx, p.store, lost, func(*plan.Step) int64 { return p.scanRevision },
		func(ctx context.Context, step *plan.Step, kept *mvccpb.KeyValue, err error) error {
			step.Source = p.store.NewEntry(ctx, kept)
			return err
		})
	return slices.DeleteFunc(lost, func(step *plan.Step) bool { return step.Source == nil }), err
}
