package transport_test

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/transport"
)

const (
	clusterID   = 0xc1
	testTimeout = 30 * time.Second
)

type member struct {
	*transport.Transport
	url          string
	ctx          context.Context // releases a blocked Receive at the end of the test
	messages     chan []byte
	disconnects  chan uint64
	partialCount atomic.Int64
}

func (m *member) Receive(_ uint64, messages [][]byte) {
	for _, message := range messages {
		select {
		case m.messages <- bytes.Clone(message):
		case <-m.ctx.Done():
		}
	}
}

func (m *member) Send(to uint64, message []byte) bool {
	defer m.Flush()
	prefixEnd, payloadEnd := len(message)/8, len(message)/4
	return m.Transport.Send(to, message[:prefixEnd], message[prefixEnd:payloadEnd], message[payloadEnd:])
}

func (m *member) HandlePartialMessage(uint64) { m.partialCount.Add(1) }

func (m *member) HandleDisconnect(from uint64) { m.disconnects <- from }

func startMember(t testing.TB, config transport.Config, usesTLS bool) *member {
	m := &member{ctx: t.Context(), messages: make(chan []byte, 1000), disconnects: make(chan uint64, 1000)}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { m.ServeHTTP(w, r) }))
	if usesTLS {
		server.StartTLS()
		config.GetTLSConfig = server.Client().Transport.(*http.Transport).TLSClientConfig.Clone
	} else {
		server.Start()
	}
	if config.IdleTimeout == 0 {
		config.IdleTimeout = testTimeout
	}
	if config.ClusterID == 0 {
		config.ClusterID = clusterID
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	m.url, config.PeerURLs, config.Handler = server.URL, []string{server.URL}, m
	m.Transport = transport.New(config)
	t.Cleanup(server.Close)
	t.Cleanup(m.Close)
	return m
}

func receiveValue[T any](t testing.TB, channel chan T) (value T) {
	select {
	case value = <-channel:
	case <-time.After(testTimeout):
		require.FailNow(t, "nothing was received before the timeout")
	}
	return value
}

func sendWhenConnected(t testing.TB, from *member, to uint64, message []byte) {
	require.Eventually(t, func() bool { return from.Send(to, message) }, testTimeout, time.Millisecond)
}

// startPair returns two members of which only the first is configured to know the other.
func startPair(t testing.TB, config transport.Config, usesTLS bool) (first, second *member) {
	config.MemberID = 1
	first = startMember(t, config, usesTLS)
	config.MemberID = 2
	second = startMember(t, config, usesTLS)
	first.SetPeers(map[uint64][]string{1: {first.url}, 2: {"not a URL", second.url}}, 10)
	sendWhenConnected(t, first, 2, []byte("request"))
	require.Equal(t, "request", string(receiveValue(t, second.messages)))
	sendWhenConnected(t, second, 1, []byte("response"))
	require.Equal(t, "response", string(receiveValue(t, first.messages)))
	return first, second
}

func TestMessagesArriveInOrder(t *testing.T) {
	for _, usesTLS := range []bool{false, true} {
		first, second := startPair(t, transport.Config{}, usesTLS)
		require.Equal(t, []string{first.url}, second.GetPeerURLs(1))
		newMessage := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, 1<<(i%21)) }
		for i := range 100 {
			require.True(t, first.Send(2, newMessage(i)))
		}
		for i := range 100 {
			require.True(t, bytes.Equal(newMessage(i), receiveValue(t, second.messages)), "message %d", i)
		}
		require.False(t, first.Send(2, make([]byte, transport.MaxMessageBytes+1)))
		require.False(t, first.Send(3, []byte("unknown peer")))

		first.Close()
		require.EqualValues(t, 1, receiveValue(t, second.disconnects))
		require.Eventually(t, func() bool { return len(second.GetPeerURLs(1)) == 0 }, testTimeout, time.Millisecond)
	}
}

