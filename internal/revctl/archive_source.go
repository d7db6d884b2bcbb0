package revctl

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/historysource"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/apply"
	"github.com/voskar-cloud/revstore/internal/kube/scan"
)

// archiveSource is the history of --archive.
type archiveSource struct {
	*historysource.Source
	// comparesLiveState is set for a command that compares an earlier state with the cluster's.
	comparesLiveState bool
	// periods is the result of ListPeriodsBeforeGap whose first element is the store's backup, or nil.
	periods []historysource.Period
	// laterStore is then the store without that backup.
	laterStore *scan.Store
}

// openArchiveSource sets a.archive and a.store. A command that does not need the live state reads the archive alone if
// its cluster is gone.
func (a *app) openArchiveSource(ctx context.Context, location string, readsLiveState bool) error {
	stored, err := a.openArchive(location)
	if err != nil {
		return fmt.Errorf("--archive: %w", err)
	}
	var source *historysource.Source
	clusterErr := a.openConnection(ctx)
	if clusterErr == nil {
		source, err = historysource.OpenArchive(ctx, stored, a.client)
		if errors.Is(err, historysource.ErrForeignArchive) {
			clusterErr = fmt.Errorf("%w; check --endpoints", err)
		} else if !readsLiveState {
			clusterErr = err // An error of the archive recurs below.
		}
	}
	if clusterErr != nil && readsLiveState {
		return fmt.Errorf("%w\nThis command compares the archive with the live state. "+
			"history, changes, get and diff --to need no cluster", clusterErr)
	} else if clusterErr != nil {
		if source, err = historysource.OpenArchive(ctx, stored, nil); err == nil {
			a.printNote("%s\nReading only the archive, which ends at %s.",
				a.explainError(ctx, clusterErr), formatTime(source.GetEndTime()))
		}
		if a.client != nil {
			_ = a.client.Close() // Every request has ended.
		}
		a.client = nil
	}
	if err != nil {
		return err
	}
	if gaps := source.ListGaps(); len(gaps) > 0 {
		a.printNote("The archive has %s. Only an earlier time or revision selects the history before it.",
			gaps[len(gaps)-1].Describe(formatTime))
	}
	for _, branch := range source.ListBranches() {
		a.printNote("The archive has %s. Only a time or revision among them selects them.", branch.Describe(formatTime))
	}
	a.archive = &archiveSource{Source: source.ServeBranches(), comparesLiveState: readsLiveState}
	if !readsLiveState {
		source = a.archive.Source
	}
	a.store = scan.NewStore(source.Client, a.connection.kubePrefix)
	a.store.HasArchive = true
	if !readsLiveState {
		for _, period := range slices.Backward(source.ListPeriodsBeforeGap(source.GetOldestRevision())) {
			a.store.EarlierClients = append(a.store.EarlierClients, period.Client)
		}
	}
	return a.loadEncryptionConfig(ctx)
}

// selectPeriod treats the archive before a gap as a backup, if revision lies there and is to be compared with the live
// state. The changes since are then derived from the difference between the two.
func (a *app) selectPeriod(revision int64) {
	if a.archive == nil || !a.archive.comparesLiveState || a.store.Backup != nil {
		return
	}
	if a.archive.periods = a.archive.ListPeriodsBeforeGap(revision); len(a.archive.periods) > 0 {
		a.store.Client = a.archive.EndListsAtGap(0).Client
		a.archive.laterStore = new(*a.store)
		a.store.SetBackup(a.archive.periods[0].Client, a.archive.periods[0].LastRevision)
	}
}

// checkSelectedPeriod refuses request if its result depends on more than the period of selectPeriod, the history after
// the last gap and the live state.
func (a *app) checkSelectedPeriod(ctx context.Context, selected *target, request kube.Request) error {
	if a.archive == nil || len(a.archive.periods) == 0 {
		return nil
	}
	period := a.archive.periods[0]
	if request.LastReverted != 0 && (request.Revision < period.OldestRevision || request.LastReverted > period.LastRevision) {
		return fmt.Errorf("the archive has a gap between the revisions %d and %d, so the changes across it are unknown",
			request.Revision, request.LastReverted)
	}
	if request.Undelete {
		if err := a.checkLaterDeletions(ctx, request); err != nil {
			return err
		}
	}
	return a.store.CheckBackupRevisions(ctx, selected.Selection, period.OldestRevision)
}

// checkLaterDeletions refuses an undelete from before a gap while one from a later period has a key to recreate. It
// would omit that key, or write an outdated version.
func (a *app) checkLaterDeletions(ctx context.Context, request kube.Request) error {
	request.Includes = nil
	checkPlan := func(store *scan.Store, oldestRevision int64, startTime time.Time) error {
		request.Revision = oldestRevision + 1
		plan, err := apply.PlanRestore(ctx, store, request, time.Now)
		if err != nil {
			return fmt.Errorf("plan the undelete after the gap: %w", err)
		}
		for _, step := range plan.Steps {
			if step.Source != nil && step.Live == nil && step.Action != kube.ActionSkip {
				return fmt.Errorf("%q has a version after a gap, which an undelete from before the gap would ignore; "+
					"run the command with --since %q first, or --exclude that", step.Key, formatTime(startTime))
			}
		}
		return nil
	}
	retention, err := a.store.Client.GetRetention(ctx)
	if err != nil {
		return err
	}
	oldestRevision, startTime := retention.OldestRevision, client.ConvertUnixNanos(retention.OldestCommitUnixNanos)
	if last := a.archive.periods[len(a.archive.periods)-1]; oldestRevision <= last.LastRevision {
		// The cluster has skipped the end of that period, and continues at the first time that the period does not cover.
		startTime = last.EndTime.Add(3 * time.Millisecond)
		oldestRevision, err = a.archive.Client.GetRevisionAt(ctx, startTime)
		if gapErr, isGap := errors.AsType[*client.HistoryGapError](err); isGap {
			oldestRevision = gapErr.Gap.GetRevision()
		}
		oldestRevision = max(oldestRevision, last.LastRevision)
		// The writes with which a restore has rewound its keys precede that, and are no deletions since the period.
		a.store.Client = a.archive.EndListsAtGap(oldestRevision + 1).Client
	}
	err = checkPlan(a.archive.laterStore, oldestRevision, startTime)
	for _, period := range slices.Backward(a.archive.periods[1:]) {
		if err == nil {
			store := new(*a.archive.laterStore)
			store.SetBackup(period.Client, period.LastRevision)
			err = checkPlan(store, period.OldestRevision, period.StartTime)
		}
	}
	return err
}
