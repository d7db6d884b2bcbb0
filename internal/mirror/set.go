package mirror

import (
	"bytes"
	"slices"
	"time"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/kv"
)

const retirementTimeout = time.Second

// mirrorSet is an immutable list of mirrors in key order. keys has the range of each; unlike those of other sets, they
// can touch.
type mirrorSet struct {
	mirrors []*mirror
	keys    kv.RangeSet
}

func (s *mirrorSet) findMirror(key []byte) *mirror {
	index := s.keys.FindRange(key)
	if index < 0 {
		return nil
	}
	return s.mirrors[index]
}

// acceptsMirror reports whether a new mirror of keys would improve the set, and fit a selection.
func (s *mirrorSet) acceptsMirror(keys kv.Range) bool {
	holder := s.findMirror(keys.Start)
	if holder != nil && holder.keys.IsEqual(keys) {
		return false
	}
	index, _ := slices.BinarySearchFunc(s.keys, keys.Start, func(held kv.Range, start []byte) int { return bytes.Compare(held.Start, start) })
	return len(s.keys) < deltapb.MaxRangeCount || index < len(s.keys) && keys.ContainsRange(s.keys[index])
}

func isAnyMirror(*mirror) bool { return true }

// replaceMirrors removes the mirrors that isDropped selects and inserts added. The server must send no further delta of
// a key that loses its mirror. The caller holds applyMutex.
func (c *Cache) replaceMirrors(isDropped func(*mirror) bool, added ...*mirror) {
	next := &mirrorSet{mirrors: added}
	for _, m := range c.mirrors.Load().mirrors {
		if isDropped(m) {
			c.droppedMirrors = append(c.droppedMirrors, m)
		} else {
			next.mirrors = append(next.mirrors, m)
		}
	}
	slices.SortFunc(next.mirrors, func(a, b *mirror) int { return bytes.Compare(a.keys.Start, b.keys.Start) })
	for _, m := range next.mirrors {
		next.keys = append(next.keys, m.keys)
	}
	c.mirrors.Store(next)
	c.requests.updateRequests(c.announceMirrors)
}

// dropMirrors is replaceMirrors without additions.
func (c *Cache) dropMirrors(isDropped func(*mirror) bool) {
	if slices.ContainsFunc(c.mirrors.Load().mirrors, isDropped) {
		c.replaceMirrors(isDropped)
	}
}

// retireMirrors asks for the whole values of the mirrors that isRetired selects, and has them dropped when the server
// has confirmed that. The caller holds applyMutex.
func (c *Cache) retireMirrors(isRetired func(*mirror) bool) {
	retired := slices.DeleteFunc(slices.Clone(c.mirrors.Load().mirrors), func(m *mirror) bool { return m.isRetired() || !isRetired(m) })
	if len(retired) == 0 {
		return
	}
	c.requests.updateRequests(func() {
		c.requests.issued.syncID++
		for _, m := range retired {
			m.retirementSyncID.Store(c.requests.issued.syncID)
			m.retirementTime = c.config.Clock.ReadMonotonic()
		}
		c.announceMirrors()
	})
}

// IsRetirementOverdue reports that the subscription is too far behind to confirm a retirement. It must be replaced, or
// the mirror would keep purged values and grow beyond the budget.
func (c *Cache) IsRetirementOverdue() bool {
	c.applyMutex.Lock()
	defer c.applyMutex.Unlock()
	return slices.ContainsFunc(c.mirrors.Load().mirrors, func(m *mirror) bool {
		return m.isRetired() && c.config.Clock.ReadMonotonic()-m.retirementTime >= retirementTimeout
	})
}

// announceMirrors requires requests.mutex.
func (c *Cache) announceMirrors() {
	var held []kv.Range
	for _, m := range c.mirrors.Load().mirrors {
		if !m.isRetired() {
			held = append(held, m.keys)
		}
	}
	c.requests.selection.HeldKeys, c.requests.isSelectionSent = kv.NewRangeSet(held...), false
}
