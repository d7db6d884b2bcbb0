package replica

import (
	"slices"
	"sync"
	"time"

	"github.com/voskar-cloud/revstore/internal/admission"
)

// refusedPutOverheadBytes is the memory of a call besides its command.
const refusedPutOverheadBytes = 1 << 10

// guaranteedRetryBytes of each client fit a full queue.
const guaranteedRetryBytes = 64 << 10

// refusedPut is a command that waits for the put limit to exceed limitBytes.
type refusedPut struct {
	client       *admission.Client
	limitBytes   int64
	commandBytes int
	// resume runs when the limit has risen, or after putLimitTimeout.
	resume   func(isRaised bool)
	deadline time.Time
}

func (p refusedPut) getSizeBytes() int { return p.commandBytes + refusedPutOverheadBytes }

// putRetryQueue holds the commands that the put limit has refused: values that compress well use up a limit long before
// they fill the disk. Admission no longer counts these commands, so the queue has its own bound.
type putRetryQueue struct {
	getLimitBytes func() int64
	maxBytes      int

	mutex     sync.Mutex // Guards the fields below.
	waiting   []refusedPut
	sizeBytes int
	// clientBytes has the part of sizeBytes of each client in waiting.
	clientBytes map[*admission.Client]int
}

// tryAdd returns false if the queue is full.
func (q *putRetryQueue) tryAdd(refused refusedPut) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.sizeBytes >= q.maxBytes && (refused.client == nil || q.clientBytes[refused.client]+refused.getSizeBytes() > guaranteedRetryBytes) {
		return false
	}
	if len(q.waiting) == 0 {
		q.clientBytes = map[*admission.Client]int{}
		time.AfterFunc(TickInterval, q.resumeDuePuts)
	}
	refused.deadline = time.Now().Add(putLimitTimeout)
	q.waiting = append(q.waiting, refused)
	q.addBytes(refused.client, refused.getSizeBytes())
	return true
}

func (q *putRetryQueue) addBytes(client *admission.Client, sizeBytes int) {
	q.sizeBytes += sizeBytes
	q.clientBytes[client] += sizeBytes
	if q.clientBytes[client] == 0 {
		delete(q.clientBytes, client)
	}
}

func (q *putRetryQueue) resumeDuePuts() {
	var duePuts []refusedPut
	limitBytes, now := q.getLimitBytes(), time.Now()
	q.mutex.Lock()
	q.waiting = slices.DeleteFunc(q.waiting, func(refused refusedPut) bool {
		isDue := limitBytes > refused.limitBytes || now.After(refused.deadline)
		if isDue {
			duePuts = append(duePuts, refused)
			q.addBytes(refused.client, -refused.getSizeBytes())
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
