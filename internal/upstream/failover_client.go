package upstream

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"golang.org/x/time/rate"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/status"
)

const (
	// AttemptInterval is the time after which the next endpoint is tried beside those that have not answered yet. It is
	// also the pause after all have failed.
	AttemptInterval = 100 * time.Millisecond
	// ConnectTimeout bounds the wait of a call for a session.
	ConnectTimeout     = 2 * silenceTimeout
	failureLogInterval = 5 * time.Second
)

// ErrClusterReplaced reports that most endpoints now belong to another cluster, as after a restore from a backup.
var ErrClusterReplaced = errors.New("the endpoints belong to a new cluster")

// Config configures a FailoverClient. GetTLSConfig is required only for https endpoints, and Registerer is optional.
type Config struct {
	ListEndpoints func() []url.URL
	GetTLSConfig  func() *tls.Config
	// Dial, if not nil, returns a connection that is ready for HTTP/2. GetTLSConfig is then not used.
	Dial func(ctx context.Context, endpoint url.URL) (net.Conn, error)
	// ClusterID, if zero, becomes that of most endpoints.
	ClusterID uint64
	// FailbackDelay is the least time for which the preferred endpoint must answer before the link returns to it. With
	// zero, a link changes its endpoint only after a failure, or if its server is slow.
	FailbackDelay time.Duration
	// MaxUnsentBytes raises the limit on the commands of ExecuteTxn that wait for a congested connection.
	MaxUnsentBytes int
	// MaxReadAheadBytes, if not zero, lowers the limit on the events that wait for their values.
	MaxReadAheadBytes int
	// BusyBytes lets tests replace defaultBusyBytes.
	BusyBytes int
	// Login, if set, identifies the link in place of its certificate.
	Login Login
	// IsLeaf exempts a link that serves nobody, and so is no part of a cycle, from the limit on hops.
	IsLeaf     bool
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// FailoverClient keeps a session with one of the endpoints.
type FailoverClient struct {
	// id is this link's element of deltapb.ServerState.ProxyPath.
	id     string
	config Config
	// tokens serves all connections, because a token is valid on every server.
	tokens       *TokenSource
	current      atomic.Pointer[sessionSlot]
	connectError atomic.Pointer[error]
	preference   int
	awaited      awaitedProxies
	// bulkLink is a sibling that runs together with the standby sessions, or nil.
	bulkLink atomic.Pointer[FailoverClient]
	standbys standbyPool
	// busyTime is when a subscription was last busy, and valueFailureTime when a valueReader last failed. Each can be nil.
	busyTime, valueFailureTime atomic.Pointer[time.Time]
	// omitsValues makes the next subscription use a valueReader.
	omitsValues atomic.Bool
	// leaderTime is the monotonic time of the last byte from a current session with a leader, or of the link's
	// creation.
	leaderTime                               atomic.Int64
	sessionCount, returnCount, receivedBytes prometheus.Counter
}

// sessionSlot holds the newest session, which may have ended, or nil before the first.
type sessionSlot struct {
	session  *Session
	replaced chan struct{}
}

// NewFailoverClient returns a link that connects while Run runs.
func NewFailoverClient(config Config) *FailoverClient {
	link := &FailoverClient{config: config, tokens: &TokenSource{Login: config.Login}, preference: rand.Int()}
	link.sessionCount = promauto.With(config.Registerer).NewCounter(prometheus.CounterOpts{
		Name: "revstore_upstream_sessions_total", Help: "Times that an upstream server was selected.",
	})
	link.id = string(binary.LittleEndian.AppendUint64(nil, rand.Uint64()))
	link.returnCount = promauto.With(config.Registerer).NewCounter(prometheus.CounterOpts{
		Name: "revstore_upstream_returns_total",
		Help: "Times that a working upstream server was left for the preferred one.",
	})
	link.receivedBytes = promauto.With(config.Registerer).NewCounter(prometheus.CounterOpts{
		Name: "revstore_upstream_received_bytes_total", Help: "Bytes read from the connections to upstream servers.",
	})
	link.standbys.wake = make(chan struct{}, 1)
	link.leaderTime.Store(readMonotonicNanos())
	link.current.Store(&sessionSlot{replaced: make(chan struct{})})
	return link
}

// StartSibling returns a further link to the same cluster, which runs until ctx ends. It prefers the endpoint at index+1
// after the preferred one of l, which must have had a session.
func (l *FailoverClient) StartSibling(ctx context.Context, index int) *FailoverClient {
	config := l.config
	config.Logger, config.Registerer, config.FailbackDelay = slog.New(slog.DiscardHandler), nil, 0
	sibling := NewFailoverClient(config)
	sibling.id, sibling.tokens, sibling.receivedBytes = l.id, l.tokens, l.receivedBytes
	sibling.preference = l.preference%len(config.ListEndpoints()) + index + 1
	go sibling.Run(ctx) //nolint:errcheck // Its calls then fail, and l detects a new cluster too.
	return sibling
}

// GetBulkLink returns the link for a large read. That is l, unless it is busy: its writes would wait behind the response.
func (l *FailoverClient) GetBulkLink() *FailoverClient {
	if sibling := l.bulkLink.Load(); sibling != nil && sibling.current.Load().session.canServe() {
		return sibling
	}
	return l
}

// Run replaces failed sessions. It returns ErrClusterReplaced, or the error of ctx.
func (l *FailoverClient) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go l.runStandbys(ctx)
	// A cycle shows only after a few attempts, and must not wait for the interval of their failures.
	failureLogs := map[bool]*rate.Sometimes{false: {Interval: failureLogInterval}, true: {Interval: failureLogInterval}}
	for ctx.Err() == nil {
		previous := l.current.Load().session
		next, err := l.selectSession(ctx, previous)
		if next != nil && l.config.ClusterID == 0 {
			err = l.identifyCluster(ctx, next, cancel)
			if next.getClusterID() != l.config.ClusterID {
				next.discard()
				next, err = nil, cmp.Or(err, fmt.Errorf("%s: most endpoints belong to another cluster", &next.Endpoint))
			}
		}
		switch {
		case errors.Is(err, ErrClusterReplaced) && !next.hasLeader() && !previous.hasLeader():
			return err // A leaderless survivor of the old cluster must not hide the new one.
		case next != nil:
			l.replaceSession(next)
			l.useSession(ctx, next)
		case previous.isOpen():
			l.useSession(ctx, previous)
		case ctx.Err() == nil:
			l.connectError.Store(&err)
			failureLogs[errors.Is(err, errCycle)].Do(func() {
				l.config.Logger.Warn("no upstream endpoint is available", "error", err)
			})
			time.Sleep(AttemptInterval)
		}
	}
	return context.Cause(ctx)
}

