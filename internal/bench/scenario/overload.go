package scenario

import (
	"cmp"
	"context"
	"time"

	"github.com/voskar-cloud/revstore/internal/bench/load"
	"github.com/voskar-cloud/revstore/internal/bench/result"
	"github.com/voskar-cloud/revstore/internal/bench/target"
)

const (
	burstFactor    = 5
	overloadFactor = 2
)

func (r *runner) runBurst() error {
	burst := load.Step{Name: "burst", Rate: burstFactor * r.Rates[0], Duration: time.Second}
	return r.runAfterBaseline(r.RepeatCount, burst, r.newStep("after", nil))
}

func (r *runner) runOverload() error {
	capacity, err := r.getCapacity()
	if err != nil {
		return err
	}
	connection, err := target.NewClient(r.target.Endpoints, r.target.TLS)
	if err != nil {
		return err
	}
	defer connection.Close()
	var firstTerm uint64
	// countElections reports the terms since its first call.
	countElections := func(ctx context.Context, measurements load.Measurements) error {
		response, err := connection.Get(ctx, "health")
		if err == nil && firstTerm == 0 {
			firstTerm = response.Header.RaftTerm
		} else if err == nil {
			measurements["elections_since_baseline"] = float64(response.Header.RaftTerm - firstTerm)
		}
		return err
	}
	return r.runSteps(
		r.newStepAtRate(result.BaselineStepName, capacity/2, countElections),
		load.Step{Name: "overload", Rate: overloadFactor * capacity, Duration: cmp.Or(r.OverloadDuration, r.Durations[0])},
		r.newStepAtRate("recovery", capacity/2, nil),
		r.newStepAtRate("after", capacity/2, countElections))
}
