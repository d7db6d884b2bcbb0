package differential

import (
	"math/rand/v2"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// keys is small, so that requests collide, and holds prefixes of each other and the extreme bytes.
var keys = []string{
	"\x00", "a", "a\x00", "a/1", "a/2", "a/2/x", "a0", "b", "b/1", "b/2", "b/3", "c", "d", "e", "f", "ü", "\xff", "\xff\xff",
}

const leaseCount = 4

// generator makes random requests, a few of them invalid.
type generator struct {
	*rand.Rand
	// revision is the current revision of both stores.
	revision int64
}

func (g *generator) drawChance(percent int) bool { return g.IntN(100) < percent }

func (g *generator) drawKey() []byte {
	if g.IntN(300) == 0 {
		return nil
	}
	return []byte(keys[g.IntN(len(keys))])
}

// drawRangeEnd selects a single key, an unbounded range, or a bounded range that may be empty.
func (g *generator) drawRangeEnd(singleKeyPercent int) []byte {
	switch {
	case g.drawChance(singleKeyPercent):
		return nil
	case g.drawChance(30):
		return []byte{0}
	default:
		return g.drawKey()
	}
}

func (g *generator) drawValue() []byte {
	value := []string{"", "x", "y", "z"}[g.IntN(4)]
	if g.drawChance(20) {
		// Long and similar values are stored as deltas.
		value = strings.Repeat("0123456789", 100+g.IntN(3)) + value
	}
	return []byte(value)
}

// drawRevision favors recent revisions, and sometimes returns a future one.
func (g *generator) drawRevision() int64 {
	return max(g.revision+1-int64(g.ExpFloat64()*12), 0)
}

func (g *generator) drawOptionalRevision(percent int) int64 {
	if g.drawChance(percent) {
		return g.drawRevision()
	}
	return 0
}

func (g *generator) drawLease() int64 { return 1 + g.Int64N(leaseCount) }

func (g *generator) drawRange() *pb.RangeRequest {
	request := &pb.RangeRequest{
		Key: g.drawKey(), RangeEnd: g.drawRangeEnd(25), Revision: g.drawOptionalRevision(40),
		Serializable: g.drawChance(20), KeysOnly: g.drawChance(15), CountOnly: g.drawChance(10),
		MinModRevision: g.drawOptionalRevision(5), MaxModRevision: g.drawOptionalRevision(5),
		MinCreateRevision: g.drawOptionalRevision(5), MaxCreateRevision: g.drawOptionalRevision(5),
	}
	if g.drawChance(50) {
		request.Limit = g.Int64N(7) - 1
	}
	if g.drawChance(2) {
		request.Revision = -2
	}
	if g.drawChance(30) {
		request.SortOrder = pb.RangeRequest_SortOrder(g.IntN(3))
		request.SortTarget = pb.RangeRequest_SortTarget(g.IntN(5))
		if g.drawChance(2) {
			request.SortOrder = 7
		}
	}
	return request
}

func (g *generator) drawPut() *pb.PutRequest {
	request := &pb.PutRequest{
		Key: g.drawKey(), PrevKv: g.drawChance(30), IgnoreValue: g.drawChance(5), IgnoreLease: g.drawChance(5),
	}
	if !request.IgnoreValue || g.drawChance(10) {
		request.Value = g.drawValue()
	}
	if g.drawChance(20) {
		request.Lease = g.drawLease()
	}
	return request
}

func (g *generator) drawDelete() *pb.DeleteRangeRequest {
	return &pb.DeleteRangeRequest{Key: g.drawKey(), RangeEnd: g.drawRangeEnd(80), PrevKv: g.drawChance(50)}
}

func (g *generator) drawCompare() *pb.Compare {
	compare := &pb.Compare{
		Key: g.drawKey(), RangeEnd: g.drawRangeEnd(75),
		Target: pb.Compare_CompareTarget(g.IntN(5)), Result: pb.Compare_CompareResult(g.IntN(4)),
	}
	operandTarget := compare.Target
	if g.drawChance(5) {
		operandTarget = pb.Compare_CompareTarget(g.IntN(6))
	}
	switch operandTarget {
	case pb.Compare_VERSION:
		compare.TargetUnion = &pb.Compare_Version{Version: g.Int64N(4)}
	case pb.Compare_CREATE:
		compare.TargetUnion = &pb.Compare_CreateRevision{CreateRevision: g.drawOptionalRevision(70)}
	case pb.Compare_MOD:
		compare.TargetUnion = &pb.Compare_ModRevision{ModRevision: g.drawOptionalRevision(70)}
	case pb.Compare_VALUE:
		compare.TargetUnion = &pb.Compare_Value{Value: g.drawValue()}
	case pb.Compare_LEASE:
		compare.TargetUnion = &pb.Compare_Lease{Lease: g.drawLease() - 1}
	}
	return compare
}

func (g *generator) drawTxn(depth int) *pb.TxnRequest {
	request := &pb.TxnRequest{}
	for range g.IntN(3) {
		request.Compare = append(request.Compare, g.drawCompare())
	}
	for _, branch := range []*[]*pb.RequestOp{&request.Success, &request.Failure} {
		for range g.IntN(5 - depth) {
			*branch = append(*branch, g.drawOperation(depth))
		}
	}
	return request
}

func (g *generator) drawOperation(depth int) *pb.RequestOp {
	switch choice := g.IntN(300); {
	case choice == 0:
		return &pb.RequestOp{}
	case choice < 30 && depth < 2:
		return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: g.drawTxn(depth + 1)}}
	case choice < 80:
		return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: g.drawDelete()}}
	case choice < 190:
		return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: g.drawPut()}}
	default:
		return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: g.drawRange()}}
	}
}

func (g *generator) drawWatch() *pb.WatchCreateRequest {
	request := &pb.WatchCreateRequest{
		Key: g.drawKey(), RangeEnd: g.drawRangeEnd(30), StartRevision: g.drawOptionalRevision(70),
		PrevKv: g.drawChance(60), Fragment: g.drawChance(20),
	}
	switch {
	case g.drawChance(10):
		request.StartRevision = g.revision + 1 + g.Int64N(4)
	case g.drawChance(2):
		request.StartRevision = -1
	}
	if g.drawChance(20) {
		request.WatchId = g.Int64N(12)
	}
	for _, filter := range []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NOPUT, pb.WatchCreateRequest_NODELETE} {
		if g.drawChance(15) {
			request.Filters = append(request.Filters, filter)
		}
	}
	return request
}
