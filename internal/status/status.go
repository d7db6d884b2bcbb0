// Package status defines the state that a replica reports to the API layer, so that neither imports the other.
package status

import (
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"
)

// RequestTimeout is how long a server waits for a write or a read barrier. It is etcd's.
const RequestTimeout = 7 * time.Second

// ErrWriteNotSent has the only text after which clientv3 repeats a write on another member. It must never be
// returned for a request that may have been proposed.
var ErrWriteNotSent = grpcstatus.Error(codes.Unavailable, "there is no connection available")

// Caller waits for the result of a command. A context.Context is one.
type Caller interface {
	// Err returns nil until the caller has cancelled or its deadline has passed.
	Err() error
	// Value is that method of context.Context. It identifies the client.
	Value(key any) any
}

// ResponseSizeError reports that the response of a forwarded call was discarded for its size.
type ResponseSizeError struct {
	SizeBytes int
	// IsLowerBound is set for a compressed response, whose decompression has stopped at the limit.
	IsLowerBound bool
}

func (e ResponseSizeError) Error() string {
	return fmt.Sprintf("response of %d bytes exceeds its limit", e.SizeBytes)
}

// ErrReadStalled refuses a linearizable read that another member can answer.
var ErrReadStalled = grpcstatus.Error(codes.Unavailable, "revstore: member has fallen behind, because its disk is full")

// ErrRenewalWithoutLeader ends a stream of renewals that needs another endpoint. After etcd's no-leader error, clientv3
// would stop renewing the leases that require a leader.
var ErrRenewalWithoutLeader = grpcstatus.Error(codes.Unavailable, "revstore: member reaches no leader that could renew the lease")

// ErrNotHeld reports a read of keys that a proxy has no copy of. The proxy then forwards the read.
var ErrNotHeld = grpcstatus.Error(codes.Unavailable, "revstore: the proxy has dropped its copy of the range")

// Status is the state of one member at one moment. It is immutable, including its slices.
type Status struct {
	ClusterID uint64
	MemberID  uint64
	// LeaderID is zero while no leader is known.
	LeaderID uint64
	Term     uint64
	// CommitIndex and AppliedIndex are Raft log indexes.
	CommitIndex  uint64
	AppliedIndex uint64
	IsLearner    bool
	// HopCount is zero on a member. On a proxy, it is the number of proxies up to the member, including itself.
	HopCount uint32
	// ProxyPath is deltapb.ServerState.ProxyPath or, before the first session, the value of rpcmeta.AwaitedProxiesKey.
	ProxyPath string
	// IsServing is false until the member has caught up. Such a member answers only status and liveness requests.
	IsServing bool
	// IsStarting is set until the member first serves, except while it has known no leader for several election timeouts.
	IsStarting bool
	// IsBehind reports that a majority of the voters has applied entries about 100 ms before this member.
	IsBehind bool
	// IsStalled reports that a write to the member's disk waits for space, so that it can propose nothing.
	IsStalled bool
	// IsBandwidthLimited reports that the member catches up only while it forwards no watches and lists.
	IsBandwidthLimited bool
	// IsHashUnconfirmed reports that the voters' states differ, and that no majority confirms this member's.
	IsHashUnconfirmed bool
	// SlowCause is empty unless the member is much slower than a majority.
	SlowCause string
	// ShedsClients asks clients with other endpoints to leave.
	ShedsClients bool
	// Problems describes conditions that need attention, other than a missing leader and alarms.
	Problems []string
}

// Usage describes the files of one member.
type Usage struct {
	// StorageBytes is the size of the storage engine's files, which the quota limits.
	StorageBytes int64
	// LogBytes is the size of the Raft log's files.
	LogBytes int64
	// ErasedRevision is the highest purge revision whose discarded versions are in neither storage nor log.
	ErasedRevision int64
	// IsClusterFull reports that too few voters have space, which is the cause of the NOSPACE alarm.
	IsClusterFull bool
	// IsMemoryFull reports that a voter is full because of the memory of its keys and leases.
	IsMemoryFull bool
	// NeedsObsoleteSpace reports that the disk is nearly full, and that removed files which are still open occupy part of it.
	NeedsObsoleteSpace bool
}
