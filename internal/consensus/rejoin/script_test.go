package rejoin

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/voskar-cloud/revstore/internal/consensus/election"
	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/consensus/membership"
	"github.com/voskar-cloud/revstore/internal/consensus/scripttest"
)

func TestScripts(t *testing.T) { scripttest.RunScripts(t, newScriptHandler) }

func newScriptHandler() func(scripttest.Command) any {
	var recovery *Recovery
	var ownReport Report
	var probedNonce, lastIndex uint64
	barriers := Barriers{}
	return func(c scripttest.Command) any {
		switch c.Cmd {
		case "start":
			config := election.Config{MemberID: 1, HeartbeatInterval: 50 * time.Millisecond, ElectionTimeout: 400 * time.Millisecond, Random: rand.New(rand.NewPCG(1, 1))}
			recovery, ownReport = New(config, c.Now, false), parseReport(c)
		case "sync":
			ownReport = parseReport(c)
		case "probe":
			probe := recovery.TakeDueProbe(c.Now, c.Now)
			if probe == nil {
				return "none"
			}
			probedNonce = probe.Nonce
			return fmt.Sprintf("fence term %d", probe.FenceTerm)
		case "report":
			answer := parseReport(c)
			answer.Nonce = probedNonce
			decision := recovery.HandleReport(c.Now, c.GetNumber("from"), answer, ownReport)
			if decision.IsFloorSet {
				return fmt.Sprintf("floor %v, minimum term %d", recovery.floor, decision.MinTerm)
			}
			if decision.MinTerm != 0 {
				return fmt.Sprintf("minimum term %d", decision.MinTerm)
			}
			return "waiting"
		case "attest":
			recovery.AcceptLoss(Loss{LostIDs: []uint64{3}})
		case "check":
			last := parseReport(c).Last
			return fmt.Sprintf("probing=%t vote=%t caught-up=%t", recovery.IsProbing(), recovery.CanVoteFor(last), recovery.HasCaughtUp(last))
		case "handle-probe":
			return barriers.HandleProbe(c.GetNumber("from"), Probe{Nonce: c.GetNumber("nonce")}, func() uint64 {
				if c.HasArg("blocked") {
					return 0
				}
				lastIndex++
				return lastIndex
			})
		default:
			c.RejectCommand()
		}
		return nil
	}
}

// parseReport describes a member of a cluster with the voters 1 to 3, whose log has only entries of term 2.
func parseReport(c scripttest.Command) Report {
	report := Report{
		ProcessID: c.GetNumber("process"), Term: c.GetNumber("term"), Last: logentry.Position{Term: 2, Index: c.GetNumber("last")},
		IsTrusted: !c.HasArg("process"), HasLeader: c.HasArg("has-leader"), IsLearner: c.HasArg("learner"),
		Rules: []membership.QuorumRule{{VoterIDs: []uint64{1, 2, 3}}}, CanJump: !c.HasArg("cannot-jump"),
	}
	if c.HasArg("barrier") {
		report.Barrier = &report.Last
	}
	return report
}
