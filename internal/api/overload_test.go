package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/api"
)

func TestOverloadRefusesWritesBeforeTheBackend(t *testing.T) {
	controller := admission.NewController(admission.Config{})
	s := startTestServer(t, api.Config{Admission: controller})
	controller.RecordDepartures(1_000_000, 0, 0)
	_, err := s.client.Put(s.ctx, "a", "")
	require.ErrorIs(t, err, rpctypes.ErrTooManyRequests)
	response, err := s.client.Get(s.ctx, "a")
	require.NoError(t, err)
	require.Zero(t, response.Count)

	controller.RecordDepartures(0, 0, 0)
	_, err = s.client.Put(s.ctx, "a", "")
	require.NoError(t, err)
}
