package grpcserver

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/peer"

	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
)

// client is the owner of quotas: a connection, or one client of the gateway or of a member that forwards calls. The
// connection's mutex guards it.
type client struct {
	// ctx has the peer and identity.
	ctx      context.Context
	identity *admission.Client
	// forwardedID is the value of ForwardedKey or GatewayClientKey, or empty. callCount is the client's part of
	// connection.callCount.
	forwardedID string
	callCount   int

	incompleteCalls, input, queued    quota
	unaryCalls, streamCalls, watchers quota
	httpRequests, waitingCalls        quota
	// reservedCalls counts the calls of Config.ReservedMethod beyond streamCalls. The clients of a member share it.
	reservedCalls *quota
	// unreadBytes is the sum over the client's streams.
	unreadBytes atomic.Int64
}

// identityGenerationSize bounds each map of an identityCache.
const identityGenerationSize = 4096

// identityCache keeps the identities of forwarded clients between their calls, because a new identity is last in every
// queue. A member does not report the end of a client's connection, so the least recently used ones are dropped.
type identityCache struct{ current, previous map[string]*admission.Client }

func (c *identityCache) getOrAddIdentity(forwardedID string, newIdentity *admission.Client) *admission.Client {
	identity := cmp.Or(c.current[forwardedID], c.previous[forwardedID], newIdentity)
	if c.current == nil || len(c.current) == identityGenerationSize {
		c.current, c.previous = map[string]*admission.Client{}, c.current
	}
	c.current[forwardedID] = identity
	return identity
}

func (c *connection) newClient(forwardedID string) *client {
	server, memory, identity := c.server, c.server.config.Memory, admission.NewClient()
	ctx := peer.NewContext(context.Background(), &peer.Peer{Addr: c.accepted.RemoteAddr(), LocalAddr: c.accepted.LocalAddr()})
	reservedCalls := &c.reservedCalls
	if c.socket.IsFromGateway {
		identity = cmp.Or(findGatewayClient(forwardedID), identity)
		reservedCalls = &quota{total: &server.streamCount, guaranteed: guaranteedHandlerCount}
	} else if forwardedID != "" {
		identity = c.forwardedIdentities.getOrAddIdentity(forwardedID, identity)
	}
	return &client{
		ctx: admission.WithClient(ctx, identity), identity: identity, forwardedID: forwardedID, reservedCalls: reservedCalls,
		incompleteCalls: quota{total: &server.incompleteCallCount, limit: maxIncompleteCalls, guaranteed: guaranteedIncompleteCalls},
		input:           quota{total: &server.inputBytes, limit: min(maxInputBytes, memory.GetBytes(membudget.Requests)), guaranteed: guaranteedInputBytes},
		queued:          quota{total: &server.queuedBytes, limit: min(maxQueuedBytes, memory.GetBytes(membudget.UnreadMessages)), guaranteed: guaranteedQueuedBytes},
		unaryCalls:      quota{total: &server.unaryCallCount, limit: memory.GetMaxCallCount(), guaranteed: guaranteedHandlerCount},
		waitingCalls:    quota{total: &server.waitingCallCount, limit: min(memory.GetMaxCallCount(), maxCallCount/2), guaranteed: guaranteedHandlerCount},
		streamCalls:     quota{total: &server.streamCount, limit: memory.GetMaxCallCount(), guaranteed: guaranteedHandlerCount},
		httpRequests:    quota{total: &server.httpRequestCount, limit: 2 * memory.GetMaxCallCount(), guaranteed: guaranteedHTTPRequestCount},
		watchers:        quota{total: &server.watcherBytes, limit: memory.GetMaxWatcherBytes(), guaranteed: guaranteedWatcherBytes},
	}
}

// acquireClient counts a new call with fields. Only a member or the gateway may name the client: others would multiply
// their quotas.
func (c *connection) acquireClient(fields []hpack.HeaderField) *client {
	owner, index, key := c.directClient, -1, rpcmeta.ForwardedKey
	if c.socket.IsFromGateway {
		key = rpcmeta.GatewayClientKey
	}
	if c.socket.IsFromMember || c.socket.IsFromGateway {
		index = slices.IndexFunc(fields, func(field hpack.HeaderField) bool { return field.Name == key && field.Value != "" })
	}
	if index >= 0 {
		forwardedID := fields[index].Value
		if c.forwardedClients[forwardedID] == nil {
			c.forwardedClients[forwardedID] = c.newClient(forwardedID)
		}
		owner = c.forwardedClients[forwardedID]
	}
	c.callCount++
	owner.callCount++
	return owner
}

// IsFromMember reports whether the call has arrived on a connection with Socket.IsFromMember.
func (s *Stream) IsFromMember() bool { return s.connection.socket.IsFromMember }

func (c *connection) releaseClient(owner *client) {
	c.callCount--
	owner.callCount--
	if owner.callCount == 0 {
		delete(c.forwardedClients, owner.forwardedID)
	}
}

// Value is that method of Context for the values that all calls of a client share. It allocates nothing.
func (s *Stream) Value(key any) any {
	if key == (streamKey{}) {
		return s
	}
	return s.client.ctx.Value(key)
}

// DisconnectClient cancels all calls of the stream's client, and frees their unsent messages. Of a shared connection, it
// cancels only this call.
func (s *Stream) DisconnectClient() {
	c := s.connection
	isDirect := s.client == c.directClient
	if isDirect && !s.HasMetadata(rpcmeta.SharedConnectionKey) {
		c.closeConnection()
		return
	}
	c.mutex.Lock()
	defer c.flushAndUnlock()
	for _, other := range c.streams {
		if other == s || !isDirect && other.client == s.client {
			other.abortUnreadCall()
		}
	}
}

// ChargeWatchers adds sizeBytes to the memory of the call's watchers, until its handler returns, and reports whether
// the quota allows that. A negative sizeBytes always succeeds.
func (s *Stream) ChargeWatchers(sizeBytes int) bool { return s.chargeWatchers(sizeBytes, 0) }

// ChargeSelection is ChargeWatchers with a reserve that watchers cannot take. A refused watcher affects only itself,
// but a refused selection stops all watchers of a proxy.
func (s *Stream) ChargeSelection(sizeBytes int) bool {
	return s.chargeWatchers(sizeBytes, s.client.watchers.limit/selectionExcessDivisor)
}

func (s *Stream) chargeWatchers(sizeBytes, excessBytes int) bool {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	switch {
	case !s.hasHandler: // An interceptor has returned before the handler that it started.
		return sizeBytes <= 0
	case sizeBytes <= 0:
		s.client.watchers.addAmount(sizeBytes)
	case !s.client.watchers.tryAcquireWithExcess(sizeBytes, excessBytes):
		s.connection.server.metrics.refusedWatchers.Inc()
		return false
	}
	s.watcherBytes += sizeBytes
	return true
}

// IsOnlyCallOfItsKind reports whether this is its client's only stream, or its only unary call with a goroutine.
func (s *Stream) IsOnlyCallOfItsKind() bool {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	return s.handlerQuota != nil && s.handlerQuota.used == 1
}
