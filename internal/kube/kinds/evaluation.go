package kinds

import (
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// Cluster is the live state. After a failed read, it sets Evaluation.Err and returns empty results.
type Cluster interface {
	GetLive(ctx context.Context, key string) *kube.Entry
	// ScanLive visits the live versions of the keys under prefix.
	ScanLive(ctx context.Context, prefix string, visit func(*mvccpb.KeyValue))
	ReadRevision(ctx context.Context) int64
	// FindOwnerKey returns the key that reference names, or one that no object has.
	FindOwnerKey(ctx context.Context, dependent kube.Ref, reference metav1.OwnerReference) string
	// CheckEncryption marks a conflict if the API server may be unable to read what the step writes.
	CheckEncryption(ctx context.Context, step *plan.Step)
}

// Decoder interprets stored keys and values.
type Decoder interface {
	NewEntry(ctx context.Context, keyValue *mvccpb.KeyValue) *kube.Entry
	IdentifyKey(key string, object *kube.Object) kube.Ref
}

// Evaluation checks steps, in the order of their EvaluationIndex, against the live state and the steps before them.
type Evaluation struct {
	Cluster
	Decoder
	// Written holds the earlier steps that create or update their key.
	Written map[string]*plan.Step
	// Reservations holds the values of keys without a step: address allocators, volumes and quotas. A nil value deletes
	// its key. Each key is among the guards of an evaluated step.
	Reservations map[string][]byte
	// PlannedServices holds the keys of the Services whose steps have a source.
	PlannedServices map[string]bool
	// Overwritten holds the steps with Overwrites by key.
	Overwritten map[string]*plan.Step
	// Canceled holds the keys of the steps with CancelsDeletion.
	Canceled map[string]bool
	// Pruned holds the keys of the live owners that the plan's prunes delete, also through the garbage collector.
	Pruned map[string]bool
	// Err is the first failed read. It invalidates every decision.
	Err error

	request kube.Request
	now     time.Time
	// allocators holds the state of one --etcd-prefix each, and holders that of one resource, under the prefix of its
	// keys.
	allocators map[string]*addressAllocator
	holders    map[string]holderTable
	// holderRevision precedes all scans for holders. unassignedNodes are the live Nodes without a Pod CIDR.
	holderRevision  int64
	unassignedNodes []*kube.Entry
	// assignedNodeStep is an earlier step that claims a Pod CIDR, and unassignedNodeStep one that creates a Node
	// without any.
	assignedNodeStep, unassignedNodeStep *plan.Step
	// reservedEdits holds the edits of ReserveEdit by key.
	reservedEdits map[string]func(*kube.Document)
	// definitions caches decoded CRDs, which can be large and have many objects.
	definitions map[*kube.Entry]*kube.Definition
}

// NewEvaluation returns an Evaluation without earlier steps.
func NewEvaluation(cluster Cluster, decoder Decoder, request kube.Request, now time.Time) *Evaluation {
	return &Evaluation{
		Cluster: cluster, Decoder: decoder, Written: map[string]*plan.Step{}, Reservations: map[string][]byte{},
		request: request, now: now, allocators: map[string]*addressAllocator{}, holders: map[string]holderTable{},
		reservedEdits: map[string]func(*kube.Document){}, definitions: map[*kube.Entry]*kube.Definition{},
	}
}

// GetResult returns the version that key will have after the earlier steps.
func (e *Evaluation) GetResult(ctx context.Context, key string) *kube.Entry {
	if step := e.Written[key]; step != nil {
		return step.Source
	}
	return e.GetLive(ctx, key)
}
