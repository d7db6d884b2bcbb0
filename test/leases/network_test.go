package leases

import (
	"context"
	"net"
	"net/url"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	baseDelay        = 500 * time.Microsecond
	linkPollInterval = 50 * time.Millisecond
	queueLength      = 1 << 10
)

// link is one direction between two hosts.
type link struct {
	addedDelayNanos atomic.Int64
	// isStalled holds back the bytes of connections, and drops Raft messages.
	isStalled atomic.Bool
}

type packet struct {
	data        []byte
	arrivalTime time.Time
}

func (l *link) newPacket(data []byte) packet {
	return packet{data, time.Now().Add(baseDelay + time.Duration(l.addedDelayNanos.Load()))}
}

// waitForArrival returns the error of ctx if that ends first.
func (l *link) waitForArrival(ctx context.Context, sent packet) error {
	for delay := time.Until(sent.arrivalTime); ; delay = linkPollInterval {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return ctx.Err()
		}
		if !l.isStalled.Load() {
			return nil
		}
	}
}

// copyBytes passes what source reads, and then its end, to destination.
func (l *link) copyBytes(ctx context.Context, destination, source net.Conn) {
	queue := make(chan packet, queueLength)
	go func() {
		defer close(queue)
		for buffer := make([]byte, 16<<10); ; {
			byteCount, err := source.Read(buffer)
			queue <- l.newPacket(append([]byte(nil), buffer[:byteCount]...))
			if err != nil {
				return
			}
		}
	}()
	for next := range queue {
		if l.waitForArrival(ctx, next) == nil && len(next.data) > 0 {
			_, _ = destination.Write(next.data) // The opposite direction reports a failure.
		}
	}
	_ = destination.Close() // It never fails.
}

// network connects hosts by their names. Its connections end with ctx.
type network struct {
	ctx       context.Context
	links     sync.Map // From a [2]string to a *link.
	listeners sync.Map // From a host name to a *listener.
}

func (n *network) getLink(sender, receiver string) *link {
	found, _ := n.links.LoadOrStore([2]string{sender, receiver}, &link{})
	return found.(*link)
}

// dialHost takes one round trip. wrapAccepted converts the server's end.
func (n *network) dialHost(
	ctx context.Context, client string, server url.URL, wrapAccepted func(net.Conn) net.Conn,
) (net.Conn, error) {
	outbound, inbound := n.getLink(client, server.Host), n.getLink(server.Host, client)
	for _, direction := range []*link{outbound, inbound} {
		if err := direction.waitForArrival(ctx, direction.newPacket(nil)); err != nil {
			return nil, err
		}
	}
	found, _ := n.listeners.Load(server.Host)
	clientEnd, clientSide := net.Pipe()
	serverEnd, serverSide := net.Pipe()
	select {
	case found.(*listener).accepted <- wrapAccepted(serverEnd):
	case <-found.(*listener).closed.Done():
		return nil, syscall.ECONNREFUSED
	}
	go outbound.copyBytes(n.ctx, serverSide, clientSide)
	go inbound.copyBytes(n.ctx, clientSide, serverSide)
	return clientEnd, nil
}

// listener implements net.Listener.
type listener struct {
	accepted chan net.Conn
	closed   context.Context
	cancel   context.CancelFunc
}

func (n *network) addListener(host string) *listener {
	added := &listener{accepted: make(chan net.Conn)}
	added.closed, added.cancel = context.WithCancel(n.ctx)
	n.listeners.Store(host, added)
	return added
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.accepted:
		return connection, nil
	case <-l.closed.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.cancel()
	return nil
}

func (*listener) Addr() net.Addr { return &net.UnixAddr{} }
