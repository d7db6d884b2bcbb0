package mvcc_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/api/migrationpb"
	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/auth/accesspb"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

const ownLeaseID, otherLeaseID = 1, 2

var tenantCaller = auth.Identity{User: "tenant"}

// newAccessFixture returns a store whose tenant may read and write from "a" to "b" and from "x" to "y", and write "w".
func newAccessFixture(t *testing.T) *fixture {
	f, root, tenant := newFixture(t), []byte(auth.RootUser), []byte(tenantCaller.User)
	f.execute(mvcc.EncodeClusterVersion(clusterversion.V5))
	f.grantLease(ownLeaseID, 60)
	f.grantLease(otherLeaseID, 60)
	f.write(newLeasedPut("a1", "", ownLeaseID), newLeasedPut("x1", "", ownLeaseID))
	f.write(
		newLeasedPut("a2", "", otherLeaseID),
		newLeasedPut("other", "", otherLeaseID),
		newLeasedPut("x2", "", otherLeaseID),
	)
	newGrant := func(kind authpb.Permission_Type, key, rangeEnd string) *accesspb.Change {
		permission := &accesspb.Permission{Type: int32(kind), Key: []byte(key), RangeEnd: []byte(rangeEnd)}
		return &accesspb.Change{Action: accesspb.Change_GRANT_PERMISSION, Role: tenant, Permission: permission}
	}
	for _, change := range []*accesspb.Change{
		{Action: accesspb.Change_ADD_USER, User: root},
		{Action: accesspb.Change_GRANT_ROLE, User: root, Role: root},
		{Action: accesspb.Change_ADD_USER, User: tenant},
		{Action: accesspb.Change_ADD_ROLE, Role: tenant},
		{Action: accesspb.Change_GRANT_ROLE, User: tenant, Role: tenant},
		newGrant(authpb.Permission_READWRITE, "a", "b"),
		newGrant(authpb.Permission_READWRITE, "x", "y"),
		newGrant(authpb.Permission_WRITE, "w", ""),
		{Action: accesspb.Change_ENABLE},
	} {
		hash := f.GetHash()
		f.execute(mvcc.EncodeAccessChange(change))
		require.NotEqual(t, hash, f.GetHash())
	}
	return f
}

func TestApplyChecksEveryCommandOfClient(t *testing.T) {
	f := newAccessFixture(t)
	planRestore := func(key string) []byte {
		request := &historypb.RestoreRequest{Key: []byte(key), Source: &historypb.RestoreRequest_Revision{Revision: 1}}
		_, command, err := f.PlanRestore(request, mvcc.NewUnsharedBudget())
		require.NoError(t, err)
		return command
	}
	comparison, err := mvcc.EncodeTxn(newCompareAndSwap("w", "value", 0))
	require.NoError(t, err)
	nested := wrapTxn(&pb.TxnRequest{Failure: []*pb.RequestOp{newGet("w", 0)}})
	alarm := &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_NOSPACE}
	for name, command := range map[string][]byte{
		"put":          encodeOperations(t, newPut("other", "")),
		"lease of put": encodeOperations(t, newLeasedPut("a", "", otherLeaseID)),
		"prev_kv":      encodeOperations(t, wrapPut(&pb.PutRequest{Key: []byte("w"), PrevKv: true})),
		"deletion":     encodeOperations(t, newDelete("a", "y")),
		"comparison":   comparison,
		"nested range": encodeOperations(t, newPut("a", ""), nested),
		"renewal":      mvcc.EncodeLeaseRenew(&pb.LeaseKeepAliveRequest{ID: otherLeaseID}),
		"revocation":   mvcc.EncodeLeaseRevoke(&pb.LeaseRevokeRequest{ID: otherLeaseID}),
		"restore":      planRestore("other"),
		"compaction":   mvcc.EncodeCompact(&pb.CompactionRequest{Revision: 2}),
		"alarm":        mvcc.EncodeAlarm(alarm),
		"purge":        mvcc.EncodePurge(&historypb.PurgeRequest{Revision: 2}),
		"migration":    mvcc.EncodeMigrationStep(&migrationpb.Step{}),
		"change":       mvcc.EncodeAccessChange(&accesspb.Change{Action: accesspb.Change_DISABLE}),
	} {
		hash := f.GetHash()
		results := f.applyBatch(f.AddHeader(command, tenantCaller), f.AddHeader(command, auth.Identity{}))
		require.ErrorIs(t, results[0].Err, rpctypes.ErrGRPCPermissionDenied, name)
		require.ErrorIs(t, results[1].Err, rpctypes.ErrGRPCUserEmpty, name)
		require.Equal(t, hash, f.GetHash(), name)
	}
	f.requireRejected(mvcc.EncodeLeaseGrant(&pb.LeaseGrantRequest{ID: 3}), rpctypes.ErrGRPCUserEmpty)
	for _, command := range [][]byte{
		encodeOperations(t, newLeasedPut("w", "", ownLeaseID), newDelete("x", "y")), planRestore("a2"),
		mvcc.EncodeLeaseRevoke(&pb.LeaseRevokeRequest{ID: ownLeaseID}),
	} {
		f.execute(f.AddHeader(command, tenantCaller))
	}
	f.execute(mvcc.EncodeCompact(&pb.CompactionRequest{Revision: 2})) // A member's own command has no header.
}

