package api_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/memory"
)

// countHookEngine runs afterCount once, at the end of the next Count.
type countHookEngine struct {
	storage.Engine
	afterCount atomic.Pointer[func() error]
}

type countHookView struct {
	storage.View
	engine *countHookEngine
}

func (e *countHookEngine) AcquireView() storage.View { return countHookView{e.Engine.AcquireView(), e} }

func (v countHookView) Count(keys kv.Range, revision kv.Revision) (int64, error) {
	keyCount, err := v.View.Count(keys, revision)
	if afterCount := v.engine.afterCount.Swap(nil); afterCount != nil && err == nil {
		err = (*afterCount)()
	}
	return keyCount, err
}

func TestCurrentRangeStreamRestartsAfterPurgeBeforeFirstChunk(t *testing.T) {
	engine := &countHookEngine{Engine: memory.New()}
	s := startTestServerOn(t, api.Config{}, engine)
	_, err := s.client.Put(s.ctx, "a", "value")
	require.NoError(t, err)
	engine.afterCount.Store(new(func() error {
		_, err := s.client.Put(s.ctx, "b", "value")
		if err == nil {
			_, err = client.Wrap(s.client).Purge(s.ctx, 0)
		}
		return err
	}))
	stream, err := s.kv.RangeStream(s.ctx, &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("c")})
	require.NoError(t, err)
	chunk, err := stream.Recv()
	require.NoError(t, err)
	require.Len(t, chunk.RangeResponse.Kvs, 2)
	require.EqualValues(t, 2, chunk.RangeResponse.Count)
}
