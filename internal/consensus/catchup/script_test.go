package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/tracker"

	"github.com/voskar-cloud/revstore/internal/consensus/scripttest"
)

// Each message has ten entries, the log ends at index 100, and the window holds three messages.
func TestScripts(t *testing.T) {
	scripttest.RunScripts(t, func() func(scripttest.Command) any {
		stream := NewStream(0, tracker.NewInflights(3, 0), time.Second)
		return func(c scripttest.Command) any {
			var lastIndexes []uint64
			stream.HandleAcknowledgement(c.Now, c.GetNumber("index"), func(previousIndex uint64) (uint64, uint64) {
				if previousIndex == 100 {
					return 0, 0
				}
				lastIndexes = append(lastIndexes, previousIndex+10)
				return previousIndex + 10, 1
			})
			return lastIndexes
		}
	})
}

// The follower acknowledges all messages in flight at once, as after one sync.
func TestWindowDoublesInEachRoundTrip(t *testing.T) {
	stream := NewStream(1, tracker.NewInflights(20, 0), time.Second)
	for _, expectedCount := range []uint64{2, 4, 8, 16, 20, 20} {
		index := stream.GetSentIndex()
		stream.HandleAcknowledgement(0, index, func(previousIndex uint64) (uint64, uint64) { return previousIndex + 1, 1 })
		require.Equal(t, expectedCount, stream.GetSentIndex()-index)
	}
}
