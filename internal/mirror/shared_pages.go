package mirror

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/clock"
)

const (
	sharedPageTimeout = 10 * time.Second
	// These are the memory of a sharedPage and of each of its events, apart from the encoded bytes.
	sharedPageOverheadBytes  = 512
	sharedEventOverheadBytes = 32
)

// sharedPages is a Source that fetches a page of a single revision once for all watchers. Each reads a large revision in
// the same parts at its own pace, so those that follow the first use its pages. It is safe for concurrent use.
type sharedPages struct {
	Source
	clock    clock.Clock
	maxBytes int

	mutex sync.Mutex // Guards the fields below.
	// pages has the running and the successful calls, by their encoded request.
	pages map[string]func() (*deltapb.ReadEventsResponse, error)
	// completed lists the successful calls, oldest first.
	completed []sharedPage
	usedBytes int
}

type sharedPage struct {
	key       string
	sizeBytes int
	fetchTime time.Duration
}

// ReadEvents implements Source. The caller must not modify the response.
func (s *sharedPages) ReadEvents(
	ctx context.Context, request *deltapb.ReadEventsRequest,
) (*deltapb.ReadEventsResponse, error) {
	if request.MinRevision != request.MaxRevision {
		return s.Source.ReadEvents(ctx, request)
	}
	encoded, err := proto.Marshal(request)
	if err != nil {
		return nil, err
	}
	key := string(encoded)
	s.mutex.Lock()
	waitForPage := s.pages[key]
	if waitForPage == nil {
		waitForPage = sync.OnceValues(func() (*deltapb.ReadEventsResponse, error) { return s.fetchPage(ctx, key, request) })
		s.pages[key] = waitForPage
	}
	s.mutex.Unlock()
	return waitForPage()
}

func (s *sharedPages) fetchPage(
	ctx context.Context, key string, request *deltapb.ReadEventsRequest,
) (*deltapb.ReadEventsResponse, error) {
	response, err := s.Source.ReadEvents(ctx, request)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil {
		delete(s.pages, key)
		return nil, err
	}
	sizeBytes := sharedPageOverheadBytes + 2*len(key) // The closure in s.pages has the request too.
	for _, encoded := range response.Events {
		sizeBytes += sharedEventOverheadBytes + len(encoded)
	}
	s.completed = append(s.completed, sharedPage{key, sizeBytes, s.clock.ReadMonotonic()})
	s.usedBytes += sizeBytes
	for s.usedBytes > s.maxBytes {
		s.evictOldestPage()
	}
	return response, nil
}

func (s *sharedPages) expirePages() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.completed) > 0 && s.clock.ReadMonotonic()-s.completed[0].fetchTime >= sharedPageTimeout {
		s.evictOldestPage()
	}
}

// evictOldestPage requires s.mutex.
func (s *sharedPages) evictOldestPage() {
	delete(s.pages, s.completed[0].key)
	s.usedBytes -= s.completed[0].sizeBytes
	s.completed[0], s.completed = sharedPage{}, s.completed[1:]
}
