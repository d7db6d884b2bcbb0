// Package linkemu emulates network links between the processes of one machine, without privileges.
//
// A Link relays loopback TCP connections. In each direction they share one rate, one delay and one bounded queue. A
// relay stops reading while the queue is full, and its receive buffer is small, so the backlog grows in the sender's
// socket as it does behind a slow interface. No packet is lost: congestion control and packet rates are not emulated.
package linkemu

import (
	"context"
	"fmt"
	"net"
	"net/url"
	"sync"
	"time"
)

// Config describes each direction of a link. The zero value is a link without limits.
type Config struct {
	// BitsPerSecond is the rate. With 0, it is unlimited.
	BitsPerSecond float64
	// Delay is the one-way propagation delay.
	Delay time.Duration
	// QueueBytes bounds the bytes that wait for transmission.
	QueueBytes int
	// StallProbability is the probability that a chunk, and so all behind it, is delayed by a retransmission timeout.
	StallProbability float64
}

// Link is the link between a set of clients and a set of servers. Its methods are safe for concurrent use.
type Link struct {
	// ToServers and ToClients are the two directions.
	ToServers, ToClients *Direction

	ctx    context.Context // Ends with Close.
	cancel context.CancelFunc

	mutex             sync.Mutex // Guards the fields below.
	connectionCtx     context.Context
	cancelConnections context.CancelFunc
}

// New returns a link without relays. The caller must Close it.
func New(config Config) *Link {
	link := &Link{ToServers: newDirection(config), ToClients: newDirection(config)}
	link.ctx, link.cancel = context.WithCancel(context.Background())
	link.connectionCtx, link.cancelConnections = context.WithCancel(link.ctx)
	return link
}

// StartRelays returns, for each of serverURLs, a loopback URL of the same scheme that reaches it through the link.
func (l *Link) StartRelays(serverURLs ...string) (relayURLs []string, err error) {
	for _, serverURL := range serverURLs {
		parsed, err := url.Parse(serverURL)
		if err != nil || parsed.Port() == "" {
			return nil, fmt.Errorf("server URL %q is not of the form scheme://host:port", serverURL)
		}
		parsed.Host, err = l.StartRelay(parsed.Host)
		if err != nil {
			return nil, err
		}
		relayURLs = append(relayURLs, parsed.String())
	}
	return relayURLs, nil
}

// StartRelay returns a loopback host:port that reaches serverAddress through the link.
func (l *Link) StartRelay(serverAddress string) (relayAddress string, err error) {
	listener, err := (&net.ListenConfig{Control: limitReceiveBuffer}).Listen(l.ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return "", fmt.Errorf("start relay to %s: %w", serverAddress, err)
	}
	context.AfterFunc(l.ctx, func() { _ = listener.Close() })
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go l.relayConnection(client, serverAddress)
		}
	}()
	return listener.Addr().String(), nil
}

func (l *Link) relayConnection(client net.Conn, serverAddress string) {
	l.mutex.Lock()
	ctx, cancel := context.WithCancel(l.connectionCtx)
	l.mutex.Unlock()
	defer cancel()
	context.AfterFunc(ctx, func() { _ = client.Close() })
	l.ToServers.waitUntilUnblocked(ctx)
	server, err := (&net.Dialer{Control: limitReceiveBuffer}).DialContext(ctx, "tcp", serverAddress)
	if err != nil {
		l.ToClients.waitUntilUnblocked(ctx)
		return
	}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	var group sync.WaitGroup
	group.Go(func() { l.ToServers.copyBytes(ctx, server, client) })
	l.ToClients.copyBytes(ctx, client, server)
	group.Wait()
}

// Partition blocks both directions until Heal.
func (l *Link) Partition() {
	l.ToServers.Block()
	l.ToClients.Block()
}

// Heal unblocks both directions.
func (l *Link) Heal() {
	l.ToServers.unblock()
	l.ToClients.unblock()
}

// CloseConnections closes the current connections and discards their bytes in transit. New ones are accepted.
func (l *Link) CloseConnections() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.cancelConnections()
	l.connectionCtx, l.cancelConnections = context.WithCancel(l.ctx)
}

// Close closes all relays and connections.
func (l *Link) Close() { l.cancel() }
