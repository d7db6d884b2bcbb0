package wire

import (
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/kv"
)

// Selection is a deltapb.Selection whose ranges are ordered and merged.
type Selection struct {
	Keys kv.RangeSet
	// HeldKeys are those whose previous version the receiver has.
	HeldKeys kv.RangeSet
}

// DecodeSelection fails with a gRPC status if message has too many ranges.
func DecodeSelection(message *deltapb.Selection) (Selection, error) {
	rangeCount := max(len(message.GetRanges()), len(message.GetHeldRanges()))
	if rangeCount > deltapb.MaxRangeCount {
		return Selection{}, status.Errorf(codes.InvalidArgument, "selection has %d ranges, expected at most %d", rangeCount, deltapb.MaxRangeCount)
	}
	return Selection{Keys: decodeRanges(message.GetRanges()), HeldKeys: decodeRanges(message.GetHeldRanges())}, nil
}

// EncodeSelection reverses DecodeSelection.
func EncodeSelection(selection Selection) *deltapb.Selection {
	return &deltapb.Selection{Ranges: encodeRanges(selection.Keys), HeldRanges: encodeRanges(selection.HeldKeys)}
}

func decodeRanges(messages []*deltapb.KeyRange) kv.RangeSet {
	ranges := make([]kv.Range, len(messages))
	for index, message := range messages {
		ranges[index] = kv.Range{Start: message.Start, End: message.End}
	}
	return kv.NewRangeSet(ranges...)
}

func encodeRanges(ranges kv.RangeSet) []*deltapb.KeyRange {
	messages := make([]*deltapb.KeyRange, len(ranges))
	for index, keys := range ranges {
		messages[index] = &deltapb.KeyRange{Start: keys.Start, End: keys.End}
	}
	return messages
}

// NewRangeRequest returns a request for keys.
func NewRangeRequest(keys kv.Range) *etcdserverpb.RangeRequest {
	request := &etcdserverpb.RangeRequest{Key: keys.Start, RangeEnd: keys.End}
	if len(keys.Start) == 0 {
		request.Key = []byte{0}
	}
	if len(keys.End) == 0 {
		request.RangeEnd = []byte{0}
	}
	return request
}

// ConvertKeyValue returns the version that message describes, with the same byte slices.
func ConvertKeyValue(message *mvccpb.KeyValue) kv.KeyValue {
	return kv.KeyValue{
		Key: message.Key, Value: message.Value, Version: message.Version, Lease: kv.LeaseID(message.Lease),
		CreateRevision: kv.Revision(message.CreateRevision), ModRevision: kv.Revision(message.ModRevision),
	}
}
