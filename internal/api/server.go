package api

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/api/migrationpb"
	"github.com/voskar-cloud/revstore/api/versionpb"
	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/api/gateway"
	"github.com/voskar-cloud/revstore/internal/api/limit"
	"github.com/voskar-cloud/revstore/internal/api/lockpb"
	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/relay/reads"
	"github.com/voskar-cloud/revstore/internal/status"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// Defaults of Config. They are etcd's.
const (
	DefaultMaxRequestBytes        = 1536 << 10
	DefaultMaxTxnOps              = 128
	DefaultProgressNotifyInterval = 10 * time.Minute
	DefaultBcryptCost             = 10
	DefaultTokenTTL               = 5 * time.Minute
	defaultNoLeaderTimeout        = 3 * time.Second
)

// defaultStallTimeout frees memory well before the calls that wait for it time out.
const defaultStallTimeout = 3 * time.Second

// defaultBackupSendTimeout lets a client receive a backup as slowly as 20 KB/s.
const defaultBackupSendTimeout = time.Minute

const (
	minProgressNotifyInterval = 100 * time.Millisecond
	// receiveMarginBytes lets a slightly oversized request reach the handler, whose error clients recognize.
	receiveMarginBytes = 512 << 10
)

// Tuning holds etcd's optional settings. The zero value selects the defaults.
type Tuning struct {
	grpcserver.ConnectionOptions
	MaxLearnerCount int
	// SlowCallDuration is the duration above which a unary call is logged.
	SlowCallDuration   time.Duration
	OmitsCallDurations bool
	// BcryptCost applies to new passwords.
	BcryptCost int
	// TokenTTL is how long a token stays valid on a server that does not see it.
	TokenTTL time.Duration
}

// Config configures a Server. It requires Backend, and either Member or Proxy.
type Config struct {
	Tuning
	Backend Backend
	Member  Member
	Proxy   Proxy
	// Etcd receives a member's calls during a migration.
	Etcd EtcdForwarder
	// ReturnedRevisions keeps the reads of this server in order with those of earlier servers of the process.
	ReturnedRevisions *reads.HighWaterMark
	// Forwarder is required with Proxy. A member uses it, if it is set, for the calls that it cannot serve.
	Forwarder Forwarder
	// Renewer is required with Proxy. A member passes it, if it is set, each renewal that has failed or is late.
	Renewer                Renewer
	MaxRequestBytes        int
	MaxTxnOps              int
	ProgressNotifyInterval time.Duration
	// Memory bounds the requests and responses in memory.
	Memory membudget.Budget
	// FetchPeerAccess returns the newest users and roles that a reachable member has applied, or nil if none answers.
	// It is nil on a proxy.
	FetchPeerAccess func(context.Context) *auth.State
	// CheckPeerRestriction, if set, fails if clients could bypass authentication through a peer listener.
	CheckPeerRestriction func() error
	// These are GetEpoch and RecordRefusal of grpcserver.ShedConfig.
	GetShedEpoch   func() uint64
	RecordShedCall func()
	// Admission is the controller of the Backend. The default is one that sees no writes.
	Admission *admission.Controller
	// StallTimeout is how long a client may stop transferring a message whose memory or disk space other calls need.
	StallTimeout time.Duration
	// RequestTimeout bounds a wait for response memory without progress, and the administration of a member.
	RequestTimeout time.Duration
	// NoLeaderTimeout is how long a stream that requires a leader stays open without one.
	NoLeaderTimeout time.Duration
	// BackupSendTimeout bounds the wait for a client to accept one message of a backup.
	BackupSendTimeout time.Duration
	Logger            *slog.Logger
	// Registry receives the API's metrics, and is served at /metrics.
	Registry *prometheus.Registry
}

func (c Config) applyDefaults() Config {
	c.MaxRequestBytes = cmp.Or(c.MaxRequestBytes, DefaultMaxRequestBytes)
	c.MaxTxnOps = cmp.Or(c.MaxTxnOps, DefaultMaxTxnOps)
	c.ProgressNotifyInterval = max(cmp.Or(c.ProgressNotifyInterval, DefaultProgressNotifyInterval), minProgressNotifyInterval)
	c.BcryptCost, c.TokenTTL = cmp.Or(c.BcryptCost, DefaultBcryptCost), cmp.Or(c.TokenTTL, DefaultTokenTTL)
	c.StallTimeout = cmp.Or(c.StallTimeout, defaultStallTimeout)
	c.RequestTimeout = cmp.Or(c.RequestTimeout, status.RequestTimeout)
	c.NoLeaderTimeout = cmp.Or(c.NoLeaderTimeout, defaultNoLeaderTimeout)
	c.BackupSendTimeout = cmp.Or(c.BackupSendTimeout, defaultBackupSendTimeout)
	c.ReturnedRevisions = cmp.Or(c.ReturnedRevisions, new(reads.HighWaterMark))
	c.Logger = cmp.Or(c.Logger, slog.Default())
	c.Registry = cmp.Or(c.Registry, prometheus.NewRegistry())
	c.Admission = cmp.Or(c.Admission, admission.NewController(admission.Config{}))
	return c
}

