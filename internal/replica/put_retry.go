package replica

import (
	"slices"
	"sync"
	"time"
)

// refusedPutOverheadBytes is the memory of a call besides its command.
const refusedPutOverheadBytes = 1 << 10

// refusedPut is a command that waits for the put limit to exceed limitBytes.
type refusedPut struct {
	limitBytes   int64
	commandBytes int
	// resume runs when the limit has risen, or after putLimitTimeout.
	resume   func(isRaised bool)
	deadline time.Time
}

// putRetryQueue holds the commands that the put limit has refused: values that compress well use up a limit long before
// they fill the disk. Admission no longer counts these commands, so the queue has its own bound.
type putRetryQueue struct {
	getLimitBytes func() int64
	maxBytes      int

	mutex     sync.Mutex // Guards the fields below.
	waiting   []refusedPut
	sizeBytes int
}

// tryAdd returns false if the queue is full.
func (q *putRetryQueue) tryAdd(refused refusedPut) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.sizeBytes >= q.maxBytes {
		return false
	}
	if len(q.waiting) == 0 {
		time.AfterFunc(TickInterval, q.resumeDuePuts)
	}
	refused.deadline = time.Now().Add(putLimitTimeout)
	q.waiting, q.sizeBytes = append(q.waiting, refused), q.sizeBytes+refused.commandBytes+refusedPutOverheadBytes
	return true
}

func (q *putRetryQueue) resumeDuePuts() {
	var duePuts []refusedPut
	limitBytes, now := q.getLimitBytes(), time.Now()
	q.mutex.Lock()
	q.waiting = slices.DeleteFunc(q.waiting, func(refused refusedPut) bool {
		isDue := limitBytes > refused.limitBytes || now.After(refused.deadline)
		if isDue {
			duePuts, q.sizeBytes = append(duePuts, refused), q.sizeBytes-refused.commandBytes-refusedPutOverheadBytes
		}
		return isDue
	})
	if len(q.waiting) > 0 {
		time.AfterFunc(TickInterval, q.resumeDuePuts)
	}
	q.mutex.Unlock()
	for _, due := range duePuts {
		due.resume(limitBytes > due.limitBytes)
	}
}
