package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/voskar-cloud/revstore/internal/membudget"
)

const (
	// Path is where ServeHTTP must be mounted on the peer listener.
	Path = "/revstore/stream"
	// MaxMessageBytes is the size of the largest message.
	MaxMessageBytes = 64 << 20

	defaultIdleTimeout = time.Second
	// keepalivesPerTimeout is the number of keepalives that must be lost before a connection is given up.
	keepalivesPerTimeout = 8
	refusalLogInterval   = 10 * time.Second
)

// Handler receives the events of inbound connections, on the goroutine that reads the connection.
type Handler interface {
	// Receive delivers the messages of one read, and must not retain them. While it blocks, the sender's queue fills.
	Receive(from uint64, messages [][]byte)
	// HandlePartialMessage reports a read that brought a part of a message and completed none, unless the
	// Handler was called within the last millisecond.
	HandlePartialMessage(from uint64)
	// HandleDisconnect reports that the peer closed or reset its connection, as happens when its process ends.
	// A connection that merely falls silent is not reported.
	HandleDisconnect(from uint64)
}

// Config configures a Transport.
type Config struct {
	ClusterID, MemberID uint64
	// PeerURLs are this member's. They let a peer answer before it has learned of this member from the log.
	PeerURLs []string
	// GetTentativeIndex, if not nil, is called for each connection. See Handshake.TentativeIndex.
	GetTentativeIndex func() uint64
	// GetTLSConfig is called for each connection to an https URL, so that certificates can change. The Transport
	// modifies the result.
	GetTLSConfig func() *tls.Config
	// OnTLSConnection, if not nil, receives each dialed connection after its handshake, and may close it at any time.
	OnTLSConnection func(*tls.Conn)
	Handler         Handler
	Logger          *slog.Logger
	// Registerer may be nil.
	Registerer prometheus.Registerer
	// OnForeignCluster, if not nil, is called each time a member of another cluster connects and is refused.
	OnForeignCluster func(Handshake)
	// IdleTimeout is the silence after which a connection is replaced. The default is one second.
	IdleTimeout time.Duration
	// KeepaliveInterval defaults to one that suits IdleTimeout, and also a peer whose timeout is the default.
	KeepaliveInterval time.Duration
	// QueueBytes bounds the messages that wait for one peer, apart from the write in progress.
	QueueBytes int
}

// Transport is one member's set of connections.
type Transport struct {
	config     Config
	ctx        context.Context // the lifetime of the goroutines; Close cancels it
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	refusalLog rate.Sometimes
	metrics    metrics

	// mutex guards the fields below. senders has a key exactly if configuredURLs or receivers has it.
	mutex           sync.RWMutex
	configuredURLs  map[uint64][]string
	configuredIndex uint64
	receivers       map[uint64]*receiver
	senders         map[uint64]*sender
}

// New returns a Transport without peers.
func New(config Config) *Transport {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.IdleTimeout = cmp.Or(config.IdleTimeout, defaultIdleTimeout)
	config.KeepaliveInterval = cmp.Or(config.KeepaliveInterval, min(config.IdleTimeout, defaultIdleTimeout)/keepalivesPerTimeout)
	config.QueueBytes = cmp.Or(config.QueueBytes, membudget.Ample.GetBytes(membudget.PeerQueue))
	t := &Transport{
		config: config, metrics: newMetrics(config), refusalLog: rate.Sometimes{Interval: refusalLogInterval},
		receivers: map[uint64]*receiver{}, senders: map[uint64]*sender{},
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	return t
}

// Send queues a message for the next Flush: a copy of prefix, followed by payloads, whose bytes must never change. It
// returns false, and drops the message, if the peer is not connected, its queue is full, or the message is empty or
// above MaxMessageBytes.
func (t *Transport) Send(to uint64, prefix []byte, payloads ...[]byte) bool {
	messageBytes := len(prefix)
	for _, payload := range payloads {
		messageBytes += len(payload)
	}
	t.mutex.RLock()
	sender := t.senders[to]
	t.mutex.RUnlock()
	return sender != nil && messageBytes > 0 && messageBytes <= MaxMessageBytes &&
		sender.enqueueMessage(messageBytes, prefix, payloads)
}

// Flush writes the queued messages of all peers and never blocks. It makes the system calls itself where it can, which
// costs less than waking a goroutine per peer. See journal/replication-cost.md.
func (t *Transport) Flush() {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, sender := range t.senders {
		sender.flushQueue()
	}
}

// DiscardQueues resets the outbound connections, which drops their unsent messages, also those in the kernel. It does not
// block.
func (t *Transport) DiscardQueues() {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, sender := range t.senders {
		sender.resetConnection()
	}
}

// SetPeers replaces the peers by those at appliedIndex, ignoring this member's own id. An established connection
// outlives a change of URLs, unless its sender's id was tentative.
func (t *Transport) SetPeers(peerURLs map[uint64][]string, appliedIndex uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.configuredURLs, t.configuredIndex = map[uint64][]string{}, appliedIndex
	for id, urls := range peerURLs {
		if id != t.config.MemberID {
			t.configuredURLs[id] = slices.Clone(urls)
			t.reconcileSender(id)
		}
	}
	for id := range t.senders {
		t.reconcileSender(id)
	}
	for _, receiver := range t.receivers {
		if t.checkTentativeID(receiver.handshake) != nil {
			receiver.cancel()
		}
	}
}

// GetPeerURLs returns the configured URLs of peer id, followed by any others that its current connection announced.
func (t *Transport) GetPeerURLs(id uint64) []string {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	urls := slices.Clone(t.configuredURLs[id])
	if receiver := t.receivers[id]; receiver != nil {
		for _, url := range receiver.handshake.SenderURLs {
			if !slices.Contains(urls, url) {
				urls = append(urls, url)
			}
		}
	}
	return urls
}

// GetConnectedURL returns the URL through which messages currently reach peer id, or the empty string.
func (t *Transport) GetConnectedURL(id uint64) string {
	t.mutex.RLock()
	sender := t.senders[id]
	t.mutex.RUnlock()
	if sender == nil {
		return ""
	}
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	if sender.link == nil {
		return ""
	}
	return sender.link.peerURL
}

// reconcileSender starts or stops the sender for peer id. The caller holds t.mutex.
func (t *Transport) reconcileSender(id uint64) {
	_, isConfigured := t.configuredURLs[id]
	isNeeded := (isConfigured || t.receivers[id] != nil) && t.ctx.Err() == nil
	switch existing := t.senders[id]; {
	case isNeeded && existing == nil:
		t.senders[id] = t.startSender(id)
	case !isNeeded && existing != nil:
		existing.cancel()
		delete(t.senders, id)
	}
}

// Close closes all connections, and returns when the Handler is no longer being called.
func (t *Transport) Close() {
	t.mutex.Lock()
	t.cancel()
	t.mutex.Unlock()
	t.goroutines.Wait()
}

// getKeepaliveDelay returns the time until the next multiple of the keepalive interval on the wall clock, so that one
// wake-up serves the keepalives of all connections.
func (t *Transport) getKeepaliveDelay() time.Duration {
	interval := t.config.KeepaliveInterval
	now := time.Now()
	return interval - now.Sub(now.Truncate(interval))
}

// notify wakes the goroutine that waits on signal, a channel of capacity 1.
func notify(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
