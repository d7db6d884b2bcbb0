package member

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

func startSoleMember(t *testing.T, environment []string, flags ...string) *localcluster.Process {
	process, _ := processtest.StartRevstore(t, environment, append(flags, "--data-dir", t.TempDir(), "--listen-peer-urls=http://"+processtest.ReserveAddress(t))...)
	return process
}

func TestOneClientAddressServesPlaintextAndTLS(t *testing.T) {
	t.Parallel()
	address, tlsConfig := processtest.ReserveAddress(t), &tls.Config{InsecureSkipVerify: true}
	process := startSoleMember(t, nil, "--auto-tls", "--listen-client-urls=http://"+address+",https://"+address)
	requireWritable(t, process, "http://"+address, nil)
	requireWritable(t, process, "https://"+address, tlsConfig)
	require.NoError(t, fetchWithTLS(nil, "http://"+address+"/livez"))
	require.NoError(t, fetchWithTLS(tlsConfig, "https://"+address+"/livez"))
}

func TestPingsAtTheConfiguredIntervalKeepTheConnection(t *testing.T) {
	t.Parallel()
	address := processtest.ReserveAddress(t)
	process := startSoleMember(t, nil, "--grpc-keepalive-min-time=10ms", "--listen-client-urls=http://"+address)
	requireWritable(t, process, "http://"+address, nil)
	connection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(clustertest.Timeout)))
	_, err = io.WriteString(connection, http2.ClientPreface)
	require.NoError(t, err)
	framer := http2.NewFramer(connection, connection)
	require.NoError(t, framer.WriteSettings())
	for range 10 {
		require.NoError(t, framer.WritePing(false, [8]byte{}))
		for frameType := http2.FrameSettings; frameType != http2.FramePing; {
			frame, err := framer.ReadFrame()
			require.NoError(t, err)
			frameType = frame.Header().Type
			require.NotEqual(t, http2.FrameGoAway, frameType)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func TestInitSystemIsNotifiedOnceTheServerIsReady(t *testing.T) {
	t.Parallel()
	socket, variable := processtest.ListenForNotifications(t)
	memberURL, proxyURL := "http://"+processtest.ReserveAddress(t), "http://"+processtest.ReserveAddress(t)
	clustertest.BuildProgram(t, "revstore")
	const leaderlessNotifyTimeout = 10 * time.Second
	startTime := time.Now()
	requireReady := func(clientURL string) {
		processtest.RequireReadyNotification(t, socket)
		hasTimedOut := time.Since(startTime) >= leaderlessNotifyTimeout
		_, err := processtest.FetchURL(http.DefaultClient, clientURL+"/readyz")
		require.True(t, err == nil || hasTimedOut, "%v", err)
	}
	startSoleMember(t, []string{variable}, "--listen-client-urls="+memberURL)
	requireReady(memberURL)
	processtest.StartRevstore(t, []string{variable}, "proxy", "--data-dir", t.TempDir(), "--endpoints", memberURL, "--listen-client-urls="+proxyURL)
	requireReady(proxyURL)
}

func TestInitSystemIsNotifiedWhileOtherMembersAreAbsent(t *testing.T) {
	t.Parallel()
	socket, variable := processtest.ListenForNotifications(t)
	peerURL := "http://" + processtest.ReserveAddress(t)
	processtest.StartRevstore(t, []string{variable}, "--data-dir", t.TempDir(), "--listen-client-urls=http://"+processtest.ReserveAddress(t), "--listen-peer-urls="+peerURL,
		"--initial-cluster=default="+peerURL+",absent=http://"+processtest.ReserveAddress(t))
	processtest.RequireReadyNotification(t, socket)
}
