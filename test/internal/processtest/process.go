package processtest

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

// WaitUntilSucceeds repeats operation until it returns nil.
func WaitUntilSucceeds(t *testing.T, operation func() error) {
	t.Helper()
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		assert.NoError(collector, operation())
	}, clustertest.Timeout, 10*time.Millisecond)
}

// WaitUntilLogged waits until the file at logPath contains expected.
func WaitUntilLogged(t *testing.T, logPath, expected string) {
	t.Helper()
	WaitUntilSucceeds(t, func() error {
		if log := localcluster.ReadLogTail(logPath, 1<<20); !strings.Contains(log, expected) {
			return fmt.Errorf("log does not contain %q:\n%s", expected, log)
		}
		return nil
	})
}

// RequireExit waits until process exits by itself, and checks its exit code and the end of its log.
func RequireExit(t *testing.T, process *localcluster.Process, expectedCode int, expectedText string) {
	t.Helper()
	select {
	case <-process.Exited:
	case <-time.After(clustertest.Timeout):
		require.FailNow(t, "process is still running", "expected an exit with %q", expectedText)
	}
	require.ErrorContains(t, process.DescribeExit(), expectedText)
	require.Equal(t, expectedCode, process.WaitForExitCode())
}

// StartRevstore starts the program with arguments, and returns its process and the path of its output.
func StartRevstore(t *testing.T, environment []string, arguments ...string) (*localcluster.Process, string) {
	t.Helper()
	logPath := filepath.Join(t.TempDir(), "output")
	process, err := localcluster.StartProcess(localcluster.ProcessConfig{
		Binary: clustertest.BuildProgram(t, "revstore"), Arguments: arguments, Environment: environment, LogPath: logPath,
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, process.Kill()) })
	return process, logPath
}

// ReserveAddress returns a loopback address that is reserved until the test ends.
func ReserveAddress(t *testing.T) string {
	address, release, err := localcluster.ReserveAddress()
	require.NoError(t, err)
	t.Cleanup(release)
	return address
}

// FetchURL returns the body of a response with status 200.
func FetchURL(client *http.Client, url string) (string, error) {
	response, err := client.Get(url)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("GET %s: %s: %s", url, response.Status, body)
	}
	return string(body), err
}

// ListenForNotifications returns the socket of an init system, and the variable that names it.
func ListenForNotifications(t *testing.T) (socket net.PacketConn, variable string) {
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

// RequireReadyNotification waits for READY=1 on socket.
func RequireReadyNotification(t *testing.T, socket net.PacketConn) {
	message := make([]byte, 100)
	length, _, err := socket.ReadFrom(message)
	require.NoError(t, err)
	require.Equal(t, "READY=1", string(message[:length]))
}
