package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// The empty member hears both others, but one of them misses its questions, as on an overloaded host.
func TestScenarioAttestationIsSuggestedLateIfNoMemberIsSilent(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		stopMembers(members...)
		c.eraseDisk(members[0])
		unblockQuestions, unblockElection := c.network.blockLinks(members[:1], members[1:2]), c.network.blockLinks(members[1:], members[1:])
		startMembers(members...)
		for _, isExpected := range []bool{false, true} {
			c.runFor(9 * time.Second)
			problems := fmt.Sprint(members[0].process.replica.GetStatus().Problems)
			if !strings.Contains(problems, "unreachable: none") || strings.Contains(problems, "attest") != isExpected {
				c.reportViolation("problems are %s, expected a wait with a suggested attestation = %t", problems, isExpected)
			}
		}
		unblockQuestions()
		unblockElection()
		c.attestDisks(false)
		requireProgress(c, members...)
	})
}
