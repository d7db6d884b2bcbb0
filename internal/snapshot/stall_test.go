package snapshot

import (
	"io"
	"net/http"
	"net/url"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// delayedTransport responds with body after one second.
type delayedTransport struct{ body io.ReadCloser }

func (d delayedTransport) RoundTrip(*http.Request) (*http.Response, error) {
	time.Sleep(time.Second)
	return &http.Response{StatusCode: http.StatusOK, Body: d.body}, nil
}

func TestStallLastsOnlyWhileNoRequestReceivesBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter StallMeter
		startRequest := func() *io.PipeWriter {
			reader, writer := io.Pipe()
			source := httpSource{client: &http.Client{Transport: delayedTransport{reader}}}
			go func() {
				_ = source.sendRequest(WithStallMeter(t.Context(), &meter), http.MethodGet, url.Values{}, stallTimeout, func(body io.Reader) error {
					_, err := io.Copy(io.Discard, body)
					return err
				})
			}()
			return writer
		}
		requireStallAfter := func(delay, expected time.Duration) {
			time.Sleep(delay)
			require.Equal(t, expected, meter.GetStall())
		}
		slowBody, stalledBody := startRequest(), startRequest()
		requireStallAfter(time.Second/2, time.Second/2)
		requireStallAfter(5*time.Second/2, 2*time.Second)
		for range 3 {
			_, err := slowBody.Write([]byte{1})
			require.NoError(t, err)
			requireStallAfter(time.Second, time.Second)
		}
		require.NoError(t, stalledBody.Close())
		requireStallAfter(time.Second, 2*time.Second)
		require.NoError(t, slowBody.Close())
		requireStallAfter(time.Second, 0)
		receivedBytes, waitDuration := meter.GetProgress()
		require.EqualValues(t, 3, receivedBytes)
		require.Equal(t, 7*time.Second, waitDuration)
	})
}
