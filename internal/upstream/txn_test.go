package upstream

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/status"
)

func TestSentTxnTimesOutOnlyIfNoResultsCanDelayIt(t *testing.T) {
	for name, test := range map[string]struct {
		state *deltapb.ServerState
		// resultBytes arrive for other transactions in each of the first resultCount seconds.
		resultBytes, resultCount int
		expectedDuration         time.Duration
	}{
		"member": {&deltapb.ServerState{LeaderId: 1}, 0, 0, status.RequestTimeout},
		"member with small results": {
			&deltapb.ServerState{LeaderId: 1}, largeResultBytes, 10, 10*time.Second + status.RequestTimeout,
		},
		"proxy":                {&deltapb.ServerState{LeaderId: 1, HopCount: 1}, 0, 0, maxLinkDelay},
		"proxy without leader": {&deltapb.ServerState{HopCount: 1}, 0, 0, status.RequestTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				link, session := NewFailoverClient(Config{}), &Session{Context: t.Context()}
				session.txns = txnStream{maxUnsentBytes: minUnsentBytes, wake: make(chan struct{}, 1), pending: map[uint64]chan<- txnResult{}}
				session.state.Store(test.state)
				session.recordReceive()
				link.current.Store(&sessionSlot{session: session})
				go func() {
					<-session.txns.wake
					session.txns.takeBatch()
					for range test.resultCount {
						time.Sleep(time.Second)
						session.txns.deliverResults([]*deltapb.TxnResult{{Response: make([]byte, test.resultBytes)}})
					}
				}()
				startTime := time.Now()
				_, err := link.ExecuteTxn(t.Context(), nil)
				require.ErrorIs(t, err, rpctypes.ErrGRPCTimeout)
				require.Equal(t, test.expectedDuration, time.Since(startTime))
			})
		})
	}
}

func TestSentTxnTimesOutIfProxyAnswersNoProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection, err := grpc.NewClient("passthrough:proxy", grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithUnaryInterceptor(func(ctx context.Context, _ string, _, _ any, _ *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
				<-ctx.Done()
				return ctx.Err()
			}))
		require.NoError(t, err)
		defer connection.Close()
		link, session := NewFailoverClient(Config{}), &Session{Context: t.Context(), Connection: connection}
		session.txns = txnStream{maxUnsentBytes: minUnsentBytes, wake: make(chan struct{}, 1), pending: map[uint64]chan<- txnResult{}}
		session.state.Store(&deltapb.ServerState{LeaderId: 1, HopCount: 1})
		session.recordReceive()
		link.current.Store(&sessionSlot{session: session})
		go func() {
			<-session.txns.wake
			session.txns.takeBatch()
			session.waitForBarrier()
		}()
		startTime := time.Now()
		_, err = link.ExecuteTxn(t.Context(), nil)
		require.ErrorIs(t, err, rpctypes.ErrGRPCTimeout)
		require.Equal(t, status.RequestTimeout, time.Since(startTime))
	})
}

func TestSentTxnTimesOutIfProxyStopsAnsweringDuringBarrier(t *testing.T) {
	const unanswered = time.Hour
	for name, test := range map[string]struct {
		// The first probe starts at stallTimeout. Those from 10 s on take laterProbeDuration.
		earlierProbeDuration, laterProbeDuration time.Duration
		txnDelay, expectedDuration               time.Duration
	}{
		"requests stop after an answer": {0, unanswered, 10 * time.Second, status.RequestTimeout},
		"first probe has expired":       {unanswered, unanswered, maxLinkDelay + 10*time.Second, status.RequestTimeout},
		"fast link":                     {0, 0, 10 * time.Second, maxLinkDelay},
		"slow link":                     {2 * stallTimeout, 2 * stallTimeout, 10 * time.Second, maxLinkDelay},
		"link becomes slow":             {0, 2 * stallTimeout, 10 * time.Second, maxLinkDelay},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				changeTime := time.Now().Add(10 * time.Second)
				connection, err := grpc.NewClient("passthrough:proxy", grpc.WithTransportCredentials(insecure.NewCredentials()),
					grpc.WithUnaryInterceptor(func(ctx context.Context, _ string, _, _ any, _ *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
						probeDuration := test.laterProbeDuration
						if time.Now().Before(changeTime) {
							probeDuration = test.earlierProbeDuration
						}
						select {
						case <-time.After(probeDuration):
						case <-ctx.Done():
						}
						return ctx.Err()
					}))
				require.NoError(t, err)
				defer connection.Close()
				link, session := NewFailoverClient(Config{}), &Session{Context: t.Context(), Connection: connection}
				session.txns = txnStream{maxUnsentBytes: minUnsentBytes, wake: make(chan struct{}, 1), pending: map[uint64]chan<- txnResult{}}
				session.state.Store(&deltapb.ServerState{LeaderId: 1, HopCount: 1})
				link.current.Store(&sessionSlot{session: session})
				go session.waitForBarrier()
				go func() {
					<-session.txns.wake
					session.txns.takeBatch()
				}()
				time.Sleep(test.txnDelay)
				session.recordReceive()
				startTime := time.Now()
				_, err = link.ExecuteTxn(t.Context(), nil)
				require.ErrorIs(t, err, rpctypes.ErrGRPCTimeout)
				require.Equal(t, test.expectedDuration, time.Since(startTime))
			})
		})
	}
}

// runWithFullQueue runs test on a txnStream without a sender, whose queue one client has filled. isAccepted calls
// ExecuteTxn for a new client.
func runWithFullQueue(t *testing.T, test func(t *testing.T, isAccepted func(commandBytes int) bool)) {
	synctest.Test(t, func(t *testing.T) {
		link, session := NewFailoverClient(Config{}), &Session{Context: t.Context()}
		session.txns = txnStream{maxUnsentBytes: minUnsentBytes, wake: make(chan struct{}, 1), pending: map[uint64]chan<- txnResult{}}
		session.recordReceive()
		link.current.Store(&sessionSlot{session: session})
		isAccepted := func(client *admission.Client, commandBytes int) bool {
			result := make(chan error, 1)
			go func() {
				_, err := link.ExecuteTxn(admission.WithClient(t.Context(), client), make([]byte, commandBytes))
				result <- err
			}()
			synctest.Wait()
			if len(result) == 0 {
				return true
			}
			require.ErrorIs(t, <-result, rpctypes.ErrGRPCRequestTooManyRequests)
			return false
		}
		client := admission.NewClient()
		for range minUnsentBytes / maxBatchBytes {
			require.True(t, isAccepted(client, maxBatchBytes))
		}
		require.False(t, isAccepted(client, 1))
		test(t, func(commandBytes int) bool { return isAccepted(admission.NewClient(), commandBytes) })
	})
}

func TestFullQueueAcceptsWritesOfOtherClientsWithinItsReserve(t *testing.T) {
	runWithFullQueue(t, func(t *testing.T, isAccepted func(int) bool) {
		require.True(t, isAccepted(1))
		for range minUnsentBytes / reserveDivisor / maxBatchBytes {
			require.True(t, isAccepted(maxBatchBytes))
		}
		require.False(t, isAccepted(1))
	})
}
