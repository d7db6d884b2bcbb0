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

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/bootstrap"
	"github.com/voskar-cloud/revstore/internal/status"
	"github.com/voskar-cloud/revstore/internal/upstream"
)

// forwardingPrefix precedes HTTP/2 on a peer listener, which serves no ordinary client. Its digit is the wire version.
const forwardingPrefix = "RF1"

// newStandby forwards to the peer URLs of the other members, because a member has no client certificate.
func (n *node) newStandby(current *instance, identity *bootstrap.Identity) *upstream.PeerForwarder {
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
	return &upstream.PeerForwarder{Config: upstream.Config{
		ListEndpoints: listEndpoints, Dial: n.dialForwardingConnection, ClusterID: identity.Cluster.ID,
		Logger: n.logger.With(slog.String("purpose", "forwarding calls")),
	}}
}

// wrapForwarder returns the forwarder of a new instance. Only the first instance knows every revision that this process
// has returned, so a later one cannot tell whether a forwarded serializable read has gone backwards.
func (n *node) wrapForwarder(forwarder api.Forwarder) api.Forwarder {
	if n.hasOpenedInstance {
		return linearizableReadForwarder{forwarder}
	}
	n.hasOpenedInstance = true
	return forwarder
}

// linearizableReadForwarder forwards serializable reads as linearizable reads.
type linearizableReadForwarder struct{ api.Forwarder }

func (f linearizableReadForwarder) ForwardUnary(
	ctx context.Context, method string, request any, isIdempotent bool, maxResponseBytes int,
) (mem.BufferSlice, error) {
	if findFirstRange(request).GetSerializable() {
		request = proto.Clone(request.(proto.Message))
		findFirstRange(request).Serializable = false
	}
	return f.Forwarder.ForwardUnary(ctx, method, request, isIdempotent, maxResponseBytes)
}

func (f linearizableReadForwarder) ForwardRangeStream(
	request *pb.RangeRequest, order status.ReadOrder, client pb.KV_RangeStreamServer,
) error {
	request = proto.CloneOf(request)
	request.Serializable = false
	return f.Forwarder.ForwardRangeStream(request, order, client)
}

// findFirstRange returns request if it is a range, its first operation if that is one, or nil. A transaction is
// serializable only if all its operations are.
func findFirstRange(request any) *pb.RangeRequest {
	if txn, isTxn := request.(*pb.TxnRequest); isTxn && len(txn.Success)+len(txn.Failure) > 0 {
		return slices.Concat(txn.Success, txn.Failure)[0].GetRequestRange()
	}
	rangeRequest, _ := request.(*pb.RangeRequest)
	return rangeRequest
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
