package node

import (
	"fmt"
	"math"
	"net"
	"sync"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	// maxReservedDescriptors covers the Raft log at its longest, storage, removed files and outgoing connections. A low
	// limit reserves half of its descriptors instead.
	maxReservedDescriptors = 512
	// Peers and metrics scrapers get these fractions of the other descriptors, and clients the rest.
	peerShareDivisor    = 8
	metricsShareDivisor = 32
)

// connectionLimits divides the process's file descriptors, so that no kind of connection can take those of files or of
// another kind.
type connectionLimits struct{ peer, client, metrics connectionLimit }

func newConnectionLimits() (connectionLimits, error) {
	var limit syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	if err != nil {
		return connectionLimits{}, fmt.Errorf("read the limit on open files: %w", err)
	}
	sharedCount := int(min(limit.Cur, math.MaxInt32))
	sharedCount -= min(maxReservedDescriptors, sharedCount/2)
	peerCount, metricsCount := sharedCount/peerShareDivisor, sharedCount/metricsShareDivisor
	return connectionLimits{
		peer:    make(connectionLimit, peerCount),
		client:  make(connectionLimit, sharedCount-peerCount-metricsCount),
		metrics: make(connectionLimit, metricsCount),
	}, nil
}

func (l connectionLimits) registerMetrics(registerer prometheus.Registerer) {
	for listener, limit := range map[string]connectionLimit{"peer": l.peer, "client": l.client, "metrics": l.metrics} {
		factory := promauto.With(prometheus.WrapRegistererWith(prometheus.Labels{"listener": listener}, registerer))
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "revstore_connections", Help: "Number of accepted connections that are open."},
			func() float64 { return float64(len(limit)) })
		factory.NewGauge(prometheus.GaugeOpts{Name: "revstore_max_connections", Help: "Number of connections above which new ones are closed."}).
			Set(float64(cap(limit)))
	}
}

// connectionLimit has an element for each open connection.
type connectionLimit chan struct{}

// admitConnection returns a connection that counts toward the limit until it is closed.
func (l connectionLimit) admitConnection(accepted systemConnection) (net.Conn, error) {
	select {
	case l <- struct{}{}:
		return &countedConnection{systemConnection: accepted, release: sync.OnceFunc(func() { <-l })}, nil
	default:
		return nil, fmt.Errorf("%d connections are open, which is this listener's share of the limit on open files (ulimit -n)", cap(l))
	}
}

// systemConnection is a TCP or Unix connection.
type systemConnection interface {
	net.Conn
	syscall.Conn
}

type countedConnection struct {
	systemConnection
	release func()
}

func (c *countedConnection) Close() error {
	defer c.release()
	return c.systemConnection.Close()
}
