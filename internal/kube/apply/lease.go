package apply

import (
	"cmp"
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/historypb"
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
	switch {
	// A member of an earlier release ignores the action.
	case status.Code(err) == codes.FailedPrecondition || err == nil && len(response.GetChanges()) == 0:
		step.SetAction(kube.ActionConflict,
			"its lease can be kept only at cluster version 3; upgrade and start every member")
	case errors.Is(err, rpctypes.ErrCompacted) && e.store.HasArchive:
		step.SetAction(kube.ActionSkip, kube.ReasonLease)
	case errors.Is(err, rpctypes.ErrCompacted):
		if isRetained, retentionErr := e.store.IsRevisionRetained(ctx, step.ReadRevision); !isRetained {
			e.Err = cmp.Or(retentionErr, err)
		} else {
			step.SetAction(kube.ActionConflict,
				"its lease cannot be copied from a withdrawn revision; undelete this key by itself")
		}
	case err != nil:
		e.Err = err
	case response.GetChanges()[0].GetLeaseExpired():
		step.Action, step.Details = kube.ActionSkip, []string{"its lease has ended, so it would never expire"}
	}
}
