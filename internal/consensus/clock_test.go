package consensus

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/voskar-cloud/revstore/internal/consensus/clocksync"
)

// winElection makes the member the leader, with the vote of member 1.
func (f *testFollower) winElection(t *testing.T) {
	for _, messageType := range []raftpb.MessageType{raftpb.MsgTimeoutNow, raftpb.MsgVoteResp} {
		f.receiveMessage(t, &raftpb.Message{Type: &messageType, From: new(uint64(1)), Term: new(f.node.term)})
		f.node.stepAppend()
	}
	require.NotNil(t, f.node.leadership)
}

// receiveHeartbeatResponse delivers a response of each follower, whose clock is off by skew, after delay in transit.
func (f *testFollower) receiveHeartbeatResponse(t *testing.T, skew, delay time.Duration) {
	f.senderClockOffset = skew - delay
	for _, from := range []uint64{1, 3} {
		f.receiveMessage(t, &raftpb.Message{
			Type: raftpb.MsgHeartbeatResp.Enum(), From: &from, Term: new(f.node.term),
			Context: append(binary.LittleEndian.AppendUint64(nil, uint64(f.ReadWall().Add(-delay).UnixNano())), make([]byte, 8)...),
		})
	}
}

func TestStampSeparatesDelayFromSkew(t *testing.T) {
	// Each phase lasts until the leader has a time for an entry.
	type phase struct{ skew, delay, expectedWait, expectedOffset time.Duration }
	for name, phases := range map[string][]phase{
		"delay after a quick response": {{}, {delay: time.Minute}},
		"delay from the start":         {{delay: time.Second, expectedWait: clocksync.CheckTimeout}, {delay: time.Second}},
		"leader is ahead":              {{skew: -time.Second, expectedOffset: -time.Second}},
		"leader is behind":             {{skew: time.Second, expectedOffset: time.Second}},
		"follower's clock goes back":   {{skew: time.Hour, expectedOffset: time.Hour}, {}},
	} {
		t.Run(name, func(t *testing.T) {
			f := startTestFollower(t)
			f.senderClockOffset = phases[0].skew - phases[0].delay
			f.winElection(t)
			for _, current := range phases {
				startTime := f.now
				for {
					f.receiveHeartbeatResponse(t, current.skew, current.delay)
					stamp, isKnown := f.node.readStamp()
					if isKnown {
						require.Equal(t, f.ReadWall().Add(current.expectedOffset).UnixNano(), stamp.UnixNanos)
						break
					}
					require.Less(t, f.now-startTime, current.expectedWait)
					f.runNextTick()
				}
				require.Equal(t, current.expectedWait, f.now-startTime)
			}
		})
	}
}