func (l *FailoverClient) replaceSession(next *Session) {
	previous := l.current.Swap(&sessionSlot{session: next, replaced: make(chan struct{})})
	close(previous.replaced)
	logger := l.config.Logger
	if previous.session != nil {
		previous.session.endSession(errors.New("it has no leader, or does not reach it"))
		logger = logger.With(
			"previous", previous.session.Endpoint.String(), "cause", context.Cause(previous.session.Context),
		)
	}
	l.sessionCount.Inc()
	logger.Info(
		"selected an upstream endpoint", "endpoint", next.Endpoint.String(), "cluster",
		types.ID(l.config.ClusterID).String(),
	)
}

// waitForFailure returns when session has ended, or could not serve at two consecutive checks, or stop is closed.
func waitForFailure(session *Session, stop <-chan struct{}) {
	ticker := time.NewTicker(silenceTimeout / 2)
	defer ticker.Stop()
	for couldServe := true; ; couldServe = session.canServe() {
		select {
		case <-session.Context.Done():
			return
		case <-stop:
			return
		case <-ticker.C:
			if !couldServe && !session.canServe() {
				return
			}
		}
	}
}

// attempt is the result of openSession.
type attempt struct {
	session *Session
	err     error
}

// selectSession returns the first session whose server has a leader. Unless previous is open, it falls back to any
// session of the cluster. Only a server that confirms a barrier replaces a stalled one, since all may be slow.
func (l *FailoverClient) selectSession(ctx context.Context, previous *Session) (selected *Session, err error) {
	endpoints := l.orderEndpoints(previous)
	attempts, done := make(chan attempt), make(chan struct{})
	defer close(done)
	foreignCounts := map[uint64]int{}
	// Proxies with a backlog confirm no barrier in time, but forward calls. Once previous ends, none may be rejected
	// for that.
	var previousEnded <-chan struct{}
	if previous.hasLeader() && previous.isProxy() {
		previousEnded = previous.Context.Done()
	}
	for startedCount, finishedCount := 0, 0; finishedCount < len(endpoints); {
		if startedCount < len(endpoints) {
			go l.runAttempt(ctx, endpoints[startedCount], previous.hasLeader(), attempts, done, &selected)
			startedCount++
		}
		var result attempt
		select {
		case result = <-attempts:
			finishedCount++
		case <-previousEnded:
			return l.selectSession(ctx, previous)
		case <-time.After(AttemptInterval):
			continue
		}
		if result.err != nil {
			err = errors.Join(err, result.err)
			continue
		}
		switch clusterID := result.session.getClusterID(); {
		case l.config.ClusterID != 0 && clusterID != l.config.ClusterID:
			err = errors.Join(err, fmt.Errorf(
				"%s: cluster is %s, expected %s", &result.session.Endpoint, types.ID(clusterID),
				types.ID(l.config.ClusterID),
			))
			foreignCounts[clusterID]++
			if foreignCounts[clusterID] == len(endpoints)/2+1 {
				err = errors.Join(ErrClusterReplaced, err)
			}
		case previous.canServe():
			return nil, nil
		case result.session.hasLeader():
			return result.session, nil
		case !previous.isOpen():
			selected = result.session
		}
	}
	return selected, err
}

