package catchup

import (
	"testing"
	"time"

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
