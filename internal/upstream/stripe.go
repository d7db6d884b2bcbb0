package upstream

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
)

const stripeCount = 4

var errStripeSilent = fmt.Errorf("a stripe has not delivered its events within %s", drainTimeout)

// receiveParts has a timeout, because the heartbeats of the session do not show a failure of one stripe's connection.
func (s *subscription) receiveParts(response *deltapb.SubscribeResponse) error {
	timer := time.AfterFunc(drainTimeout, func() {
		s.link.busyTime.Store(nil)
		s.cancel(errStripeSilent)
	})
	defer timer.Stop()
	for _, index := range response.StripeIndexes {
		if int(index) >= len(s.stripes) {
			return fmt.Errorf("response names stripe %d, expected one below %d", index, len(s.stripes))
		}
		stripe, err := s.stripes[index]()
		var part *deltapb.SubscribeResponse
		if err == nil {
			part, err = stripe.Recv()
		}
		if err != nil {
			return fmt.Errorf("stripe %d: %v", index, cmp.Or(context.Cause(s.ctx), err)) //nolint:errorlint // Its status is not that of the subscription.
		}
		response.Events = append(response.Events, part.Events...)
	}
	return nil
}

// startStripe connects in the background. The server never names a stripe that fails before it has arrived.
func (s *subscription) startStripe(index int) (waitForStripe func() (deltapb.Delta_SubscribeClient, error)) {
	var stripe deltapb.Delta_SubscribeClient
	var err error
	started := make(chan struct{})
	go func() {
		defer close(started)
		var connection *grpc.ClientConn
		if connection, err = s.link.openBulkConnection(s.ctx, s.session); err == nil {
			ctx := metadata.AppendToOutgoingContext(s.ctx, rpcmeta.StripeKey, fmt.Sprint(s.token, "/", index))
			stripe, err = deltapb.NewDeltaClient(connection).Subscribe(ctx)
		}
	}()
	return func() (deltapb.Delta_SubscribeClient, error) {
		<-started
		return stripe, err
	}
}

// openBulkConnection returns a further connection to the endpoint of session, which is closed when ctx ends.
func (l *FailoverClient) openBulkConnection(ctx context.Context, session *Session) (*grpc.ClientConn, error) {
	connection, err := l.config.newConnection(session.Endpoint, l.tokens, grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
		connection, err := l.config.dialWithoutLinger(ctx, session.Endpoint, silenceTimeout)
		if err != nil {
			return nil, err
		}
		return countedConnection{connection, l.receivedBytes}, nil
	}))
	if err == nil {
		context.AfterFunc(ctx, func() { _ = connection.Close() }) // It fails only if it is repeated.
	}
	return connection, err
}
