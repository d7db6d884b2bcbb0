package view

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"k8s.io/apiserver/pkg/authentication/user"
	"k8s.io/apiserver/pkg/authorization/authorizer"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube/scan"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

const ownNamespace = "shop"

// resourcesByPath has the name in RBAC of each generated resource. No permission opens "futures", which is unknown.
var resourcesByPath = map[string]string{
	"configmaps": "configmaps", "secrets": "secrets", "services/specs": "services", "example.com/widgets": "widgets",
	"futures": "futures",
}

// grants holds "VERB RESOURCE NAMESPACE", where an empty namespace is all.
type grants map[string]bool

func (g grants) has(verb, resource, namespace string) bool {
	return g[verb+" "+resource+" "+namespace] || g[verb+" "+resource+" "]
}

func (g grants) Authorize(_ context.Context, request authorizer.Attributes) (authorizer.Decision, string, error) {
	if g.has(request.GetVerb(), request.GetResource(), request.GetNamespace()) {
		return authorizer.DecisionAllow, "", nil
	}
	return authorizer.DecisionNoOpinion, "", nil
}

func drawGrants(random *rand.Rand) grants {
	drawn, permissions := grants{}, []string{"create historyqueries", "get secrethistories"}
	for _, resource := range slices.Sorted(maps.Values(resourcesByPath)) {
		permissions = append(permissions, "get "+resource, "list "+resource)
	}
	for _, permission := range permissions {
		drawn[permission+" "+ownNamespace], drawn[permission+" "] = random.IntN(2) == 0, random.IntN(4) == 0
	}
	return drawn
}

// write is a put or, without a value, a deletion.
type write struct {
	revision                    int64
	key, path, namespace, value string
}

// referenceHistory is a generated history under prefix.
type referenceHistory struct {
	prefix string
	writes []write
	// tenants holds, for each revision, the UID prefix of the Namespace ownNamespace.
	tenants  map[int64]string
	revision int64
}

func generateHistory(t *testing.T, connection *client.Client, random *rand.Rand, prefix string) *referenceHistory {
	history, live := &referenceHistory{prefix: prefix, tenants: map[int64]string{}}, map[string]write{}
	var tenant string
	commit := func(writes ...write) {
		var operations []clientv3.Op
		for _, change := range writes {
			operation := clientv3.OpPut(change.key, change.value)
			if live[change.key] = change; change.value == "" {
				operation = clientv3.OpDelete(change.key)
				delete(live, change.key)
			}
			operations = append(operations, operation)
		}
		response, err := connection.Txn(t.Context()).Then(operations...).Commit()
		require.NoError(t, err)
		history.revision = response.Header.Revision
		history.tenants[history.revision] = tenant
		for _, change := range writes {
			change.revision = history.revision
			history.writes = append(history.writes, change)
		}
	}
	namespaceKey := prefix + "namespaces/" + ownNamespace
	for index := range 80 {
		switch choice := random.IntN(12); {
		case tenant == "":
			tenant = fmt.Sprint("tenant-", random.IntN(2))
			commit(write{key: namespaceKey, value: fmt.Sprintf(
				`{"apiVersion":"v1","kind":"Namespace","metadata":{"name":%q,"uid":"%s-%012d",
"labels":{"a":"confidential"}}}`,
				ownNamespace,
				tenant,
				index,
			)})
		case choice == 0:
			// One revision deletes several keys, as the expiry of a lease does.
			var deletions []write
			for _, key := range slices.Sorted(maps.Keys(live)) {
				if key != namespaceKey {
					deletions = append(deletions, write{key: key, path: live[key].path, namespace: live[key].namespace})
				}
			}
			if len(deletions) > 0 {
				commit(deletions...)
			}
			commit(write{key: namespaceKey})
			tenant = ""
		default:
			change := write{
				path:      slices.Sorted(maps.Keys(resourcesByPath))[random.IntN(len(resourcesByPath))],
				namespace: []string{ownNamespace, ownNamespace, ownNamespace + "-2", "a", ""}[random.IntN(5)],
				value:     fmt.Sprint("value ", index),
			}
			name := []string{ownNamespace, "web"}[random.IntN(2)]
			change.key = strings.ReplaceAll(prefix+change.path+"/"+change.namespace+"/"+name, "//", "/")
			if _, isLive := live[change.key]; isLive && choice < 4 {
				change.value = ""
			}
			commit(change)
		}
	}
	if tenant == "" {
		history.tenants[history.revision] = "absent"
	}
	return history
}

