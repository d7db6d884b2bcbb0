package archive

import (
	"context"
	"math"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

// History reads the versions in an archive by key and by time, without a restore. It is safe for concurrent use.
type History struct {
	archive       Archive
	cache         cache
	progressMutex sync.Mutex

	mutex sync.Mutex
	// periods is the result of ListPeriods for the manifest with newestChecksum.
	periods        []*Period
	newestChecksum string
}

// NewHistory does not access archive.
func NewHistory(archive Archive) *History { return &History{archive: archive} }

// Period is a part of an archive without a gap. It is immutable.
type Period struct {
	// The revisions from OldestRevision to LastRevision are readable, and so are the times from StartTime to EndTime.
	OldestRevision, LastRevision kv.Revision
	StartTime, EndTime           time.Time
	// OldestCommitTime is that of OldestRevision, or 1970 if that has none.
	OldestCommitTime time.Time
	// Last is the period's last point.
	Last *Manifest

	history *History
	// bases and spans are in ascending order. spans omits those without events.
	bases []*Manifest
	spans []listedSpan
}

// listedSpan is a span with an index or, between those, without one.
type listedSpan struct {
	span
	isIndexed bool
}

// ListPeriods returns the periods up to the newest point, oldest first. Their revisions ascend. If a later period
// has assigned all revisions of one again, its LastRevision is below its OldestRevision.
func (h *History) ListPeriods(ctx context.Context) ([]*Period, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	newest, err := h.archive.readNewest(ctx)
	if err != nil || newest.Checksum == h.newestChecksum {
		return h.periods, err
	}
	bases, err := h.archive.listBases(ctx, newest)
	if err != nil {
		return nil, err
	}
	indexed, err := h.archive.listSpans(ctx, bases[0].Base.FirstSequence, newest.Sequence)
	if err != nil {
		return nil, err
	}
	var periods []*Period
	for last, maxRevision := newest, kv.Revision(math.MaxInt64); ; {
		firstIndex := len(bases) - 1
		for firstIndex > 0 && bases[firstIndex].Base.GapStartTime.IsZero() {
			firstIndex--
		}
		period := h.newPeriod(bases[firstIndex:], last, indexed)
		// A cluster that was rolled back has assigned revisions again. They denote their later content.
		period.LastRevision, maxRevision = min(period.LastRevision, maxRevision), min(maxRevision, period.OldestRevision-1)
		periods = append(periods, period)
		if firstIndex == 0 {
			break
		}
		if last, err = h.readManifest(ctx, bases[firstIndex].Sequence-1); err != nil {
			return nil, err
		}
		bases = bases[:firstIndex]
	}
	slices.Reverse(periods)
	h.periods, h.newestChecksum = periods, newest.Checksum
	return periods, nil
}

func (h *History) newPeriod(bases []*Manifest, last *Manifest, indexed []span) *Period {
	first := bases[0]
	period := &Period{
		OldestRevision: kv.Revision(first.Revision), LastRevision: kv.Revision(last.Revision),
		StartTime: first.Time, EndTime: last.Time, Last: last, history: h, bases: bases,
		OldestCommitTime: time.Unix(0, first.CommitUnixNanos),
	}
	remaining := span{first.Base.FirstSequence, last.Sequence, first.Base.Revision, last.Revision}
	if !first.Base.GapStartTime.IsZero() {
		remaining.firstSequence = first.Sequence
	}
	addSpan := func(added span, isIndexed bool) {
		if added.firstSequence <= added.lastSequence && added.previousRevision < added.lastRevision {
			period.spans = append(period.spans, listedSpan{added, isIndexed})
		}
	}
	for _, next := range indexed {
		if next.firstSequence >= remaining.firstSequence && next.lastSequence <= last.Sequence {
			preceding := remaining
			preceding.lastSequence, preceding.lastRevision = next.firstSequence-1, next.previousRevision
			addSpan(preceding, false)
			addSpan(next, true)
			remaining.firstSequence, remaining.previousRevision = next.lastSequence+1, next.lastRevision
		}
	}
	addSpan(remaining, false)
	return period
}

func (h *History) readManifest(ctx context.Context, sequence int64) (*Manifest, error) {
	return loadCached(ctx, &h.cache, sequence, func(ctx context.Context) (*Manifest, int, error) {
		manifest, err := h.archive.readManifest(ctx, sequence)
		return manifest, 4 * entryBytes, err
	})
}

// Contains reports whether revision is readable.
func (p *Period) Contains(revision kv.Revision) bool {
	return p.OldestRevision <= revision && revision <= p.LastRevision
}

// GetCutoverRevision returns the revision at which a migration ended in this period, or zero. A migration starts in an
// empty store, and no point is archived until it ends.
func (p *Period) GetCutoverRevision(ctx context.Context) (kv.Revision, error) {
	if p.OldestRevision > kv.InitialRevision || p.LastRevision == kv.InitialRevision {
		return 0, nil
	}
	type cutoverKey string
	return loadCached(ctx, &p.history.cache, cutoverKey(p.Last.Checksum), func(ctx context.Context) (kv.Revision, int, error) {
		state, err := p.history.archive.readState(ctx, p.Last)
		if err != nil {
			return 0, 0, err
		}
		description, err := mvcc.DescribeState(state)
		return description.CutoverRevision, entryBytes, err
	})
}

// findBase returns the last base whose keys precede revision, which must be readable.
func (p *Period) findBase(revision kv.Revision) *Base {
	count := sort.Search(len(p.bases), func(index int) bool { return kv.Revision(p.bases[index].Revision) > revision })
	return p.bases[count-1].Base
}

// FindHeader returns that of the last revision that isLater rejects, or else of OldestRevision. Unless the period was
// cut by a rollback, that is at most LastRevision. RestoredFrom may be unset.
func (p *Period) FindHeader(ctx context.Context, isLater func(kv.RevisionHeader) bool) (kv.RevisionHeader, error) {
	isReached := func(manifest *Manifest) bool { return isLater(manifest.getHeader()) }
	if !isReached(p.Last) {
		return p.Last.getHeader(), nil
	}
	found, err := searchManifests(ctx, p.history.readManifest, p.bases[0].Sequence, p.Last, isReached)
	if err != nil || found.Sequence == p.bases[0].Sequence {
		return p.bases[0].getHeader(), err
	}
	previous, err := p.history.readManifest(ctx, found.Sequence-1)
	if err != nil {
		return kv.RevisionHeader{}, err
	}
	header := previous.getHeader()
	for files := found.Changes; len(files) > 0; {
		middleIndex := len(files) / 2
		middle, err := p.history.readEvents(ctx, runBlock{file: &files[middleIndex]})
		if err != nil {
			return header, err
		}
		events := middle.events
		count := sort.Search(len(events), func(index int) bool { return isLater(events[index].RevisionHeader) })
		if count == 0 {
			files = files[:middleIndex]
		} else {
			header, files = events[count-1].RevisionHeader, files[middleIndex+1:]
		}
	}
	return header, nil
}

func (m *Manifest) getHeader() kv.RevisionHeader {
	return kv.RevisionHeader{Revision: kv.Revision(m.Revision), CommitUnixNanos: m.CommitUnixNanos}
}
