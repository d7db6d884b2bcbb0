package admission

import (
	"cmp"
	"container/list"
	"context"
	"slices"
	"sync"

	"github.com/voskar-cloud/revstore/internal/rpcmeta"
)

// FairSemaphore is a weighted semaphore that serves the waiters of one Client in order, and among clients the one whose
// last wait ended first. So clients with a backlog take turns, and one that seldom waits precedes them all. The turns of
// a proxy go to its own clients in round robin, so naming more of them gains it nothing.
type FairSemaphore struct {
	mutex     sync.Mutex // Guards the fields below.
	available int64
	queues    map[*Client]*clientQueue
	// turns has the values of queues, in ascending order of lastGrantTime.
	turns []*clientQueue
}

// clientQueue is never empty.
type clientQueue struct {
	client        *Client
	lastGrantTime uint64
	// waiters is in ascending order of rounds.
	waiters list.List
}

type semaphoreWaiter struct {
	weight  int64
	granted chan struct{}
	// A round has at most one waiter with each relayedClientID.
	relayedClientID string
	round           int
}

// addWaiter puts waiter at the end of the round after the first, or after that of its relayed client's last waiter.
func (q *clientQueue) addWaiter(waiter semaphoreWaiter) *list.Element {
	previous := q.waiters.Back()
	if previous == nil {
		return q.waiters.PushBack(waiter)
	}
	for previous.Prev() != nil && previous.Value.(semaphoreWaiter).relayedClientID != waiter.relayedClientID {
		previous = previous.Prev()
	}
	waiter.round = previous.Value.(semaphoreWaiter).round + 1
	for previous.Next() != nil && previous.Next().Value.(semaphoreWaiter).round <= waiter.round {
		previous = previous.Next()
	}
	return q.waiters.InsertAfter(waiter, previous)
}

// NewFairSemaphore returns a semaphore for a total weight of capacity.
func NewFairSemaphore(capacity int64) *FairSemaphore {
	return &FairSemaphore{available: capacity, queues: map[*Client]*clientQueue{}}
}

// TryAcquire acquires weight if that needs no wait.
func (s *FairSemaphore) TryAcquire(weight int64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isAcquired := len(s.turns) == 0 && weight <= s.available
	if isAcquired {
		s.available -= weight
	}
	return isAcquired
}

// Acquire waits for weight, which must not exceed the capacity, on behalf of GetClient(ctx). It fails if ctx ends first.
func (s *FairSemaphore) Acquire(ctx context.Context, weight int64) error {
	err := ctx.Err()
	if err != nil || s.TryAcquire(weight) {
		return err
	}
	waiter := semaphoreWaiter{weight: weight, granted: make(chan struct{}), relayedClientID: rpcmeta.GetRelayedClientID(ctx)}
	s.mutex.Lock()
	queue := s.getOrAddQueue(GetClient(ctx))
	element := queue.addWaiter(waiter)
	s.grantWaiters()
	s.mutex.Unlock()
	select {
	case <-waiter.granted:
		return nil
	case <-ctx.Done():
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	select {
	case <-waiter.granted:
		s.available += weight
	default:
		s.removeWaiter(queue, element)
	}
	s.grantWaiters()
	return ctx.Err()
}

// Release returns acquired weight.
func (s *FairSemaphore) Release(weight int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.available += weight
	s.grantWaiters()
}

func (s *FairSemaphore) getOrAddQueue(client *Client) *clientQueue {
	queue := s.queues[client]
	if queue != nil {
		return queue
	}
	queue = &clientQueue{client: client, lastGrantTime: logicalTime.Add(1)}
	if client != nil {
		queue.lastGrantTime = client.lastGrantTime.Load()
	}
	index, _ := slices.BinarySearchFunc(s.turns, queue, func(a, b *clientQueue) int { return cmp.Compare(a.lastGrantTime, b.lastGrantTime) })
	s.queues[client], s.turns = queue, slices.Insert(s.turns, index, queue)
	return queue
}

func (s *FairSemaphore) removeWaiter(queue *clientQueue, element *list.Element) {
	queue.waiters.Remove(element)
	if queue.waiters.Len() == 0 {
		delete(s.queues, queue.client)
		s.turns = slices.DeleteFunc(s.turns, func(other *clientQueue) bool { return other == queue })
	}
}

// grantWaiters stops at the first waiter that does not fit, which smaller ones would otherwise starve.
func (s *FairSemaphore) grantWaiters() {
	for len(s.turns) > 0 {
		queue := s.turns[0]
		waiter := queue.waiters.Front().Value.(semaphoreWaiter)
		if waiter.weight > s.available {
			return
		}
		s.available -= waiter.weight
		close(waiter.granted)
		queue.lastGrantTime = logicalTime.Add(1)
		if queue.client != nil {
			queue.client.lastGrantTime.Store(queue.lastGrantTime)
		}
		s.turns = append(slices.Delete(s.turns, 0, 1), queue)
		s.removeWaiter(queue, queue.waiters.Front())
	}
}
