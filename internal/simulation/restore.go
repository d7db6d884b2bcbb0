package simulation

import (
	"errors"
	"fmt"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

// appliedRestore is the expected content of a restore's revisions.
type appliedRestore struct {
	firstHeader kv.RevisionHeader
	// keys has one element for each revision.
	keys []string
}

func (r *appliedRestore) getLastRevision() int64 {
	return int64(r.firstHeader.Revision) + int64(len(r.keys)) - 1
}

// restoreKeys restores all keys that start with "key/" to a recent revision.
func (w *workload) restoreKeys(p *process) {
	c, h, store := w.cluster, &w.cluster.history, p.replica.GetStore()
	sourceRevision, minRevision := max(1, int64(store.GetRevision())-c.random.Int64N(12)), h.observedRevision
	request := &historypb.RestoreRequest{
		Key: []byte("key/"), RangeEnd: []byte("key0"), Source: &historypb.RestoreRequest_Revision{Revision: sourceRevision},
	}
	if c.drawPercent(50) {
		request.GuardRevision = int64(store.GetRevision())
	}
	_, command, err := store.PlanRestore(request, mvcc.NewUnsharedBudget())
	switch {
	case errors.Is(err, rpctypes.ErrGRPCCompacted):
		h.checkCompacted(sourceRevision)
	case err != nil:
		p.checkReadError(err)
	case command != nil:
		h.unappliedRestoreCounts[sourceRevision]++
		w.proposeCommand(p, command, func(value any) {
			response, _ := value.(*historypb.RestoreResponse)
			if w.checkRevision(p, response.GetRevision(), minRevision) {
				h.checkRestoreResponse(request, response)
			}
		}, func() { h.settleRestore(sourceRevision) })
	}
}

// settleRestore accounts for a proposed restore that was applied or refused.
func (h *history) settleRestore(sourceRevision int64) {
	h.unappliedRestoreCounts[sourceRevision]--
	if h.unappliedRestoreCounts[sourceRevision] < 0 {
		h.cluster.reportViolation("restore of revision %d was applied twice or although it was refused", sourceRevision)
	}
}

// listDifferingKeys returns the keys that a restore of sourceRevision must write after revision, in order.
func (h *history) listDifferingKeys(sourceRevision, revision int64) (keys []string) {
	for index := range keyCount {
		key := fmt.Sprint("key/", index)
		if h.getVersion(key, sourceRevision).value != h.getVersion(key, revision).value {
			keys = append(keys, key)
		}
	}
	return keys
}

func (h *history) checkRestoreResponse(request *historypb.RestoreRequest, response *historypb.RestoreResponse) {
	c := h.cluster
	remainingKeys := h.listDifferingKeys(request.GetRevision(), response.GetRevision())
	if len(remainingKeys) > 0 {
		c.reportViolation("restore of revision %d ended at revision %d without %v", request.GetRevision(), response.GetRevision(), remainingKeys)
	}
	for index, restored := range response.GetChanges() {
		revision := response.GetRevision() - int64(len(response.GetChanges())-1-index)
		applied := h.changes[revision]
		if applied.restore == nil || int64(applied.restore.firstHeader.Revision) != response.GetFirstRevision() ||
			restored.GetRevision() != revision || applied.events[0].key != string(restored.GetKey()) {
			c.reportViolation("restore reported %q at revision %d, but revision %d has %v", restored.GetKey(), restored.GetRevision(), revision, applied.events)
		}
		for _, earlier := range h.versions[string(restored.GetKey())] {
			if request.GetGuardRevision() > 0 && earlier.modRevision > request.GetGuardRevision() && earlier.modRevision < revision {
				c.reportViolation("restore with guard revision %d replaced %v", request.GetGuardRevision(), earlier)
			}
		}
	}
}

// isInsideRestore reports whether revision belongs to a restore that has later revisions.
func (h *history) isInsideRestore(revision int64) bool {
	if revision > h.getRevision() {
		return false
	}
	restore := h.changes[revision].restore
	return restore != nil && revision < restore.getLastRevision()
}

// recordRestore checks applied, which is the next revision, and returns the restore that it belongs to, or nil.
func (h *history) recordRestore(applied change) *appliedRestore {
	c, restore, sourceRevision := h.cluster, h.changes[h.getRevision()].restore, int64(applied.header.RestoredFrom)
	if !h.isInsideRestore(h.getRevision()) {
		if sourceRevision == 0 {
			return nil
		}
		restore = &appliedRestore{firstHeader: applied.header, keys: h.listDifferingKeys(sourceRevision, h.getRevision())}
		h.settleRestore(sourceRevision)
		c.counts["restore"]++
	}
	c.counts["restored key"]++
	expectedHeader, index := restore.firstHeader, int(applied.header.Revision-restore.firstHeader.Revision)
	expectedHeader.Revision = applied.header.Revision
	if applied.header != expectedHeader || len(applied.events) != 1 || index >= len(restore.keys) ||
		applied.events[0].key != restore.keys[index] || applied.events[0].value != h.getVersion(restore.keys[index], sourceRevision).value {
		c.reportViolation("revision %d has %v, expected step %d of the restore of %v", applied.header.Revision, applied.events, index, restore.keys)
	}
	return restore
}
