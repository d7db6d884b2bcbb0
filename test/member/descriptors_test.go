package member

import (
	"fmt"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

const descriptorLimit = 256

// exhaustListener opens descriptorLimit idle connections, and requires that the member closes the last one.
func exhaustListener(t *testing.T, listenURL string) {
	var last net.Conn
	for range descriptorLimit {
		connection, err := net.Dial("tcp", strings.TrimPrefix(listenURL, "http://"))
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		last = connection
	}
	// The member closes an admitted connection too, after 20 s without a request.
	require.NoError(t, last.SetDeadline(time.Now().Add(15*time.Second)))
	_, err := last.Read(make([]byte, 1))
	require.Error(t, err)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestIdleConnectionsLeaveDescriptorsToFilesAndOtherListeners(t *testing.T) {
	t.Parallel()
	binary := clustertest.WriteScript(t, fmt.Sprintf("ulimit -n %d && exec %s \"$@\"", descriptorLimit, clustertest.BuildProgram(t, "revstore")))
	cluster := startCluster(t, localcluster.Config{Binary: binary, MemberCount: 2})
	first, second := cluster.Members[0], cluster.Members[1]
	exhaustListener(t, first.ClientURL)

	// Every write needs the connection that the second member opens to the first.
	require.NoError(t, second.Kill())
	require.NoError(t, second.Start())
	cluster.WriteKeys(second, 1)

	exhaustListener(t, second.PeerURL)
	writer := cluster.NewClient(second)
	for range 20 {
		processtest.WaitUntilSucceeds(t, func() error { return putLargeValue(cluster.Context, writer, 1<<20) })
	}
	cluster.RequireAcknowledgedWrites(second)
}
