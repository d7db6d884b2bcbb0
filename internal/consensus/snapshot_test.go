package consensus

import (
	"cmp"
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// stallingMachine calls runTransfer in FetchSnapshot, which then fails.
type stallingMachine struct {
	StateMachine
	stall       time.Duration
	runTransfer func()
	isCanceled  bool
}

func (m *stallingMachine) GetFetchStall() time.Duration { return m.stall }

func (m *stallingMachine) FetchSnapshot(ctx context.Context, _, _ uint64) ([]byte, error) {
	m.runTransfer()
	m.isCanceled = ctx.Err() != nil
	return nil, cmp.Or(ctx.Err(), io.ErrUnexpectedEOF)
}

func TestStalledSnapshotSourceIsReplacedOnlyIfLeaderIsAvailable(t *testing.T) {
	for name, test := range map[string]struct {
		sourceID                           uint64
		stall                              time.Duration
		isLeaderSilent, expectsReplacement bool
	}{
		"stalled follower":               {sourceID: 3, stall: maxFetchStall, expectsReplacement: true},
		"slow follower without messages": {sourceID: 3, stall: maxFetchStall - 1},
		"stalled leader":                 {sourceID: 1, stall: time.Minute},
		"no other member":                {sourceID: 3, stall: time.Minute, isLeaderSilent: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := startTestFollower(t)
			machine := &stallingMachine{StateMachine: f}
			machine.runTransfer = func() {
				for f.now < 10*time.Second {
					if !test.isLeaderSilent {
						f.receiveAppend(t, 1, 1)
					}
					f.runNextTick()
				}
				machine.stall = test.stall
				f.runNextTick()
			}
			f.node.config.StateMachine, f.node.fetch = machine, fetchState{minIndex: 100, sourceID: test.sourceID}
			require.True(t, f.node.stepFetch(t.Context()))
			require.Equal(t, test.expectsReplacement, machine.isCanceled)
			require.Equal(t, test.expectsReplacement, f.node.fetch.sourceID != test.sourceID)
		})
	}
}

func TestStateIsDroppedOnlyForNeededSnapshot(t *testing.T) {
	for minIndex, expectedFailure := range map[uint64]error{1: nil, 2: ErrStateBlocksSnapshot} {
		f := startTestFollower(t)
		f.node.update(func() {
			f.node.fetch = fetchState{minIndex: minIndex, sourceID: 3}
			f.node.finishFetch(State{}, ErrStateBlocksSnapshot)
		})
		require.Equal(t, expectedFailure, f.node.GetFailure(), "minIndex %d at commit index 1", minIndex)
	}
}
