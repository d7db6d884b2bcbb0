package migration_test

import (
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

func (f *fixture) startOtherEtcd() (endpoint string) {
	return clustertest.StartCluster(f, localcluster.Config{Binary: clustertest.FindTool(f, "etcd")}).GetEndpoints()[0]
}

func TestEveryAddressOfSourceIsChecked(t *testing.T) {
	f := newFixture(t, 1)
	etcdEndpoint, otherEndpoint := f.etcdEndpoints, f.startOtherEtcd()
	f.copyOnce()
	f.etcdEndpoints = etcdEndpoint + "," + otherEndpoint
	f.requireFailure("cutover", otherEndpoint+" belongs to cluster")
	f.etcdEndpoints = f.storeEndpoints
	f.requireFailure("cutover", "the same cluster")
	f.commitOperations(f.store, clientv3.OpPut("/key", ""))

	f.etcdEndpoints = etcdEndpoint
	f.runCommand("cutover")
	f.etcdEndpoints = otherEndpoint
	f.requireFailure("cutover", "nothing was copied")
}

func TestMemberAcknowledgesNoWriteOfOtherEtcd(t *testing.T) {
	f := newFixture(t, 1)
	source, err := f.etcd.Status(f.ctx, f.etcdEndpoints)
	require.NoError(t, err)
	// The address passes the check of revctl, like one that is reassigned afterwards.
	f.etcdEndpoints += "," + clustertest.StartProxy(t, f.startOtherEtcd(), clustertest.ProxyHooks{
		BeforeCall: func(method string) error {
			if method == pb.KV_Put_FullMethodName || method == pb.Maintenance_Status_FullMethodName {
				return nil
			}
			return status.Error(codes.Unavailable, "injected partition")
		},
		FilterResponse: func(response proto.Message) ([]proto.Message, error) {
			if member, isStatus := response.(*pb.StatusResponse); isStatus {
				member.Header.ClusterId = source.Header.ClusterId
			}
			return []proto.Message{response}, nil
		},
	})
	f.copyOnce()
	for {
		written, err := f.store.Put(f.ctx, "/key", "")
		if err != nil {
			require.ErrorContains(t, err, "an address of --from belongs to cluster")
			return
		}
		require.Equal(t, source.Header.ClusterId, written.Header.ClusterId)
	}
}

func TestSourceWithOldMemberIsRefused(t *testing.T) {
	f := newFixture(t, 1)
	f.copyOnce()
	f.etcdEndpoints += "," + clustertest.StartProxy(t, f.etcdEndpoints, clustertest.ProxyHooks{
		FilterResponse: func(response proto.Message) ([]proto.Message, error) {
			if member, isStatus := response.(*pb.StatusResponse); isStatus {
				member.Version = "3.5.9"
			}
			return []proto.Message{response}, nil
		},
	})
	f.requireFailure("cutover", `has version "3.5.9", expected 3.5.13 or later`)
	f.runCommand("abort")
}

func TestSourceThatMembersCannotReachIsRefused(t *testing.T) {
	f := newFixture(t, 1)
	f.copyOnce()
	target, err := url.Parse(f.etcdEndpoints)
	require.NoError(t, err)
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	relay := httputil.NewSingleHostReverseProxy(target)
	relay.Transport = transport
	// Only revctl has the authority of this address.
	server := httptest.NewUnstartedServer(relay)
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	authorityPath := filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, os.WriteFile(authorityPath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	f.etcdEndpoints = server.URL
	for _, name := range []string{"abort", "cutover", "follow"} {
		f.requireFailure(name, "cannot connect to --from "+server.URL+", and keeps", "--from-cacert", authorityPath)
		f.commitOperations(f.store, clientv3.OpPut("/key", name))
	}
}

func TestFollowRepeatsAStalledStream(t *testing.T) {
	for expectedCause, method := range map[string]string{
		"the snapshot has made no progress": pb.Maintenance_Snapshot_FullMethodName,
		"has sent no event":                 pb.Watch_Watch_FullMethodName,
	} {
		t.Run(expectedCause, func(t *testing.T) {
			f := newFixture(t, 1)
			f.commitOperations(f.etcd, clientv3.OpPut("/first", ""))
			address, blocked, resume := f.startBlockingProxy(f.etcdEndpoints, method)
			defer resume()
			f.etcdEndpoints = address
			follower := f.startCommand("follow", "--command-timeout=2s")
			<-blocked
			f.waitForCopy()
			f.killProcess(follower)
			require.Contains(t, follower.output.String(), expectedCause)
		})
	}
}