// runAttempt opens a session, and ends it unless it is *selected when done is closed.
func (l *FailoverClient) runAttempt(
	ctx context.Context, endpoint url.URL, needsBarrier bool, attempts chan<- attempt, done <-chan struct{},
	selected **Session,
) {
	session, err := l.openSession(ctx, endpoint)
	if err == nil && needsBarrier {
		err = session.waitForFirstBarrier()
	}
	if err != nil {
		err = fmt.Errorf("%s: %w", &endpoint, err)
	}
	select {
	case attempts <- attempt{session, err}:
		<-done
	case <-done:
	}
	if session != *selected {
		session.discard()
	}
}

// orderEndpoints spreads links over the servers. It starts a new link with the preferred endpoint, and otherwise leaves
// the server that has just failed for last.
func (l *FailoverClient) orderEndpoints(previous *Session) []url.URL {
	listed := l.config.ListEndpoints()
	endpoints := slices.Clone(listed)
	rand.Shuffle(len(endpoints), func(a, b int) { endpoints[a], endpoints[b] = endpoints[b], endpoints[a] })
	firstIndex := 0
	switch {
	case previous != nil:
		firstIndex = slices.Index(endpoints, previous.Endpoint) + 1
	case len(endpoints) > 0:
		firstIndex = slices.Index(endpoints, l.getPreferredEndpoint(listed))
	}
	return slices.Concat(endpoints[firstIndex:], endpoints[:firstIndex])
}

// WaitForSession returns an open session, or the error of ctx.
func (l *FailoverClient) WaitForSession(ctx context.Context) (*Session, error) {
	for {
		slot := l.current.Load()
		if slot.session.isOpen() {
			return slot.session, nil
		}
		select {
		case <-slot.replaced:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

// IsServerIntermediate reports whether the last heartbeat of the open session had is_intermediate.
func (l *FailoverClient) IsServerIntermediate() bool {
	session := l.current.Load().session
	return session.isOpen() && session.isIntermediate.Load()
}

// GetConnectError returns the cause of the last failure to reach any endpoint, or nil.
func (l *FailoverClient) GetConnectError() error { return *cmp.Or(l.connectError.Load(), new(error)) }

// GetStatus describes the member behind the newest session. It has no leader while no session is open, and is not
// serving before the first.
func (l *FailoverClient) GetStatus() status.Status {
	session := l.current.Load().session
	if session == nil {
		return status.Status{ProxyPath: l.awaited.getPath() + l.id}
	}
	state := session.state.Load()
	result := status.Status{
		ClusterID: state.GetClusterId(), MemberID: state.GetMemberId(), Term: state.GetRaftTerm(),
		HopCount: state.GetHopCount() + 1, ProxyPath: string(state.GetProxyPath()) + l.id, IsServing: true,
	}
	if session.isOpen() {
		result.LeaderID = state.GetLeaderId()
	}
	return result
}

// ReadEvents calls that method of the Delta service.
func (l *FailoverClient) ReadEvents(
	ctx context.Context, request *deltapb.ReadEventsRequest,
) (response *deltapb.ReadEventsResponse, err error) {
	err = l.RunCall(ctx, true, func(session *Session) (err error) {
		response, err = session.ReadEvents(ctx, request)
		return err
	})
	return response, err
}
