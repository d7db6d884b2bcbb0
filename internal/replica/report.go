package replica

import (
	"encoding/json"
	"time"

	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/kv"
)

// memberReport is what each member regularly tells all others, outside the log.
type memberReport struct {
	Retention      time.Duration `json:"retention"`
	QuotaBytes     int64         `json:"quotaBytes"`
	HidesCompacted bool          `json:"hidesCompacted,omitempty"`
	spaceReport
	// IsStalled reports that a write waits for space.
	IsStalled    bool         `json:"isStalled,omitempty"`
	HashSamples  []hashSample `json:"hashSamples,omitempty"`
	AppliedIndex uint64       `json:"appliedIndex,omitempty"`
	Revision     kv.Revision  `json:"revision,omitempty"`
	// AppliedEpoch is the epoch of the entry at AppliedIndex.
	AppliedEpoch uint64 `json:"appliedEpoch,omitempty"`
	versionReport

	receiveTime time.Duration
	// isDisconnected reports that the sender's connection has closed since receiveTime.
	isDisconnected bool
}

func (r *Replica) broadcastReport() {
	current := r.node.GetStatus() // The measured space includes its applied entry.
	space := r.measureSpace(r.getClusterView().reports[r.config.MemberID].spaceReport)
	r.supervisor.needsObsoleteSpace.Store(space.needsObsoleteSpace)
	r.node.SetDiskFull(space.isBelowMargin)
	if space.maxLogBytes > 0 {
		r.node.SetMaxLogBytes(space.maxLogBytes)
	}
	r.node.SetCheckpointBytes(space.checkpointBytes)
	if space.IsDiskFull {
		// Expiry acts on the last checkpoint, and an idle member takes few.
		r.node.RequestCheckpoint(r.node.GetAppliedIndex())
	}
	payload, _ := json.Marshal(memberReport{ // The type has no field that can fail to encode.
		Retention:    r.config.Policy.Retention,
		QuotaBytes:   r.config.Policy.QuotaBytes,
		spaceReport:  space,
		IsStalled:    r.fileSystem.isWaiting(),
		HashSamples:  r.machine.listHashSamples(),
		AppliedIndex: current.AppliedIndex,
		AppliedEpoch: current.AppliedEpoch,
		Revision:     r.GetStore().GetRevision(),

		HidesCompacted: r.config.Policy.HidesCompacted,
		versionReport: versionReport{
			MaxClusterVersion:   clusterversion.Max,
			HoldsClusterVersion: r.config.HoldsClusterVersion,
			IsFinalizing:        r.supervisor.version.finalizeCount.Load() > 0,
		},
	})
	r.receiveGossip(r.config.MemberID, payload)
	r.node.Broadcast(payload)
}

func (r *Replica) receiveGossip(from uint64, payload []byte) {
	if from != r.config.MemberID && r.node.GetStatus().Membership.IsRemoved(from) || r.receiveReadNotice(payload) {
		return
	}
	var report memberReport
	if err := json.Unmarshal(payload, &report); err != nil {
		r.config.Logger.Warn("dropping a malformed member report", "error", err)
		return
	}
	report.receiveTime = r.config.Clock.ReadMonotonic()
	r.supervisor.mutex.Lock()
	defer r.supervisor.mutex.Unlock()
	r.supervisor.reports[from] = report
}

// HandleDisconnect implements transport.Handler.
func (r *Replica) HandleDisconnect(from uint64) {
	r.node.HandleDisconnect(from)
	r.supervisor.mutex.Lock()
	defer r.supervisor.mutex.Unlock()
	report, found := r.supervisor.reports[from]
	if found {
		report.isDisconnected = true
		r.supervisor.reports[from] = report
	}
}

// HandlePartialMessage implements transport.Handler.
func (r *Replica) HandlePartialMessage(from uint64) { r.node.HandlePartialMessage(from) }