// isVisible states the rules of docs/kubectl-rewind.md for the object of change, as it was at revision.
func (h *referenceHistory) isVisible(allowed grants, change write, revision int64, isNamed bool) bool {
	namespace, resource := ownNamespace, resourcesByPath[change.path]
	if tenant := h.tenants[h.revision]; tenant == "absent" || h.tenants[revision] != tenant {
		namespace = ""
	}
	return change.namespace == ownNamespace && change.path != "futures" &&
		(namespace != "" || allowed.has("create", "historyqueries", "")) &&
		(allowed.has("list", resource, namespace) || isNamed && allowed.has("get", resource, namespace)) &&
		(change.path != "secrets" || allowed.has("get", "secrethistories", namespace))
}

func isSelected(keys client.Keys, key string) bool {
	return key == keys.Key || key > keys.Key && (key < keys.RangeEnd || keys.RangeEnd == "\x00")
}

func drawKeys(random *rand.Rand, history *referenceHistory) client.Keys {
	drawKey := func() string { return history.writes[random.IntN(len(history.writes))].key }
	drawPrefix := func() string {
		key := drawKey()
		return key[:random.IntN(len(key))+1]
	}
	return []client.Keys{
		client.SelectKey(drawKey()), client.SelectPrefix(drawPrefix()),
		{Key: drawPrefix(), RangeEnd: drawKey()},
		client.SelectPrefix(""),
	}[random.IntN(4)]
}

func checkVersions(t *testing.T, v *View, history *referenceHistory, keys client.Keys, limit int64) {
	var expected, actual []string
	for _, change := range history.writes {
		if isSelected(keys, change.key) &&
			history.isVisible(v.Authorizer.(grants), change, change.revision, keys.RangeEnd == "") {
			expected = append(expected, fmt.Sprint(change.revision, change.key, change.value))
		}
	}
	request := &historypb.ListVersionsRequest{
		Key:        []byte(keys.Key),
		RangeEnd:   []byte(keys.RangeEnd),
		Limit:      limit,
		WithValues: true,
	}
	for isFirst := true; isFirst || len(request.PageToken) > 0; isFirst = false {
		page, err := v.ListVersions(t.Context(), request)
		require.NoError(t, err)
		for _, version := range page.Versions {
			require.NotContains(t, string(version.Value), "confidential")
			if string(version.Key) != v.getNamespaceKey() {
				actual = append(actual, fmt.Sprint(version.Revision, string(version.Key), string(version.Value)))
			}
		}
		// The token depends only on the visible versions.
		if request.PageToken = page.NextPageToken; int64(len(page.Versions)) == limit {
			last := page.Versions[limit-1]
			require.Equal(t, (&pageToken{revision: last.Revision, lastKey: last.Key}).encodeToken(), page.NextPageToken)
		} else {
			require.Empty(t, page.NextPageToken)
		}
	}
	require.ElementsMatch(t, expected, actual, "keys %q", keys)
}

func checkRanges(t *testing.T, v *View, history *referenceHistory, keys client.Keys, limit, revision int64) {
	expected, actual := map[string]string{}, map[string]string{}
	for _, change := range history.writes {
		if change.revision <= revision && isSelected(keys, change.key) &&
			history.isVisible(v.Authorizer.(grants), change, revision, keys.RangeEnd == "") {
			if expected[change.key] = change.value; change.value == "" {
				delete(expected, change.key)
			}
		}
	}
	request := &pb.RangeRequest{
		Key:      []byte(keys.Key),
		RangeEnd: []byte(keys.RangeEnd),
		Limit:    limit,
		Revision: revision,
	}
	for hasMore := true; hasMore; {
		page, err := v.Range(t.Context(), request)
		require.NoError(t, err)
		require.Len(t, page.Kvs, int(page.Count))
		require.Equal(t, keys.RangeEnd != "" && page.Count == limit, page.More)
		for _, keyValue := range page.Kvs {
			require.NotContains(t, string(keyValue.Value), "confidential")
			if request.Key = append(slices.Clone(keyValue.Key), 0); string(keyValue.Key) != v.getNamespaceKey() {
				actual[string(keyValue.Key)] = string(keyValue.Value)
			}
		}
		hasMore = page.More
	}
	require.Equal(t, expected, actual, "keys %q at revision %d", keys, revision)
}

