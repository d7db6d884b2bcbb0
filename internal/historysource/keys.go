package historysource

import (
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/archive"
	"github.com/voskar-cloud/revstore/internal/changepage"
	"github.com/voskar-cloud/revstore/internal/kv"
)

// keyClient is the KV service of a Source.
type keyClient struct {
	pb.KVClient
	*Source
}

func (c keyClient) Range(
	ctx context.Context, request *pb.RangeRequest, options ...grpc.CallOption,
) (*pb.RangeResponse, error) {
	if c.live != nil && !c.layout.Load().isArchived(kv.Revision(request.Revision)) {
		requestCtx, cancel := c.live.LimitContext(ctx)
		defer cancel()
		response, err := clientv3.RetryKVClient(c.live.Client).Range(requestCtx, request, options...)
		if !isCompacted(err) {
			return response, convertContextError(requestCtx, err)
		}
	}
	read := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: request}}
	response, err := c.Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{read}}, options...)
	if err != nil {
		return nil, err
	}
	result := response.Responses[0].GetResponseRange()
	result.Header = response.Header
	return result, nil
}

// Txn divides a transaction that only reads between the archive and the cluster. The cluster gets any other.
func (c keyClient) Txn(
	ctx context.Context, request *pb.TxnRequest, options ...grpc.CallOption,
) (*pb.TxnResponse, error) {
	isNoRead := func(operation *pb.RequestOp) bool { return operation.GetRequestRange() == nil }
	if len(request.Compare) > 0 || slices.ContainsFunc(request.Success, isNoRead) {
		return c.KVClient.Txn(ctx, request, options...)
	}
	current, err := c.getLayout(ctx)
	for err == nil {
		var response *pb.TxnResponse
		if response, err = c.readJoined(ctx, current, request.Success, options); !isCompacted(err) {
			return response, err
		}
		advanced, layoutErr := c.loadLayout(ctx)
		if layoutErr != nil || advanced.getWindowStart() > current.getWindowStart() {
			current, err = advanced, layoutErr
		}
	}
	return nil, err
}

func (c keyClient) readJoined(
	ctx context.Context, current *layout, reads []*pb.RequestOp, options []grpc.CallOption,
) (response *pb.TxnResponse, err error) {
	isArchived := func(read *pb.RequestOp) bool { return current.isArchived(kv.Revision(read.GetRequestRange().Revision)) }
	response = &pb.TxnResponse{Header: &pb.ResponseHeader{Revision: current.getRevision()}, Succeeded: true}
	liveReads := slices.DeleteFunc(slices.Clone(reads), isArchived)
	if current.window != nil && (len(liveReads) > 0 || len(reads) == 0) {
		if response, err = c.KVClient.Txn(ctx, &pb.TxnRequest{Success: liveReads}, options...); err != nil {
			return nil, err
		}
	}
	liveResults, loader := response.Responses, valueLoader{}
	response.Responses = make([]*pb.ResponseOp, len(reads))
	for index, read := range reads {
		if !isArchived(read) {
			response.Responses[index], liveResults = liveResults[0], liveResults[1:]
			continue
		}
		result, err := readRange(ctx, current, read.GetRequestRange(), loader)
		if err != nil {
			return nil, err
		}
		response.Responses[index] = &pb.ResponseOp{Response: &pb.ResponseOp_ResponseRange{ResponseRange: result}}
	}
	return response, loader.loadValues(ctx)
}

// readRange returns a response that is complete after loader.loadValues.
func readRange(
	ctx context.Context, current *layout, request *pb.RangeRequest, loader valueLoader,
) (*pb.RangeResponse, error) {
	supported := &pb.RangeRequest{
		Key: request.Key, RangeEnd: request.RangeEnd, Revision: request.Revision, Limit: request.Limit,
		KeysOnly: request.KeysOnly, Serializable: request.Serializable,
	}
	if !proto.Equal(request, supported) {
		return nil, status.Error(codes.InvalidArgument, "a range in the archive cannot be sorted, filtered or counted")
	}
	period, revision, err := current.resolveRevision(kv.Revision(request.Revision))
	if err != nil {
		return nil, err
	}
	response := &pb.RangeResponse{Header: &pb.ResponseHeader{Revision: current.getRevision()}}
	addVersion := func(version *kv.KeyValue) {
		if !version.Exists() {
			return
		}
		message := &mvccpb.KeyValue{
			Key: version.Key, CreateRevision: int64(version.CreateRevision), ModRevision: int64(version.ModRevision),
			Version: version.Version,
		}
		if !request.KeysOnly {
			message.Value, message.Lease = version.Value, int64(version.Lease)
		}
		response.Kvs, response.Count = append(response.Kvs, message), response.Count+1
	}
	if len(request.RangeEnd) == 0 {
		loader.addPosition(period, archive.Position{Key: request.Key, Revision: revision}, addVersion)
		return response, nil
	}
	keyCount := int64(0)
	for event, err := range period.ScanKeys(ctx, kv.ParseRange(request.Key, request.RangeEnd), nil, revision) {
		if err != nil {
			return nil, err
		}
		if keyCount++; request.Limit > 0 && keyCount > request.Limit {
			response.More, response.Count = true, response.Count+1
			break
		}
		addVersion(new(archive.NewVersion(event, event.Payload)))
		if message := response.Kvs[len(response.Kvs)-1]; !request.KeysOnly {
			loader.addEvent(period, event, revision, &message.Value)
		}
	}
	return response, nil
}

// valueLoader reads many versions in one pass over each period.
type valueLoader map[*archive.Period]*valueBatch

type valueBatch struct {
	positions []archive.Position
	receivers []func(*kv.KeyValue)
}

func (l valueLoader) addPosition(period *archive.Period, position archive.Position, receive func(*kv.KeyValue)) {
	if l[period] == nil {
		l[period] = &valueBatch{}
	}
	l[period].positions, l[period].receivers =
		append(l[period].positions, position), append(l[period].receivers, receive)
}

// addEvent stores the value of event, which is its key's last one at the readable revision, in value.
func (l valueLoader) addEvent(period *archive.Period, event *changepage.Event, revision kv.Revision, value *[]byte) {
	if *value = event.Payload; event.IsDelta {
		position := archive.Position{Key: event.Key, Revision: revision}
		l.addPosition(period, position, func(version *kv.KeyValue) { *value = version.Value })
	}
}

func (l valueLoader) loadValues(ctx context.Context) error {
	for period, batch := range l {
		versions, err := period.GetVersions(ctx, batch.positions)
		if err != nil {
			return err
		}
		for index, receive := range batch.receivers {
			receive(&versions[index])
		}
	}
	return nil
}
