package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type urgencyMachine struct{ StateMachine }

func (urgencyMachine) IsUrgentCommand(command []byte) bool { return string(command) == "renewal" }

func TestUrgentRecordsOvertakeButDoNotStarveOthers(t *testing.T) {
	const backlogCount = 30_000
	node := &Node{config: Config{StateMachine: urgencyMachine{}}, leadership: newLeadership(0, 1)}
	var sequence uint64
	forwardCommands := func(command string, count int) {
		for range count {
			sequence++
			node.acceptForward(forward{records: []record{{sequence: sequence, kind: recordCommand, payload: []byte(command)}}})
		}
	}
	countNextEntry := func() map[string]int {
		counts := map[string]int{}
		node.leadership.sequencer.packEntry(func(records []record) bool {
			for _, packed := range records {
				counts[string(packed.payload)]++
			}
			return true
		})
		return counts
	}
	forwardCommands("put key", backlogCount)
	forwardCommands("renewal", 1)
	require.Equal(t, 1, countNextEntry()["renewal"])

	forwardCommands("renewal", backlogCount)
	counts := countNextEntry()
	require.InEpsilon(t, counts["renewal"], counts["put key"], 0.01)
}
