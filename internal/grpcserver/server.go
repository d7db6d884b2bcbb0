package grpcserver

import (
	"cmp"
	"maps"
	"net"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"

	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/membudget"
)

// ConnectionOptions holds the settings of each connection. A field that is not positive selects its default.
type ConnectionOptions struct {
	MaxCallCount                        int
	KeepaliveInterval, KeepaliveTimeout time.Duration
	MinPingInterval                     time.Duration
}

func (o *ConnectionOptions) applyDefaults() {
	o.MaxCallCount = min(cmp.Or(max(0, o.MaxCallCount), maxCallCount), maxCallCount)
	o.KeepaliveInterval = cmp.Or(max(0, o.KeepaliveInterval), keepaliveInterval)
	o.KeepaliveTimeout = cmp.Or(max(0, o.KeepaliveTimeout), keepaliveTimeout)
	o.MinPingInterval = cmp.Or(max(0, o.MinPingInterval), minPingInterval)
}

// Config configures a Server. Only the interceptors, Shed and Registerer are optional.
type Config struct {
	ConnectionOptions
	Codec             encoding.CodecV2
	MaxReceiveBytes   int
	UnaryInterceptor  grpc.UnaryServerInterceptor
	StreamInterceptor grpc.StreamServerInterceptor
	// AdmitCall runs on the connection's reader when the headers of a call arrive. An error refuses the call.
	AdmitCall func(method string, client *admission.Client, fields []hpack.HeaderField) error
	// PaceReader runs on a reader after each pacingBytes of input, and may block it. It does not for a forwarding member.
	PaceReader func()
	// FinishDeferredWork follows each batch of DeferredWork, on its goroutine.
	FinishDeferredWork func()
	// ReserveRequest runs before memory is allocated for a large unary request. It must not block or call the stream.
	ReserveRequest func(stream *Stream, sizeBytes int) (release func(), err error)
	// ReservedMethod names a streaming method whose calls no other call can exclude from a connection.
	ReservedMethod string
	// WaitingMethods names the unary methods that wait for other calls. They have their own quota, so that they cannot
	// exclude those calls.
	WaitingMethods []string
	// CanServeRedirected is polled while a client of Stream.RedirectClient waits for its new connection.
	CanServeRedirected func() bool
	// RecordRefusal reports a call that ends with err before it reaches an interceptor. It must not block.
	RecordRefusal func(method string, err error)
	// OverloadError is the status of a call that exceeds a limit on all connections together.
	OverloadError error
	// Memory sizes those limits. StallTimeout is how long a client may stop reading a call while unread messages exceed
	// their share.
	Memory       membudget.Budget
	StallTimeout time.Duration
	Shed         ShedConfig
	Registerer   prometheus.Registerer
}

// method has either handleUnary or handleStream.
type method struct {
	info         grpc.StreamServerInfo
	service      any
	handleUnary  grpc.MethodHandler
	handleInline InlineHandler
	handleStream grpc.StreamHandler
	isShed       bool
	isWaiting    bool
}

// Server implements grpc.ServiceRegistrar. All handlers must be set before the first call of Serve.
type Server struct {
	// HTTPHandler receives the requests that are not gRPC calls.
	HTTPHandler http.Handler

	config     Config
	metrics    metrics
	methods    map[string]*method
	runner     handlerRunner
	batchSlots *semaphore.Weighted
	compressor gzipCompressor
	link       linkState

	reconnections, redirections reconnectionTable

	incompleteCallCount, inputBytes, queuedBytes atomic.Int64
	unaryCallCount, streamCount, unreadBytes     atomic.Int64
	watcherBytes, httpRequestCount               atomic.Int64
	waitingCallCount                             atomic.Int64
	isSweepScheduled                             atomic.Bool
	readers                                      sync.WaitGroup

	mutex       sync.Mutex // Guards the fields below.
	listeners   []net.Listener
	connections map[*connection]struct{}
	isStopping  bool
}

// NewServer returns a server without services.
func NewServer(config Config) *Server {
	config.applyDefaults()
	return &Server{
		HTTPHandler: http.NotFoundHandler(), config: config, metrics: newMetrics(config.Registerer),
		methods: map[string]*method{}, connections: map[*connection]struct{}{}, runner: handlerRunner{calls: make(chan *Stream)},
		reconnections: reconnectionTable{groups: map[string]*reconnectionGroup{}},
		redirections:  reconnectionTable{groups: map[string]*reconnectionGroup{}},
		batchSlots:    semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0) - 1)),
	}
}

// RegisterService implements grpc.ServiceRegistrar.
func (s *Server) RegisterService(description *grpc.ServiceDesc, service any) {
	addMethod := func(name string, added *method) {
		added.service, added.info.FullMethod = service, "/"+description.ServiceName+"/"+name
		added.isShed = slices.Contains(s.config.Shed.Methods, added.info.FullMethod)
		added.isWaiting = slices.Contains(s.config.WaitingMethods, added.info.FullMethod)
		s.methods[added.info.FullMethod] = added
	}
	for _, unary := range description.Methods {
		addMethod(unary.MethodName, &method{handleUnary: unary.Handler})
	}
	for _, stream := range description.Streams {
		info := grpc.StreamServerInfo{IsClientStream: stream.ClientStreams, IsServerStream: stream.ServerStreams}
		addMethod(stream.StreamName, &method{info: info, handleStream: stream.Handler})
	}
}

// SetInlineHandler adds handler to a registered unary method. The calls that it handles bypass the interceptor.
func (s *Server) SetInlineHandler(fullMethod string, handler InlineHandler) {
	s.methods[fullMethod].handleInline = handler
}

// ListMethods describes the registered methods.
func (s *Server) ListMethods() (methods []grpc.StreamServerInfo) {
	for _, registered := range s.methods {
		methods = append(methods, registered.info)
	}
	return methods
}

// Serve accepts connections until listener fails or the server stops, which closes it. A TLS connection should be
// built on a Socket; otherwise each of its writes takes a goroutine.
func (s *Server) Serve(listener net.Listener) error {
	s.mutex.Lock()
	s.listeners = append(s.listeners, listener)
	if s.isStopping {
		_ = listener.Close() // Accept reports it.
	}
	s.mutex.Unlock()
	for {
		accepted, err := listener.Accept()
		if err != nil {
			return err
		}
		s.startConnection(accepted)
	}
}

func (s *Server) startConnection(accepted net.Conn) {
	added := newConnection(s, accepted)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isStopping {
		added.closeConnection()
		return
	}
	s.connections[added] = struct{}{}
	s.readers.Go(func() {
		added.holdHandshake()
		added.runReader()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.connections, added)
	})
}

// Stop closes all listeners and connections, which cancels the calls.
func (s *Server) Stop() { s.endConnections((*connection).closeConnection) }

// GracefulStop closes the listeners, tells clients to start no more calls, and waits for the others and their handlers.
func (s *Server) GracefulStop() {
	s.endConnections((*connection).startDrain)
	s.runner.goroutines.Wait()
}

func (s *Server) endConnections(end func(*connection)) {
	s.mutex.Lock()
	s.isStopping = true
	listeners, connections := s.listeners, slices.Collect(maps.Keys(s.connections))
	s.mutex.Unlock()
	for _, listener := range listeners {
		_ = listener.Close() // It may be closed already.
	}
	for _, open := range connections {
		end(open)
	}
	s.readers.Wait()
	s.runner.stopIdleGoroutines()
}
