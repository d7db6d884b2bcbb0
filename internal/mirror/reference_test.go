package mirror_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// version is a comparable mvccpb.KeyValue.
type version struct {
	key, value                          string
	createRevision, modRevision, number int64
}

func (v version) String() string {
	return fmt.Sprintf("%.12q=%.8x@%d/%d/%d", v.key, v.value, v.createRevision, v.modRevision, v.number)
}

func convertVersion(v *mvccpb.KeyValue) version {
	return version{string(v.GetKey()), string(v.GetValue()), v.GetCreateRevision(), v.GetModRevision(), v.GetVersion()}
}

type event struct{ current, previous version }

// reference computes the history of a store from its commands.
type reference struct {
	revision int64
	events   []event
	versions map[string]version
}

func newReference() *reference {
	return &reference{revision: int64(kv.InitialRevision), versions: map[string]version{}}
}

// putValues returns the command that writes pairs of a key and a value in one revision.
func (r *reference) putValues(pairs ...[2]string) []byte {
	r.revision++
	var operations []*pb.RequestOp
	for _, pair := range pairs {
		previous, exists := r.versions[pair[0]]
		current := version{pair[0], pair[1], previous.createRevision, r.revision, previous.number + 1}
		if !exists {
			current.createRevision = r.revision
		}
		r.events, r.versions[current.key] = append(r.events, event{current, previous}), current
		put := &pb.PutRequest{Key: []byte(current.key), Value: []byte(current.value)}
		operations = append(operations, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
	}
	return encodeOperations(operations...)
}

func (r *reference) deleteRange(keys kv.Range) []byte {
	deleted := r.listVersions(keys, r.revision)
	if len(deleted) > 0 {
		r.revision++
	}
	for _, previous := range deleted {
		r.events = append(r.events, event{version{key: previous.key, modRevision: r.revision}, previous})
		delete(r.versions, previous.key)
	}
	bounds := wire.NewRangeRequest(keys)
	deletion := &pb.DeleteRangeRequest{Key: bounds.Key, RangeEnd: bounds.RangeEnd}
	return encodeOperations(&pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: deletion}})
}

func encodeOperations(operations ...*pb.RequestOp) []byte {
	command, err := mvcc.EncodeTxn(&pb.TxnRequest{Success: operations})
	if err != nil {
		panic(err)
	}
	return command
}

func (r *reference) listEvents(keys kv.Range, minRevision, maxRevision int64) (events []event) {
	index, _ := slices.BinarySearchFunc(r.events, minRevision, func(e event, revision int64) int { return int(e.current.modRevision - revision) })
	for ; index < len(r.events) && r.events[index].current.modRevision <= maxRevision; index++ {
		if keys.Contains([]byte(r.events[index].current.key)) {
			events = append(events, r.events[index])
		}
	}
	return events
}

func (r *reference) listVersions(keys kv.Range, revision int64) []version {
	versions := map[string]version{}
	for _, e := range r.listEvents(keys, 0, revision) {
		versions[e.current.key] = e.current
	}
	maps.DeleteFunc(versions, func(_ string, v version) bool { return v.number == 0 })
	return slices.SortedFunc(maps.Values(versions), func(a, b version) int { return strings.Compare(a.key, b.key) })
}
