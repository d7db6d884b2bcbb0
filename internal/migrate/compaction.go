package migrate

import (
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/api/migrationpb"
)

// copyCompactions calls copyCompaction and copyAccess periodically. Its steps also detect a later epoch while etcd is
// idle. It returns only with an error.
func (s *session) copyCompactions(ctx context.Context) (err error) {
	for err == nil {
		time.Sleep(retryInterval)
		err = runStages(ctx, s.copyCompaction, s.copyAccess)
	}
	return err
}

// copyCompaction sends etcd's last compaction to the store, which can free space in no other way if it has no window.
func (s *session) copyCompaction(ctx context.Context) (err error) {
	s.compactRevision, err = s.readCompactRevision(ctx, s.compactRevision)
	if err != nil {
		return err
	}
	return s.applyStep(ctx, &migrationpb.Step{CompactRevision: min(s.compactRevision, s.getState().Revision)})
}

// readCompactRevision returns knownRevision, unless etcd has compacted it. Only a refused watch reports the compact
// revision. A read precedes it, because an accepted watch would scan etcd's history.
func (s *session) readCompactRevision(ctx context.Context, knownRevision int64) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, s.RequestTimeout)
	defer cancel()
	request := &pb.WatchCreateRequest{Key: []byte{0}, StartRevision: max(knownRevision, 1)}
	_, err := pb.NewKVClient(s.etcd).Range(ctx, &pb.RangeRequest{Key: request.Key, Revision: request.StartRevision, CountOnly: true, Serializable: true})
	if !errors.Is(err, rpctypes.ErrGRPCCompacted) {
		return knownRevision, err
	}
	stream, err := pb.NewWatchClient(s.etcd).Watch(ctx)
	if err != nil {
		return 0, s.etcd.wrapError(err)
	}
	_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}) // Recv reports a failure.
	var response *pb.WatchResponse
	for err == nil && !response.GetCanceled() {
		response, err = stream.Recv()
	}
	return response.GetCompactRevision(), s.etcd.wrapError(err)
}
