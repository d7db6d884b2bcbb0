package relay

import (
	"context"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

func TestScanFailsIfItsVisitorFailsWithEOF(t *testing.T) {
	_, err := runMovedRead(t, false, func(ctx context.Context, link *Forwarder) error {
		_, err := link.ScanRange(ctx, &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("b")}, func([]*mvccpb.KeyValue) error {
			return fmt.Errorf("read a file: %w", io.EOF)
		})
		return err
	})
	require.ErrorContains(t, err, "read a file")
}

func TestScanFailsIfItsStreamLacksKeys(t *testing.T) {
	_, err := runMovedRead(t, false, func(ctx context.Context, link *Forwarder) error {
		request := &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte(truncatedRangeEnd)}
		_, err := link.ScanRange(ctx, request, func([]*mvccpb.KeyValue) error { return nil })
		return err
	})
	require.ErrorContains(t, err, "has ended after 1 keys, expected 2")
}
