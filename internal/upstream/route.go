package upstream

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/url"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
)

// routeIdleTimeout is how long a Route keeps its own connection without calls.
const routeIdleTimeout = 10 * time.Second

// Route is a connection that a RouteSet judges by the answers to its calls.
type Route struct {
	Connection *grpc.ClientConn
	endpoint   url.URL
	// The mutex of the RouteSet guards the fields below.
	selectTime time.Time
	// suspectTime is when the oldest call since the last answer fails or becomes late, or zero without such a call.
	suspectTime time.Time
}

// RouteSet selects a server for each attempt of an idempotent call. It needs no session, and so reaches a server that
// only forwards calls. The caller must check the cluster id of each answer.
type RouteSet struct {
	Config Config
	// Client, if it is set, adds the connection of its session as the preferred route.
	Client *FailoverClient

	mutex sync.Mutex // Guards the fields below.
	// routes have connections of their own.
	routes       []*Route
	sessionRoute *Route
	isClosed     bool
}

// SelectRoute returns the first route that is not suspect, or else the least recently selected one, or nil if there is
// none. The result becomes suspect after lateDelay without RecordResult.
func (s *RouteSet) SelectRoute(lateDelay time.Duration) *Route {
	endpoints := s.Config.ListEndpoints()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	candidates, now := s.listCandidates(endpoints), time.Now()
	if len(candidates) == 0 {
		return nil
	}
	selected := slices.MinFunc(candidates, func(a, b *Route) int { return a.selectTime.Compare(b.selectTime) })
	isTrusted := func(route *Route) bool { return route.suspectTime.IsZero() || now.Before(route.suspectTime) }
	if index := slices.IndexFunc(candidates, isTrusted); index >= 0 {
		selected = candidates[index]
	}
	selected.selectTime = now
	if selected.suspectTime.IsZero() {
		selected.suspectTime = now.Add(lateDelay)
	}
	return selected
}

// RecordResult follows an answer on route if err is nil, and otherwise a failure.
func (s *RouteSet) RecordResult(route *Route, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	route.suspectTime = time.Time{}
	if err != nil {
		route.suspectTime = time.Now()
	}
	if errors.Is(err, context.DeadlineExceeded) {
		// After a partition, a new connection works sooner than one that waits for a retransmission.
		s.closeRoutes(func(candidate *Route) bool { return candidate == route })
	}
}

// listCandidates requires s.mutex. A second connection to the server of the session comes last.
func (s *RouteSet) listCandidates(endpoints []url.URL) []*Route {
	if s.isClosed {
		return nil
	}
	s.closeRoutes(func(route *Route) bool { return !slices.Contains(endpoints, route.endpoint) })
	for _, endpoint := range endpoints {
		if !slices.ContainsFunc(s.routes, func(route *Route) bool { return route.endpoint == endpoint }) {
			s.addRoute(endpoint)
		}
	}
	if s.Client == nil || !s.Client.current.Load().session.isOpen() {
		return s.routes
	}
	session := s.Client.current.Load().session
	if s.sessionRoute == nil || s.sessionRoute.Connection != session.Connection {
		s.sessionRoute = &Route{Connection: session.Connection}
	}
	index := slices.IndexFunc(s.routes, func(route *Route) bool { return route.endpoint == session.Endpoint })
	return slices.Concat([]*Route{s.sessionRoute}, s.routes[index+1:], s.routes[:index+1])
}

// addRoute requires s.mutex. The route connects at its first call.
func (s *RouteSet) addRoute(endpoint url.URL) {
	tokens := &TokenSource{Login: s.Config.Login}
	if s.Client != nil {
		tokens = s.Client.tokens
	}
	connection, err := s.Config.newConnection(endpoint, tokens,
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			return s.Config.dialWithoutLinger(ctx, endpoint, ConnectTimeout)
		}),
		grpc.WithIdleTimeout(routeIdleTimeout),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: AttemptInterval, Multiplier: 2, MaxDelay: silenceTimeout},
			MinConnectTimeout: 2 * ConnectTimeout,
		}),
	)
	if err != nil {
		s.Config.Logger.Warn("cannot use an upstream endpoint", "endpoint", endpoint.String(), "error", err)
		return
	}
	s.routes = slices.Insert(s.routes, rand.N(len(s.routes)+1), &Route{Connection: connection, endpoint: endpoint})
}

// closeRoutes requires s.mutex.
func (s *RouteSet) closeRoutes(shouldClose func(*Route) bool) {
	s.routes = slices.DeleteFunc(s.routes, func(route *Route) bool {
		return shouldClose(route) && route.Connection.Close() == nil // It fails only if it is repeated.
	})
}

// Close ends the calls on the connections of s, which then has no route.
func (s *RouteSet) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	s.closeRoutes(func(*Route) bool { return true })
}
