package upgrade

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"
)

const (
	writerCount     = 16
	requestInterval = 10 * time.Millisecond
	leasedPrefix    = "/leased/"
	leaseTTLSeconds = 2
)

// load writes through all members and proxies, and records what they acknowledge.
type load struct {
	client    *clientv3.Client
	isStopped atomic.Bool
	// acknowledgedValues maps a revision to the value that it wrote.
	acknowledgedValues sync.Map
}

func (l *load) waitForNextRequest(ctx context.Context) bool {
	time.Sleep(requestInterval)
	return !l.isStopped.Load() && ctx.Err() == nil
}

// updateKey sends the compare-and-swap of Kubernetes, and repeats one whose outcome is unknown.
func (l *load) updateKey(ctx context.Context, writer *clientv3.Client, key string) error {
	padding := strings.Repeat(rand.Text(), 40)
	for modRevision := int64(0); l.waitForNextRequest(ctx); {
		value := fmt.Sprint(padding, modRevision)
		response, err := writer.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(key), "=", modRevision)).
			Then(clientv3.OpPut(key, value)).Else(clientv3.OpGet(key)).Commit()
		if err != nil {
			continue
		}
		if response.Succeeded {
			modRevision = response.Header.Revision
		} else {
			pairs := response.Responses[0].GetResponseRange().Kvs
			if len(pairs) != 1 || string(pairs[0].Value) != value {
				return fmt.Errorf("key %s is %v, expected the successor of revision %d", key, pairs, modRevision)
			}
			modRevision = pairs[0].ModRevision
		}
		l.acknowledgedValues.Store(modRevision, value)
	}
	return nil
}

// createLeasedKeys renews each lease once and lets it expire.
func (l *load) createLeasedKeys(ctx context.Context) {
	for l.waitForNextRequest(ctx) {
		lease, err := l.client.Grant(ctx, leaseTTLSeconds)
		if err != nil {
			continue
		}
		value := rand.Text()
		response, err := l.client.Put(ctx, leasedPrefix+value, value, clientv3.WithLease(lease.ID))
		if err == nil {
			l.acknowledgedValues.Store(response.Header.Revision, value)
			_, _ = l.client.KeepAliveOnce(ctx, lease.ID) // The lease expires in either case.
		}
	}
}

// watchModel is the store as one watcher of all keys has seen it.
type watchModel struct {
	revision, expiredLeaseCount atomic.Int64
	pairsByKey                  map[string]*mvccpb.KeyValue
	valuesByRevision            map[int64]string
}

func newWatchModel() *watchModel {
	model := &watchModel{pairsByKey: map[string]*mvccpb.KeyValue{}, valuesByRevision: map[int64]string{}}
	model.revision.Store(1)
	return model
}

// receiveEvents expects exactly one event per revision, until ctx ends.
func (m *watchModel) receiveEvents(ctx context.Context, client *clientv3.Client) error {
	for response := range client.Watch(ctx, "/", clientv3.WithPrefix(), clientv3.WithPrevKV(), clientv3.WithRev(m.revision.Load()+1)) {
		if response.Err() != nil && ctx.Err() == nil {
			return response.Err()
		}
		for _, event := range response.Events {
			key, revision := string(event.Kv.Key), m.revision.Load()+1
			if event.Kv.ModRevision != revision || !proto.Equal(event.PrevKv, m.pairsByKey[key]) {
				return fmt.Errorf("event is %v, expected revision %d after %v", event, revision, m.pairsByKey[key])
			}
			m.pairsByKey[key], m.valuesByRevision[revision] = event.Kv, string(event.Kv.Value)
			if event.Type == mvccpb.DELETE {
				delete(m.pairsByKey, key)
				m.expiredLeaseCount.Add(1)
			}
			m.revision.Store(revision)
		}
	}
	if ctx.Err() == nil {
		return errors.New("the watch ended")
	}
	return nil
}
