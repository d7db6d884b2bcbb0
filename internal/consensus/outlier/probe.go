package outlier

import (
	"encoding/binary"
	"slices"
	"time"
)

// Cause is the reason for which a member is slow.
type Cause uint8

// The causes. A probe carries their numbers.
const (
	CauseNone Cause = iota
	// CauseCPU means that the process is repeatedly paused or waits for a processor.
	CauseCPU
	// CauseNetwork means that messages to or from the member wait in queues or for retransmissions.
	CauseNetwork
	// CauseDisk and CauseApply mean that committed entries wait to be applied, with and without slow log syncs.
	CauseDisk
	CauseApply
	// CauseLag means that the member is seconds behind the others, for none of the reasons above.
	CauseLag
)

// Causes lists every cause but CauseNone.
var Causes = []Cause{CauseCPU, CauseNetwork, CauseDisk, CauseApply, CauseLag}

// String returns the label of c, which is empty for CauseNone.
func (c Cause) String() string {
	return [...]string{"", "cpu", "network", "disk", "apply", "lag"}[min(c, CauseLag)]
}

// Probe measures the round trip to one peer, and carries the sender's Report. docs/formats/consensus.md has its layout.
type Probe struct {
	// Sent identifies this probe. Echo is the oldest one from the receiver that the sender has not returned yet, or zero.
	Sent, Echo Stamp
	// HoldDuration is the time between the arrival of Echo and Sent.
	HoldDuration time.Duration
	Report
}

// Stamp is a monotonic time of one process.
type Stamp struct {
	ProcessID uint64
	Time      time.Duration
}

// Report is a member's view of itself and of the leader.
type Report struct {
	// LeaderID is the leader to which the other fields refer.
	LeaderID uint64
	// PeakDelay is the highest delay on the path of the member's own calls, or zero if that is unknown.
	PeakDelay time.Duration
	// LeaderDelay is the peak delay that the member would add as the leader, or zero if that is unknown.
	LeaderDelay time.Duration
	// Pause is the typical lateness of its timers.
	Pause time.Duration
	// MilliCores is its recent use of processors.
	MilliCores uint32
	Priority   int32
	Cause      Cause
	// IsOutlier reports current evidence for Cause, which outlasts it.
	IsOutlier bool
	// IsLoaded reports that the member's own work explains its delays.
	IsLoaded  bool
	IsServing bool
	CanLead   bool
	// FindsLeaderSlow reports that some voter would be a much faster leader. With SupportsTakeover that voter may
	// campaign, and with IsCandidate this member is such a voter.
	FindsLeaderSlow, SupportsTakeover, IsCandidate bool
	CommitIndex                                    uint64
	// AppliedIndex is zero in a probe of release cab6a331.
	AppliedIndex uint64
}

// AppendProbe appends the encoding of probe to buffer.
func AppendProbe(buffer []byte, probe *Probe) []byte {
	buffer, _ = binary.Append(buffer, binary.LittleEndian, probe) // It fails only for a type without a fixed size.
	return buffer
}

// DecodeProbe ignores the bytes after the known fields. Report.AppliedIndex is optional.
func DecodeProbe(data []byte) (*Probe, error) {
	probe := new(Probe)
	_, err := binary.Decode(binary.LittleEndian.AppendUint64(slices.Clip(data), 0), binary.LittleEndian, probe)
	return probe, err
}
