package api

import (
	"context"
	"hash/crc32"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/mvcc"
)

const (
	// maxPrefetchedPageCount limits prefetched pages to half of membudget.MediumResponses.
	maxPrefetchedPageCount = mediumResponseDivisor / 2
	// A page of up to minPrefetchedPageBytes is read faster than its read index is confirmed.
	minPrefetchedPageBytes = 64 << 10
	// prefetchedPageTTL is how long a prefetched page is kept for its request. A mispredicted page counts toward
	// maxPrefetchedPageCount for that long, which also limits the rate of wasted reads.
	prefetchedPageTTL = time.Second
	// maxStridePageCount is the largest number of endpoints for which a client's round robin is predicted.
	maxStridePageCount = 16
	strideTableSize    = 256
)

// pagePrefetcher reads the page that a paged list will request next from this member, while the client receives the
// earlier ones. It is safe for concurrent use. See journal/lists-and-shapes.md.
//
// A list's stride is the number of keys between the starts of its consecutive pages on this member: one page for a
// client with one endpoint, and N pages for a round robin over N. A page is prefetched once a stride has repeated.
// It answers only an identical request at an explicit revision, so a misprediction cannot change a response.
type pagePrefetcher struct {
	limiter          *readLimiter
	prefetches, hits prometheus.Counter

	mutex sync.Mutex // Guards the fields below.
	// strides is indexed by a hash of a list's revision and range end. A collision only prevents predictions.
	strides [strideTableSize]listStride
	pages   []*prefetchedPage
}

func newPagePrefetcher(limiter *readLimiter, registry prometheus.Registerer) *pagePrefetcher {
	factory := promauto.With(registry)
	return &pagePrefetcher{
		limiter: limiter,
		prefetches: factory.NewCounter(prometheus.CounterOpts{
			Name: "revstore_range_prefetches_total", Help: "Pages of lists that were read before their request.",
		}),
		hits: factory.NewCounter(prometheus.CounterOpts{
			Name: "revstore_range_prefetch_hits_total", Help: "Prefetched pages that were requested before they expired.",
		}),
	}
}

// listStride describes the last page of a list.
type listStride struct {
	// remainingCount is the page's RangeResponse.Count, and keyCount its difference from that of the page before.
	remainingCount, keyCount int64
}

// prefetchedPage belongs to the goroutine that removes it from pagePrefetcher.pages.
type prefetchedPage struct {
	request *pb.RangeRequest
	// result receives one value, which is nil if the read failed.
	result chan *rangeResult
	expiry *time.Timer
}

// recordPage notes that request was answered with remainingCount as its count, and may start a prefetch.
func (p *pagePrefetcher) recordPage(store *mvcc.Store, request *pb.RangeRequest, remainingCount int64) {
	entry := &p.strides[(uint64(crc32.ChecksumIEEE(request.RangeEnd))+uint64(request.Revision))%strideTableSize]
	p.mutex.Lock()
	previous := *entry
	keyCount := previous.remainingCount - remainingCount
	*entry = listStride{remainingCount: remainingCount, keyCount: keyCount}
	p.mutex.Unlock()
	if keyCount == previous.keyCount && keyCount > 0 && keyCount < remainingCount && keyCount <= maxStridePageCount*request.Limit {
		go p.prefetchPage(store, request, keyCount)
	}
}

// prefetchPage reads the page that starts keyCount keys after that of previous. It never waits. After an
// error, the page's request repeats the read and reports the error.
func (p *pagePrefetcher) prefetchPage(store *mvcc.Store, previous *pb.RangeRequest, keyCount int64) {
	request, err := store.AdvanceRange(previous, keyCount)
	if err != nil {
		return
	}
	page := &prefetchedPage{request: request, result: make(chan *rangeResult, 1)}
	if !p.tryAddPage(page) {
		return
	}
	result := newRangeResult(context.Background(), p.limiter)
	if err := result.budget.tryRead(func() error { return result.readKeys(store, request) }); err != nil {
		result.releaseMemory()
		page.result <- nil
		return
	}
	p.prefetches.Inc()
	page.result <- result
}

func (p *pagePrefetcher) tryAddPage(page *prefetchedPage) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.pages) == maxPrefetchedPageCount {
		return false
	}
	p.pages = append(p.pages, page)
	page.expiry = time.AfterFunc(prefetchedPageTTL, func() {
		if result := p.takeMatchingResult(func(candidate *prefetchedPage) bool { return candidate == page }); result != nil {
			result.releaseMemory()
		}
	})
	return true
}

// takeResult returns the prefetched result of request, or nil. It waits for a prefetch that is in progress.
func (p *pagePrefetcher) takeResult(request *pb.RangeRequest) *rangeResult {
	result := p.takeMatchingResult(func(page *prefetchedPage) bool { return proto.Equal(page.request, request) })
	if result != nil {
		p.hits.Inc()
	}
	return result
}

func (p *pagePrefetcher) takeMatchingResult(matches func(*prefetchedPage) bool) *rangeResult {
	p.mutex.Lock()
	index := slices.IndexFunc(p.pages, matches)
	if index < 0 {
		p.mutex.Unlock()
		return nil
	}
	page := p.pages[index]
	p.pages = slices.Delete(p.pages, index, index+1)
	p.mutex.Unlock()
	page.expiry.Stop()
	return <-page.result
}
