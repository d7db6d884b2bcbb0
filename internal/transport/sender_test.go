package transport

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStartingPeerThatHasDialedIsRetriedWithoutBackoff(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, "this member is starting", http.StatusServiceUnavailable)
	}))
	defer server.Close()
	s := &sender{transport: New(Config{MemberID: 1}), id: 2}
	defer s.transport.Close()
	_, err := s.transport.connectPeer(t.Context(), s.id, server.URL)
	require.Equal(t, refusalRetryDelay, s.getRetryDelay(time.Second, false, err))
	s.transport.receivers[s.id] = new(receiver)
	require.Equal(t, minRetryDelay, s.getRetryDelay(time.Second, false, err))
	require.Equal(t, refusalRetryDelay, s.getRetryDelay(time.Second, false, errRefused))
}

func TestKeepalivesSuitPeerWithDefaultTimeout(t *testing.T) {
	member := New(Config{IdleTimeout: 10_000 * time.Hour})
	defer member.Close()
	require.LessOrEqual(t, member.getKeepaliveDelay(), defaultIdleTimeout/keepalivesPerTimeout)
}
