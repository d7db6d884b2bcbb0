package catchup

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
)

const testLeaderID = 1

var testFollowerIDs = []uint64{2, 3}

func newEntries(term uint64, indexes ...uint64) (entries []*raftpb.Entry) {
	for _, index := range indexes {
		entries = append(entries, &raftpb.Entry{Term: &term, Index: &index})
	}
	return entries
}

// newTestPuller has references to the entries 1 and 2, and 3 and 4, of term 1.
func newTestPuller() *Puller {
	puller := NewPuller(4)
	for _, previousIndex := range []uint64{0, 2, 0} {
		puller.AddAppend(&raftpb.Message{Index: &previousIndex}, logentry.Position{Term: 1, Index: previousIndex + 2})
	}
	return puller
}

// sendTestRequests returns the source of each new request, by its previous index.
func sendTestRequests(puller *Puller, now time.Duration) map[uint64]uint64 {
	sourceIDs := map[uint64]uint64{}
	puller.SendRequests(now, math.MaxInt, testFollowerIDs, testLeaderID, func(id uint64, requested Range) { sourceIDs[requested.PreviousIndex] = id })
	return sourceIDs
}

func TestPullerReturnsOnlyNamedEntriesInOrder(t *testing.T) {
	puller := newTestPuller()
	require.Equal(t, map[uint64]uint64{0: 2, 2: 3}, sendTestRequests(puller, 0))
	puller.HandleEntries(1, 3, 2, newEntries(1, 3, 4))
	for _, entries := range [][]*raftpb.Entry{newEntries(2, 1, 2), newEntries(1, 1), newEntries(1, 2), newEntries(1, 1, 2, 3)} {
		puller.HandleEntries(1, 2, 0, entries)
		require.Nil(t, puller.TakeAppend())
	}
	puller.HandleEntries(1, 2, 0, newEntries(1, 1, 2))
	for _, expectedIndex := range []uint64{2, 4} {
		require.Equal(t, logentry.Position{Term: 1, Index: expectedIndex}, logentry.GetPosition(puller.TakeAppend().GetEntries()[1]))
	}
	require.Nil(t, puller.TakeAppend())
}

func TestPullerTurnsToLeaderAfterFollowersHaveFailed(t *testing.T) {
	puller := newTestPuller()
	sendTestRequests(puller, 0)
	require.True(t, puller.HandleEntries(1, 2, 0, nil))
	require.Equal(t, map[uint64]uint64{0: testLeaderID}, sendTestRequests(puller, 1))
	puller.HandleEntries(2, testLeaderID, 0, newEntries(1, 1, 2))
	require.Empty(t, sendTestRequests(puller, minTimeout-1))
	require.Equal(t, map[uint64]uint64{2: testLeaderID}, sendTestRequests(puller, minTimeout))
	require.False(t, puller.HandleEntries(minTimeout, 3, 2, nil), "that request has ended")
}

func TestPullerKeepsToRate(t *testing.T) {
	const entryBytes, bytesPerSecond, entryCount = 1000, 100_000, 1000
	puller := NewPuller(4)
	for index := range uint64(entryCount) {
		puller.AddAppend(&raftpb.Message{Index: &index}, logentry.Position{Term: 1, Index: index + 1})
	}
	var now time.Duration
	for ; puller.GetQueuedCount() > 0; now += time.Millisecond {
		sourceIDs := map[Range]uint64{}
		puller.SendRequests(now, bytesPerSecond, testFollowerIDs, testLeaderID, func(id uint64, requested Range) { sourceIDs[requested] = id })
		for requested, id := range sourceIDs {
			entries := newEntries(1, requested.Last.Index)
			entries[0].Data = make([]byte, entryBytes)
			puller.HandleEntries(now, id, requested.PreviousIndex, entries)
		}
		for range sourceIDs {
			require.NotNil(t, puller.TakeAppend())
		}
	}
	require.InDelta(t, entryCount*entryBytes/bytesPerSecond, now.Seconds(), 0.5)
}
