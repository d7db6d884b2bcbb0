package api

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/wire"
)

const (
	// Events below minStripedBytes stay in their response, because a stripe costs another write.
	minStripedBytes = 16 << 10
	// A part ends with the event that reaches stripePartBytes. It then usually fits one write to a socket.
	stripePartBytes = 48 << 10
)

var (
	errNoSubscription = grpcstatus.Error(codes.NotFound, "revstore: "+rpcmeta.StripeKey+" names no free stripe of a subscription on this server")
	errStripeEnded    = grpcstatus.Error(codes.Aborted, "revstore: a stripe of the subscription has ended")
)

// stripeRegistry finds the subscriptions that accept stripes. See docs/formats/delta-stream.md.
type stripeRegistry struct {
	// sets maps a token to its *stripeSet.
	sets sync.Map
	// count is nil until its first use.
	count atomic.Pointer[stripedCount]
}

// stripedCount is one value of deltapb.ServerState.StripedCount. replaced is closed at the next.
type stripedCount struct {
	value    int
	replaced chan struct{}
}

func (r *stripeRegistry) getCount() *stripedCount {
	if r.count.Load() == nil {
		r.count.CompareAndSwap(nil, &stripedCount{replaced: make(chan struct{})})
	}
	return r.count.Load()
}

func (r *stripeRegistry) addToCount(addend int) {
	for {
		previous := r.getCount()
		if r.count.CompareAndSwap(previous, &stripedCount{previous.value + addend, make(chan struct{})}) {
			close(previous.replaced)
			return
		}
	}
}

// countSubscription includes set in the count until its subscription ends. It ignores a repeated call.
func (r *stripeRegistry) countSubscription(set *stripeSet) {
	if !set.isCounted.Swap(true) {
		r.addToCount(1)
		context.AfterFunc(set.ctx, func() { r.addToCount(-1) })
	}
}

// stripeSet holds the stripes of one subscription, which ends with any of them.
type stripeSet struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	// isStriped is set by the first stripe.
	isStriped, isCounted atomic.Bool
	streams              [deltapb.MaxStripeCount]atomic.Pointer[grpcserver.Stream]
	// nextIndex requires the mutex of the subscription's liveStream.
	nextIndex uint32
}

// addSubscription returns the set of the call of ctx, which stays empty unless the call has a token.
func (r *stripeRegistry) addSubscription(ctx context.Context, cancel context.CancelCauseFunc) *stripeSet {
	set := &stripeSet{ctx: ctx, cancel: cancel}
	if tokens := grpcserver.GetStream(ctx).ListMetadata(rpcmeta.StripeTokenKey); len(tokens) > 0 {
		r.sets.LoadOrStore(tokens[0], set)
		context.AfterFunc(ctx, func() { r.sets.CompareAndDelete(tokens[0], set) })
	}
	return set
}

// serveStripe lends the call of ctx to a subscription, until either ends. name is the value of rpcmeta.StripeKey.
func (r *stripeRegistry) serveStripe(ctx context.Context, name string) error {
	token, indexText, _ := strings.Cut(name, "/")
	index, err := strconv.ParseUint(indexText, 10, 32)
	found, isFound := r.sets.Load(token)
	if err != nil || index >= deltapb.MaxStripeCount || !isFound {
		return errNoSubscription
	}
	set := found.(*stripeSet)
	if !set.streams[index].CompareAndSwap(nil, grpcserver.GetStream(ctx)) {
		return errNoSubscription
	}
	defer set.cancel(errStripeEnded)
	set.isStriped.Store(true)
	r.countSubscription(set)
	select {
	case <-ctx.Done():
	case <-set.ctx.Done():
	}
	return errStripeEnded
}

// isWritable reports whether waitUntilWritable would return without waiting.
func (s *stripeSet) isWritable() bool {
	for index := range s.streams {
		if stream := s.streams[index].Load(); stream != nil && !stream.IsWritable() {
			return false
		}
	}
	return true
}

func (s *stripeSet) waitUntilWritable() error {
	for index := range s.streams {
		if stream := s.streams[index].Load(); stream != nil && stream.WaitUntilWritable() != nil {
			return errStripeEnded
		}
	}
	return nil
}

// queueEvents moves the events of response to the stripes, in turn, unless they are few. It never waits.
func (s *stripeSet) queueEvents(batch *grpcserver.Batch, response *deltapb.SubscribeResponse) {
	if !s.isStriped.Load() || countEventsUpTo(response.Events, minStripedBytes) < 0 {
		return
	}
	for len(response.Events) > 0 {
		s.nextIndex = (s.nextIndex + 1) % deltapb.MaxStripeCount
		stream := s.streams[s.nextIndex].Load()
		if stream == nil {
			continue
		}
		part := &deltapb.SubscribeResponse{Events: response.Events}
		if eventCount := countEventsUpTo(part.Events, stripePartBytes); eventCount > 0 {
			part.Events = slices.Clip(part.Events[:eventCount])
		}
		response.Events, response.StripeIndexes = response.Events[len(part.Events):], append(response.StripeIndexes, s.nextIndex)
		_ = stream.QueueMessage(batch, wire.EncodeSubscribeResponse(part)) // It fails only if the stripe has ended, which the client sees.
	}
}

// countEventsUpTo returns the number of events that reach sizeBytes together, or -1 if all are smaller.
func countEventsUpTo(events [][]byte, sizeBytes int) int {
	for index, event := range events {
		if sizeBytes -= len(event); sizeBytes <= 0 {
			return index + 1
		}
	}
	return -1
}
