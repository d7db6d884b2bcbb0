package transport_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/transport"
)

func countDeferredWrites(t *testing.T, registry *prometheus.Registry) (count float64) {
	families, err := registry.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() == "revstore_peer_deferred_writes_total" {
			count = family.GetMetric()[0].GetCounter().GetValue()
		}
	}
	return count
}

func TestFlushWritesDirectlyUntilSocketIsFull(t *testing.T) {
	for _, usesTLS := range []bool{false, true} {
		registry := prometheus.NewRegistry()
		// A keepalive would defer a concurrent write too.
		first := startMember(t, transport.Config{MemberID: 1, Registerer: registry, IdleTimeout: time.Hour, KeepaliveInterval: time.Hour}, usesTLS)
		second := startMember(t, transport.Config{MemberID: 2}, usesTLS)
		first.SetPeers(map[uint64][]string{2: {second.url}}, 10)
		newMessage := func(index int) []byte { return bytes.Repeat([]byte{byte(index)}, 20_001) }
		fillerCount := cap(second.messages) + 1
		sendWhenConnected(t, first, 2, []byte{0})
		for range fillerCount - 1 {
			require.True(t, first.Send(2, []byte{0}))
		}
		require.Zero(t, countDeferredWrites(t, registry))

		// The receiver is blocked, so one of these messages is written only in part.
		sentCount := 0
		for ; countDeferredWrites(t, registry) < 3; sentCount++ {
			require.True(t, first.Send(2, newMessage(sentCount)))
		}
		for range fillerCount {
			receiveValue(t, second.messages)
		}
		for index := range sentCount {
			require.True(t, bytes.Equal(newMessage(index), receiveValue(t, second.messages)), "message %d", index)
		}
	}
}
