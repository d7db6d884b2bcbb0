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

func TestOverloadByAnotherClientRefusesNoWrite(t *testing.T) {
	controller := admission.NewController(admission.Config{})
	s := startTestServer(t, api.Config{Admission: controller})
	controller.AddCharge(controller.NewCharge(admission.NewClient(), 1<<20, false))
	controller.RecordDepartures(1_000_000, 0, 0)
	_, err := s.client.Put(s.ctx, "a", "")
	require.NoError(t, err)
}

func TestUnreadCallsOfOtherClientsRefuseNoWrite(t *testing.T) {
	controller := admission.NewController(admission.Config{})
	s := startTestServer(t, api.Config{Admission: controller})
	for range 3 {
		controller.SetUnreadCount(1_000_000)
		_, err := s.client.Put(s.ctx, "a", "")
		require.NoError(t, err)
	}
}
