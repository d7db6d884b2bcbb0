package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/voskar-cloud/revstore/internal/consensus/rejoin"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

// This file detects a verified directory that its member has left for another. Package rejoin has the argument.

const (
	// incarnationsField is a field number that raftpb.Message does not define, so earlier releases ignore it.
	incarnationsField protowire.Number = 1000
	// maxIncarnationIncrement separates the numbers that two copies of one directory choose under a wrong clock.
	maxIncarnationIncrement = 1 << 20
)

type incarnationState struct {
	*rejoin.Incarnations
	// field is the encoding as incarnationsField, and durable is the last encoding that the log has stored.
	field, durable []byte
	// changeTerm is the term in which the numbers last changed.
	changeTerm uint64
	// isOutdated reports that this member has since taken part in Raft on another directory, until it is trusted again.
	isOutdated bool
}

func (s *incarnationState) encodeField() {
	s.field = protowire.AppendBytes(protowire.AppendTag(nil, incarnationsField, protowire.BytesType), s.GetEncoding())
}

// getIncarnations returns nil for a message of an earlier release.
func getIncarnations(raftMessage *raftpb.Message) []byte {
	unknown := raftMessage.ProtoReflect().GetUnknown()
	number, wireType, tagBytes := protowire.ConsumeTag(unknown)
	if number != incarnationsField || wireType != protowire.BytesType {
		return nil
	}
	encoded, _ := protowire.ConsumeBytes(unknown[tagBytes:])
	return encoded
}

// loadIncarnations must precede the first append step. A member that probes starts a new incarnation.
func (n *Node) loadIncarnations() error {
	state := &n.incarnations
	state.Incarnations = rejoin.NewIncarnations(n.id, n.config.Log.GetIncarnations())
	defer state.encodeField()
	if n.recovery.IsProbing() || len(n.config.Log.GetIncarnations()) == 0 {
		// Without stored numbers, c534272 has written the log. It may have recovered it after a return from this
		// release, whose numbers the peers still have. Only a run after its last write supersedes it.
		lowerBound := n.config.Log.GetPriorWriteUnixNanos()
		if n.recovery.IsProbing() {
			// The wall time usually exceeds the numbers that this directory has not seen, which saves a round of probes.
			lowerBound = uint64(max(0, n.config.Clock.ReadWall().UnixNano()))
		}
		n.raiseIncarnation(lowerBound)
		err := n.config.Log.StoreIncarnations(state.GetStoredEncoding())
		if vfs.IsDiskFull(err) {
			n.update(n.queueIncarnations)
			return nil
		} else if err != nil {
			return err
		}
	}
	state.durable = state.GetStoredEncoding()
	if !n.recovery.IsProbing() {
		n.update(func() { n.activateIncarnation(n.id) })
	}
	return nil
}

// activateIncarnation records that member id is admitted to Raft, and reports whether that is new.
func (n *Node) activateIncarnation(id uint64) (isChanged bool) {
	if isChanged = n.incarnations.Activate(id); isChanged {
		n.incarnations.encodeField()
		n.queueIncarnations()
	}
	return isChanged
}

func (n *Node) raiseIncarnation(lowerBound uint64) {
	n.incarnations.RaiseOwnNumber(lowerBound, 1+n.proposerID%maxIncarnationIncrement)
}

// queueIncarnations makes every later vote and acknowledgement wait until the current numbers are durable.
func (n *Node) queueIncarnations() {
	n.appends.pending.incarnations = n.incarnations.GetStoredEncoding()
	n.queueAppend(nil, nil, true)
}

// mergeIncarnations takes the numbers in a message of member from, and reports whether that message may be handled.
func (n *Node) mergeIncarnations(from uint64, encoded []byte) (isAdmitted bool) {
	state := &n.incarnations
	result := state.Merge(from, encoded, n.applied.Membership.IsRemoved)
	// A log without stored numbers has outlasted every run before its last write.
	isOutdated := result.OtherActiveNumber != 0 &&
		(len(n.config.Log.GetIncarnations()) > 0 || result.OtherActiveNumber > n.config.Log.GetPriorWriteUnixNanos())
	switch {
	case result.SupersedingNumber == 0:
	case n.recovery.IsProbing():
		n.raiseIncarnation(result.SupersedingNumber)
	case isOutdated:
		n.fail(fmt.Errorf("member %x knows that this member has since run on another data directory: %w", from, ErrLogRolledBack))
		return false
	default:
		n.fail(fmt.Errorf("member %x reports: %w", from, ErrIncarnationSuperseded))
		return false
	}
	if isOutdated && n.recovery.IsProbing() && !state.isOutdated {
		state.isOutdated, n.appends.pending.markLoss = true, true
		n.queueIncarnations()
	}
	if result.IsChanged || result.SupersedingNumber != 0 {
		state.encodeField()
		n.queueIncarnations()
	}
	if result.HasNewNumber || result.SupersedingNumber != 0 {
		state.changeTerm = n.term
		n.recovery.RestartRound(n.now)
	}
	if result.IsSenderSuperseded {
		n.sendControl(from, control{Incarnations: state.GetEncoding()})
	}
	return !result.IsSenderSuperseded
}
