package load

import (
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/bench/result"
	"github.com/voskar-cloud/revstore/internal/bench/rpc"
)

// startRead reads an acquired object and releases it. With useConflict, it does so through a
// compare-and-swap with a stale revision, which must fail.
func (s *Session) startRead(at schedule, object *object, key []byte, useConflict bool) {
	method, request := pb.KV_Range_FullMethodName, proto.Message(&pb.RangeRequest{Key: key, Limit: 1})
	if useConflict {
		method, request = pb.KV_Txn_FullMethodName, newCompareAndSwap(key, object.modRevision-1, newDeleteOperation(key, nil))
	}
	handleEnd := func(endpoint string, encoded []byte, err error) {
		if err != nil {
			s.recorder.recordError(at, endpoint, err)
		} else if err := verifyRead(encoded, object.objectVersion, key, useConflict); err != nil {
			s.fail(fmt.Errorf("read from %s: %w", endpoint, err))
		} else {
			at.step.Read.Record(s.getElapsed()-at.time, 1)
		}
		object.release()
		s.inFlightCount.Add(-1)
	}
	s.inFlightCount.Add(1)
	err := s.getWriters(key).StartCall(method, rpc.EncodeMessage(request), handleEnd)
	if err != nil {
		handleEnd("", nil, err)
	}
}

func verifyRead(encoded []byte, expected objectVersion, key []byte, isTxn bool) (err error) {
	response := new(pb.RangeResponse)
	if isTxn {
		var txn pb.TxnResponse
		err = proto.Unmarshal(encoded, &txn)
		response = getOnlyResponse(&txn).GetResponseRange()
	} else {
		err = proto.Unmarshal(encoded, response)
	}
	if err != nil {
		return err
	}
	actual, err := parseVersion(key, response.GetKvs())
	if err == nil && (actual != expected || response.GetCount() != 1) {
		return result.NewWrongAnswer("key %q is %+v with count %d, but %+v was acknowledged", key, actual, response.GetCount(), expected)
	}
	return err
}
