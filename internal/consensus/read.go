package consensus

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/voskar-cloud/revstore/internal/status"
)

// RequestReadBarrier calls callback exactly once: with nil when every entry that was committed before this call is
// applied locally, or with an error. caller may be nil.
func (n *Node) RequestReadBarrier(caller status.Caller, callback func(error)) {
	n.requestRead(n.reads.AddRead, caller, callback)
}

// RequestLeaderConfirmation is RequestReadBarrier without the wait for apply.
func (n *Node) RequestLeaderConfirmation(caller status.Caller, callback func(error)) {
	n.requestRead(n.reads.AddConfirmation, caller, callback)
}

func (n *Node) requestRead(addRead func(time.Duration, status.Caller, func(error)) error, caller status.Caller, callback func(error)) {
	refusal := ErrStopped
	n.update(func() {
		refusal = ErrNoLeader
		if !n.isLeaderOverdue() {
			refusal = addRead(n.now, caller, callback)
		}
	})
	if refusal != nil {
		callback(refusal)
	}
}

func (n *Node) sendReadRequest() {
	if n.leaderID == raft.None {
		return
	}
	roundContext := n.reads.StartRound(n.now)
	if roundContext != nil {
		n.raft.ReadIndex(roundContext)
	}
}
