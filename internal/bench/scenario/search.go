package scenario

import (
	"cmp"
	"errors"

	"github.com/voskar-cloud/revstore/internal/bench/result"
)

const minSearchRate = 50

// getCapacity searches for the capacity unless it is given or was found before.
func (r *runner) getCapacity() (capacity int, err error) {
	if r.Capacity == 0 {
		r.Capacity, err = r.searchCapacity()
	}
	if r.Capacity == 0 && err == nil {
		err = errors.New("no rate was held, so the capacity is unknown")
	}
	return r.Capacity, err
}

// searchCapacity drains the cluster after each step, so that no step inherits a backlog.
func (r *runner) searchCapacity() (int, error) {
	return searchRate(max(r.Rates[0], minSearchRate), func(rate int) (bool, error) {
		if err := r.session.RunStep(r.newStepAtRate(result.LoadStepName, rate, nil)); err != nil {
			return false, err
		}
		step, err := r.session.Drain()
		if err == nil {
			r.logger.Info("searching", "rate", rate, "delivery_p99_ms", step.Delivery.P99Millis, "errors", step.ErrorCount, "held", step.IsHeld())
		}
		return step.IsHeld(), err
	})
}

// searchRate doubles the rate until one is not held, and then bisects to within a tenth. It
// returns the highest rate that was held, or 0.
func searchRate(rate int, tryRate func(rate int) (isHeld bool, err error)) (heldRate int, err error) {
	for failedRate := 0; rate >= minSearchRate; rate = (heldRate + cmp.Or(failedRate, 3*heldRate)) / 2 {
		isHeld, err := tryRate(rate)
		if err != nil {
			return 0, err
		}
		if isHeld {
			heldRate = rate
		} else {
			failedRate = rate
		}
		if failedRate > 0 && failedRate-heldRate <= failedRate/10 {
			break
		}
	}
	return heldRate, nil
}
