package replica

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/admission/admissiontest"
	"github.com/voskar-cloud/revstore/internal/storage"
)

func TestBackupYieldsToDelayedWrites(t *testing.T) {
	controller, clock := admissiontest.NewCongestedController()
	output, startTime := new(bytes.Buffer), clock.ReadMonotonic()
	for range 10 {
		_, err := backupWriter{output, controller}.Write(make([]byte, 1e6))
		require.NoError(t, err)
	}
	require.Equal(t, 10_000_000, output.Len())
	require.InDelta(t, 10e6/250e6, (clock.ReadMonotonic() - startTime).Seconds(), 0.02)
}

type damagedEngine struct{ storage.Engine }

func (damagedEngine) Maintain() (bool, error) { return false, storage.ErrCorrupt }

func TestDamageStartsRepairOnlyWithLeader(t *testing.T) {
	hasLeader := false
	m := &machine{engine: damagedEngine{}, hasLeader: func() bool { return hasLeader }}
	_, err := m.Maintain()
	require.NoError(t, err)
	hasLeader = true
	_, err = m.Maintain()
	require.ErrorIs(t, err, storage.ErrCorrupt)
}
