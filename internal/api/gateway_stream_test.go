package api_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/api"
)

const createRequestJSON = `{"create_request": {"key": "a2V5"}}`

// gatewayWatch is a stream of /v3/watch whose request body stays open.
type gatewayWatch struct {
	t         *testing.T
	requests  *io.PipeWriter
	responses *json.Decoder
}

// runWithGatewayWatch runs test over each version of HTTP, on a stream whose first watcher is created.
func runWithGatewayWatch(t *testing.T, test func(*testing.T, gatewayWatch)) {
	for name, usesHTTP2 := range map[string]bool{"HTTP1": false, "HTTP2": true} {
		t.Run(name, func(t *testing.T) {
			server := startTestServer(t, api.Config{StallTimeout: testTimeout})
			gateway := httptest.NewServer(server.Gateway)
			defer gateway.Close()
			transport, baseURL := &http.Transport{Protocols: new(http.Protocols)}, gateway.URL
			transport.Protocols.SetHTTP1(!usesHTTP2)
			transport.Protocols.SetUnencryptedHTTP2(usesHTTP2)
			defer transport.CloseIdleConnections()
			if usesHTTP2 {
				baseURL = "http://" + server.getAddress()
			}
			body, requests := io.Pipe()
			defer requests.Close()
			defer context.AfterFunc(server.ctx, func() { _ = requests.CloseWithError(server.ctx.Err()) })()
			watch := gatewayWatch{t: t, requests: requests}
			watch.sendRequest(createRequestJSON)
			request, err := http.NewRequestWithContext(server.ctx, http.MethodPost, baseURL+"/v3/watch", body)
			require.NoError(t, err)
			response, err := transport.RoundTrip(request)
			require.NoError(t, err)
			defer response.Body.Close()
			watch.responses = json.NewDecoder(response.Body)
			require.True(t, watch.readResponse().Result.Created)
			test(t, watch)
		})
	}
}

// sendRequest does not wait, because the server may refuse request before its end.
func (w gatewayWatch) sendRequest(request string) {
	go func() { _, _ = io.WriteString(w.requests, request) }()
}

func (w gatewayWatch) readResponse() (response gatewayWatchResponse) {
	require.NoError(w.t, w.responses.Decode(&response))
	return response
}

func TestGatewayStreamLimitsEachRequestAndNotTheirSum(t *testing.T) {
	runWithGatewayWatch(t, func(t *testing.T, watch gatewayWatch) {
		for range 6 {
			watch.sendRequest(strings.Repeat(" ", 1<<20) + createRequestJSON)
			require.True(t, watch.readResponse().Result.Created)
		}
		watch.sendRequest(strings.Repeat(" ", 4<<20) + createRequestJSON)
		require.Contains(t, fmt.Sprint(watch.readResponse().Error), "request is too large")
	})
}

func TestGatewayStreamEndsAtMalformedRequest(t *testing.T) {
	for _, request := range []string{`{"create_request": {"key": "!"}}`, `{]`} {
		runWithGatewayWatch(t, func(t *testing.T, watch gatewayWatch) {
			watch.sendRequest(request)
			require.Contains(t, fmt.Sprint(watch.readResponse().Error), "code:3")
		})
	}
}

func TestGatewayAnswersEachRequestOfLongHTTP1Body(t *testing.T) {
	const watcherCount = 3000
	readResponse := watchThroughGateway(t, startTestServer(t, api.Config{}), strings.Repeat(createRequestJSON, watcherCount))
	for range watcherCount {
		require.True(t, readResponse().Result.Created)
	}
}

// closingBody returns io.EOF with its last bytes, and then fails as one that an HTTP/1 server has closed.
type closingBody struct{ *strings.Reader }

func (b closingBody) Read(buffer []byte) (int, error) {
	if b.Len() == 0 {
		return 0, http.ErrBodyReadAfterClose
	}
	byteCount, err := b.Reader.Read(buffer)
	if b.Len() == 0 {
		err = io.EOF
	}
	return byteCount, err
}

func TestGatewayDoesNotReadBodyAfterItsEnd(t *testing.T) {
	server, recorder := startTestServer(t, api.Config{}), httptest.NewRecorder()
	body := closingBody{strings.NewReader(`{"ID": "1"}`)}
	server.Gateway.ServeHTTP(recorder, httptest.NewRequestWithContext(server.ctx, http.MethodPost, "/v3/lease/keepalive", body))
	require.Contains(t, recorder.Body.String(), `"result"`)
	require.NotContains(t, recorder.Body.String(), `"error"`)
}
