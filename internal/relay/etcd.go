package relay

import (
	"context"
	"crypto/tls"
	"math"
	"math/rand/v2"
	"net"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/status"
	"github.com/voskar-cloud/revstore/internal/upstream"
	"github.com/voskar-cloud/revstore/internal/wire"
)

const (
	// etcdPingInterval is the shortest that gRPC allows.
	etcdPingInterval    = 10 * time.Second
	etcdPingTimeout     = 5 * time.Second
	etcdConnectInterval = time.Second
	// etcdWatchWindowBytes is well within the memory that the budget allows for any stream.
	etcdWatchWindowBytes = 128 << 10
)

// DialEtcd returns a client that detects a silent member, and reconnects soon after a member's restart. It sends each
// call once: by default, clientv3 repeats even a write after Canceled or DeadlineExceeded.
func DialEtcd(endpoints []string, tlsConfig *tls.Config, options ...grpc.DialOption) (*clientv3.Client, error) {
	return clientv3.New(clientv3.Config{
		Endpoints: endpoints, TLS: tlsConfig, Logger: zap.NewNop(), DialKeepAliveTime: etcdPingInterval,
		DialKeepAliveTimeout: etcdPingTimeout,
		MaxUnaryRetries:      1,
		DialOptions: append([]grpc.DialOption{
			grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32), grpc.ForceCodecV2(wire.Codec{})),
			grpc.WithConnectParams(grpc.ConnectParams{
				Backoff:           backoff.Config{BaseDelay: etcdConnectInterval, Multiplier: 1, MaxDelay: etcdConnectInterval},
				MinConnectTimeout: etcdPingTimeout,
			}),
			grpc.WithStaticStreamWindowSize(upstream.StreamWindowBytes),
			grpc.WithStaticConnWindowSize(upstream.ConnectionWindowBytes),
			// After the cutover, this ends the attempts to reconnect.
			grpc.WithIdleTimeout(time.Minute),
		}, options...),
	})
}

// Etcd forwards a member's calls to the etcd cluster that it is a copy of. It connects at the first call, and is safe
// for concurrent use.
type Etcd struct {
	// GetEndpoints returns client URLs, separated by commas.
	GetEndpoints func() []byte
	// GetTLSConfig is called for each handshake.
	GetTLSConfig func() *tls.Config

	// Tokens must have a MaxAge, because a relayed stream cannot report that etcd has refused its token.
	Tokens upstream.TokenSource

	relayOnce sync.Once
	relay     *watchRelay
	// renewalEndpoint has answered the last lease renewal.
	renewalEndpoint atomic.Pointer[url.URL]
	// expiryTime is when confirmExpiry last found an expired lease, or nil.
	expiryTime atomic.Pointer[time.Time]

	mutex     sync.Mutex // Guards the fields below.
	endpoints string
	client    *clientv3.Client
}

func (e *Etcd) getConnection() (*grpc.ClientConn, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	endpoints := string(e.GetEndpoints())
	if e.client != nil && endpoints != e.endpoints && parseScheme(endpoints) == parseScheme(e.endpoints) {
		e.client.SetEndpoints(strings.Split(endpoints, ",")...) // Unlike Close, it lets the calls in flight finish.
		e.endpoints = endpoints
	}
	if e.client == nil || endpoints != e.endpoints {
		var options []grpc.DialOption
		tlsConfig := e.GetTLSConfig()
		if tlsConfig != nil && parseScheme(endpoints) != "http" {
			options = append(options, grpc.WithTransportCredentials(upstream.NewReloadingCredentials(e.GetTLSConfig)))
		}
		client, err := DialEtcd(strings.Split(endpoints, ","), tlsConfig, options...)
		if err != nil {
			return nil, err
		}
		e.closeClient()
		e.client, e.endpoints = client, endpoints
	}
	return e.client.ActiveConnection(), nil
}

// parseScheme returns the scheme of the first of endpoints. As in clientv3, it decides whether TLS is used.
func parseScheme(endpoints string) string {
	scheme, _, _ := strings.Cut(strings.ToLower(endpoints), "://")
	return scheme
}

// Close ends the calls in flight.
func (e *Etcd) Close() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.closeClient()
}

func (e *Etcd) closeClient() {
	if e.client != nil {
		_ = e.client.Close() // It fails only if it is closed already.
	}
}

