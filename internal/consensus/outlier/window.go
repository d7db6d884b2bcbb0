package outlier

import (
	"slices"
	"time"
)

const (
	// slotDuration is the default period of Linux's CPU quota, so each slot of a throttled process contains a pause.
	slotDuration = 100 * time.Millisecond
	// A window holds the maxima of the last historySlotCount slots that had a sample, of which recentSlotCount are recent.
	// A single stall, however long, fills two.
	recentSlotCount  = 8
	historySlotCount = 48
	// The typical value is the recent maximum of typicalRank, counted from the highest. The peak is the recent one of
	// peakRank, or that of typicalRank in the whole history. So it rises first and falls last, and a delay that all
	// members have does not look like one member's, even if it is intermittent.
	typicalRank = 4
	peakRank    = 2
)

// window summarizes the samples of one delay. Its zero value is empty.
type window struct {
	// maxima and minima have the newest slot first. endedCount counts the slots that were added to them.
	maxima     [historySlotCount]time.Duration
	minima     [recentSlotCount]time.Duration
	endedCount int
	// hasSample, slotMax and slotMin describe the current slot.
	hasSample, wasSlotEmpty bool
	slotMax, slotMin        time.Duration
	typical, peak, minimum  time.Duration
}

func (w *window) addSample(delay time.Duration) {
	if !w.hasSample {
		w.hasSample, w.slotMax, w.slotMin = true, delay, delay
	}
	w.slotMax, w.slotMin = max(w.slotMax, delay), min(w.slotMin, delay)
}

func (w *window) endSlot() {
	followsGap := w.wasSlotEmpty
	if w.wasSlotEmpty = !w.hasSample; w.wasSlotEmpty {
		return
	}
	w.hasSample = false
	w.storeSlot()
	if followsGap && w.slotMax >= slotDuration {
		w.storeSlot() // The delay has emptied the previous slot.
	}
	sorted := w.maxima
	slices.Sort(sorted[:recentSlotCount])
	w.typical, w.peak = sorted[recentSlotCount-typicalRank], sorted[recentSlotCount-peakRank]
	slices.Sort(sorted[:])
	w.peak = max(w.peak, sorted[historySlotCount-typicalRank])
	w.minimum = slices.Min(w.minima[:min(w.endedCount, recentSlotCount)])
}

func (w *window) storeSlot() {
	copy(w.maxima[1:], w.maxima[:])
	copy(w.minima[1:], w.minima[:])
	w.maxima[0], w.minima[0] = w.slotMax, w.slotMin
	w.endedCount++
}

// isKnown reports whether the window has enough slots for its peak to be a reference.
func (w *window) isKnown() bool { return w.endedCount >= typicalRank }
