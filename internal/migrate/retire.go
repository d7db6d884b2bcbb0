package migrate

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/migrationpb"
)

const (
	// absentVoterURL is the peer URL of a voter that never starts. It names a Unix socket, so etcd contacts no host.
	absentVoterURL     = "unix://replaced-by-revstore:0"
	leaderPollInterval = 20 * time.Millisecond
	// extensionInterval is below a third of the shortest TTL.
	extensionInterval = 250 * time.Millisecond
)

func isAbsentVoter(member *pb.Member) bool { return slices.Contains(member.PeerURLs, absentVoterURL) }

// checkNotRetired ignores a failed call, whose cause the next call to etcd reports.
func (s *session) checkNotRetired(ctx context.Context) error {
	members, _ := pb.NewClusterClient(s.etcd).MemberList(ctx, &pb.MemberListRequest{})
	if !slices.ContainsFunc(members.GetMembers(), isAbsentVoter) {
		return nil
	}
	state, err := migrationpb.NewMigrationClient(s.store).GetState(ctx, &migrationpb.GetStateRequest{})
	if state.GetPhase() == migrationpb.Phase_PHASE_COMPLETED {
		return ErrCompleted
	}
	return cmp.Or(err, errors.New("etcd has no quorum, because it was migrated to another cluster"))
}

// retireEtcd permanently ends the quorum of an etcd that the store has replaced. No alarm stops a leader of etcd from
// confirming renewals and answering linearizable reads.
func (s *session) retireEtcd(ctx context.Context) error {
	s.etcd = s.selectRemainingMember(ctx)
	members, err := pb.NewClusterClient(s.etcd).MemberList(ctx, &pb.MemberListRequest{})
	if err != nil {
		return err
	}
	hasQuorum := !slices.ContainsFunc(members.Members, isAbsentVoter)
	err = s.verifyCompletion(ctx, hasQuorum)
	if err != nil {
		return err
	}
	return s.extendLeasesWhile(ctx, func(ctx context.Context) error {
		if hasQuorum {
			err := s.removeQuorum(ctx, members)
			if err != nil {
				return err
			}
		}
		return s.waitForStepDown(ctx)
	})
}

// selectRemainingMember returns the member of etcd that removeQuorum keeps. It prefers the leader, whose removal would
// drop the next membership change. Otherwise it prefers a member that answers within DialTimeout, because a removed
// member has exited, and a call to it blocks for RequestTimeout.
func (s *session) selectRemainingMember(ctx context.Context) connection {
	ctx, cancel := context.WithTimeout(ctx, s.DialTimeout)
	defer cancel()
	responses := make([]*pb.StatusResponse, len(s.etcdMembers))
	finishedIndexes := make(chan int, len(s.etcdMembers))
	for index, member := range s.etcdMembers {
		go func() {
			responses[index], _ = member.readStatus(ctx)
			finishedIndexes <- index
		}()
	}
	var reachableIndexes []int
	for range s.etcdMembers {
		index := <-finishedIndexes
		switch response := responses[index]; {
		case response == nil:
		case response.Leader == response.Header.GetMemberId():
			return s.etcdMembers[index]
		default:
			reachableIndexes = append(reachableIndexes, index)
		}
	}
	if len(reachableIndexes) == 0 {
		return s.etcd
	}
	slices.Sort(reachableIndexes) // Attempts rotate, because a reachable member can be partitioned from its peers.
	return s.etcdMembers[reachableIndexes[s.sessionCount%len(reachableIndexes)]]
}

// removeQuorum leaves two voters: the member that has listed members, and one that never starts.
func (s *session) removeQuorum(ctx context.Context, members *pb.MemberListResponse) error {
	s.ReportProgress("The new cluster serves. Removing etcd's quorum; if this is interrupted, repeat the cutover.")
	cluster := pb.NewClusterClient(s.etcd)
	for _, memberID := range s.orderRemovals(ctx, members) {
		_, err := cluster.MemberRemove(ctx, &pb.MemberRemoveRequest{ID: memberID})
		if err != nil {
			return markMembershipRace(err)
		}
	}
	_, err := cluster.MemberAdd(ctx, &pb.MemberAddRequest{PeerURLs: []string{absentVoterURL}})
	return markMembershipRace(err)
}