func TestQueueIsBoundedWhileReceiverIsBlocked(t *testing.T) {
	first, second := startPair(t, transport.Config{QueueBytes: 1 << 20}, false)
	for range cap(second.messages) + 1 {
		require.True(t, first.Send(2, []byte("filler")))
	}
	acceptedCount := 0
	for ; first.Send(2, make([]byte, 100<<10)); acceptedCount++ {
		require.Less(t, acceptedCount, 1000)
	}
	for range cap(second.messages) + 1 + acceptedCount {
		receiveValue(t, second.messages)
	}
}

func TestMismatchedHandshakeIsRefused(t *testing.T) {
	handshakes := make(chan transport.Handshake, 1000)
	target := startMember(t, transport.Config{MemberID: 2, OnForeignCluster: func(h transport.Handshake) { handshakes <- h }}, false)
	foreign := startMember(t, transport.Config{ClusterID: 0xc2, MemberID: 1}, false)
	foreign.SetPeers(map[uint64][]string{2: {target.url}}, 10)
	require.Equal(t, transport.Handshake{ClusterID: 0xc2, SenderID: 1, ReceiverID: 2, SenderURLs: []string{foreign.url}}, receiveValue(t, handshakes))
	require.False(t, foreign.Send(2, []byte("message")))

	for expectedReason, values := range map[string][4]string{
		`protocol "revstore-peer/2", expected`: {"revstore-peer/2", "c1", "1", "2"},
		"expected a hexadecimal id":            {"revstore-peer/1", "c1", "", "2"},
		"cluster id mismatch":                  {"revstore-peer/1", "c2", "1", "2"},
		"dialed member 3 and reached member 2": {"revstore-peer/1", "c1", "1", "3"},
	} {
		request, recorder := httptest.NewRequestWithContext(t.Context(), http.MethodGet, transport.Path, nil), httptest.NewRecorder()
		for i, name := range []string{"Upgrade", "Revstore-Cluster-Id", "Revstore-Sender-Id", "Revstore-Receiver-Id"} {
			request.Header.Set(name, values[i])
		}
		target.ServeHTTP(recorder, request)
		require.GreaterOrEqual(t, recorder.Code, http.StatusBadRequest)
		require.Contains(t, recorder.Body.String(), expectedReason)
	}
}

// startProxy returns the URL of a proxy, and a function that silences its current connections without closing them.
func startProxy(t *testing.T, targetURL string) (proxyURL string, silence func()) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var mutex sync.Mutex
	var connections []net.Conn
	visitConnections := func(visit func(net.Conn) error) {
		mutex.Lock()
		defer mutex.Unlock()
		for _, connection := range connections {
			_ = visit(connection)
		}
	}
	t.Cleanup(func() { _ = listener.Close(); visitConnections(net.Conn.Close) })
	go func() {
		for inbound, err := listener.Accept(); err == nil; inbound, err = listener.Accept() {
			if outbound, err := new(net.Dialer).DialContext(t.Context(), "tcp", targetURL[len("http://"):]); err == nil {
				mutex.Lock()
				connections = append(connections, inbound, outbound)
				mutex.Unlock()
				go func() { _, _ = io.Copy(inbound, outbound) }()
				go func() { _, _ = io.Copy(outbound, inbound) }()
			}
		}
	}()
	return "http://" + listener.Addr().String(), func() {
		visitConnections(func(connection net.Conn) error { return connection.SetDeadline(time.Now()) })
	}
}

func TestSilentConnectionIsReplaced(t *testing.T) {
	first := startMember(t, transport.Config{MemberID: 1, IdleTimeout: 300 * time.Millisecond}, false)
	second := startMember(t, transport.Config{MemberID: 2, IdleTimeout: 300 * time.Millisecond}, false)
	proxyURL, silence := startProxy(t, second.url)
	first.SetPeers(map[uint64][]string{2: {proxyURL}}, 10)
	for round := range byte(3) {
		require.Eventually(t, func() bool {
			first.Send(2, []byte{round})
			for len(second.messages) > 0 {
				if (<-second.messages)[0] == round {
					return true
				}
			}
			return false
		}, testTimeout, 5*time.Millisecond)
		silence()
	}
	require.Empty(t, second.disconnects)
}

// channelWriter sends each write to its channel.
type channelWriter chan string

func (w channelWriter) Write(data []byte) (int, error) {
	w <- string(data)
	return len(data), nil
}

