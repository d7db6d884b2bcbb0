package access

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/genproto/googleapis/api/annotations"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/api/lockpb"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
)

// scope says what the requests of buildKeyRequests refer to.
type scope struct {
	// readPrefix is that of the keys that a request reads, and writePrefix that of the keys that it writes.
	readPrefix, writePrefix string
	lease                   int64
}

var (
	allowedScope = scope{ownPrefix, ownPrefix, ownLease}
	deniedScopes = []scope{{otherPrefix, otherPrefix, otherLease}, {writablePrefix, readablePrefix, otherLease}}
)

func wrapOperation(request proto.Message) []*pb.RequestOp {
	switch request := request.(type) {
	case *pb.RangeRequest:
		return []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: request}}}
	case *pb.PutRequest:
		return []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: request}}}
	case *pb.DeleteRangeRequest:
		return []*pb.RequestOp{{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: request}}}
	default:
		return []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: request.(*pb.TxnRequest)}}}
	}
}

// buildKeyRequests returns, for each method of KeyAccess and DeferredAccess, requests that each need one
// permission of s.
func buildKeyRequests(t *testing.T, s scope) map[string][]proto.Message {
	readKey, writeKey, ownKey := []byte(s.readPrefix+"key"), []byte(s.writePrefix+"key"), []byte(ownPrefix+"key")
	readStart, readEnd := []byte(s.readPrefix), []byte(clientv3.GetPrefixRangeEnd(s.readPrefix))
	ranges := []proto.Message{
		&pb.RangeRequest{Key: readKey},
		&pb.RangeRequest{Key: readStart, RangeEnd: readEnd},
		&pb.RangeRequest{Key: readKey, Serializable: true, Revision: 2, CountOnly: true},
	}
	puts := []proto.Message{
		&pb.PutRequest{
			Key: writeKey,
		},
		&pb.PutRequest{Key: readKey, PrevKv: true},
		&pb.PutRequest{Key: ownKey, Lease: s.lease},
	}
	deletions := []proto.Message{
		&pb.DeleteRangeRequest{Key: writeKey},
		&pb.DeleteRangeRequest{Key: readKey, PrevKv: true},
	}

	ownPut := wrapOperation(&pb.PutRequest{Key: ownKey})
	txns := []proto.Message{&pb.TxnRequest{Compare: []*pb.Compare{{Key: readKey}}, Success: ownPut}}
	for _, request := range append(append(puts, deletions...), ranges[0]) {
		txns = append(txns, &pb.TxnRequest{Success: ownPut, Failure: wrapOperation(request)})
	}
	var batches []proto.Message
	for _, txn := range txns {
		command, err := mvcc.EncodeTxn(txn.(*pb.TxnRequest))
		require.NoError(t, err)
		batches = append(batches, &deltapb.ExecuteTxnsRequest{Txns: []*deltapb.Txn{{Id: 1, Command: command}}})
		txns = append(txns, &pb.TxnRequest{Success: wrapOperation(&pb.TxnRequest{Failure: wrapOperation(txn)})})
	}
	txns = append(txns, &pb.TxnRequest{Success: wrapOperation(ranges[1])})

	create := &pb.WatchCreateRequest{Key: readStart, RangeEnd: readEnd}
	watch := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}
	encodedWatch, err := proto.Marshal(watch)
	require.NoError(t, err)
	selection := &deltapb.Selection{Ranges: []*deltapb.KeyRange{{Start: readStart, End: readEnd}}}

	var restores, restoreWrites []proto.Message
	absentKeys := [][]byte{[]byte(s.readPrefix + "absent"), []byte(s.writePrefix + "absent")}
	for _, key := range absentKeys {
		writes := &historypb.RestoreWrites{
			SourceRevision: 2,
			Writes:         []*historypb.RestoreWrite{{Key: key, Action: &historypb.RestoreWrite_Delete{Delete: true}}},
		}
		restoreWrites = append(restoreWrites, writes)
		restores = append(restores,
			&historypb.RestoreRequest{Key: key, Source: &historypb.RestoreRequest_Revision{Revision: 2}},
			&historypb.RestoreRequest{Source: &historypb.RestoreRequest_Writes{Writes: writes}, DryRun: true})
	}
	lockName, electionName := []byte(s.writePrefix+"lock"), []byte(s.readPrefix+"election")
	leader := &lockpb.LeaderKey{Key: []byte(s.readPrefix + "election/1"), Lease: ownLease}
	return map[string][]proto.Message{
		pb.KV_Range_FullMethodName:       ranges,
		pb.KV_RangeStream_FullMethodName: ranges,
		pb.KV_Put_FullMethodName:         puts,
		pb.KV_DeleteRange_FullMethodName: deletions,
		pb.KV_Txn_FullMethodName:         txns,
		pb.Watch_Watch_FullMethodName:    {watch},

		// The revocation of a lease without keys would succeed, or report that the lease does not exist.
		pb.Lease_LeaseRevoke_FullMethodName:     {&pb.LeaseRevokeRequest{ID: s.lease &^ ownLease}},
		pb.Lease_LeaseKeepAlive_FullMethodName:  {&pb.LeaseKeepAliveRequest{ID: s.lease}},
		pb.Lease_LeaseTimeToLive_FullMethodName: {&pb.LeaseTimeToLiveRequest{ID: s.lease, Keys: true}},
		pb.Lease_LeaseLeases_FullMethodName:     {&pb.LeaseLeasesRequest{}},

		lockpb.Lock_Lock_FullMethodName:         {&lockpb.LockRequest{Name: lockName, Lease: ownLease}},
		lockpb.Lock_Unlock_FullMethodName:       {&lockpb.UnlockRequest{Key: writeKey}},
		lockpb.Election_Campaign_FullMethodName: {&lockpb.CampaignRequest{Name: electionName, Lease: ownLease}},
		lockpb.Election_Proclaim_FullMethodName: {&lockpb.ProclaimRequest{Leader: leader}},
		lockpb.Election_Resign_FullMethodName:   {&lockpb.ResignRequest{Leader: leader}},
		lockpb.Election_Leader_FullMethodName:   {&lockpb.LeaderRequest{Name: electionName}},
		lockpb.Election_Observe_FullMethodName:  {&lockpb.LeaderRequest{Name: []byte(s.readPrefix + "observed")}},

		historypb.History_ListVersions_FullMethodName:  {&historypb.ListVersionsRequest{Key: readKey}},
		historypb.History_Restore_FullMethodName:       restores,
		historypb.History_RestoreStream_FullMethodName: restoreWrites,
		historypb.History_WatchBatches_FullMethodName:  {&historypb.WatchBatchesRequest{WatchRequest: encodedWatch}},

		deltapb.Delta_Subscribe_FullMethodName: {&deltapb.SubscribeRequest{Selection: selection}},
		deltapb.Delta_ReadEvents_FullMethodName: {
			&deltapb.ReadEventsRequest{Selection: selection, MinRevision: 2, MaxRevision: 3},
		},
		deltapb.Delta_ExecuteTxns_FullMethodName: batches,
	}
}

