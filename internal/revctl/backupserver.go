package revctl

import (
	"context"
	"net"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/backup"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/seed"
)

const backupBufferBytes = 1 << 20

// backupServer answers the reads of one client from a backup, over a connection in memory.
type backupServer struct {
	pb.UnimplementedKVServer
	historypb.UnimplementedHistoryServer
	manifest backup.Manifest
	store    *mvcc.Store
	server   *grpc.Server
	client   *client.Client
}

func startBackupServer(ctx context.Context, source backup.Source) (*backupServer, error) {
	store, description, err := seed.OpenBackup(ctx, source)
	if err != nil {
		return nil, explainBackupError(err)
	}
	s := &backupServer{manifest: description.Manifest, store: store, server: grpc.NewServer(grpc.WaitForHandlers(true))}
	pb.RegisterKVServer(s.server, s)
	historypb.RegisterHistoryServer(s.server, s)
	listener := bufconn.Listen(backupBufferBytes)
	s.client, err = client.New(clientv3.Config{Endpoints: []string{"backup"}, Logger: zap.NewNop(), DialOptions: []grpc.DialOption{
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }),
	}})
	if err != nil {
		store.Close()
		return nil, err
	}
	go func() { _ = s.server.Serve(listener) }() // The listener fails only once it is closed.
	return s, nil
}

func (s *backupServer) stopServer() {
	_ = s.client.Close() // Every request has ended.
	s.server.Stop()
	s.store.Close()
}

func (s *backupServer) getRevision() int64 { return int64(s.store.GetRevision()) }

func (s *backupServer) Range(_ context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	return s.store.Range(request)
}

func (s *backupServer) Txn(_ context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	command, err := mvcc.EncodeTxn(request)
	if err != nil {
		return nil, err
	}
	return s.store.ReadTxn(command, mvcc.NewUnsharedBudget())
}

func (s *backupServer) ListVersions(_ context.Context, request *historypb.ListVersionsRequest) (*historypb.ListVersionsResponse, error) {
	return s.store.ListVersions(request, mvcc.NewUnsharedBudget())
}

func (s *backupServer) ResolveTime(_ context.Context, request *historypb.ResolveTimeRequest) (*historypb.ResolveTimeResponse, error) {
	err := seed.CheckBackupTime(s.manifest, time.Unix(0, request.GetUnixNanos()))
	if err != nil {
		return nil, err
	}
	return s.store.ResolveTime(request)
}

func (s *backupServer) GetRetention(context.Context, *historypb.GetRetentionRequest) (*historypb.GetRetentionResponse, error) {
	return s.store.GetRetention()
}
