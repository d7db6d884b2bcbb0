package upstream

import (
	"context"
	"net/url"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/status"
)

const lateDelay = 100 * time.Millisecond

func newRouteSet(t *testing.T, endpoints ...url.URL) *RouteSet {
	routes := &RouteSet{Config: Config{ListEndpoints: func() []url.URL { return endpoints }}}
	t.Cleanup(routes.Close)
	return routes
}

func TestRouteThatHasJustFailedFollowsThoseThatWereLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		routes := newRouteSet(t, url.URL{Host: "a"}, url.URL{Host: "b"})
		late := routes.SelectRoute(lateDelay)
		require.Same(t, late, routes.SelectRoute(lateDelay))
		time.Sleep(lateDelay)
		refusing := routes.SelectRoute(lateDelay)
		require.NotSame(t, late, refusing)
		routes.RecordResult(refusing, status.ErrWriteNotSent)
		require.Same(t, late, routes.SelectRoute(lateDelay))

		routes.RecordResult(late, nil)
		time.Sleep(time.Hour)
		require.Same(t, late, routes.SelectRoute(lateDelay), "a route that has answered is kept")
	})
}

func TestSessionIsFirstRouteAndItsServerIsLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		session, other := newFakeSession(t, 0), url.URL{Host: "other"}
		routes := newRouteSet(t, session.Endpoint, other)
		routes.Client = NewFailoverClient(Config{})
		routes.Client.current.Store(&sessionSlot{session: session})
		for _, expectedEndpoint := range []url.URL{{}, other, session.Endpoint, {}} {
			require.Equal(t, expectedEndpoint, routes.SelectRoute(lateDelay).endpoint)
			time.Sleep(lateDelay)
		}
	})
}

func TestRouteIsReplacedAfterDeadline(t *testing.T) {
	routes := newRouteSet(t, url.URL{Host: "a"})
	silent := routes.SelectRoute(lateDelay)
	routes.RecordResult(silent, context.DeadlineExceeded)
	require.NotSame(t, silent.Connection, routes.SelectRoute(lateDelay).Connection)
	routes.Close()
	require.Nil(t, routes.SelectRoute(lateDelay))
}
