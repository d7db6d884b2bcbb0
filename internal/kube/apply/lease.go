package apply

import (
	"context"
	"errors"
	"fmt"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// newLeasedWrite returns the write of a step whose source has a lease, which only the server can attach again.
func newLeasedWrite(step *plan.Step) *historypb.RestoreWrite {
	return &historypb.RestoreWrite{
		Key: []byte(step.Key), ExpectedModRevision: step.Live.GetModRevision(),
		Action: &historypb.RestoreWrite_LeasedCopyRevision{LeasedCopyRevision: step.ReadRevision},
	}
}

// checkLease skips a plain key whose lease has ended, as the server's own restore does.
func (e *evaluation) checkLease(ctx context.Context, step *plan.Step) {
	if step.Source.Lease == 0 {
		return
	}
	if e.store.Backup != nil {
		step.SetAction(kube.ActionSkip, kube.ReasonLease)
		return
	}
	response, err := e.store.Client.CheckRestore(ctx, step.ReadRevision,
		[]*historypb.RestoreWrite{newLeasedWrite(step)})
	if errors.Is(err, rpctypes.ErrCompacted) && step.IsAbsent() {
		response, err = e.checkUndelete(ctx, step)
	}
	switch {
	// A member of an earlier release ignores the action.
	case status.Code(err) == codes.FailedPrecondition || err == nil && len(response.GetChanges()) == 0:
		step.SetAction(kube.ActionConflict,
			"its lease can be kept only at cluster version 3; upgrade and start every member")
	case errors.Is(err, rpctypes.ErrCompacted) && e.store.HasArchive:
		step.SetAction(kube.ActionSkip, kube.ReasonLease)
	case err != nil:
		e.Err = err
	case response.GetChanges()[0].GetLeaseExpired():
		step.Action, step.Details = kube.ActionSkip, []string{"its lease has ended, so it would never expire"}
	}
}

// checkUndelete plans the server's own undelete of step, which can also copy a withdrawn revision. It fails with
// rpctypes.ErrCompacted unless that would write the step's source.
func (e *evaluation) checkUndelete(ctx context.Context, step *plan.Step) (*historypb.RestoreResponse, error) {
	response, err := e.undeleteKey(ctx, step, client.RestoreOptions{DryRun: true})
	if err != nil {
		return nil, err
	}
	if changes := response.GetChanges(); len(changes) == 0 || changes[0].GetSourceRevision() != step.Source.ModRevision {
		return nil, rpctypes.ErrCompacted
	}
	step.UndeleteGuard = response.GetRevision()
	return response, nil
}

func (p *Plan) undeleteKey(
	ctx context.Context,
	step *plan.Step,
	options client.RestoreOptions,
) (*historypb.RestoreResponse, error) {
	return p.store.Client.Undelete(ctx, client.SelectKey(step.Key), step.Deleted.Removal.Revision, options)
}

// applyUndelete writes a step with an UndeleteGuard, in a restore of its own.
func (p *Plan) applyUndelete(ctx context.Context, step *plan.Step) (*historypb.RestoreResponse, error) {
	response, err := p.undeleteKey(ctx, step, client.RestoreOptions{GuardRevision: step.UndeleteGuard})
	if err != nil {
		return nil, err
	} else if len(response.GetChanges()) == 0 {
		return nil, fmt.Errorf("%w: %s was recreated, or its deletion has left the window, after the plan was made",
			client.ErrConflict, step.Key)
	}
	recordWrites([]*plan.Step{step}, response)
	return response, nil
}
