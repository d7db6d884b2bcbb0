package replica

import (
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/consensus"
	"github.com/voskar-cloud/revstore/internal/consensus/membership"

	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

func TestReportOfRemovedMemberIsDropped(t *testing.T) {
	r, err := openFirstMember(memfs.New(1), 2, true)
	require.NoError(t, err)
	state, err := json.Marshal(consensus.State{
		FormatVersion: 1, Index: 1, Term: 1,
		Membership: membership.Membership{Members: []membership.Member{{ID: 1}, {ID: 2}}, RemovedIDs: []uint64{3}},
	})
	require.NoError(t, errors.Join(err, r.machine.Checkpoint(state)(), r.Close()))
	config := r.config
	config.IsFounder, config.Registerer = false, prometheus.NewRegistry()
	r, err = Open(config)
	require.NoError(t, err)
	defer r.Close()
	for _, id := range []uint64{2, 3} {
		r.receiveGossip(id, []byte(`{"appliedIndex":900}`))
	}
	require.Equal(t, []uint64{2}, slices.Collect(maps.Keys(r.getClusterView().reports)))
}
