package migrate

import (
	"context"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/migrationpb"
	"github.com/voskar-cloud/revstore/api/versionpb"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/etcdimport"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

// readAccessChange returns the field access of a step, or nil if the store has the users and roles of etcd. Only a
// snapshot has the password hashes.
func (s *session) readAccessChange(ctx context.Context) ([][]byte, error) {
	expected, err := pb.NewAuthClient(s.etcd).AuthStatus(ctx, &pb.AuthStatusRequest{})
	if err != nil {
		return nil, err
	}
	copied, err := pb.NewAuthClient(s.store).AuthStatus(ctx, &pb.AuthStatusRequest{})
	// Before the first epoch, the store's own changes can have reached the same revision.
	isComparable := s.getState().Epoch > 0 || expected.AuthRevision <= 1
	if err != nil ||
		isComparable && copied.Enabled == expected.Enabled && copied.AuthRevision == expected.AuthRevision {
		return nil, err
	}
	if err := s.checkUsersAvailable(ctx); err != nil {
		return nil, err
	}
	file, err := vfs.CreateUnnamedFile(s.WorkDirectory)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	s.ReportProgress("Saving a snapshot of etcd in %s, for its users and roles.", s.WorkDirectory)
	if err := s.receiveSnapshot(ctx, file); err != nil {
		return nil, s.etcd.wrapError(err)
	}
	access, err := etcdimport.ReadAccess(file.Name())
	if err != nil {
		return nil, err
	}
	encoded, err := proto.Marshal(access)
	return [][]byte{encoded}, err
}

// checkUsersAvailable fails unless the store's cluster version has users. A member of an earlier release would accept a
// step without its users.
func (s *session) checkUsersAvailable(ctx context.Context) error {
	state, err := versionpb.NewClusterVersionClient(s.store).GetState(ctx, &versionpb.GetStateRequest{})
	switch {
	case err != nil && status.Code(err) != codes.Unimplemented:
		return err
	case clusterversion.Version(state.GetVersion()).Has(clusterversion.AccessControl):
		return nil
	}
	return fmt.Errorf(`etcd has or has had users or roles, and users and roles need cluster version %d; upgrade every member of the `+
		`new cluster, run "revctl cluster-version finalize", and repeat the command`, clusterversion.AccessControl)
}

// copyAccess returns once the store has had the same users and roles as etcd.
func (s *session) copyAccess(ctx context.Context) error {
	for {
		access, err := s.readAccessChange(ctx)
		if err != nil || access == nil {
			return err
		}
		if err := s.applyStep(ctx, &migrationpb.Step{Access: access}); err != nil {
			return err
		}
	}
}
