package node

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/url"
	"slices"
	"strings"

	"github.com/voskar-cloud/revstore/internal/bootstrap"
	"github.com/voskar-cloud/revstore/internal/relay"
	"github.com/voskar-cloud/revstore/internal/upstream"
)

// forwardingPrefix precedes HTTP/2 on a peer listener, which serves no ordinary client. Its digit is the wire version.
const forwardingPrefix = "RF1"

// newPeerForwarder forwards to the peer URLs of the other members, because a member has no client certificate.
func (n *node) newPeerForwarder(current *instance, identity *bootstrap.Identity) *relay.PeerForwarder {
	listEndpoints := func() []url.URL {
		var peerURLs []string
		for _, member := range current.ListMembers() {
			peerURLs = append(peerURLs, current.transport.GetPeerURLs(member.ID)...)
		}
		// A member with an empty disk has applied no membership yet.
		for _, member := range identity.Members {
			peerURLs = append(peerURLs, current.transport.GetPeerURLs(member.ID)...)
		}
		var endpoints URLList
		_ = endpoints.Set(strings.Join(peerURLs, ",")) // They were validated when their members were added.
		return endpoints
	}
	return &relay.PeerForwarder{Config: upstream.Config{
		ListEndpoints: listEndpoints, Dial: n.dialForwardingConnection, ClusterID: identity.Cluster.ID,
		Logger: n.logger.With(slog.String("purpose", "forwarding calls")),
	}}
}

func (n *node) dialForwardingConnection(ctx context.Context, peerURL url.URL) (net.Conn, error) {
	dial := new(net.Dialer).DialContext
	if peerURL.Scheme == "https" {
		dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			return n.peerTLS.dialTLS(ctx, new(net.Dialer), network, address)
		}
	}
	connection, err := dial(ctx, "tcp", peerURL.Host)
	if err != nil {
		return nil, err
	}
	_, err = io.WriteString(connection, forwardingPrefix)
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return connection, nil
}

// selectForwardingPrefix returns "" if a peer listener must not serve the client APIs, because it admits anyone and the
// client listeners do not.
func (c *Config) selectForwardingPrefix(peerURL url.URL) string {
	isEquallyOpen := func(clientURL url.URL) bool {
		return !c.ClientTLS.authenticatesListener(clientURL) && (isLoopback(peerURL) || !isLoopback(clientURL))
	}
	if c.PeerTLS.authenticatesListener(peerURL) || slices.ContainsFunc(c.ListenClientURLs, isEquallyOpen) {
		return forwardingPrefix
	}
	return ""
}
