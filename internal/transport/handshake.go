package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// protocolName carries the wire version.
	protocolName = "revstore-peer/1"

	clusterIDHeader  = "Revstore-Cluster-Id"
	senderIDHeader   = "Revstore-Sender-Id"
	receiverIDHeader = "Revstore-Receiver-Id"
	senderURLHeader  = "Revstore-Sender-Url"
	tentativeHeader  = "Revstore-Tentative-Index"

	acceptResponse = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + protocolName + "\r\n\r\n"

	connectTimeout = 3 * time.Second
	// connectStagger separates concurrent attempts, because the kernel repeats a lost SYN only after a second.
	connectStagger   = 50 * time.Millisecond
	maxRefusalBytes  = 512
	maxResponseBytes = 16 << 10
)

var (
	errRefused  = errors.New("peer refused the connection")
	errStarting = fmt.Errorf("%w for now", errRefused)
)

// Handshake is what the dialing member states.
type Handshake struct {
	ClusterID, SenderID, ReceiverID uint64
	SenderURLs                      []string
	// TentativeIndex, if not zero, states that SenderID is unconfirmed, and comes from a member list before that log index.
	TentativeIndex uint64
}

func (h *Handshake) mapIDHeaders() map[string]*uint64 {
	return map[string]*uint64{clusterIDHeader: &h.ClusterID, senderIDHeader: &h.SenderID, receiverIDHeader: &h.ReceiverID}
}

func (h *Handshake) encodeHeader() http.Header {
	header := http.Header{"Connection": {"Upgrade"}, "Upgrade": {protocolName}, senderURLHeader: h.SenderURLs}
	for name, id := range h.mapIDHeaders() {
		header.Set(name, strconv.FormatUint(*id, 16))
	}
	if h.TentativeIndex != 0 {
		header.Set(tentativeHeader, strconv.FormatUint(h.TentativeIndex, 10))
	}
	return header
}

// checkTentativeID refuses a tentative id that a newer list has only at other URLs, where its member may be running.
// The caller holds t.mutex.
func (t *Transport) checkTentativeID(handshake Handshake) error {
	urls, isConfigured := t.configuredURLs[handshake.SenderID]
	isAnnounced := func(url string) bool {
		return slices.ContainsFunc(handshake.SenderURLs, func(other string) bool { return strings.EqualFold(url, other) })
	}
	if handshake.TentativeIndex == 0 || t.configuredIndex < handshake.TentativeIndex || !isConfigured || slices.ContainsFunc(urls, isAnnounced) {
		return nil
	}
	return fmt.Errorf("a member without data at %.150q took id %x, whose peer URL is %.150q; check --initial-advertise-peer-urls",
		strings.Join(handshake.SenderURLs, ","), handshake.SenderID, strings.Join(urls, ","))
}

// GetSenderURLs returns the peer URLs that the dialing member states in the header of its request.
func GetSenderURLs(header http.Header) []string { return header.Values(senderURLHeader) }

// checkHandshake returns the handshake in header, or an HTTP status and the reason to refuse it.
func (t *Transport) checkHandshake(header http.Header) (handshake Handshake, status int, err error) {
	if protocol := header.Get("Upgrade"); protocol != protocolName {
		return handshake, http.StatusUpgradeRequired, fmt.Errorf("protocol %.40q, expected %q", protocol, protocolName)
	}
	for name, id := range handshake.mapIDHeaders() {
		if *id, err = strconv.ParseUint(header.Get(name), 16, 64); err != nil {
			return handshake, http.StatusBadRequest, fmt.Errorf("header %s is %.40q, expected a hexadecimal id", name, header.Get(name))
		}
	}
	handshake.SenderURLs = GetSenderURLs(header)
	handshake.TentativeIndex, _ = strconv.ParseUint(header.Get(tentativeHeader), 10, 64) // Without the header, it is zero.
	switch {
	case handshake.ClusterID != t.config.ClusterID:
		if t.config.OnForeignCluster != nil {
			t.config.OnForeignCluster(handshake)
		}
		return handshake, http.StatusPreconditionFailed, fmt.Errorf(
			"cluster id mismatch: member %x of cluster %x connected to member %x of cluster %x",
			handshake.SenderID, handshake.ClusterID, t.config.MemberID, t.config.ClusterID)
	case handshake.ReceiverID != t.config.MemberID || handshake.SenderID == t.config.MemberID:
		return handshake, http.StatusConflict, fmt.Errorf("member id mismatch: member %x dialed member %x and reached member %x",
			handshake.SenderID, handshake.ReceiverID, t.config.MemberID)
	}
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if err := t.checkTentativeID(handshake); err != nil {
		return handshake, http.StatusConflict, err
	}
	return handshake, 0, nil
}

