package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

func TestScanWaitsForServerThatHasNotAppliedItsRevision(t *testing.T) {
	server := startTestServer(t, api.Config{})
	link := startLinkToAny(t, server)
	command, err := mvcc.EncodeTxn(&pb.TxnRequest{Success: []*pb.RequestOp{
		{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("a")}}},
	}})
	require.NoError(t, err)
	server.backend.catchUp.Store(new(func() { _, _ = server.backend.Execute(server.ctx, command) }))
	request := &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("b"), Revision: 2, Serializable: true}
	summary, err := link.ScanRange(server.ctx, request, func([]*mvccpb.KeyValue) error { return nil })
	require.NoError(t, err)
	require.EqualValues(t, 1, summary.Count)
}
