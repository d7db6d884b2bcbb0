package view

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/kube"
)

const (
	// maxTxnReads is the size of the planner's batches.
	maxTxnReads  = 64
	maxRangeKeys = 128
	// valuesPerRead bounds the store's response, whose values can have 1 MiB each.
	valuesPerRead = 8
)

// checkRange refuses the options that would count, sort or filter hidden keys.
func checkRange(request *pb.RangeRequest) error {
	supported := &pb.RangeRequest{
		Key: request.GetKey(), RangeEnd: request.GetRangeEnd(), Limit: max(request.GetLimit(), 0),
		Revision: request.GetRevision(), KeysOnly: request.GetKeysOnly(),
	}
	if !proto.Equal(request, supported) {
		return fmt.Errorf(
			"%w: expected a range with only key, rangeEnd, limit, revision and keysOnly",
			ErrInvalidRequest,
		)
	}
	return nil
}

// Range returns one page. Its More is true if the page is full, and its Count is the length of the page.
func (v *View) Range(ctx context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	responses, err := v.readRanges(ctx, []*pb.RangeRequest{request})
	if err != nil {
		return nil, err
	}
	return responses[0], nil
}

// Txn executes reads of one key each, without a comparison. It omits the responses after the one that reaches
// maxPageBytes, and the caller repeats those reads.
func (v *View) Txn(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	isSupported := len(request.GetCompare())+len(request.GetFailure()) == 0 && len(request.GetSuccess()) <= maxTxnReads
	var ranges []*pb.RangeRequest
	for _, operation := range request.GetSuccess() {
		read := operation.GetRequestRange()
		isSupported = isSupported && read != nil && (len(read.GetRangeEnd()) == 0 || read.GetLimit() == 1)
		ranges = append(ranges, read)
	}
	if !isSupported {
		return nil, fmt.Errorf("%w: expected only success, with at most %d reads of one key each", ErrInvalidRequest,
			maxTxnReads)
	}
	results, err := v.readRanges(ctx, ranges)
	response := &pb.TxnResponse{Header: v.newHeader(), Succeeded: true}
	for _, result := range results {
		response.Responses = append(response.Responses,
			&pb.ResponseOp{Response: &pb.ResponseOp_ResponseRange{ResponseRange: result}})
	}
	return response, err
}

// readRanges returns the responses to the first of requests, up to the one that reaches maxPageBytes.
func (v *View) readRanges(ctx context.Context, requests []*pb.RangeRequest) (responses []*pb.RangeResponse, err error) {
	pageBytes := 0
	for batch := range slices.Chunk(requests, valuesPerRead) {
		results, err := v.readBatch(ctx, batch)
		if err != nil {
			return nil, err
		}
		for _, result := range results {
			responses, pageBytes = append(responses, result), pageBytes+proto.Size(result)
			if pageBytes >= maxPageBytes {
				return responses, nil
			}
		}
	}
	return responses, nil
}

// readBatch reads the visible ones of the single keys among requests in one request to the store.
func (v *View) readBatch(ctx context.Context, requests []*pb.RangeRequest) (responses []*pb.RangeResponse, err error) {
	var keyReads []clientv3.Op
	var keyResponses []*pb.RangeResponse
	for _, request := range requests {
		revision, err := v.resolveRevision(request.GetRevision())
		if err = cmp.Or(checkRange(request), err); err != nil {
			return nil, err
		}
		options := []clientv3.OpOption{clientv3.WithRev(revision)}
		if request.GetKeysOnly() {
			options = append(options, clientv3.WithKeysOnly())
		}
		response, key := &pb.RangeResponse{Header: v.newHeader()}, string(request.GetKey())
		if responses = append(responses, response); len(request.GetRangeEnd()) > 0 {
			page := keyPage{response, revision, min(cmp.Or(request.GetLimit(), maxRangeKeys), maxRangeKeys), options}
			if err := v.scanRange(ctx, v.parseRange(request.GetKey(), request.GetRangeEnd()), page); err != nil {
				return nil, err
			}
		} else if v.isVisible(ctx, kube.ParseKey(v.Store.Prefix, key), revision) {
			keyReads, keyResponses = append(keyReads, clientv3.OpGet(key, options...)), append(keyResponses, response)
		}
	}
	if len(keyReads) > 0 {
		var found []*mvccpb.KeyValue
		found, err = v.Store.ReadKeys(ctx, keyReads...)
		for index, keyValue := range found {
			v.addKeyValue(ctx, keyResponses[index], keyValue)
		}
	}
	return responses, cmp.Or(v.authorizationErr, err)
}

// addKeyValue ignores nil, and a key that no API server has written.
func (v *View) addKeyValue(ctx context.Context, response *pb.RangeResponse, keyValue *mvccpb.KeyValue) {
	ref := kube.ParseKey(v.Store.Prefix, string(keyValue.GetKey()))
	if ref.Path != "" && (ref.Namespace == "") == ref.HasContent() {
		keyValue.Value = v.convertValue(ctx, ref, keyValue.Value)
		response.Kvs, response.Count = append(response.Kvs, keyValue), response.Count+1
	}
}

type keyPage struct {
	*pb.RangeResponse
	revision, limit int64
	options         []clientv3.OpOption
}

// scanRange fills page from keys. Keys are ordered by resource first, so it seeks from one resource to the next.
func (v *View) scanRange(ctx context.Context, keys keyRange, page keyPage) error {
	for !keys.isEmpty() && !page.More {
		path := v.findSoleResource(keys)
		if path == "" {
			first, err := v.Store.ReadKeys(ctx, clientv3.OpGet(keys.start, clientv3.WithRange(keys.end),
				clientv3.WithLimit(1), clientv3.WithKeysOnly(), clientv3.WithRev(page.revision)))
			if err != nil || first[0] == nil {
				return err
			}
			keys.start = string(first[0].Key)
			if path = kube.ParseKey(v.Store.Prefix, keys.start).Path; path == "" {
				keys.start += "\x00"
				continue
			}
		}
		if err := v.scanResource(ctx, path, keys.intersectRange(v.getVisibleRange(path)), page); err != nil {
			return err
		}
		keys.start = newPrefixRange(kube.Ref{Prefix: v.Store.Prefix, Path: path}.GetResourcePrefix()).end
	}
	return nil
}

// scanResource authorizes after it has read a whole resource, because a namespace has objects of few. It authorizes a
// part first, because the duration of that read would show whether some names exist.
func (v *View) scanResource(ctx context.Context, path string, keys keyRange, page keyPage) error {
	if keys.isEmpty() || keys != v.getVisibleRange(path) && !v.isListable(ctx, path, page.revision) {
		return nil
	}
	ctx, cancel := v.Client.LimitContext(ctx)
	defer cancel()
	for !keys.isEmpty() && !page.More {
		limit := min(page.limit-page.Count, valuesPerRead)
		bounds := []clientv3.OpOption{clientv3.WithRange(keys.end), clientv3.WithLimit(limit)}
		found, err := v.Client.Get(ctx, keys.start, append(bounds, page.options...)...)
		if err != nil || len(found.Kvs) == 0 || !v.isListable(ctx, path, page.revision) {
			return err
		}
		for _, keyValue := range found.Kvs {
			keys.start = string(keyValue.Key) + "\x00"
			v.addKeyValue(ctx, page.RangeResponse, keyValue)
			if page.More = page.Count == page.limit || proto.Size(page.RangeResponse) >= maxPageBytes; page.More {
				return nil
			}
		}
		if !found.More {
			break
		}
	}
	return nil
}
