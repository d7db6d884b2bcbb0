package main

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

func startSoleMember(t *testing.T, environment []string, flags ...string) *localcluster.Process {
	process, _ := startRevstore(t, environment, append(flags, "--data-dir", t.TempDir(), "--listen-peer-urls=http://"+reserveAddress(t))...)
	return process
}

func TestOneClientAddressServesPlaintextAndTLS(t *testing.T) {
	t.Parallel()
	address, tlsConfig := reserveAddress(t), &tls.Config{InsecureSkipVerify: true}
	process := startSoleMember(t, nil, "--auto-tls", "--listen-client-urls=http://"+address+",https://"+address)
	requireWritable(t, process, "http://"+address, nil)
	requireWritable(t, process, "https://"+address, tlsConfig)
	require.NoError(t, fetchWithTLS(nil, "http://"+address+"/livez"))
	require.NoError(t, fetchWithTLS(tlsConfig, "https://"+address+"/livez"))
}

func TestPingsAtTheConfiguredIntervalKeepTheConnection(t *testing.T) {
	t.Parallel()
	address := reserveAddress(t)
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

// listenForNotifications returns the socket of an init system, and the variable that names it.
func listenForNotifications(t *testing.T) (socket net.PacketConn, variable string) {
	// A socket's path must be shorter than that of t.TempDir on macOS.
	directory, err := os.MkdirTemp("", "")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	socket, err = net.ListenPacket("unixgram", filepath.Join(directory, "notify"))
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	require.NoError(t, socket.SetDeadline(time.Now().Add(clustertest.Timeout)))
	return socket, "NOTIFY_SOCKET=" + socket.LocalAddr().String()
}

func requireReadyNotification(t *testing.T, socket net.PacketConn) {
	message := make([]byte, 100)
	length, _, err := socket.ReadFrom(message)
	require.NoError(t, err)
	require.Equal(t, "READY=1", string(message[:length]))
}

func TestInitSystemIsNotifiedOnceTheServerIsReady(t *testing.T) {
	t.Parallel()
	socket, variable := listenForNotifications(t)
	memberURL, proxyURL := "http://"+reserveAddress(t), "http://"+reserveAddress(t)
	clustertest.BuildProgram(t, "revstore")
	const leaderlessNotifyTimeout = 10 * time.Second
	startTime := time.Now()
	requireReady := func(clientURL string) {
		requireReadyNotification(t, socket)
		hasTimedOut := time.Since(startTime) >= leaderlessNotifyTimeout
		_, err := fetchURL(http.DefaultClient, clientURL+"/readyz")
		require.True(t, err == nil || hasTimedOut, "%v", err)
	}
	startSoleMember(t, []string{variable}, "--listen-client-urls="+memberURL)
	requireReady(memberURL)
	startRevstore(t, []string{variable}, "proxy", "--data-dir", t.TempDir(), "--endpoints", memberURL, "--listen-client-urls="+proxyURL)
	requireReady(proxyURL)
}

func TestInitSystemIsNotifiedWhileOtherMembersAreAbsent(t *testing.T) {
	t.Parallel()
	socket, variable := listenForNotifications(t)
	peerURL := "http://" + reserveAddress(t)
	startRevstore(t, []string{variable}, "--data-dir", t.TempDir(), "--listen-client-urls=http://"+reserveAddress(t), "--listen-peer-urls="+peerURL,
		"--initial-cluster=default="+peerURL+",absent=http://"+reserveAddress(t))
	requireReadyNotification(t, socket)
}
