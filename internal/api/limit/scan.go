package limit

import (
	"context"
	"math"
	"runtime"

	"github.com/voskar-cloud/revstore/internal/admission"
)

// unscheduledWork is the work, in the unit of storage.Meter, up to which a read needs no slot.
const unscheduledWork = 128 << 10

// Beyond unscheduledScansPerProcessor running scans, each needs a slot whatever its work. A scan has buffers of twice
// its work, and any number can be in progress while the garbage collector delays their allocations.
const unscheduledScansPerProcessor = 4

// maxClassWork is the work up to which a scan belongs to each sizeClass: a few milliseconds, and about a hundred.
var maxClassWork = [classCount]int64{4 << 20, 128 << 20, math.MaxInt64}

// scanSlots limits the running scans of each sizeClass, which leaves processors to writes and to smaller reads.
type scanSlots [classCount]*admission.FairSemaphore

func newScanSlots() (slots scanSlots) {
	for class, processorsPerScan := range [classCount]int{2, 2, 4} {
		slots[class] = admission.NewFairSemaphore(int64(max(runtime.GOMAXPROCS(0)/processorsPerScan, 1)))
	}
	return slots
}

// scanTicket is the claim of one read on scanSlots. The zero value needs no slot.
type scanTicket struct {
	// work is that of the current attempt. needsSlot and class are the highest of all attempts.
	work      int64
	needsSlot bool
	class     sizeClass
	hasSlot   bool
	// step is the current step of background work, if stepIndex is positive.
	step      admission.Step
	stepIndex int64
}

// addWork reports whether the read has, or gets without waiting, the slot that its work requires.
func (t *scanTicket) addWork(slots *scanSlots, work int) bool {
	t.work += int64(work)
	t.needsSlot = t.needsSlot || t.work > unscheduledWork
	for t.work > maxClassWork[t.class] {
		t.releaseSlot(slots)
		t.class++
	}
	if t.needsSlot && !t.hasSlot {
		t.hasSlot = slots[t.class].TryAcquire(1)
	}
	return t.hasSlot == t.needsSlot
}

// advanceStep makes the work beyond that of a small scan background work, in steps of that size.
func (t *scanTicket) advanceStep(controller *admission.Controller) {
	stepIndex := t.work / maxClassWork[smallClass]
	if stepIndex > t.stepIndex {
		t.finishSteps()
		t.step, t.stepIndex = controller.StartStep(admission.Scan), stepIndex
	}
}

func (t *scanTicket) finishSteps() {
	if t.stepIndex > 0 {
		t.step.FinishStep(0)
		t.stepIndex = 0
	}
}

func (t *scanTicket) waitForSlot(ctx context.Context, slots *scanSlots) error {
	if t.hasSlot == t.needsSlot {
		return nil
	}
	err := slots[t.class].Acquire(ctx, 1)
	t.hasSlot = err == nil
	return err
}

func (t *scanTicket) releaseSlot(slots *scanSlots) {
	if t.hasSlot {
		t.hasSlot = false
		slots[t.class].Release(1)
	}
}
