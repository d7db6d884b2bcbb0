package mvcc_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/auth/accesspb"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

// FuzzCommandWithCaller applies commands with a header, and requires that the resulting state can be stored.
func FuzzCommandWithCaller(f *testing.F) {
	seed := newFixture(f)
	seed.execute(mvcc.EncodeClusterVersion(clusterversion.V5))
	for _, command := range [][]byte{
		encodeOperations(f, newLeasedPut("a3", "1", ownLeaseID), newDelete("x", "y")),
		mvcc.EncodeLeaseRevoke(&pb.LeaseRevokeRequest{ID: otherLeaseID}),
		mvcc.EncodeAccessChange(&accesspb.Change{Action: accesspb.Change_DELETE_ROLE, Role: []byte("tenant")}),
		mvcc.EncodeAccessChange(&accesspb.Change{Action: accesspb.Change_GRANT_PERMISSION, Role: []byte("tenant")}),
		mvcc.EncodePutLimit(1),
	} {
		f.Add(seed.AddHeader(command, tenantCaller))
		f.Add(seed.AddHeader(command, auth.Identity{User: auth.RootUser, Revision: 1}))
		f.Add(seed.AddHeader(command, auth.Identity{User: auth.RootUser}))
	}
	f.Fuzz(func(t *testing.T, command []byte) {
		store := newAccessFixture(t)
		if _, err := store.Apply([]mvcc.Batch{{Commands: [][]byte{command}, NeedsResults: true}}); err != nil {
			return
		}
		state, hash := store.MarshalState(), store.GetHash()
		require.NoError(t, store.Reset(store.engine, state))
		require.Equal(t, hash, store.GetHash())
		require.Equal(t, state, store.MarshalState())
	})
}
