package revctl

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/apply"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
	"github.com/voskar-cloud/revstore/internal/kube/scan"
)

// resolveHelmRelease selects the objects and records of the release in flags.
func (a *app) resolveHelmRelease(ctx context.Context, flags targetFlags, arguments []string) (*target, error) {
	if len(arguments) > 0 || flags.isPrefix || len(flags.selectors) > 0 {
		return nil, errors.New("--helm-release selects a whole release, so it takes no TARGET, --prefix or --selector")
	}
	release := kube.HelmRelease{
		Namespace: cmp.Or(strings.ToLower(strings.TrimSpace(flags.namespace)), "default"),
		Name:      strings.ToLower(strings.TrimSpace(flags.helmRelease)),
	}
	writes, err := a.listHelmWrites(ctx, release)
	if err != nil {
		return nil, fmt.Errorf("--helm-release %s: %w", release.Name, err)
	}
	selected := &target{
		Selection: kube.SelectNamespace(a.store.Prefix, release.Namespace), filter: kube.Filter{Release: &release},
		arguments:  []string{"--helm-release", release.Name, "-n", release.Namespace},
		helmWrites: writes, helmOperations: kube.FindHelmOperations(writes),
	}
	// A narrower selection lets the server filter the keys of all other writes.
	scope, isChecked := kube.HelmScopeNamespace, map[string]bool{}
	for _, write := range writes {
		if record := write.Record; record != nil && !isChecked[string(record.Metadata.GetUID())] {
			scope, isChecked[string(record.Metadata.GetUID())] = max(scope, release.FindScope(record)), true
		}
	}
	if selected.WithClusterScoped = scope == kube.HelmScopeClusterScoped; scope == kube.HelmScopeAll {
		selected.Selection = kube.Selection{Keys: client.SelectPrefix(a.store.Prefix)}
	}
	return selected, nil
}

// listHelmWrites returns the retained versions of the records of release, oldest first. There is at least one.
func (a *app) listHelmWrites(ctx context.Context, release kube.HelmRelease) (writes []kube.HelmWrite, err error) {
	for _, prefix := range release.ListRecordPrefixes(a.store.Prefix) {
		options := client.ListOptions{WithValues: true, PageSize: versionsPerGroup}
		for version, err := range a.getHistoryClient().ListVersions(ctx, client.SelectPrefix(prefix.GetKey()), options) {
			if err != nil {
				return nil, err
			}
			key := string(version.GetKey())
			write := kube.HelmWrite{
				Key: key, Revision: version.GetRevision(), Number: release.GetRecordNumber(kube.ParseKey(a.store.Prefix, key)),
				IsRestored: version.GetRestoredFrom() != 0,
				IsCreation: version.GetOperation() == historypb.Operation_OPERATION_CREATE && !version.GetPredatesWindow(),
			}
			if write.Number == 0 {
				continue
			}
			if version.GetOperation() != historypb.Operation_OPERATION_DELETE {
				if write.Record, err = a.store.DecodeValue(ctx, key, version.GetValue()); err != nil {
					return nil, fmt.Errorf("read its record %s: %w", key, err)
				}
			}
			writes = append(writes, write)
		}
	}
	if len(writes) == 0 {
		return nil, fmt.Errorf("its record in namespace %s was %w; \"helm list -A\" shows the releases",
			release.Namespace, errNotFound)
	}
	slices.SortFunc(writes, func(a, b kube.HelmWrite) int { return cmp.Compare(a.Revision, b.Revision) })
	return writes, nil
}

