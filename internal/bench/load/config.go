package load

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/voskar-cloud/revstore/internal/bench/dataset"
	"github.com/voskar-cloud/revstore/internal/bench/result"
	"github.com/voskar-cloud/revstore/internal/bench/target"
)

// The workloads.
const (
	Storm          = "storm"
	StormMixed     = "storm-mixed"
	StormEncrypted = "storm-encrypted"
	Broadcast      = "broadcast"
	Trace          = "trace"

	LargeCluster      = "large-cluster"
	LargeClusterPlain = "large-cluster-plain"
	Heartbeats        = "heartbeats"
)

const (
	maxObjectCount     = 200_000_000 // 8 GB of generator state.
	maxConnectionCount = 100_000
	// ratePerPollLoop keeps a loop, which reads the responses and events of that many writes, near half a core.
	ratePerPollLoop = 10_000
)

// The clients, through which the measured writes and streams go.
const (
	// LeanClient is package rpc, and the default.
	LeanClient = "lean"
	// StockClient is clientv3 on grpc-go.
	StockClient = "clientv3"
)

// Clients lists the valid values of Settings.Client.
var Clients = []string{LeanClient, StockClient}

// ControlPlaneWorkloads have a few busy resources, and API servers with one connection per resource.
var ControlPlaneWorkloads = []string{LargeCluster, LargeClusterPlain, Heartbeats}

// Workloads lists the valid values of Settings.Workload.
var Workloads = append([]string{Storm, StormMixed, StormEncrypted, Broadcast, Trace}, ControlPlaneWorkloads...)

// Defaults are the parameters of a workload at its full size.
type Defaults struct{ ObjectCount, ResourceCount, APIServerCount, Rate int }

// GetDefaults returns the parameters that define workload.
func GetDefaults(workload string) Defaults {
	switch workload {
	case LargeCluster, LargeClusterPlain:
		return Defaults{ObjectCount: 10_000_000, ResourceCount: 58, APIServerCount: 6, Rate: 29_000}
	case Heartbeats:
		return Defaults{ObjectCount: 1_000_000, ResourceCount: 1, APIServerCount: 10, Rate: 100_000}
	default:
		return Defaults{ObjectCount: 2_000_000, ResourceCount: 100, Rate: 8000}
	}
}

// Config describes one share of a run. With a zero Settings.StartTime, the run starts when all shares are ready.
type Config struct {
	result.Settings
	ShareIndex int
	RunID      string // Names a run of several shares that has no StartTime.
	// EverythingShares are the shares among which the streams on everything are dealt. By default, all streams are dealt alike.
	EverythingShares []int
	ReadyTimeout     time.Duration // Of each wait for proxies or other shares before the start; default waitTimeout.
	// Endpoints and TLS are for the requests that are not measured.
	Endpoints       []string
	TLS             *tls.Config
	Routes          []target.Route // Default: directly to Endpoints.
	Prefix          string         // All keys of the run start with it.
	TracePath       string
	Seed            uint64
	CompactInterval time.Duration // 0 disables Compact.
	ListInterval    time.Duration // Per API server, in the mixed workloads; 0 disables lists.
	LeaseTTL        time.Duration
	RequestTimeout  time.Duration
	MaxInFlight     int
	PeakRate        int // The highest rate that steps are expected to have, for which the readers are sized.
	Logger          *slog.Logger
	// SampleUsage, if set, returns the resource use since its previous call.
	SampleUsage func() result.Usage
}

