package replica

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
)

// ListMemberVersions implements bootstrap.Replica.
func (r *Replica) ListMemberVersions() (applied, pending []*pb.Member, position logentry.Position) {
	appliedMembers, pendingMembers, position := r.node.ListMemberVersions()
	return exportMembers(appliedMembers), exportMembers(pendingMembers), position
}

// IsMemberIDConfirmed implements bootstrap.Replica. The startup completes only after the member has published its name
// through the log, which is refused for an id that belongs to no member.
func (r *Replica) IsMemberIDConfirmed() bool { return r.supervisor.startup.isServing.Load() }

// GetServingLeaderID implements bootstrap.Replica.
func (r *Replica) GetServingLeaderID() uint64 {
	if current := r.node.GetStatus(); r.supervisor.isServing() && current.IsTrusted && !current.IsStopped {
		return current.LeaderID
	}
	return 0
}
