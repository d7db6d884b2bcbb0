package simulation

import (
	"errors"
	"maps"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// continuation is the part of the history after a jump of the revision. Only the final check of progress runs in it.
type continuation struct {
	// minBaseRevision is the last revision that must survive. It is zero until an operator has allowed a loss.
	minBaseRevision int64
	// publishedRevision is the last revision that must keep its number: a running survivor had published it.
	publishedRevision int64
	// jumpRevision is the target of the first jump, or zero.
	jumpRevision int64
	laterChanges map[int64]change
	// supersededChanges are a survivor's, from the first one that differs from the lost change at its revision.
	supersededChanges map[int64]change
	// survivingRevision is the revision from which the first jump started.
	survivingRevision int64
}

// allowLoss records that m has accepted the loss of the writes that only lost members had.
func (h *history) allowLoss(m *member) {
	c := h.cluster
	c.recordEvent("attestation of lost members", "member %d", m.id)
	if h.laterChanges != nil {
		return
	}
	h.laterChanges, h.supersededChanges = map[int64]change{}, map[int64]change{}
	for _, survivor := range c.listSurvivors() {
		if survivor.process != nil {
			h.publishedRevision = max(h.publishedRevision, int64(survivor.process.getStore().GetRevision()))
		}
	}
	h.minBaseRevision = h.publishedRevision
	if !slices.ContainsFunc(c.members, func(other *member) bool { return other.isLost }) {
		h.minBaseRevision = max(h.minBaseRevision, h.observedRevision)
	}
	// A member that has exited as removed is unreachable, so it is attested as lost. Its removal can be lost too.
	for _, id := range c.membership.RemovedIDs {
		if removed := c.getMember(id); removed.downUntil == never {
			removed.isLost = true
		}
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
		h.jumpRevision, h.survivingRevision = revision, applied.previousRevision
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

// tryRecordSupersededChange accepts a change at the revision of a lost one, between an attestation and its jump. Reads,
// watches and responses are still compared with the lost change, so a client that sees this one is a violation.
func (h *history) tryRecordSupersededChange(applied change) (isSuperseded bool) {
	revision := int64(applied.header.Revision)
	if h.laterChanges == nil || revision <= h.minBaseRevision || revision != applied.previousRevision+1 {
		return false
	}
	_, followsSuperseded := h.supersededChanges[revision-1]
	isDifferent := revision <= h.getRevision() &&
		(applied.header != h.changes[revision].header || !slices.Equal(applied.events, h.changes[revision].events))
	if !followsSuperseded && !isDifferent {
		return false
	}
	if len(h.supersededChanges) == 0 {
		h.cluster.recordEvent("superseded entries committed", "from revision %d", revision)
	}
	h.supersededChanges[revision] = applied
	return true
}

// checkSupersededChangesAreHidden exempts a process that has restarted with such a change, and does not serve yet.
func (h *history) checkSupersededChangesAreHidden(p *process) {
	if p.member.isLost && p.replica.GetStatus().IsServing && !h.isAfterJump(int64(p.getStore().GetRevision())) {
		h.cluster.reportViolation("member %d was given up, and serves its earlier state", p.member.id)
	}
	if len(h.supersededChanges) == 0 {
		return
	}
	revision := int64(p.getStore().GetRevision())
	if applied, isSuperseded := h.supersededChanges[revision]; isSuperseded && p.replica.GetStatus().IsServing {
		h.cluster.reportViolation("revision %d changed: member %d serves %v", revision, p.member.id, applied.events)
	}
}

// listSurvivingValues returns the value of each key just before the jump.
func (h *history) listSurvivingValues() map[string]string {
	values := map[string]string{}
	for revision := int64(1); revision <= h.survivingRevision; revision++ {
		applied, isSuperseded := h.supersededChanges[revision]
		if !isSuperseded {
			applied = h.changes[revision]
		}
		for _, event := range applied.events {
			if values[event.key] = event.value; event.number == 0 {
				delete(values, event.key)
			}
		}
	}
	return values
}

// checkJump checks the store of p, which has published the first jump: it has every surviving value and published
// revision, and no revision that a client can read or compare with has other content than at its first assignment.
func (h *history) checkJump(p *process) {
	c, store := h.cluster, p.replica.GetStore()
	readKeys := func(revision int64) (versions []version, isReadable bool) {
		response, err := store.Range(&pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, Revision: revision})
		if err != nil && !errors.Is(err, rpctypes.ErrGRPCCompacted) {
			p.checkReadError(err)
		}
		for _, keyValue := range response.GetKvs() {
			versions = append(versions, importVersion(keyValue))
		}
		return versions, err == nil
	}
	for _, revision := range slices.Sorted(maps.Keys(h.supersededChanges)) {
		if versions, isReadable := readKeys(revision); isReadable {
			c.reportViolation("revision %d changed: member %d reads %v", revision, p.member.id, versions)
		}
	}
	if oldestRevision := int64(store.GetOldestRevision()); h.publishedRevision >= oldestRevision {
		if versions, isReadable := readKeys(h.publishedRevision); !p.member.isCorrupted && (!isReadable || !slices.Equal(versions, h.listVersions(h.publishedRevision))) {
			c.reportViolation("published revision %d changed: member %d reads %v", h.publishedRevision, p.member.id, versions)
		}
	}
	versions, isReadable := readKeys(h.jumpRevision)
	values := map[string]string{}
	for _, current := range versions {
		values[current.key] = current.value
		if !h.isAfterJump(current.modRevision) && current != h.getVersion(current.key, current.modRevision) {
			c.reportViolation("revision %d changed: member %d has %v", current.modRevision, p.member.id, current)
		}
	}
	if expected := h.listSurvivingValues(); isReadable && !maps.Equal(values, expected) {
		c.reportViolation("member %d has %v after the jump, expected %v", p.member.id, values, expected)
	}
}
