package api_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/status"
)

func TestProxyHealthReportsAlarmsOfItsCluster(t *testing.T) {
	member := startTestServer(t, api.Config{})
	proxy := startTestServer(t, api.Config{Proxy: &laggingProxy{}, Forwarder: startLinkToAny(t, member)})
	getHealth := func(target string) *httptest.ResponseRecorder {
		response := httptest.NewRecorder()
		proxy.HTTP.ServeHTTP(response, httptest.NewRequest(http.MethodGet, target, nil))
		return response
	}
	require.Equal(t, http.StatusOK, getHealth("/health").Code)
	_, err := pb.NewMaintenanceClient(member.connection).Alarm(member.ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: 1, Alarm: pb.AlarmType_NOSPACE})
	require.NoError(t, err)
	require.Contains(t, getHealth("/health").Body.String(), "ALARM NOSPACE")
	require.Equal(t, http.StatusOK, getHealth("/health?exclude=NOSPACE").Code)
}

// "etcdctl endpoint health" sends a Range and lists the alarms.
func TestMemberThatIsCatchingUpListsNoAlarms(t *testing.T) {
	forwarding, _ := startForwardingServer(t, startTestServer(t, api.Config{}).client.Endpoints()[0])
	client := pb.NewMaintenanceClient(forwarding.connection)
	_, err := client.Alarm(forwarding.ctx, &pb.AlarmRequest{})
	require.Equal(t, codes.Unavailable, grpcstatus.Code(err))
	forwarding.backend.updateStatus(func(member *status.Status) { member.IsStalled = true })
	_, err = client.Alarm(forwarding.ctx, &pb.AlarmRequest{})
	require.NoError(t, err, "an operator needs the alarms when a disk is full")
}
