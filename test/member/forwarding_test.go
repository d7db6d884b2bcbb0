package member

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/net/http2"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

func TestMemberThatIsCatchingUpForwardsCalls(t *testing.T) {
	t.Parallel()
	for name, variant := range map[string]struct {
		scheme  string
		isWiped bool
	}{"Plaintext": {scheme: "http"}, "MutualTLS": {scheme: "https"}, "EmptyDisk": {scheme: "http", isWiped: true}} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, localcluster.Config{MemberCount: 3, TLS: variant.scheme == "https"})
			member := c.Members[0]
			memberID := c.GetMemberID(member)
			require.NoError(t, member.Stop())
			if variant.isWiped {
				require.NoError(t, member.Wipe())
			}
			// The others cannot reach the member at this address, so it never catches up.
			require.NoError(t, member.Start(fmt.Sprintf("--listen-peer-urls=%s://%s", variant.scheme, processtest.ReserveAddress(t))))
			c.WriteKeys(c.Members[1], 3)
			client := c.NewClient(member)
			processtest.WaitUntilSucceeds(t, func() error {
				_, err := client.Get(c.Context, "key")
				return err
			})

			// Unlike clientv3, these calls are not repeated.
			keys := pb.NewKVClient(client.ActiveConnection())
			events := client.Watch(c.Context, "key", clientv3.WithCreatedNotify())
			require.True(t, (<-events).Created)
			put, err := keys.Put(c.Context, &pb.PutRequest{Key: []byte("key"), Value: []byte("forwarded")})
			require.NoError(t, err)
			require.NotEqual(t, memberID, put.Header.MemberId)
			require.Equal(t, put.Header.Revision, (<-events).Events[0].Kv.ModRevision)
			chunks, err := keys.RangeStream(c.Context, &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}})
			require.NoError(t, err)
			chunk, err := chunks.Recv()
			require.NoError(t, err)
			require.Len(t, chunk.RangeResponse.Kvs, 4)
			_, err = pb.NewMaintenanceClient(client.ActiveConnection()).HashKV(c.Context, &pb.HashKVRequest{})
			require.ErrorContains(t, err, "catching up")
			require.Error(t, member.CheckReady(c.Context))

			c.ApplyToEach((*localcluster.Member).Kill, c.Members[1:]...)
			processtest.WaitUntilSucceeds(t, func() error {
				_, err := keys.Range(c.Context, &pb.RangeRequest{Key: []byte("key"), Serializable: true})
				require.Error(t, err, "a member that has not caught up answered from its own data")
				if err.Error() == "rpc error: code = Unavailable desc = revstore: member is catching up with the cluster" {
					return nil
				}
				return err
			})
		})
	}
}

func TestPlaintextPeerListenerDoesNotBypassClientAuthentication(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{TLS: true})
	member, peerURL := c.Members[0], "http://"+processtest.ReserveAddress(t)
	require.NoError(t, member.Stop())
	require.NoError(t, member.Start("--listen-peer-urls="+member.PeerURL+","+peerURL))
	require.NoError(t, member.WaitUntilReady(c.Context))
	connection, err := net.Dial("tcp", strings.TrimPrefix(peerURL, "http://"))
	require.NoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, "RF1"+http2.ClientPreface)
	require.NoError(t, err)
	answer := make([]byte, len("HTTP/1.1"))
	_, err = io.ReadFull(connection, answer)
	require.NoError(t, err)
	require.Equal(t, "HTTP/1.1", string(answer), "the gRPC server has taken the connection")
}
