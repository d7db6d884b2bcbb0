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
)

// The workloads.
const (
	Storm          = "storm"
	StormMixed     = "storm-mixed"
	StormEncrypted = "storm-encrypted"
	Broadcast      = "broadcast"
	Trace          = "trace"
)

const (
	maxObjectCount     = 200_000_000 // 8 GB of generator state.
	maxConnectionCount = 100_000
)

// Workloads lists the valid values of Settings.Workload.
var Workloads = []string{Storm, StormMixed, StormEncrypted, Broadcast, Trace}

// Config describes one share of a run. A zero Settings.StartTime, allowed only with one share, starts
// the run after the preload.
type Config struct {
	result.Settings
	ShareIndex      int
	Endpoints       []string
	WatchEndpoints  []string // Default: Endpoints.
	TLS             *tls.Config
	Prefix          string // All keys of the run start with it.
	TracePath       string
	Seed            uint64
	CompactInterval time.Duration // 0 disables Compact.
	ListInterval    time.Duration // Per API server, in the mixed workloads; 0 disables lists.
	LeaseTTL        time.Duration
	RequestTimeout  time.Duration
	MaxInFlight     int
	Logger          *slog.Logger
	// SampleNodes, if set, returns each server's resource use since the previous call.
	SampleNodes func() []result.NodeSample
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
	case c.ShareCount > 1 && c.StartTime.IsZero():
		return errors.New("a run with several shares needs a common start time")
	case c.ObjectCount < c.ShareCount || c.ObjectCount > maxObjectCount:
		return fmt.Errorf("object count %d is not between the share count %d and %d", c.ObjectCount, c.ShareCount, maxObjectCount)
	case c.ResourceCount < 1 || c.ResourceCount > dataset.MaxResourceCount:
		return fmt.Errorf("resource count %d is not between 1 and %d", c.ResourceCount, dataset.MaxResourceCount)
	case min(c.StreamCount, c.ConnectionCount) < 1 || max(c.StreamCount, c.ConnectionCount) > maxConnectionCount:
		return fmt.Errorf("stream count %d and connection count %d must be between 1 and %d", c.StreamCount, c.ConnectionCount, maxConnectionCount)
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

// GetPrefix returns Prefix without a trailing slash.
func (c *Config) GetPrefix() string { return strings.TrimRight(c.Prefix, "/") }

// getKeyspace names the data set after its parameters, so that only compatible runs reuse it.
func (c *Config) getKeyspace() dataset.Keyspace {
	kind := cmp.Or(map[string]string{StormEncrypted: "encrypted", Trace: "trace"}[c.Workload], "plain")
	prefix := fmt.Sprintf("%s/%s-%d-%d/", c.GetPrefix(), kind, c.ObjectCount, c.ResourceCount)
	return dataset.Keyspace{Prefix: prefix, ResourceCount: c.ResourceCount}
}

// countPollLoops returns as few loops as can read the workload, because each costs wake-ups.
func (c *Config) countPollLoops() int {
	if c.Workload == Broadcast {
		return max(1, runtime.NumCPU()/3)
	}
	return max(1, runtime.NumCPU()/8)
}

// countOwned returns how many of totalCount items, dealt round-robin, belong to this share.
func (c *Config) countOwned(totalCount int) int {
	return (totalCount - c.ShareIndex + c.ShareCount - 1) / c.ShareCount
}
