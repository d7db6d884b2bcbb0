package api

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
)

// A proxy of c534272 sends renewals only on a connection whose heartbeats name a leader. This file keeps its leases
// during a rolling upgrade, while its server relays renewals instead of proposing them.

// needsRenewalHeartbeats selects such a proxy's call if this server cannot name a leader. admissionErr is the result of
// admitCall.
func (s *service) needsRenewalHeartbeats(ctx context.Context, method string, admissionErr error) bool {
	return method == deltapb.Delta_Subscribe_FullMethodName && rpcmeta.HasKey(ctx, rpcmeta.RenewalHeartbeatKey) &&
		s.canRelayRenewals(ctx) &&
		(errors.Is(admissionErr, errNotServing) || admissionErr == nil && s.Backend.GetStatus().LeaderID == 0)
}

// serveRenewalHeartbeats names a leader, and confirms each barrier, for as long as s.leaderProbe reaches one.
func (s *service) serveRenewalHeartbeats(stream grpc.ServerStream) error {
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	barrierIDs := make(chan uint64)
	go func() {
		defer cancel()
		for request := new(deltapb.SubscribeRequest); stream.RecvMsg(request) == nil; {
			select {
			case barrierIDs <- request.BarrierId:
			case <-ctx.Done():
			}
		}
	}()
	ticker := time.NewTicker(renewalCheckInterval)
	defer ticker.Stop()
	var barrierID uint64
	for sendTime := (time.Time{}); ; {
		s.leaderProbe.startProbe(s.confirmLeader)
		member := s.Backend.GetStatus()
		switch {
		case member.IsServing && member.LeaderID != 0:
			return errServingAgain
		case s.Backend.GetStore().GetAccess().IsEnabled():
			return errUnidentifiedLink
		case s.leaderProbe.isOverdue():
			return errNotServing
		case s.leaderProbe.hasRecentSuccess() && time.Since(sendTime) >= deltapb.HeartbeatInterval/2:
			// The proxy only compares the leader's id with zero.
			state := &deltapb.ServerState{
				ClusterId: member.ClusterID, MemberId: member.MemberID, LeaderId: member.MemberID, HopCount: member.HopCount,
			}
			if err := stream.SendMsg(&deltapb.SubscribeResponse{State: state, BarrierId: barrierID}); err != nil {
				return err
			}
			sendTime = time.Now()
		}
		select {
		case barrierID = <-barrierIDs:
			sendTime = time.Time{}
		case <-ticker.C:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
