package grpcserver

import (
	"sync/atomic"
	"time"
)

// Constants of HTTP/2 and gRPC.
const (
	maxFrameBytes      = 16 << 10
	defaultWindowBytes = 65535
	headerTableBytes   = 4096
	// messagePrefixBytes holds the compression flag and the length of a message.
	messagePrefixBytes = 5
)

// Limits on a connection's input.
const (
	handshakeTimeout = 5 * time.Second
	// maxCallCount includes the calls that the client has reset, until their handlers return.
	maxCallCount = 1 << 16
	// maxHeaderListBytes covers a HEADERS frame with its CONTINUATION frames, after decompression.
	maxHeaderListBytes    = 64 << 10
	streamWindowBytes     = 1 << 20
	connectionWindowBytes = 8 << 20
	// A plaintext connection is closed after more than maxEarlyPingCount pings that each follow the previous one
	// within minPingInterval, with no response in between. These are etcd's values.
	minPingInterval   = 5 * time.Second
	maxEarlyPingCount = 2
	// A SETTINGS frame can take time in proportion to the number of streams.
	maxSettingsPerSecond = 100
	maxSettingsBurst     = 1000
	// smallMessageBytes is the largest request that needs no reservation, and that an InlineHandler receives.
	smallMessageBytes = 16 << 10
	// The buffer of an arriving message has up to partialGrowthFactor times the received bytes, so one frame allocates
	// all of a proxy's batch of writes.
	partialGrowthFactor = 20
	// unchargedMetadataBytes of each call are bounded only by maxCallCount.
	unchargedMetadataBytes = 1 << 10
	// messageOverheadBytes is charged for each queued message, which may be empty.
	messageOverheadBytes = 32
)

// Limits on a connection's output.
const (
	// maxUnsentBytes is the size of a stream's queue from which SendMsg waits.
	maxUnsentBytes = 64 << 10
	// writeBytes is the size of the output buffer from which messages stay in the queues of their streams.
	writeBytes = 64 << 10
	// bulkWriteBytes replaces writeBytes while a connection's own writer sends a large message.
	bulkWriteBytes = 192 << 10
	// maxOutputBytes is the size of the output buffer from which the reader waits, since most frames cause a reply.
	maxOutputBytes = 4 * writeBytes
)

// Limits on all connections together. Each connection may use its guaranteed amount even above the limit, so that one
// client cannot exclude the others.
const (
	// An incomplete call is a unary one whose request has not arrived. Flow control delays requests, but not headers.
	maxIncompleteCalls        = 16384
	guaranteedIncompleteCalls = 1024
	// Input is metadata, and each message without a reservation until its handler asks for the next.
	maxInputBytes        = 64 << 20
	guaranteedInputBytes = 2 * streamWindowBytes
	// Above these amounts of queued messages, a connection's new calls are refused. A stream counts with at most
	// smallMessageBytes, since the handler of a larger response reserves its memory.
	maxQueuedBytes        = 64 << 20
	guaranteedQueuedBytes = 2 << 20
	// guaranteedHandlerCount applies to streams, and to unary calls with a goroutine.
	guaranteedHandlerCount = 16
	guaranteedWatcherBytes = 64 << 10
	// guaranteedHTTPRequestCount applies to the requests other than gRPC calls. Their limit is the sum of those on streams
	// and on unary calls, so the gateway's streams, which also count as streams, cannot exclude its other requests.
	guaranteedHTTPRequestCount = 250
	// Selections may exceed the limit on watchers by this fraction.
	selectionExcessDivisor = 4
)

// quota is one client's use of a limit on all connections.
type quota struct {
	total                   *atomic.Int64
	limit, guaranteed, used int
}

func (q *quota) tryAcquire(amount int) bool { return q.tryAcquireWithExcess(amount, 0) }

// tryAcquireWithExcess lets the total exceed the limit by up to excess.
func (q *quota) tryAcquireWithExcess(amount, excess int) bool {
	q.used += amount
	if q.total.Add(int64(amount))-int64(excess) > int64(q.limit) && q.used > q.guaranteed {
		q.addAmount(-amount)
		return false
	}
	return true
}

func (q *quota) isExceeded() bool { return q.used > q.guaranteed && q.total.Load() > int64(q.limit) }

// addAmount ignores the limit. amount may be negative.
func (q *quota) addAmount(amount int) {
	if amount != 0 {
		q.used += amount
		q.total.Add(int64(amount))
	}
}