// connectPeer returns an upgraded connection, which is closed when ctx ends.
func (t *Transport) connectPeer(ctx context.Context, id uint64, peerURL string) (*link, error) {
	target, err := url.Parse(peerURL)
	if err != nil || target.Scheme != "http" && target.Scheme != "https" || target.Port() == "" {
		return nil, fmt.Errorf("peer URL %q, expected http://host:port or https://host:port", peerURL)
	}
	dialed, err := dialStaggered(ctx, target.Host)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() {
		if !errors.Is(context.Cause(ctx), context.Canceled) {
			// After a partition, the kernel would still deliver the unsent proposals, whose callers may have gone.
			_ = dialed.(*net.TCPConn).SetLinger(0)
		}
		_ = dialed.Close()
	})
	socket, err := newSocket(dialed.(*net.TCPConn))
	if err != nil {
		return nil, err
	}
	connection := &link{Conn: socket, socket: socket, peerURL: peerURL, sentBytes: t.metrics.sentBytes.WithLabelValues(strconv.FormatUint(id, 16))}
	if target.Scheme == "https" {
		connection.Conn = tls.Client(socket, t.newTLSConfig(target.Hostname()))
	}
	handshake := Handshake{ClusterID: t.config.ClusterID, SenderID: t.config.MemberID, ReceiverID: id, SenderURLs: t.config.PeerURLs}
	if t.config.GetTentativeIndex != nil {
		handshake.TentativeIndex = t.config.GetTentativeIndex()
	}
	request := &http.Request{Method: http.MethodGet, URL: &url.URL{Host: target.Host, Path: Path}, Header: handshake.encodeHeader()}
	err = upgradeConnection(connection, request)
	if encrypted, isEncrypted := connection.Conn.(*tls.Conn); isEncrypted && err == nil && t.config.OnTLSConnection != nil {
		t.config.OnTLSConnection(encrypted)
	}
	return connection, err
}

func (t *Transport) newTLSConfig(hostname string) *tls.Config {
	config := &tls.Config{MinVersion: tls.VersionTLS12}
	if t.config.GetTLSConfig != nil {
		config = t.config.GetTLSConfig()
	}
	if config.ServerName == "" {
		config.ServerName = hostname
	}
	// Each record is a read of the receiver, so records must be full-sized from the start.
	config.NextProtos, config.DynamicRecordSizingDisabled = []string{"http/1.1"}, true
	return config
}

func upgradeConnection(connection net.Conn, request *http.Request) error {
	if err := errors.Join(connection.SetDeadline(time.Now().Add(connectTimeout)), request.Write(connection)); err != nil {
		return err
	}
	// Only keepalives follow the response, so the bytes that stay in this reader do not matter.
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(connection, maxResponseBytes)), request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusSwitchingProtocols {
		reason, _ := bufio.NewReader(io.LimitReader(response.Body, maxRefusalBytes)).ReadString('\n')
		refusal := errRefused
		if response.StatusCode == http.StatusServiceUnavailable {
			refusal = errStarting
		}
		return fmt.Errorf("%w with status %d: %s", refusal, response.StatusCode, strings.TrimSpace(reason))
	}
	return connection.SetDeadline(time.Time{})
}

// dialStaggered starts an attempt every connectStagger, and returns the first result.
func dialStaggered(ctx context.Context, address string) (net.Conn, error) {
	type result struct {
		connection net.Conn
		err        error
	}
	results, done := make(chan result), make(chan struct{})
	defer close(done)
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	for {
		go func() {
			connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			select {
			case results <- result{connection, err}:
			case <-done:
				if err == nil {
					_ = connection.Close()
				}
			}
		}()
		select {
		case first := <-results:
			return first.connection, first.err
		case <-time.After(connectStagger):
		}
	}
}
