package upstream

import (
	"context"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/status"
)

func TestEndpointThatHasJustFailedFollowsThoseThatWereLate(t *testing.T) {
	late, refusing := url.URL{Host: "late"}, url.URL{Host: "refusing"}
	link := NewFailoverClient(Config{ListEndpoints: func() []url.URL { return []url.URL{late, refusing} }})
	orderAfterFailure := func(endpoint url.URL, cause error) []url.URL {
		ctx, cancel := context.WithCancelCause(t.Context())
		cancel(cause)
		return link.orderEndpoints(&Session{Context: ctx, endpoint: endpoint})
	}
	require.Equal(t, []url.URL{refusing, late}, orderAfterFailure(late, errRenewalLate))
	require.Equal(t, []url.URL{late, refusing}, orderAfterFailure(refusing, status.ErrWriteNotSent))
}
