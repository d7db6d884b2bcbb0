package upstream

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/semaphore"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/wire"
)

const (
	// One read ends with the value that reaches maxValueReadBytes. Values are omitted only from 2 KiB on, so it has at
	// most 48 of the 128 operations that a member allows by default.
	maxValueReadBytes = 96 << 10
	// The responses that wait for their values take at most readAheadBytes, and number at most readAheadCount.
	readAheadBytes = 8 << 20
	readAheadCount = 256
	// A read is repeated on another member after hedgeFactor times the usual duration, but not before minHedgeDelay.
	hedgeFactor   = 3
	minHedgeDelay = 10 * time.Millisecond
	// The usual duration is a moving average over about durationWeight reads.
	durationWeight = 64
	// A member that was late or has failed is avoided for suspicionFactor times that delay.
	suspicionFactor = 4
)

// valueReader completes the responses of a subscription whose server omits large values. It reads those from all
// members. A key and a revision identify the same value on each, so the order of the events is that of the subscription.
type valueReader struct {
	link    *FailoverClient
	session *Session
	ctx     context.Context
	// pending has the responses in order. memory counts their bytes, up to maxBytes.
	maxBytes int64
	pending  chan pendingResponse
	memory   *semaphore.Weighted

	mutex         sync.Mutex // Guards the fields below.
	usualDuration time.Duration
	turn          int
	suspectUntil  map[string]time.Time
}

type pendingResponse struct {
	response  *deltapb.SubscribeResponse
	err       error
	sizeBytes int64
	// reads has the result of each read of its values.
	reads []chan error
}

// startValueReader calls receive until that fails or ctx ends.
func (l *FailoverClient) startValueReader(ctx context.Context, session *Session, receive func() (*deltapb.SubscribeResponse, error)) *valueReader {
	maxBytes := int64(min(cmp.Or(l.config.MaxReadAheadBytes, readAheadBytes), readAheadBytes))
	r := &valueReader{
		link: l, session: session, ctx: ctx, pending: make(chan pendingResponse, readAheadCount),
		maxBytes: maxBytes, memory: semaphore.NewWeighted(maxBytes), suspectUntil: map[string]time.Time{},
	}
	go func() {
		for next := (pendingResponse{}); next.err == nil; {
			next = pendingResponse{}
			if next.response, next.err = receive(); next.err == nil {
				next.err = r.startReads(&next)
			}
			select {
			case r.pending <- next:
			case <-ctx.Done():
				return
			}
		}
	}()
	return r
}

// receiveResponse returns the next response with all its values. It must not be called after an error.
func (r *valueReader) receiveResponse() (*deltapb.SubscribeResponse, error) {
	select {
	case next := <-r.pending:
		for _, read := range next.reads {
			next.err = cmp.Or(next.err, <-read)
		}
		if next.err != nil {
			return nil, next.err
		}
		r.memory.Release(next.sizeBytes)
		return next.response, nil
	case <-r.ctx.Done():
		return nil, context.Cause(r.ctx)
	}
}

func (r *valueReader) startReads(next *pendingResponse) error {
	events, valueSizes := next.response.Events, next.response.OmittedValueSizes
	if len(valueSizes) > len(events) {
		return fmt.Errorf("response has %d omitted_value_sizes, expected at most %d", len(valueSizes), len(events))
	}
	next.sizeBytes = min(int64(measureEvents(next.response)), r.maxBytes)
	if err := r.memory.Acquire(r.ctx, next.sizeBytes); err != nil {
		return err
	}
	var omitted []*[]byte
	startRead := func() {
		result := make(chan error, 1)
		go func(omitted []*[]byte) { result <- r.addValues(omitted) }(omitted)
		next.reads, omitted = append(next.reads, result), nil
	}
	readBytes := 0
	for index, valueBytes := range valueSizes {
		if valueBytes > 0 {
			omitted, readBytes = append(omitted, &events[index]), readBytes+int(valueBytes)
		}
		if readBytes >= maxValueReadBytes {
			startRead()
			readBytes = 0
		}
	}
	if len(omitted) > 0 {
		startRead()
	}
	return nil
}