// newOutgoingContext identifies this member, which has checked the permissions of the incoming call of ctx.
func (e *Etcd) newOutgoingContext(ctx context.Context) (context.Context, error) {
	if e.Tokens.User == "" {
		return passMetadata(ctx), nil
	}
	connection, err := e.getConnection()
	if err != nil {
		return nil, err
	}
	return e.Tokens.AddToken(passMetadata(ctx), connection)
}

// ForwardUnary is Forwarder.ForwardUnary with one attempt.
func (e *Etcd) ForwardUnary(
	ctx context.Context, method string, request any, isIdempotent bool, maxResponseBytes int,
) (response mem.BufferSlice, err error) {
	connection, err := e.getConnection()
	if err != nil {
		return nil, err
	}
	ctx, err = e.newOutgoingContext(ctx)
	if err != nil {
		return nil, err
	}
	var receiver peer.Peer
	err = connection.Invoke(ctx, method, request, &response,
		grpc.MaxCallRecvMsgSize(maxResponseBytes), grpc.Peer(&receiver))
	e.Tokens.RecordResult(ctx, err)
	if !isIdempotent && receiver.Addr == nil && grpcstatus.Code(err) == codes.Unavailable {
		return nil, status.ErrWriteNotSent
	}
	return response, convertSizeError(upstream.ConvertError(ctx, err), maxResponseBytes)
}

// ProbeEndpoints fails if a call reaches none of endpoints, which have the format of GetEndpoints, or another cluster.
func (e *Etcd) ProbeEndpoints(ctx context.Context, endpoints []byte, expectedClusterID uint64) error {
	probe := &Etcd{GetEndpoints: func() []byte { return endpoints }, GetTLSConfig: e.GetTLSConfig}
	defer probe.Close()
	connection, err := probe.getConnection()
	if err != nil {
		return err
	}
	var receiver peer.Peer
	response, err := pb.NewMaintenanceClient(connection).Status(ctx, &pb.StatusRequest{}, grpc.Peer(&receiver))
	if clusterID := response.GetHeader().GetClusterId(); err == nil && clusterID != expectedClusterID {
		return grpcstatus.Errorf(
			codes.FailedPrecondition, "%s belongs to cluster %x, expected %x", receiver.Addr, clusterID,
			expectedClusterID,
		)
	}
	if receiver.Addr != nil {
		return nil
	}
	return err
}

// prepareRawCalls is newOutgoingContext for the calls of e.relay.
func (e *Etcd) prepareRawCalls(ctx context.Context) (context.Context, error) {
	e.relayOnce.Do(func() { e.relay = newWatchRelay(etcdWatchWindowBytes, e.dialEndpoint) })
	return e.newOutgoingContext(ctx)
}

// ForwardStream is like Forwarder.ForwardStream.
func (e *Etcd) ForwardStream(method string, client grpc.ServerStream) error {
	ctx, err := e.prepareRawCalls(client.Context())
	if err != nil {
		return err
	}
	if isWatchMethod(method) {
		return e.relay.relayWatch(ctx, e.shuffleEndpoints(), method, client)
	}
	connection, err := e.getConnection()
	if err != nil {
		return err
	}
	return relayStream(ctx, connection, method, client)
}

// shuffleEndpoints returns the endpoints in random order, so that a client that retries reaches another member of etcd.
func (e *Etcd) shuffleEndpoints() (endpoints []url.URL) {
	for text := range strings.SplitSeq(string(e.GetEndpoints()), ",") {
		endpoint := url.URL{Host: text}
		parsed, err := url.Parse(text)
		if err == nil && slices.Contains([]string{"http", "https", "unix", "unixs"}, parsed.Scheme) {
			endpoint = *parsed
		}
		endpoints = append(endpoints, endpoint)
	}
	rand.Shuffle(len(endpoints), func(a, b int) { endpoints[a], endpoints[b] = endpoints[b], endpoints[a] })
	return endpoints
}

// dialEndpoint uses TLS in the same cases as getConnection.
func (e *Etcd) dialEndpoint(ctx context.Context, endpoint url.URL) (net.Conn, error) {
	network, address := "tcp", endpoint.Host
	if strings.HasPrefix(endpoint.Scheme, "unix") {
		network, address = "unix", endpoint.Opaque+endpoint.Host+endpoint.Path
	}
	tlsConfig := e.GetTLSConfig()
	if tlsConfig == nil || parseScheme(string(e.GetEndpoints())) == "http" {
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	tlsConfig = tlsConfig.Clone()
	tlsConfig.NextProtos = []string{"h2"}
	return (&tls.Dialer{Config: tlsConfig}).DialContext(ctx, network, address)
}
