package replica

import (
	"errors"
	"io"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/metadata"

	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

func TestStorageOfAnotherClusterIsRefused(t *testing.T) {
	r, err := openFirstMember(memfs.New(1), 3, true)
	require.NoError(t, errors.Join(err, r.Close()))
	config := r.config
	config.MemberID, config.Members, config.IsFounder, config.Registerer = 7, []*pb.Member{{ID: 7}}, false, prometheus.NewRegistry()
	_, err = Open(config)
	require.ErrorContains(t, err, "belongs to another cluster")
}

func TestRescueWithoutStorageReportsNoData(t *testing.T) {
	r, err := openFirstMember(memfs.New(1), 3, false)
	require.NoError(t, err)
	defer r.Close()
	outgoing, _ := metadata.FromOutgoingContext(rpcmeta.AllowWithoutQuorum(t.Context()))
	err = r.WriteBackup(metadata.NewIncomingContext(t.Context(), outgoing), io.Discard, func(int64) {})
	require.ErrorContains(t, err, "this member has no data")
}