// measureEvents returns the size of the events of response, with their omitted values.
func measureEvents(response *deltapb.SubscribeResponse) (sizeBytes int) {
	for _, event := range response.Events {
		sizeBytes += len(event)
	}
	for _, valueBytes := range response.OmittedValueSizes {
		sizeBytes += int(valueBytes)
	}
	return sizeBytes
}

// addValues replaces each of events by one with its value.
func (r *valueReader) addValues(events []*[]byte) error {
	request := &pb.TxnRequest{}
	for _, encoded := range events {
		event, err := wire.ParseDeltaEvent(*encoded)
		if err != nil {
			return err
		}
		read := &pb.RangeRequest{Key: event.Key, Revision: event.ModRevision, Serializable: true}
		request.Success = append(request.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: read}})
	}
	values, err := r.readWithHedging(request)
	if err != nil {
		if r.ctx.Err() == nil {
			r.link.valueFailureTime.Store(new(time.Now()))
		}
		return fmt.Errorf("read %d omitted values: %v", len(events), err) //nolint:errorlint // Its status is not that of the subscription.
	}
	for index, encoded := range events {
		*encoded = wire.AddEventValue(*encoded, values[index])
	}
	return nil
}

// readWithHedging tries one member after the other. One that has not applied a revision yet fails at once.
func (r *valueReader) readWithHedging(request *pb.TxnRequest) ([][]byte, error) {
	ctx, cancel := context.WithTimeout(rpcmeta.AllowHistory(r.ctx), drainTimeout)
	defer cancel()
	sources, hedgeDelay := r.orderSources()
	defer r.recordDuration(time.Now())
	return HedgeCall(ctx, sources, hedgeDelay, func(ctx context.Context, source *Session) ([][]byte, error) {
		suspectSource := func() { r.suspectSource(source, hedgeDelay) }
		defer time.AfterFunc(hedgeDelay, suspectSource).Stop()
		values, err := readValues(ctx, source, request)
		if err != nil && ctx.Err() == nil {
			suspectSource()
		}
		return values, err
	})
}

func readValues(ctx context.Context, source *Session, request *pb.TxnRequest) (values [][]byte, err error) {
	response, err := pb.NewKVClient(source.Connection).Txn(ctx, request)
	if err != nil {
		return nil, err
	}
	for index, op := range response.Responses[:min(len(response.Responses), len(request.Success))] {
		versions := op.GetResponseRange().GetKvs()
		if len(versions) == 1 && versions[0].ModRevision == request.Success[index].GetRequestRange().Revision {
			values = append(values, versions[0].Value)
		}
	}
	if len(values) != len(request.Success) {
		return nil, fmt.Errorf("%s has returned %d of the versions, expected %d", &source.Endpoint, len(values), len(request.Success))
	}
	return values, nil
}

// orderSources starts with the member whose turn it is, and ends with the suspect ones and the subscription's session.
// The members with the fewest busy subscriptions send those their values, so they have half as many turns as the others.
func (r *valueReader) orderSources() (sources []*Session, hedgeDelay time.Duration) {
	members := r.link.standbys.listSessions(r.session)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	var suspects []*Session
	minCount := r.session.getStripedCount()
	for _, member := range members {
		minCount = min(minCount, max(1, member.getStripedCount()))
		if now.Before(r.suspectUntil[member.Endpoint.Host]) {
			suspects = append(suspects, member)
		} else {
			sources = append(sources, member)
		}
	}
	turns := slices.Clone(sources)
	for _, source := range sources {
		if source.getStripedCount() != minCount {
			turns = append(turns, source)
		}
	}
	if r.turn++; len(turns) > 0 {
		firstIndex := slices.Index(sources, turns[r.turn%len(turns)])
		sources = slices.Concat(sources[firstIndex:], sources[:firstIndex])
	}
	return slices.Concat(sources, suspects, []*Session{r.session}), max(minHedgeDelay, hedgeFactor*r.usualDuration)
}

func (r *valueReader) recordDuration(startTime time.Time) {
	duration := time.Since(startTime)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.usualDuration = cmp.Or(r.usualDuration, duration)
	r.usualDuration += (duration - r.usualDuration) / durationWeight
}

func (r *valueReader) suspectSource(source *Session, hedgeDelay time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.suspectUntil[source.Endpoint.Host] = time.Now().Add(suspicionFactor * hedgeDelay)
}
