package watch

import (
	"bytes"
	"context"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// turnsPerPage bounds a page, apart from the end of its last revision. A page of twice that size ends within a revision.
const turnsPerPage = 2

// PageQuery selects past events of the delta stream.
type PageQuery struct {
	wire.Selection
	// These have the meaning of the same fields in storage.EventQuery.
	MinRevision, MaxRevision kv.Revision
	AfterKey                 []byte
	// MaxBytes, if positive, lowers the size of the page.
	MaxBytes int
	// These have the meaning of the same fields in deltapb.ReadEventsRequest.
	OmitPrevious, OmitCompression bool
	// Memory, if set, delays the read, and is charged for the page. The caller must reset that charge.
	Memory PageMemory
	// isExempt is the result of catchUp.recordRead.
	isExempt bool
}

// Page holds consecutive events of the delta stream, from wire.EncodeDeltaEvent.
type Page struct {
	Events [][]byte
	// Revision is the last one that the page completes.
	Revision kv.Revision
	// HasMore is set by Subscription.Poll if the next call should not wait for an event.
	HasMore bool
	// Omission is set by Subscription.Poll if the page skips revisions.
	Omission *deltapb.Omission
	// lastKey is set if the page ends within the revision after Revision.
	lastKey []byte
}

// ReadPage reads from storage, and rebuilds no value that is stored as a delta and held by the client. It fails with
// etcd's errors for a revision that is compacted or in the future.
func (h *Hub) ReadPage(ctx context.Context, query PageQuery) (Page, error) {
	replayer, memory := h.replayer, getMemoryOrUnlimited(query.Memory)
	err := acquireSlot(ctx, replayer.slots, memory.HasMemory)
	if err != nil {
		return Page{}, err
	}
	defer replayer.slots.Release(1)
	step, sentBytes := replayer.startStep(query.isExempt), 0
	defer func() { step.FinishStep(sentBytes) }()
	view, oldestRevision := replayer.source.AcquireWatchView()
	defer view.Release()
	switch {
	case query.MinRevision < oldestRevision:
		return Page{}, rpctypes.ErrGRPCCompacted
	case query.MaxRevision > view.GetRevision():
		return Page{}, rpctypes.ErrGRPCFutureRev
	case len(query.Keys) == 0 || query.MinRevision > query.MaxRevision:
		return Page{Revision: query.MaxRevision}, nil
	}
	maxBytes := turnsPerPage * h.config.TurnBytes
	if query.MaxBytes > 0 {
		maxBytes = min(maxBytes, query.MaxBytes)
	}
	page, sentBytes, err := scanPage(view, query, maxBytes)
	memory.SetPageBytes(sentBytes)
	return page, err
}

func scanPage(view storage.View, query PageQuery, maxBytes int) (page Page, sizeBytes int, err error) {
	page.Revision = min(query.MaxRevision, query.MinRevision+maxReplayRevisions-1)
	encodeEvent := wire.EncodeDeltaEvent
	if query.OmitCompression {
		encodeEvent = wire.EncodeUncompressedDeltaEvent
	}
	var revision kv.Revision
	err = view.ScanEvents(storage.EventQuery{
		Keys: query.Keys.GetBounds(), MinRevision: query.MinRevision, MaxRevision: page.Revision, AfterKey: query.AfterKey,
		WithPrevious: !query.OmitPrevious, ReadAheadBytes: maxBytes,
		AcceptsDelta: func(key []byte) bool { return query.HeldKeys.Contains(key) || !query.Keys.Contains(key) },
	}, func(header *kv.RevisionHeader, event *kv.Event) bool {
		key := event.Current.Key
		if !query.Keys.Contains(key) {
			return true
		}
		if header.Revision != revision && sizeBytes >= maxBytes {
			page.Revision = header.Revision - 1
			return false
		}
		encoded := encodeEvent(event, query.HeldKeys.Contains(key))
		page.Events, sizeBytes = append(page.Events, encoded), sizeBytes+len(encoded)
		if header.Revision == revision && sizeBytes >= 2*maxBytes {
			page.Revision, page.lastKey = revision-1, bytes.Clone(key)
			return false
		}
		revision = header.Revision
		return true
	})
	return page, sizeBytes, err
}
