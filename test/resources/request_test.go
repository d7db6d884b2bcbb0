package resources

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

const (
	maxValueBytes = 1500 << 10
	maxTxnOps     = 128
	// Each of largeKeys and smallKeys has storedKeyCount keys, which no request deletes. A response with a small value
	// needs no reservation.
	storedKeyCount  = 128
	largeValueBytes = 128 << 10
	smallValueBytes = 15 << 10
	leaseCount      = 64
)

// keyPrefix is the start of a range of keys. It ends in a slash.
type keyPrefix string

const (
	allKeys   keyPrefix = "/"
	largeKeys keyPrefix = "/large/"
	smallKeys keyPrefix = "/small/"
	churnKeys keyPrefix = "/churn/"
)

func (p keyPrefix) getEnd() []byte { return []byte(p[:len(p)-1] + "0") }

func (p keyPrefix) formatKey(index int) []byte { return fmt.Appendf(nil, "%s%03d", p, index) }

// call is one RPC with the requests that its client sends.
type call struct {
	method   string
	requests []any
	// isEndless is set if the server does not end the call.
	isEndless bool
}

func newCall(method string, requests ...any) call { return call{method: method, requests: requests} }

// generator draws legal calls. The live data that they create fits the disk, but its history does not.
type generator struct {
	*rand.Rand
	source *rand.ChaCha8
}

func newGenerator(seed uint64, clientIndex int) generator {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	binary.LittleEndian.PutUint64(key[8:], uint64(clientIndex))
	source := rand.NewChaCha8(key)
	return generator{rand.New(source), source}
}

// drawSize returns a number from 1 to limit, with a similar probability for each order of magnitude.
func (g generator) drawSize(limit int) int { return max(1, limit>>g.IntN(12)) }

func (g generator) drawValue(sizeBytes int) []byte {
	value := make([]byte, sizeBytes)
	if g.IntN(3) > 0 {
		_, _ = g.source.Read(value)
	}
	return value
}

func (g generator) drawPrefix() keyPrefix {
	return []keyPrefix{allKeys, largeKeys, smallKeys, churnKeys}[g.IntN(4)]
}

func (g generator) drawLeaseID() int64 { return 1 + g.Int64N(leaseCount) }

func (g generator) drawRange() *pb.RangeRequest {
	prefix := g.drawPrefix()
	return &pb.RangeRequest{
		Key: []byte(prefix), RangeEnd: prefix.getEnd(), Limit: int64(g.drawSize(2048) - 1),
		SortTarget: pb.RangeRequest_SortTarget(g.IntN(5)), SortOrder: pb.RangeRequest_SortOrder(g.IntN(3)),
	}
}

func buildPutTxn(putCount int, buildPut func(index int) *pb.PutRequest) *pb.TxnRequest {
	txn := &pb.TxnRequest{}
	for index := range putCount {
		txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: buildPut(index)}})
	}
	return txn
}

// drawCall returns a call that may refer to the revisions up to currentRevision.
func (g generator) drawCall(currentRevision int64) call {
	revision := max(1, currentRevision-int64(g.drawSize(4096)))
	return []func(int64) call{g.drawRead, g.drawWrite, g.drawWrite, g.drawStream}[g.IntN(4)](revision)
}

func (g generator) drawRead(revision int64) call {
	prefix := g.drawPrefix()
	switch g.IntN(8) {
	case 0:
		return newCall(pb.KV_Range_FullMethodName, g.drawRange())
	case 1:
		return newCall(pb.KV_RangeStream_FullMethodName, &pb.RangeRequest{Key: []byte(prefix), RangeEnd: prefix.getEnd(), Revision: revision})
	case 2:
		return newCall(historypb.History_ListVersions_FullMethodName,
			&historypb.ListVersionsRequest{Key: []byte(prefix), RangeEnd: prefix.getEnd(), WithValues: true, WithPrevious: true})
	case 3:
		return newCall(pb.Maintenance_HashKV_FullMethodName, &pb.HashKVRequest{})
	case 4:
		return newCall(pb.Lease_LeaseTimeToLive_FullMethodName, &pb.LeaseTimeToLiveRequest{ID: g.drawLeaseID(), Keys: true})
	case 5:
		return newCall(deltapb.Delta_ReadEvents_FullMethodName,
			&deltapb.ReadEventsRequest{Selection: newSelection(prefix), MinRevision: max(1, revision-100), MaxRevision: revision})
	default:
		return newCall(pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: smallKeys.formatKey(g.IntN(storedKeyCount))})
	}
}

func newSelection(prefix keyPrefix) *deltapb.Selection {
	return &deltapb.Selection{Ranges: []*deltapb.KeyRange{{Start: []byte(prefix), End: prefix.getEnd()}}}
}

