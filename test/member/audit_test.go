package member

import (
	"encoding/json"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/metadata"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

type auditLine struct {
	Msg, Method, Subject, Address, Request, Code string
	ForwardedFor                                 []string `json:"forwarded_for"`
}

func readAuditLines(t *testing.T, logPath string) (lines []auditLine) {
	content, err := os.ReadFile(logPath)
	require.NoError(t, err)
	for text := range strings.Lines(string(content)) {
		var line auditLine
		if json.Unmarshal([]byte(text), &line) == nil && line.Msg == "audit" {
			lines = append(lines, line)
		}
	}
	return lines
}

func TestAdministrativeCallsAreAuditedAtEveryLogLevel(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{TLS: true, ExtraFlags: []string{"--log-level=error", "--log-format=json"}})
	client, logPath := c.NewClient(), c.Members[0].LogPath
	history := historypb.NewHistoryClient(client.ActiveConnection())
	c.WriteKeys(c.Members[0], 1)

	for _, isDryRun := range []bool{true, false} {
		_, err := history.Restore(c.Context, &historypb.RestoreRequest{Key: []byte("/test/00000001"), DryRun: isDryRun, Source: &historypb.RestoreRequest_Revision{Revision: 1}})
		require.NoError(t, err)
	}
	writes, err := history.RestoreStream(c.Context)
	require.NoError(t, err)
	require.NoError(t, writes.Send(&historypb.RestoreWrites{SourceRevision: 2, Writes: []*historypb.RestoreWrite{
		{Key: []byte("line\nbreak"), Action: &historypb.RestoreWrite_Value{Value: []byte("secret")}},
	}}))
	_, err = writes.CloseAndRecv()
	require.NoError(t, err)
	added, err := client.MemberAddAsLearner(c.Context, []string{"https://" + processtest.ReserveAddress(t)})
	require.NoError(t, err)
	_, err = client.MemberUpdate(c.Context, added.Member.ID, added.Member.PeerURLs)
	require.NoError(t, err)
	_, err = client.MemberPromote(c.Context, added.Member.ID)
	require.Error(t, err)
	_, err = client.MemberRemove(c.Context, added.Member.ID)
	require.NoError(t, err)
	_, _ = history.Attest(c.Context, &historypb.AttestRequest{DiskNotRestored: true})

	// A client can add to the stated chain, but not hide itself.
	proxied := clustertest.NewProxyClient(t, clustertest.AddProxy(t, c.Cluster, localcluster.ProxyConfig{}))
	statedCtx := metadata.AppendToOutgoingContext(c.Context, "revstore-forwarded-for-bin", "CN=other")
	_, err = historypb.NewHistoryClient(proxied.ActiveConnection()).Purge(statedCtx, &historypb.PurgeRequest{Revision: 2})
	require.NoError(t, err)
	backup, err := proxied.SnapshotWithVersion(statedCtx)
	require.NoError(t, err)
	_, err = io.Copy(io.Discard, backup.Snapshot)
	require.NoError(t, err)

	lines := readAuditLines(t, logPath)
	var methods []string
	for _, line := range lines {
		methods = append(methods, line.Method)
		require.Contains(t, line.Subject, "CN=")
		require.NotContains(t, line.Request, "secret")
	}
	require.Equal(t, strings.Fields("Restore RestoreStream MemberAdd MemberUpdate MemberPromote MemberRemove Attest Purge Snapshot"), methods)
	require.Contains(t, lines[0].Request, "/test/00000001")
	require.Empty(t, lines[0].ForwardedFor)
	require.Contains(t, lines[1].Request, `line\nbreak`)
	require.Equal(t, "FailedPrecondition", lines[4].Code)
	for _, line := range lines[7:] {
		require.Equal(t, "OK", line.Code)
		require.Len(t, line.ForwardedFor, 2)
		require.Equal(t, "CN=other", line.ForwardedFor[0])
		require.Contains(t, line.ForwardedFor[1], lines[0].Subject)
	}
}

func TestCallForwardedByAMemberIsAudited(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{MemberCount: 3, TLS: true, ExtraFlags: []string{"--log-format=json"}})
	require.NoError(t, c.Members[0].Stop())
	require.NoError(t, c.Members[0].Start("--listen-peer-urls=https://"+processtest.ReserveAddress(t)))
	history := historypb.NewHistoryClient(c.NewClient(c.Members[0]).ActiveConnection())
	processtest.WaitUntilSucceeds(t, func() error {
		_, err := history.Purge(c.Context, &historypb.PurgeRequest{})
		return err
	})
	lines := append(readAuditLines(t, c.Members[1].LogPath), readAuditLines(t, c.Members[2].LogPath)...)
	require.NotEmpty(t, lines)
	origin := readAuditLines(t, c.Members[0].LogPath)[0]
	require.Equal(t, []string{origin.Address + " " + origin.Subject}, lines[0].ForwardedFor)
}

func TestChangesOfExportFenceAreAudited(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{ExtraFlags: []string{"--log-format=json"}})
	maintenance, fence := pb.NewMaintenanceClient(c.NewClient().ActiveConnection()), mvcc.NewExportFence(1)
	for _, action := range []pb.AlarmRequest_AlarmAction{pb.AlarmRequest_ACTIVATE, pb.AlarmRequest_GET, pb.AlarmRequest_DEACTIVATE} {
		_, err := maintenance.Alarm(c.Context, &pb.AlarmRequest{Action: action, MemberID: fence.MemberID, Alarm: fence.Type})
		require.NoError(t, err)
	}
	lines := readAuditLines(t, c.Members[0].LogPath)
	require.Len(t, lines, 2)
	for index, expected := range []string{"action:ACTIVATE", "action:DEACTIVATE"} {
		require.Equal(t, "Alarm", lines[index].Method)
		require.Contains(t, lines[index].Request, expected)
	}
}