// orderRemovals returns the ids of the other members. Those that answer are last, because each removal needs a quorum.
func (s *session) orderRemovals(ctx context.Context, members *pb.MemberListResponse) (memberIDs []uint64) {
	statuses := s.readStatuses(ctx, s.etcdMembers)
	for _, member := range members.Members {
		isOwnStatus := func(status *pb.StatusResponse) bool { return status.GetHeader().GetMemberId() == member.ID }
		switch {
		case member.ID == members.Header.MemberId:
		case slices.ContainsFunc(statuses, isOwnStatus):
			memberIDs = append(memberIDs, member.ID)
		default:
			memberIDs = slices.Insert(memberIDs, 0, member.ID)
		}
	}
	return memberIDs
}

// markMembershipRace makes repeatAttempts retry if etcd has applied the same change of an earlier attempt late.
func markMembershipRace(err error) error {
	if errors.Is(err, rpctypes.ErrGRPCMemberNotFound) || errors.Is(err, rpctypes.ErrGRPCPeerURLExist) ||
		errors.Is(err, rpctypes.ErrGRPCMemberNotEnoughStarted) {
		return status.Error(codes.Unavailable, err.Error())
	}
	return err
}

// waitForStepDown takes up to two election timeouts of etcd.
func (s *session) waitForStepDown(ctx context.Context) error {
	for {
		response, err := s.etcd.readStatus(ctx)
		if err != nil || response.Leader == 0 {
			return err
		}
		time.Sleep(leaderPollInterval)
	}
}

// extendLeasesWhile renews etcd's leases in the store during run and once after it. So none expires in the store before
// a deadline that etcd has confirmed since the cutover.
func (s *session) extendLeasesWhile(ctx context.Context, run func(context.Context) error) error {
	granted, err := pb.NewLeaseClient(s.etcd).LeaseLeases(ctx, &pb.LeaseLeasesRequest{})
	if err != nil {
		return err
	}
	dueTimes := map[int64]time.Time{}
	result := make(chan error, 1)
	go func() { result <- run(ctx) }()
	for {
		_ = s.renewDueLeases(ctx, granted.Leases, dueTimes) // The leases of a failed call stay due.
		select {
		case err := <-result:
			clear(dueTimes)
			return cmp.Or(err, s.renewDueLeases(ctx, granted.Leases, dueTimes))
		case <-time.After(extensionInterval):
		}
	}
}

// renewDueLeases updates dueTimes, which maps the id of a lease to the time of its next renewal.
func (s *session) renewDueLeases(ctx context.Context, leases []*pb.LeaseStatus, dueTimes map[int64]time.Time) error {
	now := time.Now()
	leases = slices.DeleteFunc(slices.Clone(leases), func(l *pb.LeaseStatus) bool { return dueTimes[l.ID].After(now) })
	for chunk := range slices.Chunk(leases, stepLeaseCount) {
		err := s.renewLeases(ctx, chunk, dueTimes)
		if err != nil {
			return s.store.wrapError(err)
		}
	}
	return nil
}

func (s *session) renewLeases(ctx context.Context, leases []*pb.LeaseStatus, dueTimes map[int64]time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, s.RequestTimeout)
	defer cancel()
	stream, err := pb.NewLeaseClient(s.store).LeaseKeepAlive(ctx)
	if err != nil {
		return err
	}
	go func() {
		for _, lease := range leases {
			_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: lease.ID}) // Recv reports a failure.
		}
	}()
	for range leases {
		response, err := stream.Recv()
		if err != nil {
			return err
		}
		dueTimes[response.ID] = time.Now().Add(time.Duration(response.TTL) * time.Second / 3)
	}
	return nil
}
