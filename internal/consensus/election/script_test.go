package election

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/voskar-cloud/revstore/internal/consensus/scripttest"
)

func TestScripts(t *testing.T) { scripttest.RunScripts(t, newScriptHandler) }

func newScriptHandler() func(scripttest.Command) any {
	config := Config{MemberID: 3, HeartbeatInterval: 50 * time.Millisecond, ElectionTimeout: 400 * time.Millisecond, Random: rand.New(rand.NewPCG(1, 1))}
	timer, voterIDs := NewTimer(config, 0), []uint64{1, 2, 3, 4, 5}
	detector, followers := NewDetector(config), NewFollowers(3, 0)
	return func(c scripttest.Command) any {
		switch c.Cmd {
		case "set-leader":
			timer.SetLeader(c.Now, c.GetNumber("id"), voterIDs)
		case "set-unfit":
			timer.SetReluctant(slices.Contains(c.GetNumbers("ids"), timer.config.MemberID))
		case "postpone":
			timer.PostponeCampaign(c.Now)
		case "is-campaign-due":
			return timer.IsCampaignDue(c.Now)
		case "is-leader-overdue":
			return timer.IsLeaderOverdue(c.Now)
		case "hear-leader":
			detector.RecordContact(c.Now, 1)
		case "tick":
			detector.RecordTick(c.Now, time.Duration(c.GetNumber("delay-ms"))*time.Millisecond)
			return detector.GetSuspicionTime(c.Now)
		case "check-quorum":
			for _, id := range c.GetNumbers("answered") {
				followers.RecordResponse(id, c.Now)
			}
			return detector.CheckQuorum(c.Now, 1, followers, voterIDs)
		default:
			c.RejectCommand()
		}
		return nil
	}
}
