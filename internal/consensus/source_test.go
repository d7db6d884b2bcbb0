package consensus

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// meteredMachine transfers from each source at its rate, until it is canceled or endTime has come.
type meteredMachine struct {
	*testFollower
	t             *testing.T
	rates         map[uint64]int64
	endTime       time.Duration
	receivedBytes int64
	sourceIDs     []uint64
}

func (m *meteredMachine) GetFetchProgress() (int64, time.Duration) { return m.receivedBytes, m.now }

func (m *meteredMachine) FetchSnapshot(ctx context.Context, sourceID, _ uint64) ([]byte, error) {
	m.sourceIDs = append(m.sourceIDs, sourceID)
	for ctx.Err() == nil && m.now < m.endTime {
		startTime := m.now
		m.receiveAppend(m.t, 1, 1)
		m.node.contacts.RecordMessage(m.now, 3)
		m.runNextTick()
		m.receivedBytes += int64(float64(m.rates[sourceID]) * (m.now - startTime).Seconds())
	}
	return nil, context.Canceled
}

func TestSlowSnapshotSourceIsReplacedByFastest(t *testing.T) {
	const leaderID, followerID, megabyte = 1, 3, 1 << 20
	for name, test := range map[string]struct {
		leaderRate, followerRate int64
		expectedIDs              []uint64
	}{
		"fast follower":      {500 * megabyte, 100 * megabyte, []uint64{followerID}},
		"slow follower":      {500 * megabyte, 2 * megabyte, []uint64{followerID, leaderID}},
		"slower leader":      {megabyte, 10 * megabyte, []uint64{followerID, leaderID, followerID}},
		"own link is narrow": {10 * megabyte, 11 * megabyte, []uint64{followerID, leaderID}},
	} {
		t.Run(name, func(t *testing.T) {
			f := startTestFollower(t)
			machine := &meteredMachine{
				testFollower: f, t: t, endTime: time.Minute, rates: map[uint64]int64{leaderID: test.leaderRate, followerID: test.followerRate},
			}
			f.node.config.StateMachine, f.node.fetch = machine, fetchState{minIndex: 100}
			f.node.contacts.RecordMessage(f.now, followerID)
			for f.now < machine.endTime {
				require.True(t, f.node.stepFetch(t.Context()))
			}
			require.Equal(t, test.expectedIDs, machine.sourceIDs)
		})
	}
}
