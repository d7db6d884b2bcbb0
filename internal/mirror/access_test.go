package mirror_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/auth/accesspb"
	"github.com/voskar-cloud/revstore/internal/mirror"
	"github.com/voskar-cloud/revstore/internal/watch"
)

func TestOlderUsersTakeEffectOnlyOnceTheirServerIsAhead(t *testing.T) {
	p := newProxy(t, newMember(t, watch.Config{}, 0), mirror.Config{})
	applyResponse := func(revision int64, sequence uint64) (adoptedSequence uint64) {
		response := &deltapb.SubscribeResponse{Revision: revision}
		if sequence != 0 {
			response.Access = auth.NewState(&accesspb.State{Sequence: sequence}).EncodeForProxy()
		}
		require.NoError(t, p.ApplyResponse(p.PrepareResponse(response)))
		return p.GetStore().GetAccess().GetSequence()
	}
	require.EqualValues(t, 7, applyResponse(10, 7))
	require.EqualValues(t, 7, applyResponse(10, 5))
	require.EqualValues(t, 5, applyResponse(11, 0))
	require.EqualValues(t, 6, applyResponse(11, 6))
}
