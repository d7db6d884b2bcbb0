package differential

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/backup"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

const etcdctlMemberCount = 5

// etcdctl runs the unmodified program against a cluster with mutual TLS.
type etcdctl struct {
	t         *testing.T
	path      string
	cluster   *localcluster.Cluster
	endpoints []string
}

// newCommand splits arguments at spaces.
func (e etcdctl) newCommand(arguments string) *exec.Cmd {
	files := e.cluster.Certificates
	return exec.CommandContext(clustertest.NewContext(e.t), e.path, append([]string{
		"--endpoints", strings.Join(e.endpoints, ","), "--command-timeout", "1m", "--dial-timeout", "1m",
		"--cacert", files.CAFile, "--cert", files.CertFile, "--key", files.KeyFile,
	}, strings.Fields(arguments)...)...)
}

func (e etcdctl) runWithInput(arguments, input string) string {
	e.t.Helper()
	command := e.newCommand(arguments)
	command.Stdin = strings.NewReader(input)
	output, err := command.CombinedOutput()
	require.NoError(e.t, err, "etcdctl %s: %s", arguments, output)
	return string(output)
}

func (e etcdctl) runCommand(arguments string) string {
	e.t.Helper()
	return e.runWithInput(arguments, "")
}

func (e etcdctl) requireFailure(arguments, expected string) {
	e.t.Helper()
	output, err := e.newCommand(arguments).CombinedOutput()
	require.Error(e.t, err, "etcdctl %s: %s", arguments, output)
	require.Contains(e.t, string(output), expected)
}

// readLines starts a command that does not end by itself, and returns its first lineCount lines.
func (e etcdctl) readLines(arguments string, lineCount int) []string {
	command := e.newCommand(arguments)
	output, err := command.StdoutPipe()
	require.NoError(e.t, err)
	require.NoError(e.t, command.Start())
	var lines []string
	for scanner := bufio.NewScanner(output); len(lines) < lineCount && scanner.Scan(); {
		lines = append(lines, scanner.Text())
	}
	require.NoError(e.t, command.Process.Kill())
	require.Error(e.t, command.Wait())
	return lines
}

func (e etcdctl) selectMember(member *localcluster.Member) etcdctl {
	e.endpoints = []string{member.ClientURL}
	return e
}

func findHexID(t *testing.T, output string) string {
	id := regexp.MustCompile(`\b[0-9a-f]{10,16}\b`).FindString(output)
	require.NotEmpty(t, id, output)
	return id
}

func TestEtcdctl(t *testing.T) {
	t.Parallel()
	path := clustertest.FindTool(t, "etcdctl")
	cluster := clustertest.StartCluster(t, localcluster.Config{
		MemberCount: etcdctlMemberCount, TLS: true, ExtraFlags: []string{"--peer-cert-allowed-cn=localhost"},
	})
	// The steps share the cluster, and the first expects an empty store.
	for _, step := range []struct {
		name string
		run  func(*testing.T, etcdctl)
	}{
		{"keys", checkKeys},
		{"authentication", checkAuthentication},
		{"leases", checkLeases},
		{"concurrency", checkConcurrency},
		{"endpoints", checkEndpoints},
		{"alarms", checkAlarms},
		{"snapshot", checkSnapshot},
		{"members", checkMembers},
	} {
		t.Run(step.name, func(t *testing.T) { step.run(t, etcdctl{t, path, cluster, cluster.GetEndpoints()}) })
	}
}

func checkKeys(t *testing.T, e etcdctl) {
	require.Equal(t, "OK\n", e.runCommand("put a 1"))
	require.Equal(t, "OK\na\n1\n", e.runCommand("put a 2 --prev-kv"))
	require.Equal(t, "SUCCESS\n\nOK\n", e.runWithInput("txn", "value(\"a\") = \"2\"\n\nput b 3\n\nput c 4\n\n"))
	require.Equal(t, "b\n3\na\n2\n", e.runCommand("get a --from-key --order DESCEND"))
	require.Equal(t, "a\n2\nb\n3\n", e.runCommand("get a z --stream"))
	require.Equal(t, "a\n\n", e.runCommand("get a z --keys-only --limit 1"))
	require.Contains(t, e.runCommand("get a z --count-only -w fields"), `"Count" : 2`)
	require.Equal(t, "2\n", e.runCommand("del a c --range"))
	require.Equal(t, []string{"PUT", "a", "1", "PUT", "a", "2", "DELETE", "a", ""}, e.readLines("watch a --rev 2", 9))

	require.Equal(t, "compacted revision 5\n", e.runCommand("compaction 5 --physical"))
	require.Equal(t, "1\n", e.runCommand("get a --rev 2 --print-value-only"), "the window outlasts a compaction")
	e.requireFailure("get a --rev 100", "future revision")
}

