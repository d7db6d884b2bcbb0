package migrate

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

const maxPageKeyCount = 2048

// scanStore reads every key of the store with the options of request. The ranges that it passes to visit, in etcd's
// notation, cover all keys.
func (s *session) scanStore(ctx context.Context, request *pb.RangeRequest, visit func(key, rangeEnd []byte, page []*mvccpb.KeyValue) error) error {
	request.Key, request.RangeEnd, request.Limit = []byte{0}, []byte{0}, maxPageKeyCount
	for {
		page, err := pb.NewKVClient(s.store).Range(withLocalReads(ctx), request)
		switch {
		case status.Code(err) == codes.ResourceExhausted && request.Limit > 1:
			request.Limit /= 2 // The values exceed a member's largest response.
			continue
		case err != nil:
			return err
		case !page.More:
			return visit(request.Key, request.RangeEnd, page.Kvs)
		}
		nextKey := slices.Concat(page.Kvs[len(page.Kvs)-1].Key, []byte{0})
		err = visit(request.Key, nextKey, page.Kvs)
		if err != nil {
			return err
		}
		request.Key, request.Limit = nextKey, min(2*request.Limit, maxPageKeyCount)
	}
}

// verifyKeys compares every field of every key at the store's revision.
func (s *session) verifyKeys(ctx context.Context) error {
	revision, keyCount := s.getState().Revision, 0
	s.ReportProgress("Comparing both stores at revision %d.", revision)
	// The store reads its next page while etcd, which also serves clients, reads one.
	comparisons, ctx := errgroup.WithContext(ctx)
	comparisons.SetLimit(1)
	err := s.scanStore(ctx, &pb.RangeRequest{Revision: revision}, func(key, rangeEnd []byte, page []*mvccpb.KeyValue) error {
		keyCount += len(page)
		// An exact range is cheaper, because etcd counts all keys after a limit too.
		request := &pb.RangeRequest{Key: key, RangeEnd: rangeEnd, Revision: revision, Limit: maxPageKeyCount}
		comparisons.Go(func() error { return s.comparePage(ctx, request, page) })
		return nil
	})
	err = cmp.Or(comparisons.Wait(), err)
	if err == nil {
		s.ReportProgress("All %d keys are equal.", keyCount)
	}
	return err
}

func (s *session) comparePage(ctx context.Context, request *pb.RangeRequest, page []*mvccpb.KeyValue) error {
	expected, err := pb.NewKVClient(s.etcd).Range(ctx, request)
	if err != nil {
		return err
	}
	if expected.Count != int64(len(page)) {
		return fmt.Errorf("the copy differs at revision %d: it has %d keys from %q to %q, and %s has %d",
			request.Revision, len(page), request.Key, request.RangeEnd, s.etcd.name, expected.Count)
	}
	for index, version := range expected.Kvs {
		if !proto.Equal(version, page[index]) {
			return fmt.Errorf("the copy differs at revision %d from key %q of %s", request.Revision, version.Key, s.etcd.name)
		}
	}
	return nil
}
