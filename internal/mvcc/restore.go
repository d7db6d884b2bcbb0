package mvcc

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// PlanRestore plans request on the current view. It returns the response of a dry run and, unless request is a dry
// run or changes nothing, a command whose response is a *historypb.RestoreResponse.
//
// Finding the affected keys takes time in proportion to the range, so it happens here, where it delays no write. The
// command names those keys. Apply plans them again, together with the keys that changed meanwhile, so the result is
// that of a plan made at the command's position in the log. The command requires cluster version 3.
func (s *Store) PlanRestore(
	request *historypb.RestoreRequest, budget Budget,
) (response *historypb.RestoreResponse, command []byte, err error) {
	return s.PlanRestoreWithPermissions(request, budget, auth.Unrestricted)
}

// PlanRestoreWithPermissions is PlanRestore for a caller who may send request, but may not use every lease.
func (s *Store) PlanRestoreWithPermissions(
	request *historypb.RestoreRequest, budget Budget, permissions *auth.Permissions,
) (response *historypb.RestoreResponse, command []byte, err error) {
	// The field may be a guard, without which the restore would overwrite what the client meant to keep.
	if err := checkKnownFields(request); err != nil {
		return nil, nil, newInvalidRestoreError("needs a later release of the members: %v", err)
	}
	view := s.acquireView()
	defer view.Release()
	plan, err := newRestorePlan(view.newMeteredReader(budget), &s.leases, clusterversion.Max, request)
	if err != nil {
		return nil, nil, err
	}
	if request.GetWrites() != nil {
		err = plan.addWrites(budget)
	} else {
		err = plan.addRange(budget)
	}
	if err == nil {
		err = auth.Require(plan.isAllowedFor(permissions))
	}
	if err != nil {
		return nil, nil, err
	}
	if request.DryRun || len(plan.steps) == 0 {
		return plan.newResponse(), nil, nil
	}
	if err = plan.checkLeases(&view.summary); err == nil {
		command, err = plan.encodeCommand(view.summary.clusterVersion)
	}
	if err != nil {
		return nil, nil, err
	}
	return plan.newResponse(), command, nil
}

// stepOverheadBytes approximates the memory of a restoreStep and its change in the response, apart from the key.
const stepOverheadBytes = 768

// reserveAndAddTarget is addTarget on a view. The key is held by the set of visited keys and, if it gets a step, by that
// step, the command and the encoded response.
func (p *restorePlan) reserveAndAddTarget(target restoreTarget, budget Budget) error {
	stepCount := len(p.steps)
	err := p.addTarget(target)
	stepBytes := (len(p.steps) - stepCount) * (stepOverheadBytes + 3*len(target.key))
	if err == nil && !budget.Reserve(versionOverheadBytes+len(target.key)+stepBytes) {
		return ErrBudgetExceeded
	}
	return err
}

// addWrites plans a restore whose steps the client chose.
func (p *restorePlan) addWrites(budget Budget) error {
	targets, err := listWriteTargets(p.request.GetWrites().Writes, nil)
	for index := 0; index < len(targets) && err == nil; index++ {
		err = p.reserveAndAddTarget(targets[index], budget)
	}
	return err
}

// addRange plans every key of the request's range that may differ from its source.
func (p *restorePlan) addRange(budget Budget) error {
	if p.keys.IsSingleKey() {
		return p.reserveAndAddTarget(restoreTarget{key: p.keys.Start}, budget)
	}
	visited := map[string]struct{}{}
	var visitErr error
	visit := func(key []byte, isCandidate bool) bool {
		if visitErr != nil || !isCandidate {
			return visitErr == nil
		}
		if _, isVisited := visited[string(key)]; !isVisited {
			visited[string(key)] = struct{}{}
			visitErr = p.reserveAndAddTarget(restoreTarget{key: bytes.Clone(key)}, budget)
		}
		return visitErr == nil
	}
	var err error
	if p.request.GetUndelete() != nil {
		query := p.newEventQuery(p.keys, p.minDeleteRevision)
		query.DeletionsOnly = true
		err = p.ScanEvents(query, func(_ *kv.RevisionHeader, event *kv.Event) bool { return visit(event.Current.Key, true) })
	} else {
		err = p.scanDifferences(visit)
	}
	slices.SortFunc(p.steps, func(a, b restoreStep) int { return bytes.Compare(a.key, b.key) })
	return cmp.Or(err, visitErr)
}

// scanDifferences visits the keys of the range that are live now or were at the source revision, and tells which of
// them have changed since. It reads no values.
func (p *restorePlan) scanDifferences(visit func(key []byte, hasChanged bool) bool) error {
	var survivorCount int64
	err := p.ScanKeys(storage.KeyQuery{Keys: p.keys, Revision: p.GetRevision()}, func(version *kv.KeyValue) bool {
		if version.CreateRevision <= p.sourceRevision {
			survivorCount++
		}
		return visit(version.Key, version.ModRevision > p.sourceRevision)
	})
	if err != nil || p.keys.IsEmpty() {
		return err
	}
	if count, err := p.Count(p.keys, p.sourceRevision); err != nil || count == survivorCount {
		return err
	}
	var getErr error
	err = p.ScanKeys(storage.KeyQuery{Keys: p.keys, Revision: p.sourceRevision}, func(version *kv.KeyValue) bool {
		var current kv.KeyValue
		current, getErr = p.Get(version.Key, p.GetRevision(), false)
		return getErr == nil && visit(version.Key, !current.Exists())
	})
	return cmp.Or(err, getErr)
}

func newInvalidRestoreError(format string, arguments ...any) error {
	return status.Errorf(codes.InvalidArgument, "revstore: restore "+format, arguments...)
}
