package api

import "sync"

// renewalQueue starts attempts that can block, on a goroutine that runs only while it has renewals.
type renewalQueue struct {
	mutex     sync.Mutex
	renewals  []*renewal
	isRunning bool
}

// addRenewal does not block. processBatch must start or finish an attempt of each of its renewals.
func (q *renewalQueue) addRenewal(added *renewal, processBatch func([]*renewal)) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	// The renewals that a fallback answers must not accumulate behind a blocked batch.
	for len(q.renewals) > 0 && q.renewals[0].Err() != nil {
		q.renewals[0].finishAttempt(nil, q.renewals[0].Err())
		q.renewals[0], q.renewals = nil, q.renewals[1:]
	}
	q.renewals = append(q.renewals, added)
	if q.isRunning {
		return
	}
	q.isRunning = true
	go func() {
		for renewals := q.takeRenewals(); len(renewals) > 0; renewals = q.takeRenewals() {
			processBatch(renewals)
		}
	}()
}

// takeRenewals clears q.isRunning if it returns none.
func (q *renewalQueue) takeRenewals() (renewals []*renewal) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	renewals, q.renewals = q.renewals, nil
	q.isRunning = len(renewals) > 0
	return renewals
}
