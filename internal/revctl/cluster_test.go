package revctl_test

import (
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/internal/revctl"
)

func TestMemberCommands(t *testing.T) {
	term := startTerminal(t, localcluster.Config{MemberCount: 3})
	term.requireFailure(`"node9" matches 0 members, expected one of node1 (`, "member promote node9")
	term.requireFailure("no member at --endpoints waits for a statement", "member attest --members-lost --yes")
	term.requireSuccess("member move-leader NODE2")
	require.Regexp(t, `node2 .* leader `, term.requireSuccess("status"))
	require.Contains(t, term.requireSuccess("status"), "The cluster version is 6.")

	added, err := term.cluster.PrepareMember()
	require.NoError(t, err)
	var record struct {
		ID    string
		Flags []string
	}
	term.decodeOutput(&record, "member add %s --peer-urls %s", added.Name, added.PeerURL)
	require.Regexp(t, record.ID+" +learner", term.requireSuccess("member list --endpoints %s", term.cluster.GetEndpoints()[1]))
	term.requireFailure(record.ID+" (unnamed until its first start)", "member promote %s --endpoints %s", added.Name, term.cluster.GetEndpoints()[1])
	require.NoError(t, added.Start(record.Flags...))
	require.Eventually(t, func() bool {
		return term.executeCommand(nil, "member promote %s", record.ID).exitCode == 0
	}, clustertest.Timeout, 100*time.Millisecond)
	require.NoError(t, added.WaitUntilReady(clustertest.NewContext(t)))

	require.NoError(t, added.Kill())
	require.Regexp(t, record.ID+" .* unreachable .*connection refused", term.requireSuccess("status"))
	term.requireFailure("pass --yes", "member remove %s", record.ID)
	term.requireSuccess("member remove %s --yes", record.ID)
	term.cluster.ForgetMember(added)
	require.Eventually(t, func() bool {
		return !strings.Contains(term.executeCommand(nil, "member list").stdout, record.ID)
	}, clustertest.Timeout, 100*time.Millisecond)
}

func TestStatusWithoutQuorum(t *testing.T) {
	term := startTerminal(t, localcluster.Config{MemberCount: 2})
	require.NoError(t, term.cluster.GetMembers()[1].Kill())
	result := term.executeCommand(nil, "status --dial-timeout 3s")
	require.Equal(t, 1, result.exitCode)
	require.Contains(t, result.stdout, "unreachable")
	require.Contains(t, result.stderr, "majority")
}

func TestStatusNamesMembersWhileNoneServes(t *testing.T) {
	term := startTerminal(t, localcluster.Config{MemberCount: 2})
	members := term.cluster.GetMembers()
	require.NoError(t, members[1].Kill())
	require.NoError(t, members[0].Restart())
	_, err := term.client.Status(clustertest.NewContext(t), members[0].ClientURL)
	require.NoError(t, err)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		output := runCommand(t, nil, "status", "--endpoints", members[0].ClientURL).stdout
		require.Regexp(collect, `node1 .* follower .*\nnode2 .* unreachable `, output)
	}, clustertest.Timeout, 100*time.Millisecond)
}

func TestStatusReportsEndpointOfAnotherCluster(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	otherEndpoint := clustertest.StartCluster(t, localcluster.Config{}).GetEndpoints()[0]
	require.Contains(t, term.requireSuccess("status --endpoints %s", otherEndpoint), "belongs to cluster")
}

func TestPurgeNamesMemberThatCannotConfirm(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	added, err := term.cluster.PrepareMember()
	require.NoError(t, err)
	term.requireSuccess("member add %s --peer-urls %s", added.Name, added.PeerURL)
	term.cluster.ForgetMember(added)
	term.putValue("key", "value")
	term.requireFailure("it has published no client URL", "purge --all --yes")
}

// noteTrigger is a standard error that calls a function when it receives a text.
type noteTrigger struct {
	text string
	run  func()
}

func (n noteTrigger) Write(data []byte) (int, error) {
	if strings.Contains(string(data), n.text) {
		n.run()
	}
	return len(data), nil
}

func TestPurgeWaitsForMemberThatIsDownUntilItIsRemoved(t *testing.T) {
	term := startTerminal(t, localcluster.Config{MemberCount: 3})
	member := term.cluster.GetMembers()[2]
	term.putValue("key", "value")
	require.NoError(t, member.Kill())
	term.requireFailure("not finished within 1s (--wait)", "purge --all --yes --wait 1s")

	var stdout strings.Builder
	arguments := []string{"purge", "--all", "--yes", "--dial-timeout=1m", "--endpoints", strings.Join(term.cluster.GetEndpoints(), ",")}
	stderr := noteTrigger{member.Name + " has not answered", func() { assert.NoError(t, member.Start()) }}
	require.Zero(t, revctl.Run(clustertest.NewContext(t), arguments, nil, &stdout, stderr))
	require.Contains(t, stdout.String(), "Every member has erased")

	require.NoError(t, member.Kill())
	term.requireSuccess("member remove %s --yes", member.Name)
	require.Contains(t, term.requireSuccess("purge --all --yes"), "Every member has erased")
}

