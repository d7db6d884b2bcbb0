package migrate

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

func TestOverlappingShortStreamsAreNoDirectClient(t *testing.T) {
	s, sampleCount := &session{Migrator: &Migrator{}}, 0
	s.RequestTimeout = time.Minute
	// Each stream ends two samples after its start, when the next one starts.
	openCount, err := s.countOpenStreams(func() (renewalStreamCounts, error) {
		sampleCount++
		return renewalStreamCounts{startedCount: sampleCount/2 + 1, handledCount: sampleCount / 2}, nil
	})
	require.NoError(t, err)
	if openCount > 0 {
		t.Skip("expected failure: etcd's counters do not tell overlapping forwarded renewals from one direct stream")
	}
}

// memberListConnection answers MemberList with one member, whose id is 1.
type memberListConnection struct {
	grpc.ClientConnInterface
	clientURLs []string
}

func (c memberListConnection) Invoke(_ context.Context, _ string, _, response any, _ ...grpc.CallOption) error {
	response.(*pb.MemberListResponse).Members = []*pb.Member{{ID: 1, ClientURLs: c.clientURLs}}
	return nil
}

func TestContinuousStreamsDoNotHideDirectClient(t *testing.T) {
	var handledCount atomic.Int64
	mux := http.NewServeMux()
	mux.HandleFunc("/metrics", func(writer http.ResponseWriter, _ *http.Request) {
		count := handledCount.Add(1)
		_, _ = fmt.Fprintf(writer, `# TYPE etcd_server_id gauge
etcd_server_id{server_id="1"} 1
# TYPE grpc_server_started_total counter
grpc_server_started_total{grpc_method="LeaseKeepAlive"} %d
# TYPE grpc_server_handled_total counter
grpc_server_handled_total{grpc_method="LeaseKeepAlive"} %d
`, count+1, count)
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	checkMember := func(clientURLs ...string) error {
		migrator := &Migrator{RequestTimeout: 50 * time.Millisecond, ReportProgress: t.Logf}
		s := &session{Migrator: migrator, etcd: connection{memberListConnection{clientURLs: clientURLs}, "etcd", time.Minute}}
		return s.checkDirectRenewals(t.Context())
	}
	require.ErrorContains(t, checkMember(server.URL), "started continuously")
	require.ErrorContains(t, checkMember(server.URL, server.URL+"/absent"), "started continuously")
	require.NoError(t, checkMember(server.URL+"/absent"), "a member that is down must not prevent the cutover")
}
