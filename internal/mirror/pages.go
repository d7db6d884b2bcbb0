package mirror

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/wire"
)

const (
	// pageTimeout bounds one call of Source.ReadEvents.
	pageTimeout = 30 * time.Second
	// maxPendingPageCount bounds the concurrent calls of one pageReader.
	maxPendingPageCount = 24
)

// pageReader returns consecutive pages of past events from the Source.
//
// Where a page ends is known only once it has arrived. To read ahead, the reader divides the next revisions into
// intervals that will probably fit a page each, and requests the rest of an interval that did not.
type pageReader struct {
	config *Config
	source Source
	// request describes the events that no pending page covers.
	request *deltapb.ReadEventsRequest
	pending []pendingPage
	// readAheadBytes is the approximate size of the pending pages. With zero, one page is read at a time.
	readAheadBytes int
	// These describe the last page that the server has ended early, or are zero.
	fullPageRevisionCount int64
	fullPageBytes         int
}

type pendingPage struct {
	request     *deltapb.ReadEventsRequest
	isReadAhead bool
	// waitForPage makes the call, unless another goroutine has.
	waitForPage func() (eventPage, error)
}

type eventPage struct {
	events []*wire.DeltaEvent
	// revision is the last one that the page completes.
	revision  int64
	sizeBytes int
}

func (r *pageReader) hasMorePages() bool {
	return len(r.pending) > 0 || r.request.MinRevision <= r.request.MaxRevision
}

// readPage requires hasMorePages. After an error, the reader must not be used.
func (r *pageReader) readPage(ctx context.Context) ([]*wire.DeltaEvent, error) {
	r.requestPages(ctx)
	next := r.pending[0]
	r.pending = slices.Delete(r.pending, 0, 1)
	page, err := next.waitForPage()
	if err != nil && next.isReadAhead {
		// The cause may have ended since.
		page, err = fetchPage(ctx, r.source, next.request)
	}
	if err != nil {
		return nil, err
	}
	if page.revision >= next.request.MaxRevision {
		if page.sizeBytes < r.fullPageBytes/4 {
			r.fullPageRevisionCount = max(r.fullPageRevisionCount, 2*(page.revision+1-next.request.MinRevision))
		}
		return page.events, nil
	}
	r.fullPageRevisionCount, r.fullPageBytes = page.revision+1-next.request.MinRevision, page.sizeBytes
	rest := proto.CloneOf(next.request)
	rest.MinRevision, rest.AfterKey = page.revision+1, nil
	if len(page.events) > 0 && page.events[len(page.events)-1].ModRevision > page.revision {
		rest.AfterKey = page.events[len(page.events)-1].Key
	}
	if len(r.pending) > 0 {
		r.pending = slices.Insert(r.pending, 0, r.startPage(ctx, rest, true))
	} else {
		r.request.MinRevision, r.request.AfterKey = rest.MinRevision, rest.AfterKey
	}
	return page.events, nil
}

func (r *pageReader) requestPages(ctx context.Context) {
	pageCount := 1
	if r.fullPageBytes > 0 {
		pageCount = min(max(1, r.readAheadBytes/r.fullPageBytes), maxPendingPageCount)
	}
	for len(r.pending) < pageCount && r.request.MinRevision <= r.request.MaxRevision {
		request := proto.CloneOf(r.request)
		if pageCount > 1 {
			request.MaxRevision = min(request.MaxRevision, request.MinRevision+r.fullPageRevisionCount*3/4)
		}
		r.request.MinRevision, r.request.AfterKey = request.MaxRevision+1, nil
		r.pending = append(r.pending, r.startPage(ctx, request, len(r.pending) > 0))
	}
}

func (r *pageReader) startPage(ctx context.Context, request *deltapb.ReadEventsRequest, isReadAhead bool) pendingPage {
	source := r.source
	page := pendingPage{request, isReadAhead, sync.OnceValues(func() (eventPage, error) { return fetchPage(ctx, source, request) })}
	if isReadAhead && r.config.StartReadAhead != nil {
		r.config.StartReadAhead(func() { _, _ = page.waitForPage() }) // readPage gets the same result.
	}
	return page
}

func fetchPage(ctx context.Context, source Source, request *deltapb.ReadEventsRequest) (eventPage, error) {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	response, err := source.ReadEvents(ctx, request)
	if err != nil {
		return eventPage{}, err
	}
	page := eventPage{revision: response.Revision}
	for _, encoded := range response.Events {
		page.sizeBytes += len(encoded)
	}
	page.events, err = parseEvents(response.Events)
	return page, err
}
