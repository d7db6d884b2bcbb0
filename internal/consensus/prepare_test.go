package consensus

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/membudget"
)

// echoMachine prepares an entry by returning its first command.
type echoMachine struct {
	StateMachine
	batches []Batch
	isCold  bool
}

func (m *echoMachine) IsStateCold() bool { return m.isCold }

func (*echoMachine) PrepareCommands(commands [][]byte, _ int) any { return commands[0] }

func (m *echoMachine) Apply(batches []Batch) ([]any, error) {
	m.batches = append(m.batches, batches...)
	return nil, nil
}

func newPreparingNode() *Node {
	config := Config{StateMachine: &echoMachine{}, Memory: membudget.MinBudget}
	return &Node{config: config, metrics: newMetrics(nil), prepareSignal: make(signal, 1), proposerID: 1}
}

// newRandomEntry returns an entry whose command has randomBytes that do not compress, and then zeroBytes that do.
func newRandomEntry(term, index uint64, randomBytes, zeroBytes int) *raftpb.Entry {
	command := make([]byte, randomBytes+zeroBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(term), byte(index)}).Read(command[:randomBytes])
	data := logentry.EncodeData(logentry.Stamp{}, []logentry.Record{logentry.NewCommandRecord(command)})
	return &raftpb.Entry{Term: &term, Index: &index, Data: data}
}

func prepareEntries(n *Node, entries ...*raftpb.Entry) (preparedCount int) {
	n.queuePreparations(entries)
	for n.stepPrepare() {
		preparedCount++
	}
	return preparedCount
}

// applyRun reports for each entry whether it reached the state machine with a preparation.
func applyRun(t *testing.T, n *Node, run ...*raftpb.Entry) (isPrepared []bool) {
	machine := n.config.StateMachine.(*echoMachine)
	machine.batches = nil
	_, err := n.applyEntries(State{}, run, n.applies.preparations.takeStarted(run))
	require.NoError(t, err)
	for _, batch := range machine.batches {
		if batch.Prepared != nil {
			require.Equal(t, batch.Commands[0], batch.Prepared)
		}
		isPrepared = append(isPrepared, batch.Prepared != nil)
	}
	return isPrepared
}

func TestPreparationSkipsSmallAndExpandingEntries(t *testing.T) {
	n := newPreparingNode()
	entries := []*raftpb.Entry{newRandomEntry(1, 1, 100, 0), newRandomEntry(1, 2, 5000, 0), newRandomEntry(1, 3, 5000, 1<<20)}
	prepareEntries(n, entries...)
	require.Equal(t, []bool{false, true, false}, applyRun(t, n, entries...))
	require.Zero(t, n.applies.preparations.sizeBytes)
}

func TestPreparationIncludesSmallEntriesWhileStateIsCold(t *testing.T) {
	n := newPreparingNode()
	n.config.StateMachine.(*echoMachine).isCold = true
	entry := newRandomEntry(1, 1, 100, 0)
	prepareEntries(n, entry)
	require.Equal(t, []bool{true}, applyRun(t, n, entry))
}

func TestPreparationOfOverwrittenEntryIsDiscarded(t *testing.T) {
	n := newPreparingNode()
	entries := []*raftpb.Entry{newRandomEntry(1, 1, 5000, 0), newRandomEntry(2, 2, 100, 0), newRandomEntry(2, 3, 5000, 0)}
	prepareEntries(n, entries[0], newRandomEntry(1, 2, 5000, 0), newRandomEntry(1, 3, 5000, 0), newRandomEntry(1, 4, 5000, 0))
	prepareEntries(n, entries[1:]...)
	require.Equal(t, []bool{true, false, true}, applyRun(t, n, entries...))
	require.Empty(t, n.applies.preparations.preparations)
}

func TestPreparationStaysNearTheAppliedEntry(t *testing.T) {
	n := newPreparingNode()
	var entries []*raftpb.Entry
	for index := range uint64(1000) {
		entries = append(entries, newRandomEntry(1, index+1, 5000, 0))
	}
	require.Equal(t, preparedEntryCount, prepareEntries(n, entries[:999]...))
	require.LessOrEqual(t, n.applies.preparations.sizeBytes, maxWaitingEntryBytes)
	applyRun(t, n, entries[:3]...)
	require.Equal(t, 3, prepareEntries(n, entries[999]))
}
