package member

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/transport"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

// documentedClientDelay is the time for which an empty cluster refuses clients.
const documentedClientDelay = 1500 * time.Millisecond

// replaceMachines kills members, and removes their data and the member files.
func (c *testCluster) replaceMachines(members ...*localcluster.Member) {
	c.T.Helper()
	c.ApplyToEach((*localcluster.Member).Kill, members...)
	for _, member := range members {
		require.NoError(c.T, os.RemoveAll(member.DataDirectory))
		memberFiles, err := filepath.Glob(filepath.Join(filepath.Dir(member.DataDirectory), "revstore-members-*"))
		require.NoError(c.T, err)
		for _, path := range memberFiles {
			require.NoError(c.T, os.Remove(path))
		}
	}
}

func TestWipedFoundersOfGrownClusterDoNotKeepSecondCluster(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{MemberCount: 2})
	founders := cluster.GetMembers()
	others := []*localcluster.Member{cluster.joinLikeKubeadm(), cluster.joinLikeKubeadm(), cluster.joinLikeKubeadm()}
	cluster.WriteKeys(founders[0], 3)
	foundSecondCluster := func() {
		cluster.ApplyToEach((*localcluster.Member).Kill, others...)
		cluster.replaceMachines(founders...)
		cluster.ApplyToEach(startMember, founders...)
		for _, founder := range founders {
			require.NoError(t, founder.WaitUntilReady(cluster.Context))
		}
	}
	cluster.RequireAcknowledgedWrites()
	foundSecondCluster()
	cluster.ApplyToEach(startMember, others...)
	for _, founder := range founders {
		processtest.WaitUntilLogged(t, founder.LogPath, "rejoins the one that lists it")
	}
	cluster.RequireAcknowledgedWrites()

	foundSecondCluster()
	for _, founder := range founders {
		_, err := cluster.NewClient(founder).Put(cluster.Context, "key", "second cluster")
		require.NoError(t, err)
	}
	cluster.ApplyToEach(startMember, others...)
	for _, founder := range founders {
		processtest.RequireExit(t, founder.GetProcess(), 1, "lists this member in another cluster")
	}
}

func TestEmptyClusterDelaysClientsAfterEveryStart(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{1, 2} {
		cluster := startCluster(t, localcluster.Config{MemberCount: memberCount, TLS: true})
		member := cluster.Members[0]
		require.NoError(t, member.Kill())
		startTime := time.Now()
		require.NoError(t, member.Start())
		require.NoError(t, member.WaitUntilReady(cluster.Context))
		require.GreaterOrEqual(t, time.Since(startTime), documentedClientDelay, "%d members", memberCount)
	}
}

func TestEmptyClusterDelaysClientsWhileItCannotVerifyClaim(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{TLS: true})
	member := cluster.Members[0]
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: cluster.ClientTLS}}
	handshake, err := http.NewRequestWithContext(cluster.Context, http.MethodGet, member.PeerURL+transport.Path, nil)
	require.NoError(t, err)
	handshake.Header = http.Header{
		"Upgrade": {"revstore-peer/1"}, "Revstore-Cluster-Id": {"1"}, "Revstore-Sender-Id": {"2"}, "Revstore-Receiver-Id": {"3"},
		"Revstore-Sender-Url": {"https://" + processtest.ReserveAddress(t)},
	}
	cluster.replaceMachines(member)
	require.NoError(t, member.Start())

	// contactTime precedes the last contact after which the member still refused clients.
	var contactTime time.Time
	for deadline := time.Now().Add(2 * documentedClientDelay); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		attemptTime := time.Now()
		response, err := client.Do(handshake)
		if err != nil {
			continue
		}
		require.NoError(t, response.Body.Close())
		_, err = processtest.FetchURL(client, member.ClientURL+"/version")
		if err == nil {
			break
		}
		if response.StatusCode == http.StatusPreconditionFailed {
			contactTime = attemptTime
		}
	}
	require.NoError(t, member.WaitUntilReady(cluster.Context))
	require.GreaterOrEqual(t, time.Since(contactTime), documentedClientDelay)
}
