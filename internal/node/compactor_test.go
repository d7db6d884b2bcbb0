package node

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/status"
	"github.com/voskar-cloud/revstore/internal/storage/memory"
)

// countingBackend counts commands without applying them.
type countingBackend struct {
	api.Backend
	store        *mvcc.Store
	status       status.Status
	commandCount int
}

func (b *countingBackend) GetStore() *mvcc.Store    { return b.store }
func (b *countingBackend) GetStatus() status.Status { return b.status }

func (b *countingBackend) Execute(context.Context, []byte) (mvcc.Result, error) {
	b.commandCount++
	return mvcc.Result{}, nil
}

func TestOnlyLeaderCompactsAutomatically(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, err := mvcc.Open(memory.New(), nil, nil)
		require.NoError(t, err)
		defer store.Close()
		compaction := AutoCompaction{Retention: "1m"}
		require.NoError(t, compaction.parseRetention())

		for leaderID, expectedCount := range map[uint64]int{0: 0, 1: 1, 2: 0} {
			backend := &countingBackend{store: store, status: status.Status{MemberID: 1, LeaderID: leaderID}}
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			compaction.runCompactor(ctx, backend, slog.New(slog.DiscardHandler))
			cancel()
			require.Equal(t, expectedCount, backend.commandCount, "leader id %d", leaderID)
		}
	})
}
