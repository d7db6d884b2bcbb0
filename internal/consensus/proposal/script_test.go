package proposal

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/consensus/election"
	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/consensus/scripttest"
	"github.com/voskar-cloud/revstore/internal/membudget"
)

const scriptWindowCount = 4

func TestScripts(t *testing.T) { scripttest.RunScripts(t, newScriptHandler) }

func newScriptHandler() func(scripttest.Command) any {
	queue := NewQueue(election.Config{HeartbeatInterval: 50 * time.Millisecond, ElectionTimeout: 400 * time.Millisecond}, 1, membudget.Ample,
		admission.NewController(admission.Config{WindowCount: scriptWindowCount}))
	sequencer := NewSequencer(func([]byte) bool { return false })
	var outcomes []string
	cancels := map[uint64]context.CancelFunc{}
	return func(c scripttest.Command) any {
		switch c.Cmd {
		case "propose":
			sequence := queue.lastSequence + 1
			var caller context.Context
			caller, cancels[sequence] = context.WithCancel(context.Background())
			return queue.AddProposal(c.Now, Proposal{
				Caller:   caller,
				Record:   logentry.NewCommandRecord([]byte("command")),
				IsUrgent: c.HasArg("urgent"),
				Callback: func(_ any, err error) { outcomes = append(outcomes, fmt.Sprintf("%d: %v", sequence, err)) },
			})
		case "forward":
			var sequences []uint64
			queue.SendForwards(c.Now, c.GetNumber("term"), 0, func(forward Forward) {
				sequences = listSequences(forward.Records)
				if !c.HasArg("lost") {
					sequencer.AcceptForward(forward)
				}
			})
			return sequences
		case "cancel":
			cancels[c.GetNumber("sequence")]()
		case "pack":
			var sequences []uint64
			sequencer.PackEntry(func(records []logentry.Record) bool { sequences = listSequences(records); return true })
			return sequences
		case "apply":
			results := []Result{{Sequence: c.GetNumber("sequence")}}
			queue.CompleteProposals(c.Now, results)
			if results[0].Callback != nil {
				results[0].Callback(nil, nil)
			}
		case "apply-term":
			queue.RetryEarlierTerms(c.GetNumber("term"))
		case "install-snapshot":
			queue.HandleSnapshot()
		case "tick":
			queue.CheckTimeouts(c.Now, c.GetNumber("term"), c.HasArg("leader-overdue"))
			return queue.CheckInvariants()
		case "take-outcomes":
			defer func() { outcomes = nil }()
			return outcomes
		default:
			c.RejectCommand()
		}
		return nil
	}
}

func listSequences(records []logentry.Record) (sequences []uint64) {
	for _, record := range records {
		sequences = append(sequences, record.Sequence)
	}
	return sequences
}