func (g generator) drawWrite(revision int64) call {
	withPrevious := g.IntN(2) == 0
	switch g.IntN(12) {
	case 0, 1:
		txn := buildPutTxn(g.drawSize(maxTxnOps-1), func(index int) *pb.PutRequest {
			return &pb.PutRequest{Key: largeKeys.formatKey(index), IgnoreValue: true, PrevKv: withPrevious}
		})
		get := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: g.drawRange()}}
		txn.Success = slices.Insert(txn.Success, g.IntN(len(txn.Success)+1), get)
		return newCall(pb.KV_Txn_FullMethodName, txn)
	case 2, 3:
		leaseID, keyBytes := g.drawLeaseID(), 8+g.drawSize(4096)
		return newCall(pb.KV_Txn_FullMethodName, buildPutTxn(maxTxnOps, func(int) *pb.PutRequest {
			return &pb.PutRequest{Key: append(churnKeys.formatKey(g.Int()), g.drawValue(keyBytes)...), Lease: leaseID}
		}))
	case 4:
		return newCall(pb.KV_DeleteRange_FullMethodName, &pb.DeleteRangeRequest{Key: []byte(churnKeys), RangeEnd: churnKeys.getEnd(), PrevKv: withPrevious})
	case 5, 6:
		return newCall(pb.Lease_LeaseGrant_FullMethodName, &pb.LeaseGrantRequest{ID: g.drawLeaseID(), TTL: 1 + g.Int64N(8)})
	case 7:
		return newCall(pb.Lease_LeaseRevoke_FullMethodName, &pb.LeaseRevokeRequest{ID: g.drawLeaseID()})
	case 8:
		return newCall(pb.KV_Compact_FullMethodName, &pb.CompactionRequest{Revision: revision})
	case 9:
		return newCall(historypb.History_Restore_FullMethodName, &historypb.RestoreRequest{
			Key: []byte(churnKeys), RangeEnd: churnKeys.getEnd(), Source: &historypb.RestoreRequest_Revision{Revision: revision},
		})
	default:
		return newCall(pb.KV_Put_FullMethodName,
			&pb.PutRequest{Key: churnKeys.formatKey(g.IntN(8)), Value: g.drawValue(g.drawSize(maxValueBytes)), PrevKv: withPrevious})
	}
}

func (g generator) drawStream(revision int64) call {
	prefix := g.drawPrefix()
	switch g.IntN(7) {
	case 0:
		return call{deltapb.Delta_Subscribe_FullMethodName, []any{&deltapb.SubscribeRequest{StartRevision: revision, Selection: newSelection(prefix)}}, true}
	case 1:
		// A failed comparison returns a value that is far larger than the request.
		key := smallKeys.formatKey(g.IntN(2 * storedKeyCount))
		txn := buildPutTxn(1, func(int) *pb.PutRequest { return &pb.PutRequest{Key: churnKeys.formatKey(0)} })
		txn.Compare = []*pb.Compare{{Key: key, TargetUnion: &pb.Compare_Version{}}}
		txn.Failure = []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}}}
		command, _ := mvcc.EncodeTxn(txn) // The transaction is valid.
		return newCall(deltapb.Delta_ExecuteTxns_FullMethodName,
			&deltapb.ExecuteTxnsRequest{Txns: slices.Repeat([]*deltapb.Txn{{Command: command}}, g.drawSize(8192))})
	case 2:
		return newCall(pb.Lease_LeaseKeepAlive_FullMethodName, slices.Repeat([]any{&pb.LeaseKeepAliveRequest{ID: g.drawLeaseID()}}, g.drawSize(1024))...)
	case 3:
		restore, value := newCall(historypb.History_RestoreStream_FullMethodName), g.drawValue(g.drawSize(maxValueBytes))
		for index := range 1 + g.IntN(historypb.MaxRestoreStreamBytes/maxValueBytes) {
			write := &historypb.RestoreWrite{Key: churnKeys.formatKey(index), Action: &historypb.RestoreWrite_Value{Value: value}}
			restore.requests = append(restore.requests, &historypb.RestoreWrites{SourceRevision: revision, Writes: []*historypb.RestoreWrite{write}})
		}
		return restore
	case 4:
		return newCall(pb.Maintenance_Snapshot_FullMethodName, &pb.SnapshotRequest{})
	default:
		create := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{
			Key: []byte(prefix), RangeEnd: prefix.getEnd(), StartRevision: revision * g.Int64N(2), PrevKv: g.IntN(2) == 0, Fragment: g.IntN(2) == 0,
		}}}
		return call{pb.Watch_Watch_FullMethodName, slices.Repeat([]any{create}, g.drawSize(64)), true}
	}
}