// alignWithHelm extends the revisions of request, so that it undoes whole operations. A record would otherwise stay
// pending, or describe other objects than the live ones. A revert without revisions undoes the last operation.
func (a *app) alignWithHelm(ctx context.Context, selected *target, options *restoreOptions) error {
	request, operations := &options.request, selected.helmOperations
	switch {
	case request.Undelete:
		return errors.New("undelete would recreate the records as they were during the uninstall; " +
			"use \"revctl revert --helm-release\"")
	case options.skipsConflicts:
		return errors.New("with --skip-conflicts, Helm's record would not describe the objects; " +
			"--keep or --exclude resolves each conflict")
	case options.isRevert && request.LastReverted == 0 && len(operations) == 0:
		return fmt.Errorf("%s: the history window has no install, upgrade, rollback or uninstall", selected)
	case options.isRevert && request.LastReverted == 0:
		if err := refuseRollbackOfFailure(selected, operations); err != nil {
			return err
		}
		request.LastReverted = operations[len(operations)-1].FirstRevision
		request.Revision = request.LastReverted - 1
	}
	window, err := a.getWindow(ctx)
	if err != nil {
		return err
	}
	request.Prune, selected.filter.IncludesRecords = true, true
	for _, operation := range operations {
		if !operation.Overlaps(request.Revision+1, cmp.Or(request.LastReverted, window.Revision)) {
			continue
		}
		lastRevision := cmp.Or(operation.LastRevision, window.Revision)
		a.printNote("Undoing the %s of Helm revision %d, in revisions %d..%d.", operation.Verb, operation.Number,
			operation.FirstRevision, lastRevision)
		if operation.LastRevision == 0 {
			a.printNote("That %s is still pending. Stop helm first, if it is running.", operation.Verb)
		}
		if request.Revision = min(request.Revision, operation.FirstRevision-1); options.isRevert {
			request.LastReverted = max(request.LastReverted, lastRevision)
		}
	}
	return nil
}

// refuseRollbackOfFailure fails if the last of operations may be the second half of "helm upgrade --atomic". The
// records do not show whether one command or two have made the upgrade and its rollback.
func refuseRollbackOfFailure(selected *target, operations []kube.HelmOperation) error {
	upgrade, rollback := operations[max(len(operations)-2, 0)], operations[len(operations)-1]
	if upgrade.Verb != "upgrade" || !upgrade.HasFailed || rollback.Verb != "rollback" {
		return nil
	}
	return fmt.Errorf("the last operation is a rollback after the failed upgrade to Helm revision %[1]d, so give "+
		"revisions:\n  revctl revert %[2]d..%[3]d %[4]s  undoes both\n"+
		"  revctl revert %[3]d %[4]s  undoes the rollback, and so deploys the failed release again",
		upgrade.Number, upgrade.FirstRevision, rollback.FirstRevision, selected)
}