func checkAuthentication(t *testing.T, e etcdctl) {
	require.Equal(t, "Authentication Status: false\nAuthRevision: 1\n", e.runCommand("auth status"))
	require.Contains(t, e.runCommand("--user root:password put authenticated 1"), "OK\n")
	require.Equal(t, "Authentication Disabled\n", e.runCommand("auth disable"))
	require.Empty(t, e.runCommand("user list")+e.runCommand("role list"))
	// The certificate of the cluster has the common name localhost.
	for _, command := range []string{
		"user add root:password", "user add localhost --no-password", "role add tenant",
		"user grant-role localhost tenant", "role grant-permission tenant --prefix readwrite /tenant/",
		"user grant-role root root", "auth enable",
	} {
		e.runCommand(command)
	}
	require.Equal(t, "OK\n", e.runCommand("put /tenant/key value"))
	require.Contains(t, e.runCommand("role get tenant"), "[/tenant/, /tenant0)")
	e.requireFailure("put /other/key value", "permission denied")
	e.requireFailure("auth disable", "permission denied")
	require.Equal(t, "Authentication Disabled\n", e.runCommand("--user root:password auth disable"))
}

func checkLeases(t *testing.T, e etcdctl) {
	id := findHexID(t, e.runCommand("lease grant 600"))
	e.runCommand("put leased 1 --lease " + id)
	require.Contains(t, e.runCommand("lease keep-alive --once "+id), "keepalived with TTL(600)")
	require.Contains(t, e.runCommand("lease timetolive --keys "+id), "attached keys([leased])")
	require.Contains(t, e.runCommand("lease list"), id)
	e.runCommand("lease revoke " + id)
	require.Empty(t, e.runCommand("get leased"))
	require.Contains(t, e.runCommand("lease timetolive "+id), "already expired")
}

func checkConcurrency(t *testing.T, e etcdctl) {
	require.Equal(t, "locked\n", e.runCommand("lock mutex echo locked"))
	require.Contains(t, e.readLines("elect election candidate", 2), "candidate")
}

func checkEndpoints(t *testing.T, e etcdctl) {
	require.Equal(t, etcdctlMemberCount, strings.Count(e.runCommand("endpoint health --cluster"), "is healthy"))
	require.Equal(t, etcdctlMemberCount, strings.Count(e.runCommand("defrag --cluster"), "Finished defragmenting"))
	require.Equal(t, etcdctlMemberCount, strings.Count(e.runCommand("endpoint status -w fields"), `"Version" : "3.7.4"`))

	var hashes []struct{ HashKV struct{ Hash uint32 } }
	require.NoError(t, json.Unmarshal([]byte(e.runCommand("endpoint hashkv --rev 4 -w json")), &hashes))
	require.Len(t, hashes, etcdctlMemberCount)
	for _, hash := range hashes {
		require.NotZero(t, hash.HashKV.Hash)
		require.Equal(t, hashes[0], hash)
	}
}

func checkAlarms(t *testing.T, e etcdctl) {
	// The alarm names no existing member, so none clears it or repairs itself.
	request := &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: 1, Alarm: pb.AlarmType_CORRUPT}
	_, err := pb.NewMaintenanceClient(clustertest.NewClient(t, e.cluster).ActiveConnection()).Alarm(clustertest.NewContext(t), request)
	require.NoError(t, err)
	require.Contains(t, e.runCommand("alarm list"), "alarm:CORRUPT")
	require.Contains(t, e.runCommand("alarm disarm"), "alarm:CORRUPT")
	require.Empty(t, e.runCommand("alarm list"))
}

func checkSnapshot(t *testing.T, e etcdctl) {
	path := filepath.Join(t.TempDir(), "backup")
	require.Contains(t, e.selectMember(e.cluster.GetMembers()[0]).runCommand("snapshot save "+path), "Snapshot saved")
	description, err := backup.Verify(t.Context(), backup.File{Path: path})
	require.NoError(t, err)
	require.Equal(t, e.cluster.GetMembers()[0].Name, description.MemberName)
}

func checkMembers(t *testing.T, e etcdctl) {
	ctx := clustertest.NewContext(t)
	require.Equal(t, etcdctlMemberCount, strings.Count(e.runCommand("member list"), ", started, "))

	joiner, err := e.cluster.PrepareMember()
	require.NoError(t, err)
	id := findHexID(t, e.runCommand(fmt.Sprintf("member add %s --learner --peer-urls %s", joiner.Name, joiner.PeerURL)))
	e.requireFailure("member add duplicate --learner --peer-urls "+joiner.PeerURL, "Peer URLs already exists")
	e.requireFailure("member promote "+id, "in sync with leader")
	require.Contains(t, e.runCommand("member update "+id+" --peer-urls "+joiner.PeerURL), "updated")
	require.NoError(t, joiner.Start())
	for e.newCommand("member promote "+id).Run() != nil {
		require.NoError(t, ctx.Err(), "the learner did not catch up")
	}
	require.NoError(t, joiner.WaitUntilReady(ctx))

	require.Contains(t, e.runCommand("move-leader "+id), "Leadership transferred")
	leader, err := e.cluster.FindLeader(ctx)
	require.NoError(t, err)
	require.Equal(t, joiner.Name, leader.Name)

	require.Contains(t, e.runCommand("member remove "+id), "removed")
	e.requireFailure("member remove "+id, "member not found")
	require.Equal(t, "OK\n", e.runCommand("put a 3"))
}
