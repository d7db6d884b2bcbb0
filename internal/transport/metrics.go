package transport

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"go.etcd.io/etcd/client/pkg/v3/types"
)

// metrics uses etcd's names. Each vector has the peer's hexadecimal id as a label.
type metrics struct {
	activePeers                            *prometheus.GaugeVec
	sentBytes, receivedBytes, droppedSends *prometheus.CounterVec
	roundTripSeconds                       *prometheus.HistogramVec
	deferredWrites                         prometheus.Counter
}

func newMetrics(config Config) metrics {
	factory := promauto.With(config.Registerer)
	newCounter := func(name, help, label string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{label})
	}
	return metrics{
		deferredWrites: factory.NewCounter(prometheus.CounterOpts{
			Name: "revstore_peer_deferred_writes_total", Help: "Writes to peers that were left to a writer goroutine.",
		}),
		roundTripSeconds: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "etcd_network_peer_round_trip_time_seconds", Help: "Samples of TCP's smoothed round-trip time to the peer.",
			Buckets: prometheus.ExponentialBuckets(0.0001, 2, 16),
		}, []string{"To"}),
		activePeers: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "etcd_network_active_peers", Help: "1 if this member is connected to the peer.",
			ConstLabels: prometheus.Labels{"Local": types.ID(config.MemberID).String()},
		}, []string{"Remote"}),
		sentBytes:     newCounter("etcd_network_peer_sent_bytes_total", "Bytes sent to the peer, without snapshots.", "To"),
		receivedBytes: newCounter("etcd_network_peer_received_bytes_total", "Bytes received from the peer, without snapshots.", "From"),
		droppedSends:  newCounter("etcd_network_peer_sent_failures_total", "Messages to the peer that were dropped.", "To"),
	}
}
