package modeladapter

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/kinds"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest/model"
	"github.com/voskar-cloud/revstore/internal/kube/scan"
)

func describeGraph(t *testing.T, store *scan.Store, request kube.Request) (lines []string) {
	whole, err := store.ReadGraph(t.Context(), request, kinds.NewAdapters())
	require.NoError(t, err)
	for _, object := range whole.Incarnations {
		lines = append(lines, fmt.Sprint(object.Key, object.UID, object.CreateRevision, object.DeletionRevision,
			object.BaseRevision, object.IsCascaded, kube.FindEntryExclusion(object.Ref, object.GetLastVersion())))
		for _, parent := range object.Parents {
			lines = append(lines, fmt.Sprint(parent.Key, parent.CreateRevision, parent.Relation))
		}
	}
	return lines
}

func TestMetadataStoreReadsSameGraph(t *testing.T) {
	planner := func(history []model.Version, request model.Request, now time.Time) (model.Plan, error) {
		store := scan.NewStore(newHistoryClient(history), kube.DefaultPrefix)
		undelete := kube.Request{Selection: kube.SelectNamespace(store.Prefix, model.MainNamespace), Undelete: true}
		require.Equal(t, describeGraph(t, store, undelete), describeGraph(t, store.NewMetadataStore(), undelete))
		return PlanRewind(history, request, now)
	}
	for seed := range uint64(15) {
		model.RunSeed(model.Racing, seed, planner)
	}
}
