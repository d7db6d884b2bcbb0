package differential

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

// server is a plain gRPC connection to one member, without clientv3's retries and error translation.
type server struct {
	pb.KVClient
	pb.LeaseClient
	pb.MaintenanceClient
	connection *grpc.ClientConn
	url        string
	ctx        context.Context
	watches    *watchStream
}

// startServer starts a cluster and connects to a follower, if it has one, through a chain of proxyCount proxies.
func startServer(t *testing.T, config localcluster.Config, proxyCount int) *server {
	ctx := clustertest.NewContext(t)
	config.ExtraFlags = append(config.ExtraFlags, "--bcrypt-cost=4")
	cluster := clustertest.StartCluster(t, config)
	passwordPath := filepath.Join(t.TempDir(), "password")
	require.NoError(t, os.WriteFile(passwordPath, []byte(userPassword), 0o600))
	leader, err := cluster.FindLeader(ctx)
	require.NoError(t, err)
	members := cluster.GetMembers()
	endpoint := members[(leader.Index+1)%len(members)].ClientURL
	for range proxyCount {
		endpoint = clustertest.AddProxy(t, cluster, localcluster.ProxyConfig{
			Endpoints:  []string{endpoint},
			ExtraFlags: []string{"--user=" + auth.ProxyRole, "--password-file=" + passwordPath},
		}).ClientURL
	}
	address := strings.TrimPrefix(endpoint, "http://")
	connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return &server{
		KVClient: pb.NewKVClient(connection), LeaseClient: pb.NewLeaseClient(connection),
		MaintenanceClient: pb.NewMaintenanceClient(connection), connection: connection, url: endpoint,
		ctx: ctx, watches: openWatchStream(ctx, t, pb.NewWatchClient(connection)),
	}
}

// response is any response message.
type response interface {
	proto.Message
	GetHeader() *pb.ResponseHeader
}

// sendRequest sends a request of any type, except those of Watch.
func (s *server) sendRequest(request proto.Message) (response, error) {
	switch request := request.(type) {
	case *pb.RangeRequest:
		return s.Range(s.ctx, request)
	case streamedRange:
		return s.readRangeStream(request.RangeRequest)
	case *pb.PutRequest:
		return s.Put(s.ctx, request)
	case *pb.DeleteRangeRequest:
		return s.DeleteRange(s.ctx, request)
	case *pb.TxnRequest:
		return s.Txn(s.ctx, request)
	case *pb.CompactionRequest:
		return s.Compact(s.ctx, request)
	case *pb.LeaseGrantRequest:
		return s.LeaseGrant(s.ctx, request)
	case *pb.LeaseRevokeRequest:
		return s.LeaseRevoke(s.ctx, request)
	case *pb.LeaseKeepAliveRequest:
		return s.renewLease(request)
	case *pb.LeaseTimeToLiveRequest:
		return s.LeaseTimeToLive(s.ctx, request)
	case *pb.LeaseLeasesRequest:
		return s.LeaseLeases(s.ctx, request)
	default:
		return s.Alarm(s.ctx, request.(*pb.AlarmRequest))
	}
}

// streamedRange is a request for RangeStream.
type streamedRange struct{ *pb.RangeRequest }

// readRangeStream merges the chunks, whose sizes are not part of the contract.
func (s *server) readRangeStream(request *pb.RangeRequest) (*pb.RangeResponse, error) {
	stream, err := s.RangeStream(s.ctx, request)
	merged := &pb.RangeResponse{}
	for err == nil {
		var chunk *pb.RangeStreamResponse
		if chunk, err = stream.Recv(); err == nil {
			if merged.Header != nil {
				return nil, errors.New("a chunk follows the one with the header")
			}
			proto.Merge(merged, chunk.RangeResponse)
		}
	}
	if errors.Is(err, io.EOF) {
		return merged, nil
	}
	return nil, err
}

func (s *server) renewLease(request *pb.LeaseKeepAliveRequest) (*pb.LeaseKeepAliveResponse, error) {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	stream, err := s.LeaseKeepAlive(ctx)
	if err != nil {
		return nil, err
	}
	if err := stream.Send(request); err != nil {
		return nil, err
	}
	return stream.Recv()
}

// formatOutcome returns the text that must be equal for both servers. It leaves out only what depends on the cluster's
// identity, on time, or on etcd's map order.
func formatOutcome(message response, err error) string {
	if err != nil {
		return status.Convert(err).String()
	}
	if header := message.GetHeader(); header != nil {
		header.ClusterId, header.MemberId, header.RaftTerm = min(header.ClusterId, 1), min(header.MemberId, 1), min(header.RaftTerm, 1)
	}
	switch message := message.(type) {
	case *pb.LeaseTimeToLiveResponse:
		message.TTL = min(message.TTL, 1)
		slices.SortFunc(message.Keys, slices.Compare)
	case *pb.LeaseLeasesResponse:
		slices.SortFunc(message.Leases, func(a, b *pb.LeaseStatus) int { return cmp.Compare(a.ID, b.ID) })
	}
	return prototext.Format(message)
}