// checkHelmRecords fails unless the records after planned are those of the restored revision, apart from pruned older
// ones, and Helm can continue from them. The order of Helm's writes only selects that revision. It also guards
// planned against a further operation.
func (a *app) checkHelmRecords(ctx context.Context, selected *target, options restoreOptions, planned *apply.Plan) error {
	release, request, writes := selected.filter.Release, options.request, planned.ListSteps(kube.Action.IsWrite)
	isUndone := func(operation kube.HelmOperation) bool {
		return operation.Overlaps(request.Revision+1, cmp.Or(request.LastReverted, math.MaxInt64))
	}
	isRecord := func(step *plan.Step) bool { return selected.filter.IsRecord(step.Ref) }
	isRefusal := func(action kube.Action) bool { return action == kube.ActionConflict || isChoice(action) }
	if len(writes) == 0 || len(planned.ListSteps(isRefusal)) > 0 ||
		!slices.ContainsFunc(selected.helmOperations, isUndone) && !slices.ContainsFunc(writes, isRecord) {
		return nil
	}
	actual, expected := kube.HelmStatuses{}, kube.HelmStatuses{}
	var positions []scan.Position
	var lastRevision int64
	for _, prefix := range release.ListRecordPrefixes(a.store.Prefix) {
		err := a.store.ScanPrefix(ctx, prefix.GetKey(), func(record *mvccpb.KeyValue) {
			if number := release.GetRecordNumber(kube.ParseKey(a.store.Prefix, string(record.Key))); number != 0 {
				actual.SetRecord(number, a.store.NewEntry(ctx, record).Object)
				positions = append(positions, scan.Position{Key: string(record.Key), Revision: request.Revision})
				lastRevision = max(lastRevision, record.ModRevision)
			}
		})
		if err != nil {
			return err
		}
	}
	// An upgrade begins with the creation of the next record, and need not change an object of the plan.
	for _, prefix := range release.ListRecordPrefixes(a.store.Prefix) {
		key := fmt.Sprint(prefix.GetKey(), actual.GetNewestNumber()+1)
		if !slices.ContainsFunc(writes, func(step *plan.Step) bool { return step.Key == key }) {
			planned.AbsentKeys = append(planned.AbsentKeys, key)
		}
	}
	for _, step := range writes {
		if isRecord(step) {
			actual.SetRecord(release.GetRecordNumber(step.Ref), step.Source.GetObject())
		}
	}
	for _, write := range selected.helmWrites {
		positions = append(positions, scan.Position{Key: write.Key, Revision: request.Revision})
		lastRevision = max(lastRevision, write.Revision)
	}
	slices.SortFunc(positions, func(a, b scan.Position) int { return cmp.Compare(a.Key, b.Key) })
	positions = slices.Compact(positions)
	records := make([]*kube.Object, len(positions))
	err := a.store.ReadPositions(ctx, positions,
		func(ctx context.Context, index int, record *mvccpb.KeyValue, err error) error {
			records[index] = a.store.NewEntry(ctx, record).GetObject()
			return err
		})
	if err != nil {
		return err
	}
	for index, record := range records {
		if record != nil {
			expected.SetRecord(release.GetRecordNumber(kube.ParseKey(a.store.Prefix, positions[index].Key)), record)
		}
	}
	newest := expected.GetNewestNumber()
	maps.DeleteFunc(expected, func(number uint64, _ string) bool { return number < newest && actual[number] == "" })
	if !maps.Equal(actual, expected) {
		return fmt.Errorf("the release has been changed again, or a record is excluded, so Helm's records would not "+
			"describe the objects; \"revctl revert %d..%d %s\" also undoes the later operations",
			request.Revision+1, max(lastRevision, request.LastReverted), selected)
	}
	if actual.IsSettled() {
		return nil
	}
	err = fmt.Errorf("Helm revision %d would be %s, from which Helm cannot continue", newest, actual[newest]) //nolint:staticcheck // Helm is a name.
	for _, operation := range slices.Backward(selected.helmOperations) {
		if operation.FirstRevision <= request.Revision {
			return fmt.Errorf("%w; \"revctl revert %d..%d %s\" also undoes that %s", err, operation.FirstRevision,
				max(lastRevision, request.LastReverted), selected, operation.Verb)
		}
	}
	return err
}

// explainHelmSteps adds the remedy to a record's conflict, and warns if a revert writes a release without its records.
func (a *app) explainHelmSteps(selected *target, options restoreOptions, planned *apply.Plan) {
	release, isNoted := selected.filter.Release, map[kube.HelmRelease]bool{}
	for _, step := range planned.Steps {
		owner, isOwned := kube.FindHelmRelease(cmp.Or(step.Source, step.Live).GetObject())
		switch {
		case step.Action == kube.ActionConflict && selected.filter.IsRecord(step.Ref):
			step.SetAction(kube.ActionConflict,
				"the release has been changed again; revert that operation too, or use restore (%s)",
				strings.Join(step.Details, "; "))
		case release == nil && options.isRevert && step.Action.IsWrite() && isOwned && !isNoted[owner]:
			isNoted[owner] = true
			a.printNote("%s belongs to a Helm release. If Helm made the change, --helm-release %s -n %s also reverts "+
				"its record.", step.Ref, owner.Name, owner.Namespace)
		}
	}
}
