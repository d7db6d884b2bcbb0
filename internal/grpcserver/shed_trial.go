package grpcserver

import "slices"

const (
	// A request is served after maxRefusalCount refusals. Under concurrent calls a retry goes to a random endpoint, so a
	// client with three returns that often with one call in 27.
	maxRefusalCount = 3
	// A trial follows up to maxTrialSampleCount requests. It ends when minReturnCount were served, or when that has become
	// impossible. A client with few calls needs only minDepartureCount departures, if no other sample is open.
	maxTrialSampleCount = 8
	minReturnCount      = 3
	minDepartureCount   = 4
	// maxRefusedKeyCount bounds the memory of a trial.
	maxRefusedKeyCount = 4096
)

type trialResult int

const (
	isUndecided trialResult = iota
	hasOtherEndpoints
	// lacksOtherEndpoints also results if the other endpoints refuse too, or if all requests are identical.
	lacksOtherEndpoints
)

type requestKey struct {
	method *method
	hash   uint64
}

type trialCall struct {
	key               requestKey
	streamID          uint32
	isUnary, canRetry bool
}

// trialSample is a request that was last refused on streamID, and has neither departed nor been served.
type trialSample struct {
	key      requestKey
	streamID uint32
	// pingCount counts the acknowledged pings. The next is in flight unless isWaiting. lastStreamID was the connection's
	// when it was sent.
	pingCount    int
	isWaiting    bool
	lastStreamID uint32
}

// endpointTrial finds out whether the client of a connection has another endpoint that serves it. All calls are refused
// meanwhile, not only the samples: two slow members must not each take the other for that endpoint.
type endpointTrial struct {
	epoch         uint64
	result        trialResult
	refusalCounts map[requestKey]int
	samples       []*trialSample
	departedKeys  []requestKey
	returnCount   int
	cohort        trialCohort
}

func newEndpointTrial(epoch uint64) *endpointTrial {
	return &endpointTrial{
		epoch: epoch, refusalCounts: map[requestKey]int{}, cohort: trialCohort{hasReturned: map[requestKey]bool{}},
	}
}

// handleCall reports whether call must be refused, and whether that starts the timeout of a sample.
func (t *endpointTrial) handleCall(call trialCall) (isRefused, isSample bool) {
	if t.result == lacksOtherEndpoints {
		return false, false
	}
	if len(t.refusalCounts) >= maxRefusedKeyCount {
		clear(t.refusalCounts)
	}
	refusalCount, sampleCount := t.refusalCounts[call.key], len(t.samples)+len(t.departedKeys)
	t.samples = slices.DeleteFunc(t.samples, func(sample *trialSample) bool { return sample.key == call.key })
	// A late retry revokes its departure.
	t.departedKeys = slices.DeleteFunc(t.departedKeys, func(key requestKey) bool { return key == call.key })
	isSample = len(t.samples)+len(t.departedKeys) < sampleCount
	if refusalCount >= maxRefusalCount || !call.canRetry {
		delete(t.refusalCounts, call.key)
		if isSample {
			t.returnCount++
		}
		if t.returnCount >= minReturnCount {
			*t = endpointTrial{epoch: t.epoch, result: lacksOtherEndpoints}
		}
		return false, false
	}
	t.refusalCounts[call.key]++
	hasRoom := t.result == isUndecided && sampleCount+t.returnCount < maxTrialSampleCount
	if isSample = isSample || call.isUnary && refusalCount == 0 && hasRoom; isSample {
		t.samples = append(t.samples, &trialSample{key: call.key, streamID: call.streamID})
	}
	return true, isSample
}

// findSample returns nil if t is nil, or if streamID is not the last refusal of a sample.
func (t *endpointTrial) findSample(streamID uint32) *trialSample {
	if t == nil {
		return nil
	}
	for _, sample := range t.samples {
		if sample.streamID == streamID {
			return sample
		}
	}
	return nil
}

// discardSample forgets the sample of a stream that its client has cancelled, and so will not repeat. t may be nil.
func (t *endpointTrial) discardSample(streamID uint32) {
	if t != nil {
		t.samples = slices.DeleteFunc(t.samples, func(sample *trialSample) bool { return sample.streamID == streamID })
	}
}

// recordDeparture records that sample has not returned in time.
func (t *endpointTrial) recordDeparture(sample *trialSample) {
	t.discardSample(sample.streamID)
	t.departedKeys = append(t.departedKeys, sample.key)
	departureCount := len(t.departedKeys)
	if departureCount > maxTrialSampleCount-minReturnCount || len(t.samples) == 0 && departureCount >= minDepartureCount {
		t.result, t.samples = hasOtherEndpoints, nil
	}
}
