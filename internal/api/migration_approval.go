package api

import (
	"context"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/relay/reads"
)

// etcdRevisionTimeout bounds the time for which a silent member of etcd prevents the next read of its revision.
const etcdRevisionTimeout = 500 * time.Millisecond

// etcdRevisions lets one read barrier of checkEtcdResponse cover every response that is queued in a stream.
type etcdRevisions struct {
	// observed is the highest revision that etcd has reported.
	observed reads.HighWaterMark
	// approved is the highest revision that every later cutover must copy.
	approved reads.HighWaterMark
	// isReading admits one read of etcd's revision at a time.
	isReading atomic.Bool
}

// refreshEtcdRevision raises etcdRevisions.observed in the background. After a failure, the next call repeats the read.
func (s *service) refreshEtcdRevision(ctx context.Context) {
	if !s.etcdRevisions.isReading.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer s.etcdRevisions.isReading.Store(false)
		ctx, cancel := context.WithTimeout(ctx, etcdRevisionTimeout)
		defer cancel()
		request := &pb.RangeRequest{Key: []byte{0}, Serializable: true, CountOnly: true}
		response, _ := s.Etcd.ForwardUnary(ctx, pb.KV_Range_FullMethodName, request, true, mvcc.UnaccountedBytes)
		defer response.Free()
		header := decodeResponseHeader(pb.KV_Range_FullMethodName, response)
		if header.ClusterId == s.Backend.GetStore().GetMigration().ClusterID {
			s.etcdRevisions.observed.RecordRevision(header.Revision)
		}
	}()
}
