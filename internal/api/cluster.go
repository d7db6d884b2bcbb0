package api

import (
	"cmp"
	"context"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/client/pkg/v3/types"
)

// maxPeerURLBytes limits the peer URLs of one member together. A member with an empty disk can join only while the
// member list fits a bootstrap report, which has at most 1 MiB.
const maxPeerURLBytes = 4 << 10

// clusterServer implements pb.ClusterServer. As in etcd, its headers have no revision.
type clusterServer struct {
	pb.UnimplementedClusterServer
	*service
}

func (s *clusterServer) MemberList(ctx context.Context, request *pb.MemberListRequest) (*pb.MemberListResponse, error) {
	if err := s.prepareRead(ctx, !request.Linearizable); err != nil {
		return nil, err
	}
	return &pb.MemberListResponse{Header: &pb.ResponseHeader{}, Members: s.Member.ListMembers()}, nil
}

func (s *clusterServer) MemberAdd(ctx context.Context, request *pb.MemberAddRequest) (*pb.MemberAddResponse, error) {
	peerURLs, err := normalizePeerURLs(request.PeerURLs)
	if err != nil {
		return nil, err
	}
	if request.IsLearner && s.MaxLearnerCount > 0 {
		err = cmp.Or(s.prepareRead(ctx, false), s.checkLearnerCount())
	}
	if err != nil {
		return nil, err
	}
	var member *pb.Member
	err = s.runWithTimeout(ctx, func(ctx context.Context) (err error) {
		member, err = s.Member.AddMember(ctx, peerURLs, request.IsLearner)
		return err
	})
	return &pb.MemberAddResponse{Header: &pb.ResponseHeader{}, Member: member, Members: s.Member.ListMembers()}, err
}

func (s *clusterServer) checkLearnerCount() error {
	learners := slices.DeleteFunc(slices.Clone(s.Member.ListMembers()), func(member *pb.Member) bool { return !member.IsLearner })
	if len(learners) >= s.MaxLearnerCount {
		return rpctypes.ErrGRPCTooManyLearners
	}
	return nil
}

func (s *clusterServer) MemberUpdate(ctx context.Context, request *pb.MemberUpdateRequest) (*pb.MemberUpdateResponse, error) {
	peerURLs, err := normalizePeerURLs(request.PeerURLs)
	if err != nil {
		return nil, err
	}
	err = s.runWithTimeout(ctx, func(ctx context.Context) error { return s.Member.UpdateMember(ctx, request.ID, peerURLs) })
	return &pb.MemberUpdateResponse{Header: &pb.ResponseHeader{}, Members: s.Member.ListMembers()}, err
}

func (s *clusterServer) MemberPromote(ctx context.Context, request *pb.MemberPromoteRequest) (*pb.MemberPromoteResponse, error) {
	err := s.runWithTimeout(ctx, func(ctx context.Context) error { return s.Member.PromoteMember(ctx, request.ID) })
	return &pb.MemberPromoteResponse{Header: &pb.ResponseHeader{}, Members: s.Member.ListMembers()}, err
}

func (s *clusterServer) MemberRemove(ctx context.Context, request *pb.MemberRemoveRequest) (*pb.MemberRemoveResponse, error) {
	err := s.runWithTimeout(ctx, func(ctx context.Context) error { return s.Member.RemoveMember(ctx, request.ID) })
	return &pb.MemberRemoveResponse{Header: &pb.ResponseHeader{}, Members: s.Member.ListMembers()}, err
}

func normalizePeerURLs(peerURLs []string) ([]string, error) {
	urls, err := types.NewURLs(peerURLs)
	if err != nil || len(strings.Join(peerURLs, "")) > maxPeerURLBytes {
		return nil, rpctypes.ErrGRPCMemberBadURLs
	}
	return urls.StringSlice(), nil
}
