package index_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage/segment/index"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

func TestHeadsAreExactAtAnyDistance(t *testing.T) {
	for name, maxStep := range map[string]index.Head{
		"near":              {Address: 1000, Revision: 2},
		"distant addresses": {Address: 1 << 31, Revision: 2},
		"distant revisions": {Address: 1000, Revision: 1 << 21},
		"long lifetimes":    {Address: 1000, Revision: 1 << 25},
	} {
		t.Run(name, func(t *testing.T) {
			random, tree := rand.New(rand.NewPCG(1, 2)), index.NewTree()
			newest, expectedHeads := index.Head{Address: 1 << 61, Revision: 1 << 62}, map[string]index.Head{}
			for range 100 {
				for range 50 {
					key := formatKey(1 + random.IntN(500))
					previous := expectedHeads[string(key)]
					newest.Address += 1 + record.Address(random.Uint64N(uint64(maxStep.Address)))
					newest.Revision += 1 + kv.Revision(random.Int64N(int64(maxStep.Revision)))
					newest.IsLive, newest.MembershipRevision = !previous.IsLive || random.IntN(4) == 0, newest.Revision
					if newest.FirstLiveRevision = 0; previous.Address == 0 {
						newest.FirstLiveRevision = newest.Revision
					}
					tree.SetHead(key, newest)
					lifetime := newest.Revision - previous.FirstLiveRevision
					if previous.IsLive && (newest.IsLive || lifetime < math.MaxUint32) {
						newest.FirstLiveRevision = previous.FirstLiveRevision
					}
					if newest.IsLive && previous.IsLive {
						newest.MembershipRevision = previous.MembershipRevision
					}
					expectedHeads[string(key)] = newest
				}
				actualHeads := map[string]index.Head{}
				tree.Freeze().Scan(kv.Range{}, 0, func(key []byte, head index.Head) bool {
					actualHeads[string(key)] = head
					return true
				})
				require.Equal(t, expectedHeads, actualHeads)
			}
		})
	}
}
