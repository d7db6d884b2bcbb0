package modeladapter

import (
	"context"
	"flag"
	"fmt"
	"iter"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/apply"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest/model"
	"github.com/voskar-cloud/revstore/internal/kube/scan"
)

var stalledHistoryCount = flag.Uint64("stall.histories", 50, "the number of deletions whose pass stalls")

// liveClient serves a model whose controllers have run up to the time of each call.
type liveClient struct {
	// historyClient is empty, and serves the methods that read no history.
	*historyClient
	mutex       sync.Mutex
	snapshot    *historyClient
	deletion    *model.StalledDeletion
	advanceTime time.Time
}

func (c *liveClient) getSnapshot() *historyClient {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if duration := time.Since(c.advanceTime); duration > 0 {
		c.deletion.AdvanceTime(duration)
		c.advanceTime = time.Now()
	}
	if history := c.deletion.GetHistory(); c.snapshot == nil || len(history) != len(c.snapshot.store.history) {
		c.snapshot = newHistoryClient(history)
	}
	return c.snapshot
}

func (c *liveClient) GetCommitTime(ctx context.Context, revision int64) (time.Time, error) {
	return c.getSnapshot().GetCommitTime(ctx, revision)
}

func (c *liveClient) Get(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	return c.getSnapshot().Get(ctx, key, options...)
}

func (c *liveClient) Txn(ctx context.Context) clientv3.Txn { return c.getSnapshot().Txn(ctx) }

func (c *liveClient) ListVersions(
	ctx context.Context, keys client.Keys, options client.ListOptions,
) iter.Seq2[*historypb.Version, error] {
	return c.getSnapshot().ListVersions(ctx, keys, options)
}

func (c *liveClient) ApplyRestore(
	_ context.Context, sourceRevision int64, writes []*historypb.RestoreWrite,
) (*historypb.RestoreResponse, error) {
	store := c.getSnapshot().store
	var puts []model.Write
	for _, write := range writes {
		key, value := string(write.Key), write.GetValue()
		live := store.findKeyValue(key, store.newHeader().Revision)
		if write.GetRangeGuard() == nil && live.GetModRevision() != write.ExpectedModRevision {
			return nil, client.ErrConflict
		}
		if revision := write.GetCopyRevision(); revision != 0 {
			value = store.findKeyValue(key, revision).Value
		}
		if value != nil {
			puts = append(puts, model.Write{Key: key, Value: value})
		}
	}
	err := c.deletion.ApplyWrites(sourceRevision, puts)
	return &historypb.RestoreResponse{Revision: c.getSnapshot().store.newHeader().Revision}, err
}

// cancelDeletion makes the calls of "revctl undelete namespace/shop --cancel-deletion --yes".
func cancelDeletion(ctx context.Context, store *scan.Store) error {
	request := kube.Request{Undelete: true, CancelDeletion: true}
	request.Selection.Keys = client.SelectKey(model.Ref{Kind: model.Namespace, Name: model.MainNamespace}.GetKey())
	for _, isSuspended := range []bool{false, true} {
		planned, err := apply.PlanRestore(ctx, store, request, time.Now)
		if err != nil {
			return err
		}
		for _, step := range planned.Steps {
			if step.Action == kube.ActionConflict || step.Action == kube.ActionChoice {
				return fmt.Errorf("%s %s: %s", step.Action, step.Ref, step.Details)
			}
		}
		if isSuspended {
			return planned.Apply(ctx, func(apply.Progress) {})
		} else if err := planned.SuspendDeletions(ctx); err != nil {
			return err
		}
	}
	return nil
}

// TestCancellationOutlastsStalledPass repeats the command, which is interrupted at random times, until it succeeds.
// Nothing may be lost then.
func TestCancellationOutlastsStalledPass(t *testing.T) {
	const maxAttempts = 100
	for seed := range *stalledHistoryCount {
		synctest.Test(t, func(t *testing.T) {
			deletion, random := model.StartStalledDeletion(seed), rand.New(rand.NewPCG(seed, 1))
			connection := &liveClient{historyClient: newHistoryClient(nil), deletion: deletion, advanceTime: time.Now()}
			store := scan.NewStore(connection, kube.DefaultPrefix)
			for attempt := 1; ; attempt++ {
				timeout := []time.Duration{time.Hour, time.Duration(random.Int64N(int64(20 * time.Second)))}[random.IntN(2)]
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				err := cancelDeletion(ctx, store)
				cancel()
				if err == nil {
					break
				}
				require.Less(t, attempt, maxAttempts, "seed %d: %v", seed, err)
				time.Sleep(10 * time.Second)
			}
			require.Empty(t, deletion.ListLostRefs(), "seed %d", seed)
		})
	}
}
