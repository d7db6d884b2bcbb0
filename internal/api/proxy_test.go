package api_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/upstream"
)

// linkedBackend sends its commands through link, as the backend of a proxy does, and reports only their errors.
type linkedBackend struct {
	*localBackend
	link *upstream.Link
}

func (b linkedBackend) Execute(ctx context.Context, command []byte) (mvcc.Result, error) {
	_, err := b.link.ExecuteTxn(ctx, command)
	return mvcc.Result{}, err
}

func TestProxyWhoseOnlyEndpointHasFullDiskDeletesThroughIt(t *testing.T) {
	healthy := startTestServer(t, api.Config{})
	_, err := healthy.client.Put(healthy.ctx, "a", "value")
	require.NoError(t, err)
	full := startTestServer(t, api.Config{Forwarder: startLinkToAny(t, healthy)})
	full.backend.isDiskFull.Store(true)
	link := startLinkToAny(t, full)
	proxy := api.NewServer(api.Config{Backend: linkedBackend{startTestServer(t, api.Config{}).backend, link}, Proxy: &laggingProxy{}, Forwarder: link})
	defer proxy.Shutdown(t.Context())
	// A slow refusal is passed on, and clientv3 then repeats the write.
	require.Eventually(t, func() bool {
		recorder := httptest.NewRecorder()
		proxy.Gateway.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, "/v3/kv/deleterange", strings.NewReader(`{"key": "YQ=="}`)))
		return recorder.Code == http.StatusOK
	}, testTimeout, 100*time.Millisecond)
	require.EqualValues(t, 3, healthy.backend.store.GetRevision())
}
