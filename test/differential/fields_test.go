package differential

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

// fieldCalls run in this order. They use the gateway, whose JSON has exactly the fields that the gRPC response sets.
// $LEADER and $ADDED stand for member ids, and $PEER for an unused peer URL.
var fieldCalls = []struct {
	method, path, body string
	responseCount      int
}{
	{"LeaseGrant", "lease/grant", `{"ID":1,"TTL":600}`, 1},
	{"Put", "kv/put", `{"key":"YQ==","value":"YQ==","lease":1}`, 1},
	{"Put", "kv/put", `{"key":"YQ==","value":"Yg==","lease":1,"prev_kv":true}`, 1},
	{"Put", "kv/put", `{"key":"Yg==","value":"Yg==","lease":1}`, 1},
	{"Range", "kv/range", `{"key":"YQ==","range_end":"AA==","limit":1}`, 1},
	{"Txn", "kv/txn", `{"success":[{"request_range":{"key":"YQ=="}},{"request_put":{"key":"Yw=="}},{"request_txn":{}}]}`, 1},
	{"DeleteRange", "kv/deleterange", `{"key":"Yg==","prev_kv":true}`, 1},
	{"Watch", "watch", `{"create_request":{"key":"YQ==","range_end":"AA==","start_revision":2,"prev_kv":true}}`, 2},
	{"Watch", "watch", `{"create_request":{"key":"Yg==","range_end":"YQ=="}}`, 1},
	{"Compact", "kv/compaction", `{"revision":3,"physical":true}`, 1},
	{"Watch", "watch", `{"create_request":{"key":"YQ==","start_revision":2,"watch_id":7}}`, 2},
	{"LeaseKeepAlive", "lease/keepalive", `{"ID":1}`, 1},
	{"LeaseTimeToLive", "lease/timetolive", `{"ID":1,"keys":true}`, 1},
	{"LeaseLeases", "lease/leases", `{}`, 1},
	{"LeaseRevoke", "lease/revoke", `{"ID":1}`, 1},
	{"Status", "maintenance/status", `{}`, 1},
	{"Hash", "maintenance/hash", `{}`, 1},
	{"HashKV", "maintenance/hashkv", `{}`, 1},
	{"Defragment", "maintenance/defragment", `{}`, 1},
	{"MoveLeader", "maintenance/transfer-leadership", `{"targetID":"$LEADER"}`, 1},
	{"MemberAdd", "cluster/member/add", `{"peerURLs":["$PEER"],"isLearner":true}`, 1},
	{"MemberList", "cluster/member/list", `{}`, 1},
	{"MemberRemove", "cluster/member/remove", `{"ID":"$ADDED"}`, 1},
	{"Alarm", "maintenance/alarm", `{"action":"ACTIVATE","alarm":"NOSPACE","memberID":"$LEADER"}`, 1},
	{"MemberUpdate", "cluster/member/update", `{"ID":"$LEADER","peerURLs":["$PEER"]}`, 1},
}

// addFields adds each field within value to fields, by its path.
func addFields(fields map[string]any, path string, value any) {
	fields[path] = value
	switch value := value.(type) {
	case map[string]any:
		for name, field := range value {
			addFields(fields, path+"."+name, field)
		}
	case []any:
		for _, element := range value {
			addFields(fields, path, element)
		}
	}
}

// collectFields returns the fields of the responses to each element of fieldCalls.
func collectFields(t *testing.T, config localcluster.Config) (results []map[string]any) {
	ctx, cancel := context.WithCancel(clustertest.NewContext(t))
	defer cancel()
	url := clustertest.StartCluster(t, config).GetMembers()[0].ClientURL + "/v3/"
	peer := httptest.NewServer(http.NotFoundHandler())
	defer peer.Close()
	all := map[string]any{}
	for _, call := range fieldCalls {
		body := strings.NewReplacer("$PEER", peer.URL, "$LEADER", fmt.Sprint(all["Status0.leader"]),
			"$ADDED", fmt.Sprint(all["MemberAdd0.member.ID"])).Replace(call.body)
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+call.path, strings.NewReader(body))
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		fields, decoder := map[string]any{}, json.NewDecoder(response.Body)
		for index := range call.responseCount {
			var message any
			require.NoError(t, decoder.Decode(&message), call.method)
			require.Equal(t, http.StatusOK, response.StatusCode, "%s: %v", call.method, message)
			addFields(fields, fmt.Sprint(call.method, index), message)
		}
		require.NoError(t, response.Body.Close())
		maps.Copy(all, fields)
		results = append(results, fields)
	}
	return results
}

func TestEveryResponseFieldOfEtcdIsSet(t *testing.T) {
	t.Parallel()
	expected := collectFields(t, localcluster.Config{Binary: clustertest.FindTool(t, "etcd")})
	actual := collectFields(t, localcluster.Config{ExtraFlags: []string{"--history-retention=0"}})
	for index := range fieldCalls {
		for path := range expected[index] {
			assert.NotNil(t, actual[index][path], "call %d: %s", index, path)
		}
	}
}

func TestFieldCallsCoverEveryMethod(t *testing.T) {
	// The random comparison covers RangeStream. Snapshot's fields depend on its size, and have a test in internal/api.
	// MemberPromote needs a running learner, and Downgrade is not implemented.
	methods := []string{"RangeStream", "Snapshot", "MemberPromote", "Downgrade"}
	for _, call := range fieldCalls {
		methods = append(methods, call.method)
	}
	services := new(pb.RangeRequest).ProtoReflect().Descriptor().ParentFile().Services()
	for serviceIndex := range services.Len() {
		service := services.Get(serviceIndex)
		for index := 0; index < service.Methods().Len() && service.Name() != "Auth"; index++ {
			assert.Contains(t, methods, string(service.Methods().Get(index).Name()))
		}
	}
}