// Validate returns an error that names the first invalid field. It ignores the endpoints.
func (c *Config) Validate() error {
	switch {
	case !slices.Contains(Workloads, c.Workload):
		return fmt.Errorf("unknown workload %q, expected one of %s", c.Workload, strings.Join(Workloads, ", "))
	case c.ShareCount < 1 || c.ShareCount > math.MaxUint16:
		return fmt.Errorf("share count %d is not between 1 and %d", c.ShareCount, math.MaxUint16)
	case c.ShareIndex < 0 || c.ShareIndex >= c.ShareCount:
		return fmt.Errorf("share index %d is not between 0 and %d", c.ShareIndex, c.ShareCount-1)
	case c.ShareCount > 1 && c.StartTime.IsZero() && c.RunID == "":
		return errors.New("a run with several shares needs a common --run-id or --start-time")
	case slices.ContainsFunc(c.EverythingShares, func(index int) bool { return index < 0 || index >= c.ShareCount }):
		return fmt.Errorf("--everything-shares %v has an index that is not between 0 and %d", c.EverythingShares, c.ShareCount-1)
	case c.Client != "" && !slices.Contains(Clients, c.Client):
		return fmt.Errorf("unknown client %q, expected one of %s", c.Client, strings.Join(Clients, ", "))
	case c.ObjectCount < c.ShareCount || c.ObjectCount > maxObjectCount:
		return fmt.Errorf("object count %d is not between the share count %d and %d", c.ObjectCount, c.ShareCount, maxObjectCount)
	case c.ResourceCount < 1 || c.ResourceCount > dataset.MaxResourceCount:
		return fmt.Errorf("resource count %d is not between 1 and %d", c.ResourceCount, dataset.MaxResourceCount)
	case min(c.StreamCount, c.ConnectionCount) < 1 || max(c.StreamCount, c.ConnectionCount) > maxConnectionCount:
		return fmt.Errorf("stream count %d and connection count %d must be between 1 and %d", c.StreamCount, c.ConnectionCount, maxConnectionCount)
	case c.IsControlPlane() && (c.APIServerCount < c.ShareCount || c.APIServerCount > maxConnectionCount/c.ResourceCount):
		return fmt.Errorf("API server count %d is not between the share count %d and %d",
			c.APIServerCount, c.ShareCount, maxConnectionCount/c.ResourceCount)
	case c.isLargeCluster() && c.ResourceCount <= firstOtherResource || c.Workload == Heartbeats && c.ResourceCount > 1:
		return fmt.Errorf("resource count is %d, expected 1 for %s and more than %d for %s",
			c.ResourceCount, Heartbeats, firstOtherResource, LargeCluster)
	case c.MaxInFlight < 1:
		return fmt.Errorf("in-flight limit %d is not positive", c.MaxInFlight)
	case c.LeaseTTL < 2*time.Second || c.RequestTimeout < time.Millisecond:
		return fmt.Errorf("lease TTL %s must be at least 2s and request timeout %s at least 1ms", c.LeaseTTL, c.RequestTimeout)
	case c.Workload == Trace && c.TracePath == "":
		return errors.New("the trace workload needs the path of a trace file")
	}
	return nil
}

func (c *Config) isMixed() bool { return c.Workload == StormMixed || c.Workload == StormEncrypted }

// hasExpiringKeys reports whether the workload creates keys that their leases delete.
func (c *Config) hasExpiringKeys() bool { return c.isMixed() || c.isLargeCluster() }

// sharesEndpoints reports whether a stream can use a writer's connection.
func (c *Config) sharesEndpoints() bool {
	return slices.Equal(c.Routes[0].WriteEndpoints, c.Routes[0].WatchEndpoints)
}

// GetPrefix returns Prefix without a trailing slash.
func (c *Config) GetPrefix() string { return strings.TrimRight(c.Prefix, "/") }

// getKeyspace names the data set after its parameters, so that only compatible runs reuse it.
func (c *Config) getKeyspace() dataset.Keyspace {
	kind := cmp.Or(map[string]string{StormEncrypted: "encrypted", Trace: "trace"}[c.Workload], "plain")
	if c.IsControlPlane() {
		kind = c.Workload
	}
	prefix := fmt.Sprintf("%s/%s-%d-%d/", c.GetPrefix(), kind, c.ObjectCount, c.ResourceCount)
	return dataset.Keyspace{Prefix: prefix, ResourceCount: c.ResourceCount}
}

// countPollLoops returns as few loops as can read the workload, because each costs wake-ups.
func (c *Config) countPollLoops() int {
	if c.Workload == Broadcast || c.IsControlPlane() {
		return max(1, runtime.NumCPU()/3)
	}
	return max(1, runtime.NumCPU()/8, min(runtime.NumCPU()/3, c.PeakRate/c.ShareCount/ratePerPollLoop))
}

// countOwned returns how many of totalCount items, dealt round-robin, belong to this share.
func (c *Config) countOwned(totalCount int) int {
	return (totalCount - c.ShareIndex + c.ShareCount - 1) / c.ShareCount
}

// watchesEverything reports whether stream index of the workload covers all resources.
func (c *Config) watchesEverything(index int) bool {
	return c.Workload == Broadcast || index >= c.StreamCount-wholeKeyspaceStreamCount
}

// getStreamShare returns the share that owns stream index of the workload.
func (c *Config) getStreamShare(index int) int {
	if len(c.EverythingShares) > 0 && c.watchesEverything(index) {
		return c.EverythingShares[index%len(c.EverythingShares)]
	}
	return index % c.ShareCount
}

// getRoute returns the route of this share's stream or client with the given local index.
func (c *Config) getRoute(localIndex int) *target.Route { return &c.Routes[localIndex%len(c.Routes)] }

func (c *Config) getReadyTimeout() time.Duration {
	return max(cmp.Or(c.ReadyTimeout, waitTimeout), time.Until(c.StartTime))
}