func (c Config) buildLimitConfig() limit.Config {
	return limit.Config{
		Memory: c.Memory, Admission: c.Admission, StallTimeout: c.StallTimeout, RequestTimeout: c.RequestTimeout,
		Registry: c.Registry, GetStatus: c.Backend.GetStatus,
	}
}

// Server holds the handlers of one member. The caller supplies the listeners.
type Server struct {
	GRPC *grpcserver.Server
	// HTTP serves /livez, /readyz, /health, /version and /metrics.
	HTTP http.Handler
	// Gateway serves the etcd API as JSON, so it needs the access control of GRPC.
	Gateway http.Handler
	// GetStatus is that method of the Backend.
	GetStatus func() status.Status

	closeConnections func() error
	endStreams       func()
	dispatcher       *dispatcher
}

// NewServer returns a server with every service registered.
func NewServer(config Config) *Server {
	config = config.applyDefaults()
	base := newService(config)
	stopping := make(chan struct{})
	interceptor := &interceptor{service: base, metrics: newRequestMetrics(config.Registry), stopping: stopping}
	server := grpcserver.NewServer(grpcserver.Config{
		ConnectionOptions:  config.ConnectionOptions,
		Codec:              wire.Codec{},
		MaxReceiveBytes:    config.MaxRequestBytes + receiveMarginBytes,
		UnaryInterceptor:   interceptor.auditUnary,
		StreamInterceptor:  interceptor.auditStream,
		AdmitCall:          interceptor.interceptHeaders,
		PaceReader:         base.limiter.PauseIfDue,
		FinishDeferredWork: func() { config.Member.FlushProposals() },
		ReservedMethod:     pb.Lease_LeaseKeepAlive_FullMethodName,
		WaitingMethods:     []string{lockpb.Lock_Lock_FullMethodName, lockpb.Election_Campaign_FullMethodName},
		CanServeRedirected: base.hasJustReachedLeader,
		ReserveRequest:     base.reserveRequest,
		RecordRefusal:      interceptor.metrics.recordRefusal,
		OverloadError:      rpctypes.ErrGRPCRequestTooManyRequests,
		Memory:             config.Memory,
		StallTimeout:       config.StallTimeout,
		Shed:               newShedConfig(config.GetShedEpoch, config.RecordShedCall),
		Registerer:         config.Registry,
	})

	dispatcher := startDispatcher(config.Registry)
	watches := &watchServer{config: config, dispatcher: dispatcher}
	keys := &kvServer{service: base}
	keys.registerService(server)
	writer := &inlineWriter{interceptor: interceptor, keys: keys, dispatcher: dispatcher}
	writer.registerHandlers(server)
	deltapb.RegisterDeltaServer(server, &deltaServer{inlineWriter: writer, pacer: &watches.pacer})
	pb.RegisterWatchServer(server, watches)
	(&leaseServer{service: base}).registerService(server)
	pb.RegisterClusterServer(server, &clusterServer{service: base})
	newAuthServer(base).registerService(server)
	pb.RegisterMaintenanceServer(server, &maintenanceServer{service: base, backups: make(chan struct{}, maxBackupCount)})
	newHistoryServer(base, watches).registerService(server)
	migrationpb.RegisterMigrationServer(server, &migrationServer{service: base})
	(&archiveServer{service: base}).registerService(server)
	versionpb.RegisterClusterVersionServer(server, &clusterVersionServer{service: base})
	loopback := gateway.NewLoopback(base.limiter.GetMaxResponseBytes())
	locks := newLockServer(base, loopback)
	lockpb.RegisterLockServer(server, locks)
	(&electionServer{lockServer: locks}).registerService(server)
	grpc_health_v1.RegisterHealthServer(server, &healthServer{service: base})
	interceptor.calls = limit.NewCallLimiter(config.buildLimitConfig(), server.EstimateUnreadCalls)
	requirePolicies(server.ListMethods())
	interceptor.metrics.addMethods(server.ListMethods())
	if config.OmitsCallDurations {
		config.Registry.Unregister(interceptor.metrics.duration)
	}
	registerStoreMetrics(config.Registry, config.Backend)
	gatewayHandler, closeGateway := gateway.NewHandler(loopback, &gateway.Config{
		Limiter: base.limiter, Calls: &base.gatewayCalls, MaxReceiveBytes: config.MaxRequestBytes + receiveMarginBytes,
		RequestTimeout: config.RequestTimeout, IsRefusal: isRefusal,
	})
	if config.Etcd != nil {
		go base.pollEtcdAccess(stopping)
	}
	go server.Serve(loopback.GetListener()) //nolint:errcheck // It returns only after Shutdown.
	return &Server{
		GRPC: server, HTTP: base.newHTTPHandler(), Gateway: gatewayHandler, GetStatus: config.Backend.GetStatus,
		closeConnections: func() error { return errors.Join(closeGateway(), loopback.Close()) },
		dispatcher:       dispatcher, endStreams: sync.OnceFunc(func() { close(stopping) }),
	}
}

// Shutdown ends all streams with an error that makes clients resume on another member, and waits for the other
// requests. When ctx ends, it closes the remaining connections.
func (s *Server) Shutdown(ctx context.Context) {
	s.endStreams()
	defer context.AfterFunc(ctx, s.GRPC.Stop)()
	s.GRPC.GracefulStop()
	_ = s.closeConnections() // It fails only if it is repeated.
	s.dispatcher.stopWorkers()
}
