package watch

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// Shared pages take at most one part in sharedPageBudgetDivisor of Config.ReplayBytes.
const (
	sharedPageBudgetDivisor = 8
	maxSharedPageCount      = 64
)

// sharedPages lets the lagging subscriptions of one selection read and encode a page once.
type sharedPages struct {
	maxBytes int
	hitCount atomic.Int64

	mutex sync.Mutex // Guards the fields below.
	// readerCount counts the lagging subscriptions. pages is in order of creation, and empty unless there are several.
	readerCount int
	pages       []*sharedPage
}

type sharedPage struct {
	query PageQuery
	// endRevision is page.Revision, or zero until a read has succeeded.
	endRevision atomic.Int64
	// sharedPages.mutex guards retainedBytes.
	retainedBytes int

	mutex     sync.Mutex // Guards the fields below, and is held during the read.
	page      Page
	sizeBytes int
}

// readPage is scanPage, except that the page can also end earlier, or as late as hubRevision.
func (p *sharedPages) readPage(view storage.View, query PageQuery, maxBytes int, hubRevision kv.Revision) (page Page, sizeBytes int, err error) {
	shared := p.acquirePage(query, min(hubRevision, view.GetRevision()))
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	if shared.endRevision.Load() != 0 {
		p.hitCount.Add(1)
		return shared.page, shared.sizeBytes, nil
	}
	shared.page, shared.sizeBytes, err = scanPage(view, shared.query, maxBytes)
	if err == nil {
		shared.endRevision.Store(int64(shared.page.Revision))
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	shared.retainedBytes = shared.sizeBytes + EstimateWatcherBytes(query.Keys...) + EstimateWatcherBytes(query.HeldKeys...)
	p.evictPages()
	return shared.page, shared.sizeBytes, err
}

// acquirePage ends a new page at the next boundary of an existing one, so that nearby cursors converge.
func (p *sharedPages) acquirePage(query PageQuery, maxRevision kv.Revision) *sharedPage {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, other := range p.pages {
		if !slices.EqualFunc(other.query.Keys, query.Keys, kv.Range.IsEqual) ||
			!slices.EqualFunc(other.query.HeldKeys, query.HeldKeys, kv.Range.IsEqual) {
			continue
		}
		if other.query.MinRevision == query.MinRevision && other.query.MaxRevision <= maxRevision {
			return other
		}
		for _, boundary := range []kv.Revision{other.query.MinRevision - 1, kv.Revision(other.endRevision.Load())} {
			if boundary >= query.MinRevision {
				query.MaxRevision = min(query.MaxRevision, boundary)
			}
		}
	}
	created := &sharedPage{query: query}
	p.pages = append(p.pages, created)
	return created
}

func (p *sharedPages) addReaders(count int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.readerCount += count
	p.evictPages()
}

// evictPages requires p.mutex.
func (p *sharedPages) evictPages() {
	totalBytes := 0
	for index, page := range slices.Backward(p.pages) {
		totalBytes += page.retainedBytes
		if p.readerCount < 2 || totalBytes > p.maxBytes || len(p.pages)-index > maxSharedPageCount {
			p.pages = slices.Delete(p.pages, 0, index+1)
			return
		}
	}
}
