package revctl_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/internal/revctl"
)

// terminal runs revctl against one cluster.
type terminal struct {
	t       *testing.T
	cluster *localcluster.Cluster
	client  *clientv3.Client
}

type commandResult struct {
	exitCode       int
	stdout, stderr string
}

func startTerminal(t *testing.T, config localcluster.Config) *terminal {
	t.Parallel()
	cluster := clustertest.StartCluster(t, config)
	return &terminal{t: t, cluster: cluster, client: clustertest.NewClient(t, cluster)}
}

func runCommand(t *testing.T, stdin io.Reader, arguments ...string) commandResult {
	var stdout, stderr bytes.Buffer
	exitCode := revctl.Run(clustertest.NewContext(t), arguments, stdin, &stdout, &stderr)
	t.Logf("$ revctl %q\n%.2000s%s", arguments, &stdout, &stderr)
	return commandResult{exitCode, stdout.String(), stderr.String()}
}

// executeCommand splits the formatted command line at spaces.
func (term *terminal) executeCommand(stdin io.Reader, format string, values ...any) commandResult {
	return term.executeOnEndpoints(term.cluster.GetEndpoints(), stdin, format, values...)
}

func (term *terminal) executeOnEndpoints(endpoints []string, stdin io.Reader, format string, values ...any) commandResult {
	connection := []string{"--endpoints", strings.Join(endpoints, ", "), "--dial-timeout=1m", "--command-timeout=1m"}
	return runCommand(term.t, stdin, append(connection, strings.Fields(fmt.Sprintf(format, values...))...)...)
}

func (term *terminal) requireSuccess(format string, values ...any) (stdout string) {
	term.t.Helper()
	result := term.executeCommand(strings.NewReader(""), format, values...)
	require.Zero(term.t, result.exitCode, result.stderr)
	return result.stdout
}

// runUndoCommand confirms and runs the command that the output of a restore suggests.
func (term *terminal) runUndoCommand(output string) (stdout string) {
	term.t.Helper()
	match := regexp.MustCompile(`To undo: revctl (.*)`).FindStringSubmatch(output)
	require.NotNil(term.t, match, output)
	result := runCommand(term.t, strings.NewReader("y\n"), strings.Fields(match[1])...)
	require.Zero(term.t, result.exitCode, result.stderr)
	return result.stdout
}

func (term *terminal) decodeOutput(target any, format string, values ...any) {
	term.t.Helper()
	require.NoError(term.t, json.Unmarshal([]byte(term.requireSuccess(format+" -o json", values...)), target))
}

func (term *terminal) requireFailure(expectedText, format string, values ...any) {
	term.t.Helper()
	result := term.executeCommand(strings.NewReader(""), format, values...)
	require.Equal(term.t, 1, result.exitCode)
	require.Contains(term.t, result.stderr, expectedText)
}

func (term *terminal) putValue(key, value string) (revision int64) {
	response, err := term.client.Put(clustertest.NewContext(term.t), key, value)
	require.NoError(term.t, err)
	return response.Header.Revision
}

func (term *terminal) deletePrefix(prefix string) {
	_, err := term.client.Delete(clustertest.NewContext(term.t), prefix, clientv3.WithPrefix())
	require.NoError(term.t, err)
}

func (term *terminal) listValues(prefix string) map[string]string {
	response, err := term.client.Get(clustertest.NewContext(term.t), prefix, clientv3.WithPrefix())
	require.NoError(term.t, err)
	values := map[string]string{}
	for _, keyValue := range response.Kvs {
		values[string(keyValue.Key)] = string(keyValue.Value)
	}
	return values
}
