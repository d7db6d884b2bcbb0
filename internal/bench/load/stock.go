package load

import (
	"context"
	"fmt"
	"math"
	"net"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/bench/rpc"
	"github.com/voskar-cloud/revstore/internal/bench/target"
)

// clientv3Pool sends calls round-robin through unmodified clientv3 clients, each call on its own goroutine.
type clientv3Pool struct {
	session   *Session
	clients   []*client.Client // Client i uses route i modulo their count.
	nextIndex atomic.Uint64
	// endpoints maps the address of a peer to its URL.
	endpoints map[string]string
}

// countedConn adds the bytes that it reads to receivedBytes.
type countedConn struct {
	net.Conn
	receivedBytes *atomic.Int64
}

func (c countedConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	c.receivedBytes.Add(int64(byteCount))
	return byteCount, err
}

func dialCounted(ctx context.Context, address string, receivedBytes *atomic.Int64) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return countedConn{conn, receivedBytes}, nil
}

func withByteCounter(receivedBytes *atomic.Int64) grpc.DialOption {
	return grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		return dialCounted(ctx, address, receivedBytes)
	})
}

// newClientv3Pool returns a pool whose clients close when the session ends.
func (s *Session) newClientv3Pool(clientCount int) (*clientv3Pool, error) {
	pool := &clientv3Pool{session: s, endpoints: map[string]string{}}
	for index := range clientCount {
		route := s.config.getRoute(index)
		connection, err := target.NewClient(route.WriteEndpoints, route.WriteTLS, withByteCounter(&s.writerReceivedBytes))
		if err != nil {
			return nil, err
		}
		context.AfterFunc(s.ctx, func() { _ = connection.Close() })
		connection.ActiveConnection().Connect()
		pool.clients = append(pool.clients, connection)
		for _, endpoint := range route.WriteEndpoints {
			pool.endpoints[rpc.GetAddress(endpoint)] = endpoint
		}
	}
	return pool, nil
}

// StartCall implements caller for a Txn or a Range.
func (p *clientv3Pool) StartCall(
	method string, request rpc.Message, handleEnd func(endpoint string, response []byte, err error),
) error {
	connection := p.clients[p.nextIndex.Add(1)%uint64(len(p.clients))]
	go func() {
		var server peer.Peer
		encoded, err := p.sendRequest(clientv3.RetryKVClient(connection.Client), method, request, &server)
		endpoint := ""
		if server.Addr != nil {
			endpoint = p.endpoints[server.Addr.String()]
		}
		handleEnd(endpoint, encoded, err)
	}()
	return nil
}

// sendRequest makes the call that clientv3.KV makes after it has built request.
func (p *clientv3Pool) sendRequest(
	remote pb.KVClient, method string, request rpc.Message, server *peer.Peer,
) (encoded []byte, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), p.session.config.RequestTimeout)
	defer cancel()
	options := []grpc.CallOption{grpc.WaitForReady(true), grpc.MaxCallRecvMsgSize(math.MaxInt32), grpc.Peer(server)}
	var response proto.Message
	if method == pb.KV_Txn_FullMethodName {
		response, err = invokeMethod(ctx, remote.Txn, request, new(pb.TxnRequest), options)
	} else {
		response, err = invokeMethod(ctx, remote.Range, request, new(pb.RangeRequest), options)
	}
	if err != nil {
		return nil, err
	}
	return proto.Marshal(response)
}

func invokeMethod[Request, Response proto.Message](
	ctx context.Context, method func(context.Context, Request, ...grpc.CallOption) (Response, error),
	encoded rpc.Message, request Request, options []grpc.CallOption,
) (proto.Message, error) {
	err := proto.Unmarshal(encoded.GetContent(), request)
	if err != nil {
		return nil, err
	}
	return method(ctx, request, options...)
}

// followClient follows the stream through a client library, whose cost and resumption on another endpoint are part of
// what is measured. It returns when ctx ends.
func (w *watcher) followClient(ctx context.Context, source clientv3.Watcher, releaseResponse func(clientv3.WatchResponse)) error {
	defer source.Close()
	key, rangeEnd := w.session.keyspace.GetRange(w.record.Resource)
	options := []clientv3.OpOption{clientv3.WithRange(string(rangeEnd)), clientv3.WithRev(w.getPosition().revision + 1), clientv3.WithCreatedNotify()}
	if w.record.HasPrevious {
		options = append(options, clientv3.WithPrevKV())
	}
	for response := range source.Watch(ctx, string(key), options...) {
		err := w.handleClientResponse(&response)
		if err == nil && ctx.Err() == nil {
			err = response.Err()
		}
		if err != nil {
			return err
		}
		releaseResponse(response)
	}
	if ctx.Err() == nil {
		return fmt.Errorf("the client closed the watch at revision %d", w.getPosition().revision)
	}
	return nil
}

// followStockClient shares a connection with the writers, unless they have other endpoints.
func (w *watcher) followStockClient(ctx context.Context) (err error) {
	connection := w.sharedClient
	if connection == nil {
		connection, err = target.NewClient(w.route.WatchEndpoints, w.route.WatchTLS, withByteCounter(&w.receivedBytes))
		if err != nil {
			return err
		}
		defer connection.Close()
	}
	source := clientv3.NewWatcher(connection.Client)
	// The call blocks while the stream reconnects, and fails only when the watch has ended.
	w.setProgressRequester(func() { go func() { _ = source.RequestProgress(ctx) }() })
	return w.followClient(ctx, source, func(clientv3.WatchResponse) {})
}

func (w *watcher) handleClientResponse(response *clientv3.WatchResponse) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if response.Created {
		w.isCreated.Store(true)
	}
	if response.IsProgressNotify() {
		return w.verifyProgress(response.Header.GetRevision())
	}
	w.beginResponse()
	defer w.endResponse()
	for _, received := range response.Events {
		w.scratch = convertEvent(received)
		err := w.verifyEvent(&w.scratch)
		if err != nil {
			return err
		}
	}
	return nil
}
