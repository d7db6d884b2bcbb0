package revctl_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

// The relay acts as a proxy that changes its member between Status and GetRetention. The first member advertises a
// client URL without a server, so it cannot confirm anywhere else.
func TestPurgeCountsNoConfirmationOfAnotherMember(t *testing.T) {
	t.Parallel()
	ctx, cluster := clustertest.NewContext(t), clustertest.NewCluster(t, localcluster.Config{MemberCount: 2})
	members, unusedURL := cluster.GetMembers(), clustertest.NewCluster(t, localcluster.Config{}).GetEndpoints()[0]
	require.NoError(t, members[0].Start("--advertise-client-urls="+unusedURL))
	require.NoError(t, members[1].Start())
	require.NoError(t, cluster.WaitUntilReady(ctx))
	term := &terminal{t: t, cluster: cluster, client: clustertest.NewClient(t, cluster, members[1])}
	term.putValue("key", "value")
	term.requireSuccess("purge --all --yes")

	relay := clustertest.StartProxy(t, members[0].ClientURL, clustertest.ProxyHooks{FilterResponse: func(response proto.Message) ([]proto.Message, error) {
		if _, isRetention := response.(*historypb.GetRetentionResponse); !isRetention {
			return []proto.Message{response}, nil
		}
		other, err := client.Wrap(term.client).GetRetention(ctx)
		assert.NoError(t, err)
		return []proto.Message{other}, err
	}})
	result := term.executeOnEndpoints([]string{relay, members[1].ClientURL}, nil, "purge --all --yes --wait 1s")
	require.Equal(t, 1, result.exitCode)
	require.Contains(t, result.stderr, "may still be in the files of node1")
}

// The first member confirms, and then installs a snapshot that the second has not erased yet.
func TestPurgeAsksAgainAfterTheLastConfirmation(t *testing.T) {
	t.Parallel()
	ctx, cluster := clustertest.NewContext(t), clustertest.NewCluster(t, localcluster.Config{MemberCount: 2})
	members := cluster.GetMembers()
	require.NoError(t, members[0].Start())
	require.NoError(t, members[1].Start())
	require.NoError(t, cluster.WaitUntilReady(ctx))
	term := &terminal{t: t, cluster: cluster, client: clustertest.NewClient(t, cluster, members[1])}
	term.putValue("key", "value")
	term.requireSuccess("purge --all --yes")

	// The relays hide the confirmation of the second member in its first four responses, and that of the first member afterwards.
	var hasSecondConfirmed atomic.Bool
	var secondResponseCount atomic.Int64
	startRelay := func(member *localcluster.Member, isConfirming func() bool) string {
		return clustertest.StartProxy(t, member.ClientURL, clustertest.ProxyHooks{FilterResponse: func(response proto.Message) ([]proto.Message, error) {
			if retention, isRetention := response.(*historypb.GetRetentionResponse); isRetention && !isConfirming() {
				retention.ErasedRevision = 0
			}
			return []proto.Message{response}, nil
		}})
	}
	endpoints := []string{
		startRelay(members[0], func() bool { return !hasSecondConfirmed.Load() }),
		startRelay(members[1], func() bool {
			hasSecondConfirmed.Store(secondResponseCount.Add(1) > 4)
			return hasSecondConfirmed.Load()
		}),
	}
	result := term.executeOnEndpoints(endpoints, nil, "purge --all --yes --wait 3s")
	require.Equal(t, 1, result.exitCode)
	require.Contains(t, result.stderr, "may still be in the files of")
}

func TestPurgeAsksMemberAddedDuringItsWait(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	term.putValue("key", "value")
	peerURL := clustertest.NewCluster(t, localcluster.Config{}).GetMembers()[0].PeerURL
	var hasPurged, hasAdded atomic.Bool
	relay := clustertest.StartProxy(t, term.cluster.GetEndpoints()[0], clustertest.ProxyHooks{EditRequest: func(request proto.Message) {
		switch request.(type) {
		case *historypb.PurgeRequest:
			hasPurged.Store(true)
		case *historypb.GetRetentionRequest:
			if hasPurged.Load() && !hasAdded.Swap(true) {
				_, err := term.client.MemberAddAsLearner(clustertest.NewContext(t), []string{peerURL})
				assert.NoError(t, err)
			}
		}
	}})
	result := term.executeOnEndpoints([]string{relay}, nil, "purge --all --yes")
	require.True(t, hasAdded.Load())
	require.Equal(t, 1, result.exitCode)
	require.Contains(t, result.stderr, "it has published no client URL")
}
