package upstream

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
)

// See journal/busy-proxies.md.
const (
	// A subscription is busy when it receives defaultBusyBytes of events within busyInterval.
	defaultBusyBytes = 4 << 20
	busyInterval     = 250 * time.Millisecond
	// A subscription that follows a busy one within busyHoldTime starts with stripes.
	busyHoldTime = 3 * silenceTimeout
	// stripeIdleTimeout is how long stripes and standby sessions outlast the last busy interval.
	stripeIdleTimeout = time.Minute
	// A subscription starts to omit values once its member has been overloaded for omissionStartDelay, and stops once it
	// has not been for omissionEndDelay. Each exceeds the time for which heartbeats miss a subscription that is replaced.
	omissionStartDelay = 400 * time.Millisecond
	omissionEndDelay   = 3 * time.Second
	// omissionRetryDelay follows a failure to read values.
	omissionRetryDelay = 10 * time.Second
)

// ErrResubscribe ends a subscription that should be replaced at once.
var ErrResubscribe = errors.New("the subscription's events need other connections")

// subscription is a call of Subscribe whose events take further connections while it is busy: stripes to its server and,
// if that is overloaded, the standby sessions with all members.
type subscription struct {
	deltapb.Delta_SubscribeClient
	link    *FailoverClient
	session *Session
	ctx     context.Context
	cancel  context.CancelCauseFunc
	token   string
	// values is nil unless the server omits large values.
	values *valueReader
	// err is the first error of Recv.
	err error

	// The fields below belong to receiveStriped. stripes is nil until the subscription is busy. Each element waits until
	// its call has started.
	stripes []func() (deltapb.Delta_SubscribeClient, error)
	// intervalBytes were received since intervalStartTime.
	intervalStartTime time.Time
	intervalBytes     int
	// suitableTime is when omitsValues last suited the load of the servers.
	omitsValues  bool
	suitableTime time.Time
	isOutdated   bool
}

// OpenSubscription is session.Subscribe for any rate of events. Calls of Recv must not overlap, and the caller must end
// ctx after an error.
func (l *FailoverClient) OpenSubscription(ctx context.Context, session *Session) (_ deltapb.Delta_SubscribeClient, err error) {
	s := &subscription{link: l, session: session, token: rand.Text(), suitableTime: time.Now()}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	// After a move, all members share the backlog.
	hasMoved := !session.hasSubscribed.Swap(true) && len(l.standbys.listSessions(session)) > 1
	s.omitsValues = (l.omitsValues.Load() || hasMoved) && l.mayOmitValues(session)
	ctx = metadata.AppendToOutgoingContext(s.ctx, rpcmeta.StripeTokenKey, s.token)
	if s.omitsValues {
		ctx = metadata.AppendToOutgoingContext(ctx, rpcmeta.OmitValuesKey, "true")
	}
	s.Delta_SubscribeClient, err = session.Subscribe(ctx)
	if err == nil && s.omitsValues {
		s.values = l.startValueReader(s.ctx, session, s.receiveStriped)
	}
	return s, err
}

// Recv returns a response with all its events and values.
func (s *subscription) Recv() (response *deltapb.SubscribeResponse, _ error) {
	switch {
	case s.err != nil:
	case s.values != nil:
		response, s.err = s.values.receiveResponse()
	default:
		response, s.err = s.receiveStriped()
	}
	return response, s.err
}

func (s *subscription) receiveStriped() (*deltapb.SubscribeResponse, error) {
	if s.isOutdated {
		return nil, ErrResubscribe
	}
	response, err := s.Delta_SubscribeClient.Recv()
	if err == nil && len(response.StripeIndexes) > 0 {
		err = s.receiveParts(response)
	}
	if err != nil {
		return nil, err
	}
	s.intervalBytes += measureEvents(response)
	now, isFull := time.Now(), s.intervalBytes >= cmp.Or(s.link.config.BusyBytes, defaultBusyBytes)
	if elapsed := now.Sub(s.intervalStartTime); isFull || elapsed > busyInterval {
		s.finishInterval(now, isFull && elapsed <= 2*busyInterval, response.IsIntermediate)
	}
	if s.stripes == nil && s.link.wasBusyWithin(busyHoldTime) {
		for index := range stripeCount {
			s.stripes = append(s.stripes, s.startStripe(index))
		}
	}
	return response, nil
}

// finishInterval decides which connections the events need. It replaces a subscription with a backlog only to add some.
func (s *subscription) finishInterval(now time.Time, isBusy, hasBacklog bool) {
	l := s.link
	if isBusy {
		l.busyTime.Store(new(now))
		select {
		case l.standbys.wake <- struct{}{}:
		default:
		}
	}
	s.intervalStartTime, s.intervalBytes = now, 0
	if s.stripes == nil {
		return
	}
	shouldOmit := l.mayOmitValues(s.session) && l.isOverloaded(s.session)
	if shouldOmit == s.omitsValues || s.omitsValues && hasBacklog {
		s.suitableTime = now
	}
	if shouldOmit {
		s.isOutdated = now.Sub(s.suitableTime) >= omissionStartDelay
	} else {
		s.isOutdated = !hasBacklog && (now.Sub(s.suitableTime) >= omissionEndDelay || !l.wasBusyWithin(stripeIdleTimeout))
	}
	if s.isOutdated {
		l.omitsValues.Store(shouldOmit)
	}
}

func (l *FailoverClient) mayOmitValues(session *Session) bool {
	return l.wasBusyWithin(busyHoldTime) && !isWithin(&l.valueFailureTime, omissionRetryDelay) && !session.isProxy()
}

func (l *FailoverClient) wasBusyWithin(duration time.Duration) bool {
	return isWithin(&l.busyTime, duration)
}

// isWithin reports whether eventTime is set, and less than duration ago.
func isWithin(eventTime *atomic.Pointer[time.Time], duration time.Duration) bool {
	loaded := eventTime.Load()
	return loaded != nil && time.Since(*loaded) < duration
}