func openView(
	t *testing.T,
	connection *client.Client,
	prefix string,
	authority authorizer.UnconditionalAuthorizer,
) *View {
	source := &Source{Client: connection, Store: scan.NewStore(connection, prefix), Authorizer: authority}
	v, err := source.OpenView(t.Context(), &user.DefaultInfo{Name: "user"}, ownNamespace)
	require.NoError(t, err)
	return v
}

type failingAuthorizer struct{}

var errAuthorizer = errors.New("no decision")

func (failingAuthorizer) Authorize(context.Context, authorizer.Attributes) (authorizer.Decision, string, error) {
	return authorizer.DecisionNoOpinion, "", errAuthorizer
}

func TestView(t *testing.T) {
	connection := client.Wrap(
		clustertest.NewClient(t, clustertest.StartCluster(t, localcluster.Config{MemberCount: 1})),
	)
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("EqualsReference/", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			history := generateHistory(t, connection, random, fmt.Sprintf("/registry-%d/", seed))
			for range 40 {
				v, keys := openView(t, connection, history.prefix, drawGrants(random)), drawKeys(random, history)
				checkVersions(t, v, history, keys, 1+random.Int64N(4))
				checkRanges(
					t,
					v,
					history,
					keys,
					1+random.Int64N(4),
					history.writes[random.IntN(len(history.writes))].revision,
				)
			}
		})
	}

	key := []byte("/registry-0/configmaps/shop/web")
	t.Run("FailsWithoutAuthorization", func(t *testing.T) {
		_, err := openView(
			t,
			connection,
			"/registry-0",
			failingAuthorizer{},
		).Range(t.Context(), &pb.RangeRequest{Key: key})
		require.ErrorIs(t, err, errAuthorizer)
		_, err = openView(t, connection, "/registry-0", failingAuthorizer{}).ListVersions(t.Context(),
			&historypb.ListVersionsRequest{Key: key})
		require.ErrorIs(t, err, errAuthorizer)
	})

	t.Run("EndsAtLastGap", func(t *testing.T) {
		v := openView(t, connection, "/registry-0", grants{"list configmaps ": true, "create historyqueries ": true})
		v.oldestRevision = v.revision - 1
		_, err := v.Range(t.Context(), &pb.RangeRequest{Key: key, Revision: v.oldestRevision - 1})
		require.ErrorIs(t, err, rpctypes.ErrCompacted)
		_, err = v.ListVersions(
			t.Context(),
			&historypb.ListVersionsRequest{Key: key, MaxRevision: v.oldestRevision - 1},
		)
		require.ErrorIs(t, err, rpctypes.ErrCompacted)
	})

	t.Run("RefusesWritesComparisonsAndCounts", func(t *testing.T) {
		newTxn := func(read *pb.RangeRequest) *pb.TxnRequest {
			return &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: read}}}}
		}
		for _, request := range []*pb.TxnRequest{
			{Compare: []*pb.Compare{{Key: key}}},
			{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key}}}}},
			{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{}}}}},
			{Failure: newTxn(&pb.RangeRequest{Key: key}).Success},
			newTxn(&pb.RangeRequest{Key: key, CountOnly: true}), newTxn(&pb.RangeRequest{Key: key, MinModRevision: 1}),
			newTxn(&pb.RangeRequest{Key: key, Revision: -1}), newTxn(&pb.RangeRequest{Key: key, RangeEnd: []byte{0}}),
			newTxn(&pb.RangeRequest{Key: key, RangeEnd: []byte{0}, Limit: 1, SortTarget: pb.RangeRequest_VALUE}),
		} {
			_, err := openView(t, connection, "/registry-0", grants{}).Txn(t.Context(), request)
			require.ErrorIs(t, err, ErrInvalidRequest, request)
		}
	})
}

func FuzzDecodePageToken(f *testing.F) {
	for _, isPredating := range []bool{false, true} {
		f.Add((&pageToken{300, []byte("/registry/pods/shop/web"), isPredating}).encodeToken())
	}
	f.Add([]byte{0xff, 0xff})
	f.Add(append(binary.AppendVarint(nil, math.MinInt64), 'k'))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		token, err := decodePageToken(encoded)
		if err != nil {
			require.ErrorIs(t, err, ErrInvalidRequest)
			return
		}
		require.Positive(t, token.revision)
		decoded, err := decodePageToken(token.encodeToken())
		require.NoError(t, err)
		require.Equal(t, token, decoded)
	})
}