func TestConnectionSurvivesFailureOfOneEndpoint(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	var callCount atomic.Int32
	hooks := clustertest.ProxyHooks{BeforeCall: func(string) error {
		if callCount.Add(1) == 1 {
			return status.Error(codes.Unavailable, "error reading from server: EOF")
		}
		return nil
	}}
	member := term.cluster.GetEndpoints()[0]
	endpoints := []string{clustertest.StartProxy(t, member, hooks), clustertest.StartProxy(t, member, hooks)}
	require.Zero(t, term.executeOnEndpoints(endpoints, nil, "put key value").exitCode)
	require.Equal(t, map[string]string{"key": "value"}, term.listValues(""))
}

// Members on different machines share a client URL if each advertises its loopback address.
func TestMemberIsNotConfirmedByAnotherAtItsClientURL(t *testing.T) {
	t.Parallel()
	cluster := clustertest.NewCluster(t, localcluster.Config{MemberCount: 3})
	members, endpoints := cluster.GetMembers(), cluster.GetEndpoints()[:1]
	require.NoError(t, errors.Join(members[0].Start(), members[1].Start(), members[2].Start("--advertise-client-urls="+endpoints[0])))
	term := &terminal{t: t, cluster: cluster, client: clustertest.NewClient(t, cluster, members[0])}
	require.NoError(t, cluster.WaitUntilReady(clustertest.NewContext(t)))
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		output := term.executeOnEndpoints(endpoints, nil, "member list").stdout
		require.Equal(collect, 2*len(members), strings.Count(output, "http://"), "each member has a peer URL and a client URL")
	}, clustertest.Timeout, 100*time.Millisecond)

	term.putValue("key", "value")
	result := term.executeOnEndpoints(endpoints, nil, "purge --all --yes")
	require.Equal(t, 1, result.exitCode)
	require.Contains(t, result.stderr, "may still be in the files of node3,")
	require.Regexp(t, `node3 .* unreachable .* --endpoints`, term.executeOnEndpoints(endpoints, nil, "status").stdout)
	require.Contains(t, term.requireSuccess("purge --all --yes"), "Every member has erased")
}

func TestStatusShowsEachAlarmOnce(t *testing.T) {
	term := startTerminal(t, localcluster.Config{MemberCount: 2, ExtraFlags: []string{"--quota-backend-bytes=1"}})
	_, _ = term.client.Put(clustertest.NewContext(t), "key", "value") // The quota can be exceeded already.
	require.Eventually(t, func() bool {
		output := term.executeCommand(nil, "status").stdout
		return strings.Count(output, "NOSPACE alarm") == 2 && !strings.Contains(output, "memberID")
	}, clustertest.Timeout, 100*time.Millisecond)
}

func TestConnectionFlagsAndVariables(t *testing.T) {
	cluster := clustertest.StartCluster(t, localcluster.Config{TLS: true})
	unusedAddress, release, err := localcluster.ReserveAddress()
	require.NoError(t, err)
	defer release()
	t.Setenv("ETCDCTL_ENDPOINTS", unusedAddress)
	t.Setenv("ETCDCTL_DIAL_TIMEOUT", "1m")
	require.Contains(t, runCommand(t, nil, "status").stderr, "connection refused")

	t.Setenv("REVCTL_ENDPOINTS", cluster.GetEndpoints()[0])
	require.Contains(t, runCommand(t, nil, "status").stderr, "--cacert")
	t.Setenv("ETCDCTL_CACERT", cluster.Certificates.CAFile)
	require.Contains(t, runCommand(t, nil, "status").stderr, "--cert and --key")
	t.Setenv("ETCDCTL_CERT", "overridden.crt")
	require.Contains(t, runCommand(t, nil, "status", "--cert", cluster.Certificates.CertFile, "--key", cluster.Certificates.KeyFile,
		"--endpoints", cluster.GetMembers()[0].PeerURL).stderr, "This is not a client port")
	require.Regexp(t, `^Error: load --cacert, --cert and --key: .*\n$`,
		runCommand(t, nil, "status", "--cert", cluster.Certificates.CertFile, "--key", cluster.Certificates.CertFile).stderr)
	require.Zero(t, runCommand(t, nil, "status", "--cert", cluster.Certificates.CertFile, "--key", cluster.Certificates.KeyFile).exitCode)
}

func TestSilentEndpointTimesOut(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	result := runCommand(t, nil, "status", "--endpoints", listener.Addr().String(), "--dial-timeout", "100ms")
	require.Contains(t, result.stderr, "no answer within 100ms")
}

func TestEtcdIsRecognized(t *testing.T) {
	term := startTerminal(t, localcluster.Config{Binary: clustertest.FindTool(t, "etcd")})
	term.requireFailure("it is probably etcd", "history /config/color")
}
