package fault

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/internal/bench/result"
)

// keysPerGroup keys share a prefix. Clients move to a new group every operationsPerGroup
// operations, which bounds the size of each linearizability problem.
const (
	keysPerGroup       = 8
	operationsPerGroup = 4000
	// AllGroups selects all keys where a group is expected.
	AllGroups = -1
)

// getMarkerKey returns the key that each delete in key's group also writes, to make it identifiable.
func getMarkerKey(key int) int { return key/keysPerGroup*keysPerGroup + keysPerGroup - 1 }

// Pair is a key's value, which is the ID of the write that put it, and its mod revision. It is zero
// for an absent key.
type Pair struct {
	Value    int64 `json:"value"`
	Revision int64 `json:"revision"`
}

// Kind is the type of an Operation.
type Kind string

// The kinds of operations.
const (
	Get            Kind = "get"
	Put            Kind = "put"
	CompareAndSwap Kind = "compare-and-swap"
	Delete         Kind = "delete"
)

// Operation is one request on one key, and its answer.
type Operation struct {
	ID               int64         `json:"id"` // Positive and unique.
	Endpoint         string        `json:"endpoint"`
	Kind             Kind          `json:"kind"`
	Key              int           `json:"key"`
	ExpectedRevision int64         `json:"expected_revision,omitempty"` // Of CompareAndSwap.
	CallTime         time.Duration `json:"call_ns"`
	ReturnTime       time.Duration `json:"return_ns"`
	// Error, if set, means that the fields below are zero. The outcome is then unknown, unless isRefused.
	Error     string `json:"error,omitempty"`
	IsApplied bool   `json:"applied,omitempty"`
	Revision  int64  `json:"revision,omitempty"` // Of the response header.
	Observed  Pair   `json:"observed,omitzero"`  // The key before the operation.
}

// isRefused reports whether Error guarantees that the operation had no effect.
func (o Operation) isRefused() bool {
	return slices.Contains([]string{rpctypes.ErrTooManyRequests.Error(), rpctypes.ErrNoLeader.Error(), rpctypes.ErrNoSpace.Error()}, o.Error)
}

// Event is a watch event. A delete has the value 0.
type Event struct {
	Key int `json:"key"`
	Pair
	Previous Pair `json:"previous,omitzero"`
}

// Response is a watch response: events, or a progress notification.
type Response struct {
	Events           []Event `json:"events,omitempty"`
	ProgressRevision int64   `json:"progress_revision,omitempty"`
}

// Stream is everything that one watcher received.
type Stream struct {
	Name          string     `json:"name"`
	Group         int        `json:"group"`
	StartRevision int64      `json:"start_revision"`
	IsComplete    bool       `json:"complete"` // It was followed to the final revision.
	Responses     []Response `json:"responses"`
	Error         string     `json:"error,omitempty"`
}

// RangeRead is a read of one group at a past revision, or at the revision in its header.
type RangeRead struct {
	Endpoint string       `json:"endpoint"`
	Group    int          `json:"group"`
	Revision int64        `json:"revision"`
	Pairs    map[int]Pair `json:"pairs"`
}

// RevisionRun has the hash of all events, of any key, of the consecutive revisions [First, Last].
type RevisionRun struct {
	First int64  `json:"first"`
	Last  int64  `json:"last"`
	Hash  uint64 `json:"hash"`
}

// RevisionLog is what a watcher of the whole store received from one node.
type RevisionLog struct {
	Name  string        `json:"name"`
	Runs  []RevisionRun `json:"runs"`
	Error string        `json:"error,omitempty"`
}

// Injection describes one injected fault.
type Injection struct {
	Name         string        `json:"name"`
	Members      []string      `json:"members"` // In the order in which the fault takes them.
	FaultedCount int           `json:"victim_count"`
	StartTime    time.Duration `json:"start_ns"`
	RecoveryTime time.Duration `json:"recovery_ns"` // From the healing until all members serve.
}

// Record is the history of a run, over the revisions (StartRevision, FinalRevision].
type Record struct {
	Version       int            `json:"version"`
	Seed          uint64         `json:"seed"`
	StartRevision int64          `json:"start_revision"`
	FinalRevision int64          `json:"final_revision"`
	Injections    []Injection    `json:"injections"`
	Operations    []Operation    `json:"operations"`
	Log           []Event        `json:"log"`
	Streams       []*Stream      `json:"streams"`
	RangeReads    []RangeRead    `json:"range_reads"`
	RevisionLogs  []*RevisionLog `json:"revision_logs"`
	Load          *result.Result `json:"load,omitempty"` // Of the background load, if it was verified.
}

// Describe returns the size of the record as a sentence.
func (r *Record) Describe() string {
	failedCount := 0
	for _, operation := range r.Operations {
		if operation.Error != "" && !operation.isRefused() {
			failedCount++
		}
	}
	return fmt.Sprintf("%d injected faults, %d operations (%d with an unknown outcome), %d watch streams, %d range reads, %d revisions in each of %d logs.",
		len(r.Injections), len(r.Operations), failedCount, len(r.Streams), len(r.RangeReads), r.FinalRevision-r.StartRevision, len(r.RevisionLogs))
}
