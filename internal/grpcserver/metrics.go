package grpcserver

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	writes, blockedWrites, inlineCalls, deferredPings, protocolErrors, gzipSavedBytes prometheus.Counter
	unreadCalls, memoryWaitSeconds, refusedWatchers                                   prometheus.Counter
	sentBytes, receivedBytes, shedCalls, shedConnections                              prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) metrics {
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(registerer).NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return metrics{
		writes:            newCounter("revstore_grpc_socket_writes_total", "Writes to the sockets of clients."),
		blockedWrites:     newCounter("revstore_grpc_blocked_writes_total", "Writes that had to wait for a client."),
		unreadCalls:       newCounter("revstore_grpc_unread_calls_total", "Calls that were ended to free the messages that their client did not read."),
		memoryWaitSeconds: newCounter("revstore_grpc_memory_wait_seconds_total", "Time that streams waited for unread messages to be freed."),
		refusedWatchers:   newCounter("revstore_grpc_refused_watchers_total", "Watchers and selections that exceeded the memory for watchers."),
		inlineCalls:       newCounter("revstore_grpc_inline_calls_total", "Calls that were served without a goroutine."),
		deferredPings:     newCounter("revstore_grpc_deferred_pings_total", "Bandwidth estimation pings whose acknowledgement was deferred."),
		gzipSavedBytes:    newCounter("revstore_grpc_gzip_saved_bytes_total", "Bytes saved by compressing responses on congested links."),
		sentBytes:         newCounter("etcd_network_client_grpc_sent_bytes_total", "Bytes of HTTP/2 frames sent to clients."),
		receivedBytes:     newCounter("etcd_network_client_grpc_received_bytes_total", "Bytes of messages received from clients."),
		shedCalls:         newCounter("revstore_shed_calls_total", "Calls that a slow member has refused, to be repeated on another."),
		shedConnections:   newCounter("revstore_shed_connections_total", "Connections that a slow member has drained."),
		protocolErrors:    newCounter("revstore_grpc_protocol_errors_total", "Connections that were closed for violating HTTP/2 or a limit."),
	}
}