func TestOnlyPersistentFailureIsWarning(t *testing.T) {
	t.Parallel()
	starting := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "starting", http.StatusServiceUnavailable)
	}))
	defer starting.Close()
	warnings := make(channelWriter, 100)
	logger := slog.New(slog.NewTextHandler(warnings, &slog.HandlerOptions{Level: slog.LevelWarn}))
	startTime := time.Now()
	startMember(t, transport.Config{MemberID: 1, Logger: logger}, false).SetPeers(map[uint64][]string{2: {starting.URL}}, 10)
	require.Contains(t, receiveValue(t, warnings), `status 503: starting"`)
	require.Greater(t, time.Since(startTime), 3*time.Second)
}

func BenchmarkRoundTrip(b *testing.B) {
	for name, usesTLS := range map[string]bool{"plain": false, "tls": true} {
		b.Run(name, func(b *testing.B) {
			first, second := startPair(b, transport.Config{}, usesTLS)
			for message := make([]byte, 4096); b.Loop(); {
				first.Send(2, message)
				second.Send(1, (<-second.messages)[:32])
				<-first.messages
			}
		})
	}
}

func TestPartOfLargeMessageIsReported(t *testing.T) {
	first, second := startPair(t, transport.Config{}, false)
	require.True(t, first.Send(2, make([]byte, 16<<20)))
	receiveValue(t, second.messages)
	require.Positive(t, second.partialCount.Load())
}

func TestTentativeIDIsAcceptedOnlyAtItsPeerURL(t *testing.T) {
	var tentativeIndex atomic.Uint64
	tentativeIndex.Store(10)
	first, second := startPair(t, transport.Config{GetTentativeIndex: tentativeIndex.Load}, false)
	second.SetPeers(map[uint64][]string{1: {"not a URL", strings.ToUpper(first.url)}}, 10)
	sendWhenConnected(t, first, 2, []byte("listed"))
	require.Equal(t, "listed", string(receiveValue(t, second.messages)))

	second.SetPeers(map[uint64][]string{1: {"not a URL"}}, 10)
	isDisconnected := func() bool { return len(second.GetPeerURLs(1)) == 1 && !first.Send(2, []byte("moved")) }
	require.Eventually(t, isDisconnected, testTimeout, time.Millisecond)
	request, recorder := httptest.NewRequestWithContext(t.Context(), http.MethodGet, transport.Path, nil), httptest.NewRecorder()
	request.Header = http.Header{
		"Upgrade": {"revstore-peer/1"}, "Revstore-Cluster-Id": {"c1"}, "Revstore-Sender-Id": {"1"}, "Revstore-Receiver-Id": {"2"},
		"Revstore-Sender-Url": {first.url}, "Revstore-Tentative-Index": {"10"},
	}
	second.ServeHTTP(recorder, request)
	require.Equal(t, http.StatusConflict, recorder.Code)
	require.Contains(t, recorder.Body.String(), "--initial-advertise-peer-urls")

	second.SetPeers(map[uint64][]string{1: {"not a URL"}}, 9)
	sendWhenConnected(t, first, 2, []byte("stale receiver"))
	require.Equal(t, "stale receiver", string(receiveValue(t, second.messages)))

	second.SetPeers(map[uint64][]string{1: {"not a URL"}}, 10)
	require.Eventually(t, isDisconnected, testTimeout, time.Millisecond)
	tentativeIndex.Store(0)
	sendWhenConnected(t, first, 2, []byte("confirmed"))
	require.Equal(t, "confirmed", string(receiveValue(t, second.messages)))
}

func TestConnectedURLIsOneThatWorks(t *testing.T) {
	first, second := startMember(t, transport.Config{ClusterID: 1, MemberID: 1}, false), startMember(t, transport.Config{ClusterID: 1, MemberID: 2}, false)
	require.Empty(t, first.GetConnectedURL(2))
	first.SetPeers(map[uint64][]string{2: {"not a URL", second.url}}, 1)
	sendWhenConnected(t, first, 2, []byte("message"))
	require.Equal(t, second.url, first.GetConnectedURL(2))
}
