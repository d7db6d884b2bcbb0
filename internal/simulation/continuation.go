package simulation

import "slices"

// continuation is the part of the history after a jump of the revision. Only the final check of progress runs in it.
type continuation struct {
	// minBaseRevision is the last revision that must survive. It is zero until an operator has allowed a loss.
	minBaseRevision int64
	// jumpRevision is the target of the first jump, or zero.
	jumpRevision int64
	laterChanges map[int64]change
}

// allowLoss records that m has accepted the loss of the writes that only lost members had.
func (h *history) allowLoss(m *member) {
	c := h.cluster
	c.recordEvent("attestation of lost members", "member %d", m.id)
	if h.laterChanges != nil {
		return
	}
	h.laterChanges = map[int64]change{}
	for _, survivor := range c.listSurvivors() {
		if survivor.process != nil {
			h.minBaseRevision = max(h.minBaseRevision, int64(survivor.process.getStore().GetRevision()))
		}
	}
	if !slices.ContainsFunc(c.members, func(other *member) bool { return other.isLost }) {
		h.minBaseRevision = max(h.minBaseRevision, h.observedRevision)
	}
}

func (h *history) isAfterJump(revision int64) bool {
	return h.jumpRevision != 0 && revision >= h.jumpRevision
}

func (h *history) findChange(revision int64) (applied change, isKnown bool) {
	if revision <= h.getRevision() {
		return h.changes[revision], true
	}
	applied, isKnown = h.laterChanges[revision]
	return applied, isKnown
}

// recordLaterChange checks a revision that member id has applied, and that is above all revisions before the jump.
// recordChange refuses any other that differs from its first assignment.
func (h *history) recordLaterChange(id uint64, applied change) {
	c, revision := h.cluster, int64(applied.header.Revision)
	expected, isKnown := h.laterChanges[revision]
	switch {
	case isKnown && (applied.header != expected.header || applied.previousRevision != expected.previousRevision ||
		!slices.Equal(applied.events, expected.events)):
		c.reportViolation("revision %d changed: member %d applied %v, another %v", revision, id, applied, expected)
	case applied.previousRevision < h.minBaseRevision:
		c.reportViolation("member %d jumped from revision %d, but revision %d had survived",
			id, applied.previousRevision, h.minBaseRevision)
	case h.jumpRevision == 0:
		h.jumpRevision = revision
		c.recordEvent("revision jump", "from %d to %d", applied.previousRevision, revision)
		if applied.previousRevision < h.observedRevision {
			c.counts["revision jump over revisions that clients had seen"]++
		}
	}
	h.laterChanges[revision] = applied
	for _, event := range applied.events {
		if source := h.writes[event.value]; source != nil {
			source.revision = revision
		}
	}
}
