package proxy

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

func TestPurgesDoNotFailCurrentRangeStreamOfProxy(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	c.WriteKeys(c.Members[0], 3)
	direct := c.NewClient()
	endpoint := clustertest.StartProxy(t, c.GetEndpoints()[0], clustertest.ProxyHooks{BeforeCall: func(method string) error {
		if method != pb.KV_RangeStream_FullMethodName {
			return nil
		}
		_, err := direct.Put(c.Context, "other", "value")
		if err == nil {
			_, err = client.Wrap(direct).Purge(c.Context, 0)
		}
		return err
	}})
	proxy := c.addProxy(localcluster.ProxyConfig{Endpoints: []string{endpoint}})
	request := &pb.RangeRequest{Key: []byte("/test/"), RangeEnd: []byte("/test0"), Limit: 2}
	stream, err := pb.NewKVClient(proxy.connection).RangeStream(c.Context, request)
	require.NoError(t, err)
	chunk, err := stream.Recv()
	require.NoError(t, err)
	expected, err := pb.NewKVClient(direct.ActiveConnection()).Range(c.Context, request)
	require.NoError(t, err)
	require.Equal(t, expected.String(), chunk.RangeResponse.String())
}

// hasSecretOnDisk searches the proxy's files, including the unlinked ones that it has mapped.
func (p *testProxy) hasSecretOnDisk(t *testing.T, secrets map[string]string) bool {
	mappings, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", p.GetPID()))
	require.NoError(t, err)
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", p.GetPID()))
	require.NoError(t, err)
	defer memory.Close()
	for line := range strings.Lines(string(mappings)) {
		if !strings.Contains(line, p.DataDirectory) {
			continue
		}
		var start, end int64
		_, err = fmt.Sscanf(line, "%x-%x", &start, &end)
		require.NoError(t, err)
		content := make([]byte, end-start)
		_, _ = memory.ReadAt(content, start) // The proxy can have unmapped the file.
		hasPart := func(part []byte) bool { return bytes.Contains(content, part) }
		for _, secret := range secrets {
			if slices.ContainsFunc(slices.Collect(slices.Chunk([]byte(secret), 16)), hasPart) {
				return true
			}
		}
	}
	return len(processtest.FindSecrets(t, p.DataDirectory, secrets)) > 0
}
