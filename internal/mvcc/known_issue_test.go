package mvcc_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/memory"
)

// deletionCountingEngine records the largest number of deletions between two calls of Publish.
type deletionCountingEngine struct {
	storage.Engine
	unpublishedCount, maxUnpublishedCount int
}

func (e *deletionCountingEngine) Append(event *kv.Event) error {
	if event.IsDelete() {
		e.unpublishedCount++
	}
	return e.Engine.Append(event)
}

func (e *deletionCountingEngine) Publish() error {
	e.maxUnpublishedCount, e.unpublishedCount = max(e.maxUnpublishedCount, e.unpublishedCount), 0
	return e.Engine.Publish()
}

func TestLargeDeletionDelaysLaterWrites(t *testing.T) {
	const keyCount = 10_000
	engine := &deletionCountingEngine{Engine: memory.New()}
	f := newFixtureOn(t, engine)
	revision := f.putKeys("a/", keyCount, "", 0)
	f.applyBatch(encodeOperations(t, newDelete("a/", "a0")), encodeOperations(t, newPut("b", "1")))
	require.Equal(t, []string{"b=1"}, f.readAll(revision+2))
	require.Equal(t, keyCount, engine.maxUnpublishedCount,
		"the expected failure did not occur: remove the skip, and the known issue")
	t.Skip("expected failure: no later write is published until every key of a deletion has been applied")
}
