package watch

import (
	"context"
	"slices"
	"time"

	"github.com/voskar-cloud/revstore/internal/admission"
)

// memoryPollInterval separates the calls of PageMemory.HasMemory during a wait.
const memoryPollInterval = 20 * time.Millisecond

// PageMemory accounts for what one call has read from storage and not yet queued for its client. It must be safe for
// concurrent use.
type PageMemory interface {
	// HasMemory reports whether a read may start. It must return true once the call has ended.
	HasMemory() bool
	// SetPageBytes replaces the call's charge by sizeBytes.
	SetPageBytes(sizeBytes int)
}

type unlimitedMemory struct{}

func (unlimitedMemory) HasMemory() bool  { return true }
func (unlimitedMemory) SetPageBytes(int) {}

func getMemoryOrUnlimited(memory PageMemory) PageMemory {
	if memory == nil {
		return unlimitedMemory{}
	}
	return memory
}

// acquireSlot returns with one of slots at a time when hasMemory holds. A check before the wait for the slot would not
// suffice: any number of reads can pass it before the first has a result.
func acquireSlot(ctx context.Context, slots *admission.FairSemaphore, hasMemory func() bool) error {
	for {
		for !hasMemory() && ctx.Err() == nil {
			time.Sleep(memoryPollInterval)
		}
		err := slots.Acquire(ctx, 1)
		if err != nil || hasMemory() {
			return err
		}
		slots.Release(1)
	}
}

// hasMemory reports whether the stream of any watcher of read has memory for its result.
func (r *replayer) hasMemory(read *replay) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.ContainsFunc(read.watchers, func(joined *watcher) bool { return joined.stream.options.PageMemory.HasMemory() })
}
