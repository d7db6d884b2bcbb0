package replica

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/voskar-cloud/revstore/internal/consensus"
	"github.com/voskar-cloud/revstore/internal/consensus/membership"
)

// detectLostLog sets r.hasLostLog. It must precede consensus.New, which makes any log continue from the checkpoint's state.
func (r *Replica) detectLostLog(state []byte) error {
	names, err := r.config.FS.List(r.config.Directory)
	r.hasLostLog.Store(slices.Contains(names, lostLogMarkerName))
	if r.hasLostLog.Load() && r.log.GetPriorVoterCount() == membership.MaxVoterCount {
		// This is how the previous release has stored the loss.
		return consensus.RecordDataLoss(r.log)
	}
	// The marker can be that of an earlier loss, whose record was lost with the next log.
	if err != nil || state == nil {
		return err
	}
	if r.config.HasStartedEmpty && len(r.log.GetIncarnations()) == 0 && !r.log.IsOriginal() {
		// c534272 stores no incarnations, and no record of a catch-up that it has not finished.
		if err := consensus.RecordDataLoss(r.log); err != nil {
			return err
		}
	}
	tail, err := consensus.NewEmptyTail(state)
	firstIndex, _ := r.log.FirstIndex()
	lastIndex, _ := r.log.LastIndex()
	isEmpty := r.log.GetHardState().GetTerm() == 0 && !r.isSoleVoter(state)
	if err != nil || !isEmpty && firstIndex <= tail.CheckpointIndex+1 {
		return err
	}
	if isEmpty && !r.config.IsFounder {
		if err := consensus.RecordDataLoss(r.log); err != nil {
			return err
		}
	}
	r.hasLostLog.Store(true)
	if lastIndex >= firstIndex {
		// The log is kept, and is complete again if the storage that it continues returns.
		return nil
	}
	return r.directory.createMarker(lostLogMarkerName)
}

// clearLostLog waits until the member has applied an entry of its own, and so every earlier one. Neither trust nor a commit
// index shows that: an attestation grants the first, and a leader can fail after it has raised the second.
func (r *Replica) clearLostLog() {
	if !r.hasLostLog.Load() || !r.supervisor.startup.isServing.Load() {
		return
	}
	err := r.config.FS.Remove(r.directory.getPath(lostLogMarkerName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		r.config.Logger.Error("cannot remove the marker of a lost log", "error", err)
	}
	r.hasLostLog.Store(false)
}
