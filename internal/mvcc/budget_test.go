package mvcc_test

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

// cancelingBudget cancels a read once it has used up remainingWork.
type cancelingBudget struct {
	mvcc.Budget
	remainingWork, refusalCount int
}

func newCancelingBudget(work int) *cancelingBudget {
	return &cancelingBudget{Budget: mvcc.NewUnsharedBudget(), remainingWork: work}
}

func (b *cancelingBudget) AddWork(work int) error {
	b.remainingWork -= work
	if b.remainingWork >= 0 {
		return nil
	}
	b.refusalCount++
	return context.Canceled
}

func TestEveryScanEndsWhenItsBudgetCancelsIt(t *testing.T) {
	const keyCount = 3000
	f, _ := newMinBudgetFixture(t)
	f.putKeys("key", keyCount, "value", 0)
	beforeDeletion := f.putKeys("old", keyCount, "value", 0)
	newest := f.write(newDelete("old", "ole"))
	key, rangeEnd := []byte("key"), []byte("z")
	newRange := func(request *pb.RangeRequest) func(mvcc.Budget) (any, error) {
		request.Key, request.RangeEnd = key, rangeEnd
		return func(budget mvcc.Budget) (any, error) { return f.VisitRange(request, budget, func(*kv.KeyValue) {}) }
	}
	for name, read := range map[string]func(mvcc.Budget) (any, error){
		"range":         newRange(&pb.RangeRequest{}),
		"sorted range":  newRange(&pb.RangeRequest{Limit: 1, SortOrder: pb.RangeRequest_DESCEND, MinModRevision: 1}),
		"index filter":  newRange(&pb.RangeRequest{MinModRevision: newest}),
		"record filter": newRange(&pb.RangeRequest{MaxCreateRevision: 1}),
		"past count":    newRange(&pb.RangeRequest{Revision: beforeDeletion, CountOnly: true}),
		"hash":          func(budget mvcc.Budget) (any, error) { return f.HashKeys(0, budget) },
		"history search": func(budget mvcc.Budget) (any, error) {
			return f.ListVersions(&historypb.ListVersionsRequest{Key: key, RangeEnd: rangeEnd, KeyContains: []byte("absent")}, budget)
		},
		"comparison": func(budget mvcc.Budget) (any, error) {
			command, err := mvcc.EncodeTxn(&pb.TxnRequest{Compare: []*pb.Compare{
				{Key: key, RangeEnd: rangeEnd, Target: pb.Compare_VALUE, Result: pb.Compare_NOT_EQUAL},
			}})
			require.NoError(t, err)
			return f.ReadTxn(command, budget)
		},
		"restore plan": func(budget mvcc.Budget) (any, error) {
			response, _, err := f.PlanRestore(&historypb.RestoreRequest{
				Key: key, RangeEnd: rangeEnd, Source: &historypb.RestoreRequest_Revision{Revision: newest},
			}, budget)
			return response, err
		},
	} {
		budget := newCancelingBudget(10 * keyCount)
		_, err := read(budget)
		require.ErrorIs(t, err, context.Canceled, name)
		require.Equal(t, 1, budget.refusalCount, name)
	}
}

func TestMeasureRangeIsLowerBoundAndExactWithoutLimit(t *testing.T) {
	f := newFixture(t)
	for index, prefix := range []string{"c", "a", "b"} {
		f.putKeys(prefix, 50, strings.Repeat(prefix, 500*index), 0)
	}
	var requests []*pb.RangeRequest
	for _, limit := range []int64{0, 1, 42, 50, 100, 149, 150, 200} {
		for target := range pb.RangeRequest_VALUE + 1 {
			for order := range pb.RangeRequest_DESCEND + 1 {
				for variant := range int64(4) {
					requests = append(requests, &pb.RangeRequest{
						Key: []byte("a"), RangeEnd: []byte("z"), Limit: limit, SortTarget: target, SortOrder: order,
						KeysOnly: variant%2 == 1, MinModRevision: variant / 2 * 3,
					})
				}
			}
		}
	}
	for _, request := range requests {
		budget := &byteBudget{mvcc.MaxResponseBytes}
		measuredBytes, err := f.MeasureRange(request, mvcc.MaxResponseBytes, budget)
		require.NoError(t, err)
		_, err = f.VisitRange(request, budget, func(*kv.KeyValue) {})
		require.NoError(t, err)
		reservedBytes := mvcc.MaxResponseBytes - budget.remainingBytes
		require.LessOrEqual(t, measuredBytes, reservedBytes, "%v", request)
		if request.Limit == 0 {
			require.Equal(t, reservedBytes, measuredBytes, "%v", request)
		}
	}
}
