package leases

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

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

// A run is not deterministic, so the test takes the first of many seeds that shows the defect. The first usually does.
func TestRenewedLeasesSurviveSecondFaultOnSlowDisks(t *testing.T) {
	const lossySeed, seedCount = 224, 200
	injected := combineFaults("all disks are slow", "member is silent")
	for seed := lossySeed; seed < lossySeed+seedCount; seed++ {
		if len(simulateFault(t, injected, seed, upstream.Login{})) > 0 {
			t.Skip("expected failure: with syncs of hundreds of milliseconds, a failover can outlast a lease of 10 s")
		}
	}
	t.Fatal("the expected failure did not occur: remove the skip, and the known issue")
}
