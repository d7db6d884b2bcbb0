package membership

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/consensus/scripttest"
)

func TestScripts(t *testing.T) { scripttest.RunScripts(t, newScriptHandler) }

func newScriptHandler() func(scripttest.Command) any {
	var applied Membership
	quorums := NewTracker(1)
	return func(c scripttest.Command) any {
		switch c.Cmd {
		case "found":
			for _, id := range c.GetNumbers("voters") {
				applied.Members = append(applied.Members, Member{ID: id})
			}
			quorums.SetApplied(applied, 1, true)
		case "check":
			return cmp.Or(applied.CheckChange(parseChange(c), parseLiveness(c)), "accepted")
		case "plan-absence":
			change, isNeeded := applied.PlanAbsence(parseLiveness(c))
			if !isNeeded {
				return "none"
			}
			return change.AbsentIDs
		case "log":
			change := parseChange(c)
			data, err := proto.Marshal(&raftpb.ConfChange{Context: logentry.EncodeData(logentry.Stamp{}, []logentry.Record{change.EncodeRecord()})})
			require.NoError(c.T, err)
			return quorums.TrackEntries([]*raftpb.Entry{{Type: raftpb.EntryConfChange.Enum(), Index: new(c.GetNumber("index")), Data: data}})
		case "apply":
			applied, _ = applied.ApplyChange(parseChange(c), c.GetNumber("index"))
			quorums.SetApplied(applied, c.GetNumber("index"), true)
		case "list-rules":
			return fmt.Sprint(quorums.ListQuorumRules())
		case "admit":
			return quorums.AdmitResponse(c.GetNumber("id"))
		case "campaign":
			quorums.ResetAdmissions()
		case "attest":
			quorums.SetIgnoresAbsence(true)
		default:
			c.RejectCommand()
		}
		return nil
	}
}

// parseChange takes the operation from the first argument.
func parseChange(c scripttest.Command) Change {
	return Change{
		Operation: Operation(c.CmdArgs[0].Key), AbsentIDs: c.GetNumbers("absent"),
		Member: Member{ID: c.GetNumber("id"), IsLearner: c.HasArg("learner")},
	}
}

func parseLiveness(c scripttest.Command) func(uint64) Liveness {
	return func(id uint64) Liveness {
		isSilent := slices.Contains(c.GetNumbers("silent"), id)
		return Liveness{IsActive: !isSilent, IsCaughtUp: !isSilent, IsLongSilent: isSilent}
	}
}
