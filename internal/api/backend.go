package api

import (
	"context"
	"io"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/api/versionpb"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/status"
	"github.com/voskar-cloud/revstore/internal/watch"
)

// Backend is the replicated store behind the handlers. Its methods are safe for concurrent use. They fail with
// gRPC status errors, such as those of rpctypes, or with the error of their context.
type Backend interface {
	// Execute appends command to the log and returns its result once this member has applied it. Like
	// WaitForReadIndex, it has its own timeout.
	Execute(ctx context.Context, command []byte) (mvcc.Result, error)
	// WaitForReadIndex returns once the store reflects every write that was acknowledged before the call.
	WaitForReadIndex(ctx context.Context) error
	GetStore() *mvcc.Store
	GetHub() *watch.Hub
	// SendReadNotice has the other servers call watch.Hub.RecordReadRevision, on a best-effort basis.
	SendReadNotice(revision kv.Revision)
	// GetStatus is called for every request, so it must not block.
	GetStatus() status.Status
}

// Member completes the Backend of a server that is a member.
type Member interface {
	// QueueProposal starts what Backend.Execute does. It calls callback exactly once, and that must not block.
	QueueProposal(caller status.Caller, command []byte, callback func(mvcc.Result, error))
	// FlushProposals must follow the last QueueProposal of a batch.
	FlushProposals()
	// ConfirmLeader is Backend.WaitForReadIndex without the wait for the store.
	ConfirmLeader(ctx context.Context) error
	GetUsage() status.Usage
	// GetQuotaBytes returns the quota in force or, without one, the storage size that would fill the disk.
	GetQuotaBytes() int64
	// ListMembers returns the applied membership, in the order of member ids.
	ListMembers() []*pb.Member
	// AddMember receives validated peerURLs. Like the other membership changes, it returns once this member has
	// applied the change.
	AddMember(ctx context.Context, peerURLs []string, isLearner bool) (*pb.Member, error)
	PromoteMember(ctx context.Context, memberID uint64) error
	RemoveMember(ctx context.Context, memberID uint64) error
	UpdateMember(ctx context.Context, memberID uint64, peerURLs []string) error
	// MoveLeader returns once the member with targetID leads.
	MoveLeader(ctx context.Context, targetID uint64) error
	// Attest passes an operator's statement to this member, which need not be serving.
	Attest(ctx context.Context, request *historypb.AttestRequest) error
	GetAttestEvidence() *historypb.AttestEvidence
	// GetVersionState returns the applied cluster version, and what the members have reported.
	GetVersionState() *versionpb.State
	// FinalizeClusterVersion returns once this member has applied the highest version that a member supports.
	FinalizeClusterVersion(ctx context.Context) error
	// WriteBackup writes a backup of the store. The caller pads it with zero bytes to a multiple of 512 bytes and
	// appends its SHA-256, as etcdctl requires. reportSize precedes the first write. Its size omits the log of a rescue.
	WriteBackup(ctx context.Context, writer io.Writer, reportSize func(sizeBytes int64)) error
}