func findMethod(t *testing.T, fullName string) protoreflect.MethodDescriptor {
	name := protoreflect.FullName(strings.ReplaceAll(fullName[1:], "/", "."))
	descriptor, err := protoregistry.GlobalFiles.FindDescriptorByName(name)
	require.NoError(t, err)
	return descriptor.(protoreflect.MethodDescriptor)
}

func newMessage(t *testing.T, descriptor protoreflect.MessageDescriptor) proto.Message {
	messageType, err := protoregistry.GlobalTypes.FindMessageByName(descriptor.FullName())
	require.NoError(t, err)
	return messageType.New().Interface()
}

// sender returns the error of a call, or the one within its first response. It returns errNoRoute without a call if its
// path does not have the method.
type sender func(method string, request proto.Message) error

var errNoRoute = errors.New("the path does not have the method")

func (f *fixture) newGRPCSender(url string, from caller) sender {
	ctx, connection := f.dialServer(url, from)
	ctx = metadata.AppendToOutgoingContext(ctx, rpcmeta.AcceptsZstdKey, "true", rpcmeta.LinkKey, rpcmeta.ClientLink)
	return func(method string, request proto.Message) error {
		return sendRequest(ctx, f.T, connection, method, request, func(proto.Message) bool { return false })
	}
}

// sendRequest returns the error of a call or of a response. It receives responses while needsNext returns true.
func sendRequest(
	ctx context.Context, t *testing.T, connection *grpc.ClientConn, method string, request proto.Message,
	needsNext func(response proto.Message) bool,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
	if err != nil {
		return err
	}
	descriptor := findMethod(t, method)
	_ = stream.SendMsg(request) // RecvMsg reports the error.
	if !descriptor.IsStreamingClient() || !descriptor.IsStreamingServer() {
		_ = stream.CloseSend()
	}
	for {
		response := newMessage(t, descriptor.Output())
		if err := stream.RecvMsg(response); err != nil {
			return err
		}
		if err := findEmbeddedError(response); err != nil || !needsNext(response) {
			return err
		}
	}
}

func findEmbeddedError(response proto.Message) error {
	var text string
	switch response := response.(type) {
	case *pb.WatchResponse:
		text = response.CancelReason
	case *historypb.WatchBatchesResponse:
		var decoded pb.WatchResponse
		return cmp.Or(proto.Unmarshal(response.WatchResponse, &decoded), findEmbeddedError(&decoded))
	case *deltapb.ExecuteTxnsResponse:
		text = response.Results[0].ErrorMessage
	}
	if text == "" {
		return nil
	}
	return errors.New(text)
}

func (f *fixture) newGatewaySender(url string, from caller) sender {
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: from.tls.Clone()}}
	f.T.Cleanup(client.CloseIdleConnections)
	return func(method string, message proto.Message) error {
		descriptor := findMethod(f.T, method)
		route := proto.GetExtension(descriptor.Options(), annotations.E_Http).(*annotations.HttpRule).GetPost()
		if strings.HasPrefix(method, "/v3") {
			route = strings.ToLower(path.Join("/v3", string(descriptor.Parent().Name()), string(descriptor.Name())))
		}
		if route == "" {
			return errNoRoute
		}
		body, err := protojson.Marshal(message)
		require.NoError(f.T, err)
		request, err := http.NewRequestWithContext(f.Context, http.MethodPost, url+route, bytes.NewReader(body))
		require.NoError(f.T, err)
		for key, values := range from.metadata {
			request.Header[cmp.Or(map[string]string{"token": "Authorization"}[key], "Grpc-Metadata-"+key)] = values
		}
		response, err := client.Do(request)
		require.NoError(f.T, err)
		defer response.Body.Close()
		var decoded struct {
			Message string
			Error   struct{ Message string }
			Result  struct {
				CancelReason string `json:"cancel_reason"`
			}
		}
		require.NoError(f.T, json.NewDecoder(response.Body).Decode(&decoded), method)
		if text := cmp.Or(decoded.Message, decoded.Error.Message, decoded.Result.CancelReason); text != "" {
			return errors.New(text)
		}
		return nil
	}
}
