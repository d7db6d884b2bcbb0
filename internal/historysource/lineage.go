package historysource

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/archive"
	"github.com/voskar-cloud/revstore/internal/kv"
)

// Branch is the end of a period that the cluster has skipped, in a restore to an earlier state or a recovery.
type Branch struct {
	FirstRevision, LastRevision kv.Revision
	StartTime, EndTime          time.Time
}

func (b Branch) contains(revision kv.Revision) bool {
	return b.FirstRevision <= revision && revision <= b.LastRevision
}

// Describe names the bounds of the branch.
func (b Branch) Describe(formatTime func(time.Time) string) string {
	return fmt.Sprintf("the revisions %d (%s) to %d (%s), which the cluster lacks since its restore or recovery",
		b.FirstRevision, formatTime(b.StartTime), b.LastRevision, formatTime(b.EndTime))
}

// relation is what a cluster has at an archived revision.
type relation int

const (
	relationShared relation = iota
	// relationSkipped is also that of a revision that has left the window.
	relationSkipped
	// relationReassigned means other content, now or in the future.
	relationReassigned
)

func (s *Source) compareRevision(ctx context.Context, period *archive.Period, revision kv.Revision) (relation, error) {
	commitTime, err := s.live.GetCommitTime(ctx, int64(revision))
	switch {
	case errors.Is(err, rpctypes.ErrCompacted):
		return relationSkipped, nil
	case errors.Is(err, rpctypes.ErrFutureRev):
		return relationReassigned, nil
	case err != nil:
		return 0, err
	}
	header, err := findHeader(ctx, period, revision)
	if !commitTime.Equal(client.ConvertUnixNanos(header.CommitUnixNanos)) && (header.CommitUnixNanos != 0 || revision == kv.InitialRevision) {
		return relationReassigned, err
	}
	return relationShared, err
}

// findDivergence returns the first revision of period in the window that the cluster does not share, unless the
// relation is relationShared. It can advance current.window.
func (s *Source) findDivergence(ctx context.Context, current *layout, period *archive.Period) (kv.Revision, relation, error) {
	for {
		firstRevision := max(period.OldestRevision, current.getWindowStart())
		if firstRevision > period.LastRevision {
			return 0, relationShared, nil
		}
		lastRelation, err := s.compareRevision(ctx, period, period.LastRevision)
		if err != nil || lastRelation == relationShared {
			return 0, relationShared, err
		}
		divergedRevision := firstRevision + kv.Revision(sort.Search(int(period.LastRevision-firstRevision), func(index int) bool {
			found, compareErr := s.compareRevision(ctx, period, firstRevision+kv.Revision(index))
			err = errors.Join(err, compareErr)
			return err != nil || found != relationShared
		}))
		if err == nil {
			current.window, err = s.live.GetRetention(ctx)
		}
		// Otherwise that revision may only have left the window.
		if err != nil || divergedRevision >= current.getWindowStart() {
			return divergedRevision, lastRelation, err
		}
	}
}

// setPeriods derives current.periods and current.branches from current.archived.
func (s *Source) setPeriods(ctx context.Context, current *layout) error {
	current.periods, current.branches = nil, nil
	for _, period := range current.archived {
		divergedRevision, found, err := s.findDivergence(ctx, current, period)
		if err != nil {
			return err
		}
		switch found {
		case relationShared:
		case relationSkipped:
			header, err := findHeader(ctx, period, divergedRevision)
			if err != nil {
				return err
			}
			current.branches = append(current.branches, Branch{
				divergedRevision, period.LastRevision, client.ConvertUnixNanos(header.CommitUnixNanos), period.EndTime,
			})
		case relationReassigned:
			period = new(*period)
			period.LastRevision = divergedRevision - 1
		}
		// A store to which nothing was written has no history, and may have waited for a migration.
		if period.LastRevision >= max(period.OldestRevision, kv.InitialRevision+1) {
			current.periods = append(current.periods, period)
		}
	}
	if len(current.periods) == 0 {
		empty := new(*current.archived[len(current.archived)-1])
		empty.LastRevision = min(empty.LastRevision, max(empty.OldestRevision-1, kv.InitialRevision))
		current.periods = append(current.periods, empty)
	}
	return nil
}

// checkOrigin accepts an archive that agrees with the window on a commit time, as after a restore. Without a common
// revision, it needs the cluster's id.
func (s *Source) checkOrigin(ctx context.Context, current *layout) error {
	requestCtx, cancel := s.live.LimitContext(ctx)
	defer cancel()
	response, err := s.live.Txn(requestCtx).Commit()
	if err != nil {
		return err
	}
	current = &layout{periods: current.archived, window: current.window}
	archivedID, liveID := current.getNewest().Last.ClusterID, response.Header.GetClusterId()
	isRelated := archivedID == liveID
	if joined := current.getJoined(); joined != nil {
		header, err := findHeader(ctx, joined, current.getWindowStart())
		if err != nil {
			return err
		}
		isRelated = header.CommitUnixNanos == current.window.OldestCommitUnixNanos
	} else if !isRelated {
		if isRelated, err = s.hasCommonRevision(ctx, current.periods); err != nil {
			return err
		}
	}
	if !isRelated {
		return fmt.Errorf("%w: it holds cluster %x, whose history cluster %x does not continue",
			ErrForeignArchive, archivedID, liveID)
	}
	return nil
}

// hasCommonRevision reports whether the window has the start or the end of one of periods. A cluster that was restored
// to an earlier point has only the start, of which revision 1 has no commit time.
func (s *Source) hasCommonRevision(ctx context.Context, periods []*archive.Period) (bool, error) {
	for _, period := range slices.Backward(periods) {
		for _, revision := range []kv.Revision{period.LastRevision, max(period.OldestRevision, 2)} {
			commitTime, err := s.live.GetCommitTime(ctx, int64(revision))
			if err != nil || commitTime.IsZero() {
				continue // The window lacks that revision.
			}
			header, err := findHeader(ctx, period, revision)
			if err != nil || commitTime.Equal(client.ConvertUnixNanos(header.CommitUnixNanos)) {
				return err == nil, err
			}
		}
	}
	return false, nil
}
