package api

import (
	"time"

	"github.com/voskar-cloud/revstore/internal/clock"
	"github.com/voskar-cloud/revstore/internal/kv"
)

const (
	// progressWindowDuration covers the 100 ms for which kube-apiserver repeats no progress request, and a late timer.
	progressWindowDuration = 125 * time.Millisecond
	// A stream pauses for minProgressInterval after its notifications, or for progressIntervalPerWatcher for each
	// watcher that they may cover, if that is longer. See journal/consistent-lists.md.
	minProgressInterval        = time.Millisecond
	progressIntervalPerWatcher = 100 * time.Microsecond
)

// progressWindow is the time after a progress request in which a stream reports the revisions that clients have read,
// without being asked again. It has no running timer while there is no new one. The mutex of a liveStream guards it.
type progressWindow struct {
	// endTime is zero if the window is closed. Both times are monotonic.
	endTime, resumeTime time.Duration
	resumeTimer         *time.Timer
}

func (w *progressWindow) openWindow() {
	w.endTime = clock.System{}.ReadMonotonic() + progressWindowDuration
}

// allowsNotification reports whether the window is open and not paused.
func (w *progressWindow) allowsNotification() bool {
	if w.endTime == 0 {
		return false
	}
	now := clock.System{}.ReadMonotonic()
	if now >= w.endTime {
		w.endTime = 0
		return false
	}
	return now >= w.resumeTime
}

// pauseNotifications calls wakeStream, which must be the same in each call, at the end of the pause.
func (w *progressWindow) pauseNotifications(watcherCount int, wakeStream func()) {
	interval := max(minProgressInterval, time.Duration(watcherCount)*progressIntervalPerWatcher)
	w.resumeTime = clock.System{}.ReadMonotonic() + interval
	if w.resumeTimer == nil {
		w.resumeTimer = time.AfterFunc(interval, wakeStream)
	} else {
		w.resumeTimer.Reset(interval)
	}
}

// addProgress follows each Poll.
func (c *watchCall) addProgress() {
	watcherCount, previousCount := c.stream.CountProgressWatchers(), len(c.unsent)
	if watcherCount == 0 || !c.progress.allowsNotification() {
		return
	}
	c.unsent = c.stream.AppendProgress(c.unsent)
	if len(c.unsent) == previousCount {
		return
	}
	if c.protocol.options.UsesBlocks {
		c.progress.pauseNotifications(watcherCount, c.wakeHandler)
	} else {
		c.progress.pauseNotifications(watcherCount, c.notifyEvents)
	}
}

// takeReadRevision returns deltapb.SubscribeResponse.ReadRevision for a poll that has reached pageRevision.
func (s *subscriber) takeReadRevision(pageRevision kv.Revision) kv.Revision {
	if !s.progress.allowsNotification() {
		return 0
	}
	readRevision := s.subscription.PollReadRevision(s.sentReadRevision)
	if readRevision <= s.sentReadRevision {
		return 0
	}
	// If the page ends below readRevision, the poll at the end of the pause reports the rest.
	s.progress.pauseNotifications(1, s.notifyEvents)
	s.sentReadRevision = min(readRevision, pageRevision)
	return s.sentReadRevision
}
