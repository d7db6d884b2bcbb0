package revctl_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/clock"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

// startDatingProxy returns the endpoint of a proxy that passes the times of responses through editResponse, and those
// of requests through editRequest.
func (term *terminal) startDatingProxy(editRequest, editResponse func(unixNanos int64) int64) []string {
	return []string{clustertest.StartProxy(term.t, term.cluster.GetEndpoints()[0], clustertest.ProxyHooks{
		EditRequest: func(message proto.Message) {
			if request, isQuery := message.(*historypb.ResolveTimeRequest); isQuery && request.GetUnixNanos() != 0 {
				request.Query = &historypb.ResolveTimeRequest_UnixNanos{UnixNanos: editRequest(request.GetUnixNanos())}
			}
		},
		FilterResponse: func(message proto.Message) ([]proto.Message, error) {
			switch response := message.(type) {
			case *historypb.GetRetentionResponse:
				response.ClusterUnixNanos = editResponse(response.ClusterUnixNanos)
				response.CommitUnixNanos = editResponse(response.CommitUnixNanos)
			case *historypb.ListVersionsResponse:
				for _, version := range response.Versions {
					version.CommitUnixNanos = editResponse(version.CommitUnixNanos)
				}
			}
			return []proto.Message{message}, nil
		},
	})}
}

func TestAgeIsCountedFromClusterTime(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	term.putValue("/key", "value")
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		endpoints := term.startDatingProxy(
			func(unixNanos int64) int64 { return unixNanos - int64(offset) },
			func(unixNanos int64) int64 { return unixNanos + int64(offset) })
		clusterTime := time.Now().Add(offset).Format(time.RFC3339Nano)
		for at, expectedRevision := range map[string]int{"now": 2, "30m": 1, clusterTime: 2} {
			result := term.executeOnEndpoints(endpoints, strings.NewReader(""), "get /key --at %s", at)
			require.Contains(
				t,
				result.stderr,
				fmt.Sprintf("is revision %d.", expectedRevision),
				"%s with %s",
				at,
				offset,
			)
		}
	}
}

func TestUncertainCommitTimeIsMarked(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	term.putValue("/key", "value")
	endpoints := term.startDatingProxy(
		nil,
		func(unixNanos int64) int64 { return clock.EncodeUncertainty(unixNanos, 3*time.Second) },
	)
	for command, expectedText := range map[string]string{
		"history /key": "or up to 4s later", "history /key -o json": `"time_uncertainty_seconds": 4`,
		"status": "or up to 4s later", "status -o json": `"time_uncertainty_seconds": 4`,
	} {
		require.Contains(
			t,
			term.executeOnEndpoints(endpoints, strings.NewReader(""), "%s", command).stdout,
			expectedText,
		)
		require.NotContains(t, term.requireSuccess("%s", command), expectedText)
	}
}
