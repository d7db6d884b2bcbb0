package api

import (
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	dto "github.com/prometheus/client_model/go"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"
)

// requestMetrics counts calls under etcd's metric names.
type requestMetrics struct {
	started, handled *prometheus.CounterVec
	duration         *prometheus.HistogramVec
	// methods is complete before the server starts. It saves hashing the labels of each successful call.
	methods map[string]*methodMetrics
}

type methodMetrics struct {
	handled            *prometheus.CounterVec
	started, succeeded prometheus.Counter
	// duration is nil for a stream.
	duration prometheus.Observer
}

func newRequestMetrics(registry prometheus.Registerer) *requestMetrics {
	factory := promauto.With(registry)
	metrics := &requestMetrics{
		started: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "grpc_server_started_total", Help: "Started streams and completed unary calls.",
		}, []string{"grpc_type", "grpc_service", "grpc_method"}),
		handled: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "grpc_server_handled_total", Help: "Completed calls.",
		}, []string{"grpc_type", "grpc_service", "grpc_method", "grpc_code"}),
		duration: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "grpc_server_handling_seconds", Help: "Duration of unary calls.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 16),
		}, []string{"grpc_type", "grpc_service", "grpc_method"}),
		methods: map[string]*methodMetrics{},
	}
	addSum := func(name, help string, methods ...string) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() (sum float64) {
			for _, method := range methods {
				var sample dto.Metric
				if known := metrics.methods[method]; known != nil && known.succeeded.Write(&sample) == nil {
					sum += sample.GetCounter().GetValue()
				}
			}
			return sum
		})
	}
	addSum("etcd_mvcc_range_total", "Successful Range and RangeStream calls.",
		pb.KV_Range_FullMethodName, pb.KV_RangeStream_FullMethodName)
	addSum("etcd_mvcc_txn_total", "Successful Txn calls.", pb.KV_Txn_FullMethodName)
	return metrics
}

func (m *requestMetrics) addMethods(methods []grpc.StreamServerInfo) {
	for _, method := range methods {
		serviceName, methodName, _ := strings.Cut(method.FullMethod[1:], "/")
		labels := prometheus.Labels{"grpc_type": "unary", "grpc_service": serviceName, "grpc_method": methodName}
		metrics := &methodMetrics{}
		switch {
		case method.IsClientStream:
			labels["grpc_type"] = "bidi_stream"
		case method.IsServerStream:
			labels["grpc_type"] = "server_stream"
		default:
			metrics.duration = m.duration.With(labels)
		}
		metrics.started, metrics.handled = m.started.With(labels), m.handled.MustCurryWith(labels)
		// Without a series of failures, a dashboard shows no data instead of zero.
		metrics.handled.WithLabelValues(codes.Unavailable.String())
		metrics.succeeded = metrics.handled.WithLabelValues(codes.OK.String())
		m.methods[method.FullMethod] = metrics
	}
}

func (m *requestMetrics) recordStreamStart(method string) {
	metrics := m.methods[method]
	if metrics != nil && metrics.duration == nil {
		metrics.started.Inc()
	}
}

// recordRefusal counts a call that has reached no interceptor.
func (m *requestMetrics) recordRefusal(method string, err error) {
	m.recordStreamStart(method)
	m.recordCall(method, err, 0)
}

func (m *requestMetrics) recordCall(method string, err error, duration time.Duration) {
	metrics := m.methods[method]
	if metrics == nil {
		return
	}
	if err == nil {
		metrics.succeeded.Inc()
	} else {
		metrics.handled.WithLabelValues(grpcstatus.Code(err).String()).Inc()
	}
	if metrics.duration != nil {
		metrics.started.Inc()
		metrics.duration.Observe(duration.Seconds())
	}
}

// registerStoreMetrics exports the state of the store and of the watch hub.
func registerStoreMetrics(registry prometheus.Registerer, backend Backend) {
	addGauge := func(name, help string, getValue func() int64) {
		promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help},
			func() float64 { return float64(getValue()) })
	}
	store, hub := backend.GetStore(), backend.GetHub()
	addGauge("etcd_debugging_mvcc_compact_revision", "The oldest readable revision.",
		func() int64 { return int64(store.GetOldestRevision()) })
	addGauge("revstore_oldest_visible_revision", "The revision below which Compact has hidden history from the etcd API, or 0.",
		func() int64 { return int64(store.GetOldestVisibleRevision()) })
	addGauge("revstore_history_retention_seconds", "Configured length of the history window that is in force.",
		func() int64 { return int64(store.GetPolicy().Retention / time.Second) })
	addGauge("revstore_serving", "1 if this member has caught up and answers clients.", func() int64 {
		if backend.GetStatus().IsServing {
			return 1
		}
		return 0
	})
	addLabel := func(name, help, label, value string) {
		promauto.With(registry).NewGauge(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: prometheus.Labels{label: value}}).Set(1)
	}
	addLabel("etcd_server_id", "1, with this member's id as a label.", "server_id", types.ID(backend.GetStatus().MemberID).String())
	addLabel("etcd_server_version", "1, with the implemented etcd release as a label.", "server_version", EtcdVersion)
	addLabel("etcd_cluster_version", "1, with the implemented etcd cluster version as a label.", "cluster_version",
		strings.TrimSuffix(etcdClusterVersion, ".0"))
	addGauge("revstore_migration_phase", "Migration from etcd: 0 none, 1 loading, 2 following, 4 fencing, 3 completed.",
		func() int64 { return int64(store.GetMigration().Phase) })
	addGauge("etcd_debugging_auth_revision", "The revision of the users and roles.",
		func() int64 { return int64(store.GetAccess().GetMessage().Revision) })
	addGauge("revstore_auth_enabled", "1 if permissions are enforced.", func() int64 {
		if store.GetAccess().IsEnabled() {
			return 1
		}
		return 0
	})
	addGauge("revstore_alarms", "Active alarms of all members.",
		func() int64 { return int64(len(store.GetAlarms())) })
	addGauge("etcd_debugging_mvcc_watch_stream_total", "Open watch streams.",
		func() int64 { return int64(hub.GetStats().StreamCount) })
	addGauge("etcd_debugging_mvcc_watcher_total", "Open watchers.",
		func() int64 { return int64(hub.GetStats().WatcherCount) })
	addGauge("revstore_watch_recent_bytes", "Memory of the recent events that watchers share.",
		func() int64 { return int64(hub.GetStats().RecentBytes) })
	addGauge("revstore_watch_replay_bytes", "Memory of events that were read from storage and are not yet sent.",
		func() int64 { return int64(hub.GetStats().ReplayBytes) })
}
