package mvcc_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

func TestRangeGuardIsCheckedByPlanAndFromClusterVersion4ByApply(t *testing.T) {
	substrings := [][]byte{[]byte("old"), []byte("added")}
	for name, test := range map[string]struct {
		guard        *historypb.RangeGuard
		operation    *pb.RequestOp
		expectedCode codes.Code
	}{
		"creation":           {&historypb.RangeGuard{Creations: true}, newPut("c", ""), codes.Aborted},
		"unguarded creation": {&historypb.RangeGuard{Updates: true}, newPut("c", ""), codes.OK},
		"update":             {&historypb.RangeGuard{Updates: true}, newPut("b", "old"), codes.Aborted},
		"unguarded update":   {&historypb.RangeGuard{Creations: true}, newPut("b", ""), codes.OK},
		"deletion":           {&historypb.RangeGuard{Creations: true, Updates: true}, newDelete("b", ""), codes.OK},
		"outside range":      {&historypb.RangeGuard{Creations: true}, newPut("m", ""), codes.OK},
		"added substring":    {&historypb.RangeGuard{Updates: true, Substrings: substrings}, newPut("b", "old added"), codes.Aborted},
		"update with prefix": {&historypb.RangeGuard{UpdatedValuePrefix: []byte("old")}, newPut("b", "older"), codes.Aborted},
		"other value prefix": {&historypb.RangeGuard{UpdatedValuePrefix: []byte("old")}, newPut("b", "not old"), codes.OK},
		"prefixed creation":  {&historypb.RangeGuard{UpdatedValuePrefix: []byte("old")}, newPut("c", "older"), codes.OK},
		"retained substring": {&historypb.RangeGuard{Updates: true, Substrings: substrings}, newPut("b", "still old"), codes.OK},
	} {
		t.Run(name, func(t *testing.T) {
			for version, expectedCode := range map[clusterversion.Version]codes.Code{clusterversion.V3: codes.OK, clusterversion.V4: test.expectedCode} {
				f := newFixture(t)
				f.execute(mvcc.EncodeClusterVersion(version))
				test.guard.RangeEnd, test.guard.Revision = []byte("m"), f.write(newPut("b", "old"))
				request := newRestoreWrites(
					&historypb.RestoreWrite{Key: []byte("z"), Action: &historypb.RestoreWrite_Value{Value: []byte("restored")}},
					&historypb.RestoreWrite{Key: []byte("a"), Action: &historypb.RestoreWrite_RangeGuard{RangeGuard: test.guard}},
				)
				commands := [][]byte{encodeOperations(t, test.operation), f.planRestore(request)}
				_, err := f.Apply([]mvcc.Batch{{Commands: commands}})
				require.NoError(t, err)
				if expectedCode == codes.OK {
					require.Contains(t, f.readAll(0), "z=restored")
					continue
				}
				require.NotContains(t, f.readAll(0), "z=restored")
				_, _, err = f.PlanRestore(request, mvcc.NewUnsharedBudget())
				require.Equal(t, expectedCode, status.Code(err))
			}
		})
	}
}