func TestRevocationTakesEffectWithinItsBatch(t *testing.T) {
	f := newAccessFixture(t)
	put := f.AddHeader(encodeOperations(t, newPut("a", "")), tenantCaller)
	deletion := mvcc.EncodeAccessChange(
		&accesspb.Change{Action: accesspb.Change_DELETE_ROLE, Role: []byte(tenantCaller.User)},
	)
	results := f.applyBatch(put, f.AddHeader(deletion, auth.Identity{User: auth.RootUser}), put)
	require.NoError(t, results[0].Err)
	require.ErrorIs(t, results[2].Err, rpctypes.ErrGRPCPermissionDenied)
}

func TestRestoreNeedsPermissionForLeaseOfSource(t *testing.T) {
	f := newAccessFixture(t)
	f.execute(mvcc.EncodeClusterVersion(clusterversion.V6))
	f.execute(f.AddHeader(encodeOperations(t, newDelete("a1", "a3")), tenantCaller))
	permissions, err := f.GetAccess().GetPermissions(tenantCaller)
	require.NoError(t, err)
	for key, expected := range map[string]error{"a1": nil, "a2": rpctypes.ErrGRPCPermissionDenied} {
		request := &historypb.RestoreRequest{Key: []byte(key), Source: &historypb.RestoreRequest_Revision{Revision: 3}}
		_, _, err := f.PlanRestoreWithPermissions(request, mvcc.NewUnsharedBudget(), permissions)
		require.ErrorIs(t, err, expected, key)
		_, command, err := f.PlanRestore(request, mvcc.NewUnsharedBudget())
		require.NoError(t, err)
		require.ErrorIs(t, f.applyBatch(f.AddHeader(command, tenantCaller))[0].Err, expected, key)
	}
}

func TestRestoreOfDeltaNeedsWritePermissionAtApply(t *testing.T) {
	for version, expected := range map[clusterversion.Version]error{
		clusterversion.V5: nil, clusterversion.V6: rpctypes.ErrGRPCPermissionDenied,
	} {
		f, value := newAccessFixture(t), strings.Repeat("unchanged part of the value, ", 100)
		f.execute(mvcc.EncodeClusterVersion(version))
		f.execute(f.AddHeader(encodeOperations(t, newPut("a", value)), tenantCaller))
		revision := int64(f.GetRevision())
		write := &historypb.RestoreWrite{
			Key: []byte("a"), ExpectedModRevision: revision, Action: &historypb.RestoreWrite_Value{Value: []byte(value + "suffix")},
		}
		_, command, err := f.PlanRestore(&historypb.RestoreRequest{Source: &historypb.RestoreRequest_Writes{
			Writes: &historypb.RestoreWrites{SourceRevision: revision, Writes: []*historypb.RestoreWrite{write}},
		}}, mvcc.NewUnsharedBudget())
		require.NoError(t, err)
		require.Less(t, len(command), len(value)/2, "the value is no delta")
		f.execute(f.AddHeader(mvcc.EncodeAccessChange(&accesspb.Change{
			Action: accesspb.Change_GRANT_PERMISSION, Role: []byte(tenantCaller.User),
			Permission: &accesspb.Permission{Type: int32(authpb.Permission_READ), Key: []byte("a"), RangeEnd: []byte("b")},
		}), auth.Identity{User: auth.RootUser}))
		require.ErrorIs(t, f.applyBatch(f.AddHeader(command, tenantCaller))[0].Err, expected, version)
	}
}
