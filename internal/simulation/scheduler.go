package simulation

import (
	"container/heap"
	"math"
	"math/rand/v2"
	"time"
)

type event struct {
	time     time.Duration
	sequence uint64 // orders events of equal time
	action   func()
}

type eventQueue []*event

func (q eventQueue) Len() int { return len(q) }
func (q eventQueue) Less(i, j int) bool {
	return q[i].time < q[j].time || q[i].time == q[j].time && q[i].sequence < q[j].sequence
}
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(e any)   { *q = append(*q, e.(*event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// scheduler owns simulated time and all randomness.
type scheduler struct {
	now        time.Duration
	random     *rand.Rand
	events     eventQueue
	eventCount uint64
}

func (s *scheduler) schedule(delay time.Duration, action func()) {
	s.eventCount++
	heap.Push(&s.events, &event{s.now + delay, s.eventCount, action})
}

// runNextEvent returns false, and advances to deadline, if no event is due by then.
func (s *scheduler) runNextEvent(deadline time.Duration) bool {
	if len(s.events) == 0 || s.events[0].time > deadline {
		s.now = deadline
		return false
	}
	next := heap.Pop(&s.events).(*event)
	s.now = next.time
	next.action()
	return true
}

// drawDuration draws from a log-uniform distribution, which covers every order of magnitude equally.
func (s *scheduler) drawDuration(lowest, highest time.Duration) time.Duration {
	// Shifts keep the result identical on every platform, which floating-point functions would not.
	doublingCount := 0
	for lowest<<(doublingCount+1) < highest {
		doublingCount++
	}
	start := lowest << s.random.IntN(doublingCount+1)
	return start + time.Duration(s.random.Int64N(int64(min(start, highest-start))+1))
}

func (s *scheduler) drawPercent(percent int) bool { return s.random.IntN(100) < percent }

func drawElement[T any](s *scheduler, elements []T) T { return elements[s.random.IntN(len(elements))] }

// never is later than the end of any run.
const never = time.Duration(math.MaxInt64 / 2)
