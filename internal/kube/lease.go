package kube

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/historypb"
)

const reasonLease = "has an etcd lease, without which it would never expire"

// newLeasedWrite returns the write of a step whose source has a lease, which only the server can attach again.
func newLeasedWrite(step *Step) *historypb.RestoreWrite {
	return &historypb.RestoreWrite{
		Key: []byte(step.Key), ExpectedModRevision: step.live.getModRevision(),
		Action: &historypb.RestoreWrite_LeasedCopyRevision{LeasedCopyRevision: step.readRevision},
	}
}

// checkLease skips a plain key whose lease has ended, as the server's own restore does.
func (e *evaluation) checkLease(ctx context.Context, step *Step) {
	if step.source.Lease == 0 {
		return
	}
	if e.store.backup != nil {
		step.setAction(ActionSkip, reasonLease)
		return
	}
	response, err := e.store.client.CheckRestore(ctx, step.readRevision, []*historypb.RestoreWrite{newLeasedWrite(step)})
	switch {
	// A member of an earlier release ignores the action.
	case status.Code(err) == codes.FailedPrecondition || err == nil && len(response.GetChanges()) == 0:
		step.setAction(ActionConflict, "its lease can be kept only at cluster version 3; upgrade and start every member")
	case err != nil:
		e.err = err
	case response.GetChanges()[0].GetLeaseExpired():
		step.Action, step.Details = ActionSkip, []string{"its lease has ended, so it would never expire"}
	}
}
