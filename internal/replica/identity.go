package replica

import pb "go.etcd.io/etcd/api/v3/etcdserverpb"

// ListMemberVersions implements bootstrap.Replica.
func (r *Replica) ListMemberVersions() (applied, pending []*pb.Member, appliedIndex uint64) {
	appliedMembers, pendingMembers, appliedIndex := r.node.ListMemberVersions()
	return exportMembers(appliedMembers), exportMembers(pendingMembers), appliedIndex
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
