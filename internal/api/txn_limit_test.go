package api_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/internal/api"
)

func TestNestedTxnsShareReadLimits(t *testing.T) {
	server := startTestServer(t, api.Config{})
	isAbsent := clientv3.Compare(clientv3.Version("a"), "=", 0)
	for name, test := range map[string]struct {
		read clientv3.Op
		// The product of fanOuts is the limit.
		fanOuts []int
	}{
		"range comparisons": {clientv3.OpTxn([]clientv3.Cmp{isAbsent.WithPrefix()}, nil, nil), []int{8, 16}},
		"key comparisons":   {clientv3.OpTxn([]clientv3.Cmp{isAbsent}, nil, nil), []int{16, 32, 32}},
		"ranges":            {clientv3.OpGet("a"), []int{16, 32, 32}},
	} {
		t.Run(name, func(t *testing.T) {
			reads := []clientv3.Op{test.read}
			for _, fanOut := range test.fanOuts {
				reads = []clientv3.Op{clientv3.OpTxn(nil, slices.Repeat(reads, fanOut), nil)}
			}
			_, err := server.client.Do(server.ctx, clientv3.OpTxn(nil, reads, reads))
			require.NoError(t, err)
			_, err = server.client.Do(server.ctx, clientv3.OpTxn(nil, nil, append(reads, test.read)))
			require.ErrorIs(t, err, rpctypes.ErrTooManyOps)
		})
	}
}
