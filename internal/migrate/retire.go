package migrate

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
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
	if s.isLoginImpossible(ctx) {
		s.ReportProgress("etcd has no leader, so it accepts no login, and its members cannot be checked. Stop it now.")
		return s.extendLeasesWhile(ctx, s.store, func(context.Context) error { return nil })
	}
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
	return s.extendLeasesWhile(ctx, s.etcd, func(ctx context.Context) error {
		if hasQuorum {
			err := s.removeQuorum(ctx, members)
			if err != nil {
				return err
			}
		}
		return s.waitForStepDown(ctx)
	})
}

// IsEtcdLeaderlessAfterCutover reports whether a failed login to etcd is the result of a completed cutover.
func (m *Migrator) IsEtcdLeaderlessAfterCutover(ctx context.Context) (isLeaderless bool) {
	_ = m.runSession(ctx, func(s *session) error { // The caller reports the failed login.
		isLeaderless = s.getState().Phase == migrationpb.Phase_PHASE_COMPLETED && s.lacksLeader(ctx)
		return nil
	})
	return isLeaderless
}

// isLoginImpossible reports whether etcd needs a password, and all members that answer have had no leader for
// DialTimeout. That is how an etcd without a quorum appears to such a user, because a login passes through its log.
func (s *session) isLoginImpossible(ctx context.Context) bool {
	if s.EtcdLogin.User == "" {
		return false
	}
	for startTime := time.Now(); s.lacksLeader(ctx); time.Sleep(leaderPollInterval) {
		if time.Since(startTime) >= s.DialTimeout {
			return true
		}
	}
	return false
}

// lacksLeader reports whether a member of etcd answers, and each that does has no leader. It needs no token.
func (s *session) lacksLeader(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(clientv3.WithRequireLeader(ctx), s.DialTimeout)
	defer cancel()
	results := make(chan error, len(s.etcdMembers))
	for _, member := range s.etcdMembers {
		go func() {
			request := &pb.AuthenticateRequest{Name: s.EtcdLogin.User, Password: s.EtcdLogin.Password}
			_, err := pb.NewAuthClient(member).Authenticate(ctx, request)
			results <- err
		}()
	}
	hasLeaderlessMember := false
	for range s.etcdMembers {
		switch err := <-results; {
		case errors.Is(err, rpctypes.ErrGRPCNoLeader):
			hasLeaderlessMember = true
		case status.Code(err) != codes.Unavailable && status.Code(err) != codes.DeadlineExceeded:
			return false
		}
	}
	return hasLeaderlessMember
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
	memberIDs := s.orderRemovals(ctx, members)
	for index := 0; len(memberIDs) > 0; {
		_, err := cluster.MemberRemove(ctx, &pb.MemberRemoveRequest{ID: memberIDs[index]})
		switch {
		case err == nil:
			memberIDs, index = slices.Delete(memberIDs, index, index+1), 0
		case errors.Is(err, rpctypes.ErrGRPCUnhealthy) && index+1 < len(memberIDs):
			index++ // The quorum needs that member, although EtcdEndpoints lacks it.
		default:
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
	ctx, cancel := context.WithTimeout(ctx, s.RetryTimeout)
	defer cancel()
	for {
		response, err := s.etcd.readStatus(ctx)
		if err != nil || response.Leader == 0 {
			return err
		}
		time.Sleep(leaderPollInterval)
	}
}

// extendLeasesWhile renews the leases of source in the store during run and once after it. So none expires in the store
// before a deadline that etcd has confirmed since the cutover.
func (s *session) extendLeasesWhile(ctx context.Context, source connection, run func(context.Context) error) error {
	granted, err := pb.NewLeaseClient(source).LeaseLeases(ctx, &pb.LeaseLeasesRequest{})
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
