package admission

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

// guaranteedSlot runs one read at a time outside the background share. It serves the smallest backlog first: shared
// equally among enough cursors, it would let none of them become current. The zero value is free.
type guaranteedSlot struct {
	mutex  sync.Mutex // Guards the fields below.
	holder *slotClaim
	claims []*slotClaim
}

type slotClaim struct {
	backlogRevisions int64
	cancelWait       context.CancelFunc
	// timer is nil for a claim without a delay.
	timer    *time.Timer
	hasEnded bool
}

// scheduleClaim claims the slot after delay. The returned context also ends when the claim gets the slot. The caller must
// call endClaim.
func (s *guaranteedSlot) scheduleClaim(ctx context.Context, delay time.Duration, backlogRevisions int64) (context.Context, *slotClaim) {
	ctx, cancel := context.WithCancel(ctx)
	claim := &slotClaim{backlogRevisions: backlogRevisions, cancelWait: cancel}
	if delay > 0 {
		claim.timer = time.AfterFunc(delay, func() { s.addClaim(claim) })
	} else {
		s.addClaim(claim)
	}
	return ctx, claim
}

func (s *guaranteedSlot) addClaim(claim *slotClaim) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !claim.hasEnded {
		s.claims = append(s.claims, claim)
		s.grantSlot()
	}
}

// endClaim reports whether claim holds the slot, and withdraws it otherwise.
func (s *guaranteedSlot) endClaim(claim *slotClaim) (isHolder bool) {
	claim.cancelWait()
	if claim.timer != nil {
		claim.timer.Stop()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	claim.hasEnded = true
	s.claims = slices.DeleteFunc(s.claims, func(other *slotClaim) bool { return other == claim })
	return s.holder == claim
}

func (s *guaranteedSlot) releaseSlot() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.holder = nil
	s.grantSlot()
}

func (s *guaranteedSlot) grantSlot() {
	if s.holder == nil && len(s.claims) > 0 {
		s.holder = slices.MinFunc(s.claims, func(a, b *slotClaim) int { return cmp.Compare(a.backlogRevisions, b.backlogRevisions) })
		s.holder.cancelWait()
	}
}
