package fault

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/bench/result"
	"github.com/voskar-cloud/revstore/internal/bench/rpc"
)

const (
	clientsPerNode = 4
	maxThinkTime   = 30 * time.Millisecond
	// requestTimeout is shorter than most faults, so that some writes end with an unknown outcome, and
	// longer than others, so that a resumed node answers requests from before its pause.
	requestTimeout = 2 * time.Second
)

// node is a client that is pinned to one endpoint.
type node struct {
	*client.Client
	endpoint string
}

// recorder operates on the keys under prefix and fills record.
type recorder struct {
	prefix         string
	nodes          []node
	epoch          time.Time
	lastID         atomic.Int64
	latestRevision atomic.Int64 // The highest in any answer.

	mutex  sync.Mutex // Guards the slices of record, but not the streams and logs that they point to.
	record Record
}

func (r *recorder) getGroupPrefix(group int) string {
	if group == AllGroups {
		return r.prefix
	}
	return fmt.Sprintf("%s%d/", r.prefix, group)
}

func (r *recorder) formatKey(key int) string {
	return r.getGroupPrefix(key/keysPerGroup) + strconv.Itoa(key)
}

// parseInteger maps malformed text to -1, which no check accepts.
func parseInteger(text string) int64 {
	if integer, err := strconv.ParseInt(text, 10, 64); err == nil {
		return integer
	}
	return -1
}

func parseKey(key []byte) int {
	return int(parseInteger(string(key[strings.LastIndexByte(string(key), '/')+1:])))
}

func parsePair(kv *mvccpb.KeyValue) Pair {
	if kv.GetVersion() == 0 { // Absent, or a delete event.
		return Pair{0, kv.GetModRevision()}
	}
	return Pair{parseInteger(string(kv.Value)), kv.ModRevision}
}

func parseFirstPair(pairs []*mvccpb.KeyValue) Pair {
	if len(pairs) == 0 {
		return Pair{}
	}
	return parsePair(pairs[0])
}

func (r *recorder) getCurrentGroup() int { return int(r.lastID.Load() / operationsPerGroup) }

// pickPastRevision returns one of the latest maxDistance revisions of the run, or its start revision.
func (r *recorder) pickPastRevision(random *rand.Rand, maxDistance int64) int64 {
	latest := r.latestRevision.Load()
	return latest - random.Int64N(min(maxDistance, latest-r.record.StartRevision)+1)
}

// runClient sends random requests to one node, one at a time, until ctx ends.
func (r *recorder) runClient(ctx context.Context, node node, random *rand.Rand) {
	var last Operation
	for rpc.Sleep(ctx, time.Duration(random.Int64N(int64(maxThinkTime)))) == nil {
		group := r.getCurrentGroup()
		next := Operation{Key: group*keysPerGroup + random.IntN(keysPerGroup-1)}
		switch percentile := random.IntN(100); {
		case percentile < 5:
			_ = r.readGroup(ctx, node, group, 0, clientv3.WithSerializable()) // A failed read claims nothing.
		case percentile < 10:
			_ = r.readGroup(ctx, node, random.IntN(group+1), r.pickPastRevision(random, math.MaxInt32))
		case percentile < 45:
			next.Kind = Get
		case percentile < 65:
			next.Kind = Put
		case percentile < 90:
			next = Operation{Kind: CompareAndSwap, Key: last.Key, ExpectedRevision: last.Observed.Revision}
			if last.IsApplied {
				next.ExpectedRevision = last.Revision
			}
		default:
			next.Kind = Delete
		}
		if next.Kind != "" {
			last = r.executeOperation(ctx, node, next)
		}
	}
}

// executeOperation sends operation once, records it and returns it with its answer.
func (r *recorder) executeOperation(ctx context.Context, node node, operation Operation) Operation {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	operation.ID, operation.Endpoint, operation.CallTime = r.lastID.Add(1), node.endpoint, time.Since(r.epoch)
	if err := r.sendOperation(ctx, node, &operation); err != nil {
		operation.Error = err.Error()
	}
	operation.ReturnTime = time.Since(r.epoch)
	result.StoreMax(&r.latestRevision, operation.Revision)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.record.Operations = append(r.record.Operations, operation)
	return operation
}

func (r *recorder) sendOperation(ctx context.Context, node node, operation *Operation) error {
	key, value := r.formatKey(operation.Key), strconv.FormatInt(operation.ID, 10)
	request := clientv3.OpPut(key, value, clientv3.WithPrevKV())
	switch operation.Kind {
	case Get:
		request = clientv3.OpGet(key)
	case CompareAndSwap:
		compare := clientv3.Compare(clientv3.ModRevision(key), "=", operation.ExpectedRevision)
		request = clientv3.OpTxn([]clientv3.Cmp{compare}, []clientv3.Op{request}, []clientv3.Op{clientv3.OpGet(key)})
	case Delete:
		marker := clientv3.OpPut(r.formatKey(getMarkerKey(operation.Key)), value)
		request = clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpDelete(key, clientv3.WithPrevKV()), marker}, nil)
	}
	response, err := node.Do(ctx, request)
	switch get, put, txn := response.Get(), response.Put(), response.Txn(); {
	case err != nil:
		return err
	case get != nil:
		operation.Revision, operation.Observed = get.Header.GetRevision(), parseFirstPair(get.Kvs)
	case put != nil:
		operation.Revision, operation.Observed, operation.IsApplied = put.Header.GetRevision(), parsePair(put.PrevKv), true
	default:
		operation.Revision, operation.IsApplied = txn.Header.GetRevision(), txn.Succeeded
		for _, first := range txn.Responses[:min(1, len(txn.Responses))] {
			pairs := append(first.GetResponseRange().GetKvs(), first.GetResponseDeleteRange().GetPrevKvs()...)
			operation.Observed = parseFirstPair(append(pairs, first.GetResponsePut().GetPrevKv()))
		}
	}
	return nil
}

// readGroup records the keys of group at revision; 0 means the node's current one.
func (r *recorder) readGroup(ctx context.Context, node node, group int, revision int64, options ...clientv3.OpOption) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := node.Get(ctx, r.getGroupPrefix(group), append(options, clientv3.WithPrefix(), clientv3.WithRev(revision))...)
	if err != nil {
		return err
	}
	read := RangeRead{Endpoint: node.endpoint, Group: group, Revision: cmp.Or(revision, response.Header.GetRevision()), Pairs: map[int]Pair{}}
	for _, kv := range response.Kvs {
		read.Pairs[parseKey(kv.Key)] = parsePair(kv)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.record.RangeReads = append(r.record.RangeReads, read)
	return nil
}
