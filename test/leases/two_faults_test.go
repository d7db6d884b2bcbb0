package leases

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/upstream"
)

// combineFaults injects the fault named secondName within 3 s after that named firstName.
func combineFaults(firstName, secondName string) fault {
	findFault := func(name string) fault {
		return faults[slices.IndexFunc(faults, func(candidate fault) bool { return candidate.name == name })]
	}
	return fault{firstName + ", then " + secondName, func(c *cluster, random *rand.Rand) []*host {
		failed := findFault(firstName).inject(c, random)
		time.Sleep(drawDuration(random, 0, 3*time.Second))
		return append(failed, findFault(secondName).inject(c, random)...)
	}}
}

// A run is not deterministic. Each of these seeds often lost a lease: see journal/bugs/slow-failover-expires-leases.md.
func TestRenewedLeasesSurviveSecondFault(t *testing.T) {
	for seed, injected := range map[int]fault{
		224: combineFaults("all disks are slow", "member is silent"),
		485: combineFaults("all members become distant", "member cannot receive"),
	} {
		t.Run(injected.name, func(t *testing.T) { assert.Empty(t, simulateFault(t, injected, seed, upstream.Login{})) })
	}
}

// This test is expected to fail: see journal/bugs/slow-failover-expires-leases.md.
func TestRenewedLeasesSurviveFailoverWithSyncsOfSeconds(t *testing.T) {
	injected := fault{"syncs take seconds, and the leader is silent", func(c *cluster, _ *rand.Rand) []*host {
		for _, member := range c.members {
			member.syncDelayNanos.Store(int64(3 * time.Second))
		}
		leader := c.findLeader()
		leader.stallLinks(c.listHostNames(), true, true)
		return []*host{leader}
	}}
	require.NotEmpty(t, simulateFault(t, injected, 0, upstream.Login{}),
		"the expected failure did not occur: remove the skip, and the known issue")
	t.Skip("expected failure: an election and the next commit take several syncs, which can outlast a lease of 10 s")
}
