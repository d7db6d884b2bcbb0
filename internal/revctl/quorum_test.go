package revctl_test

import (
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/bench/target"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

// startPartitionableTerminal returns a terminal of three members whose client uses only the last two, and a function
// that cuts the first off from them. The second is the leader.
func startPartitionableTerminal(t *testing.T) (term *terminal, isolateFirstMember func()) {
	t.Parallel()
	opened, err := target.Open(clustertest.NewContext(t), target.Config{
		Local: localcluster.Config{
			Binary: clustertest.BuildProgram(t, "revstore"), MemberCount: 3, Directory: t.TempDir(),
			ExtraFlags: []string{"--election-timeout=3000"}, // An election on a loaded machine could fail a command.
		},
		RelaysPeers: true, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	members := opened.Cluster.GetMembers()
	term = &terminal{t: t, cluster: opened.Cluster, client: clustertest.NewClient(t, opened.Cluster, members[1:]...)}
	term.requireSuccess("member move-leader node2")
	return term, func() { opened.Peers.PartitionMembers(members[:1], members[1:]) }
}

func TestEveryCommandWorksWithFailedMinorityInEndpoints(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"Dead", "Paused", "CutOff"} {
		t.Run(fault, func(t *testing.T) {
			term, isolateFirstMember := startPartitionableTerminal(t)
			directory, failed, revision := t.TempDir(), term.cluster.GetMembers()[0], term.putValue("/key", "first")
			statusFlags := ""
			switch fault {
			case "Dead":
				require.NoError(t, failed.Kill())
			case "Paused":
				require.NoError(t, failed.Pause())
				statusFlags = " --dial-timeout=10s" // These commands wait for each member's status.
			case "CutOff":
				isolateFirstMember()
			}
			for _, test := range []struct{ command, expectedText string }{
				{"put /key second", "evision"},
				{"get /key", "second"},
				{"history /key", "update"},
				{"changes / --prefix --since 1h", "/key"},
				{fmt.Sprint("diff /key --from ", revision), "+second"},
				{fmt.Sprint("restore /key --yes --revision ", revision), "To undo"},
				{"delete /key --yes", "eleted"},
				{"undelete /key --yes", "To undo"},
				{"get /key", "first"},
				{"snapshot save " + filepath.Join(directory, "backup"), "CLUSTER"},
				{"purge --all --yes --wait 0", "The oldest readable revision"},
				{"status" + statusFlags, "The cluster version"},
				{"member list", "node3"},
				{"member move-leader node3" + statusFlags, "is the leader"},
				{"export " + filepath.Join(directory, "etcd.db"), "Exported 1 key"},
				{"export --abort", "accepts writes"},
				{"member add node4 --peer-urls " + clustertest.NewCluster(t, localcluster.Config{}).GetMembers()[0].PeerURL, "Added member"},
				{"member remove node1 --yes", "Removed member"},
			} {
				require.Contains(t, term.requireSuccess("%s", test.command), test.expectedText)
			}
		})
	}
}

// callbackReader runs a function before each read.
type callbackReader struct {
	io.Reader
	beforeRead func()
}

func (r callbackReader) Read(buffer []byte) (int, error) {
	r.beforeRead()
	return r.Reader.Read(buffer)
}

func TestRestoreWorksAfterPartitionDuringConfirmation(t *testing.T) {
	term, isolateFirstMember := startPartitionableTerminal(t)
	revision := term.putValue("/key", "first")
	term.putValue("/key", "second")
	require.Zero(t, term.executeCommand(callbackReader{strings.NewReader("y\n"), isolateFirstMember}, "restore /key --revision %d", revision).exitCode)
	require.Equal(t, map[string]string{"/key": "first"}, term.listValues("/"))
}

func TestRefusalOfOneMemberIsNotReportedAsLostMajority(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	relay := clustertest.StartProxy(t, term.cluster.GetEndpoints()[0], clustertest.ProxyHooks{BeforeCall: func(method string) error {
		if method == historypb.History_Purge_FullMethodName {
			return rpctypes.ErrGRPCNoLeader
		}
		return nil
	}})
	result := term.executeOnEndpoints([]string{relay}, nil, "purge --all --yes")
	require.Contains(t, result.stderr, "the cluster has a leader")
	require.NotContains(t, result.stderr, "majority")
}
