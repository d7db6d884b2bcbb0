package revctl

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/voskar-cloud/revstore/internal/historysource"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/scan"
)

// archiveSource is the history of --archive.
type archiveSource struct {
	*historysource.Source
	// comparesLiveState is set for a command that compares an earlier state with the cluster's.
	comparesLiveState bool
	// periods is the result of ListPeriodsBeforeGap whose first element is the store's backup, or nil.
	periods []historysource.Period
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
	return a.loadEncryptionConfig(ctx)
}

// selectPeriod treats the archive before a gap as a backup, if revision lies there and is to be compared with the live
// state. The changes since are then derived from the difference between the two.
func (a *app) selectPeriod(revision int64) {
	if a.archive == nil || !a.archive.comparesLiveState || a.store.Backup != nil {
		return
	}
	if a.archive.periods = a.archive.ListPeriodsBeforeGap(revision); len(a.archive.periods) > 0 {
		a.store.Client = a.archive.EndListsAtGap().Client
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
	for _, later := range slices.Backward(a.archive.periods[1:]) {
		if !request.Undelete {
			break
		}
		hasVersions, err := scan.NewStore(later.Client, a.store.Prefix).HasHistory(ctx, selected.Selection)
		if err != nil {
			return err
		} else if hasVersions {
			return fmt.Errorf("the archive has later versions of %s between two gaps, which this undelete would ignore; "+
				`give --since %q for those, and "revctl restore --at" for earlier ones`, selected, formatTime(later.StartTime))
		}
	}
	return a.store.CheckBackupRevisions(ctx, selected.Selection, period.OldestRevision)
}
