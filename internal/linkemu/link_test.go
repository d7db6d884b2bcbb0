package linkemu

import (
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// connectThroughLink returns both ends of a connection through a new link.
func connectThroughLink(t *testing.T, config Config) (link *Link, client, server net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	link = New(config)
	t.Cleanup(link.Close)
	address, err := link.StartRelay(listener.Addr().String())
	require.NoError(t, err)
	client, err = net.Dial("tcp", address)
	require.NoError(t, err)
	server, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = client.Close(), server.Close() })
	return link, client, server
}

func TestTransmissionsShareRateAndQueue(t *testing.T) {
	direction, start := newDirection(Config{BitsPerSecond: 8000, Delay: time.Minute, QueueBytes: 2000}), time.Now()
	for index := range 4 {
		admissionTime, arrivalTime := direction.reserveTransmission(start, 1000)
		require.Equal(t, time.Duration(index-1)*time.Second, admissionTime.Sub(start))
		require.Equal(t, time.Minute+time.Duration(index+1)*time.Second, arrivalTime.Sub(start))
	}
	_, arrivalTime := direction.reserveTransmission(start.Add(time.Hour), 1000)
	require.Equal(t, time.Hour+time.Minute+time.Second, arrivalTime.Sub(start), "an idle link must accumulate no credit")
}

func TestBytesArriveIntactAndNoEarlierThanTheLinkAllows(t *testing.T) {
	_, client, server := connectThroughLink(t, Config{BitsPerSecond: 80e6, Delay: 50 * time.Millisecond, QueueBytes: 64 << 10})
	expected, startTime := make([]byte, 1<<20), time.Now()
	_, _ = rand.Read(expected)
	go func() {
		_, _ = server.Write(expected)
		_ = server.Close()
	}()
	actual, err := io.ReadAll(client)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.Greater(t, time.Since(startTime), 150*time.Millisecond)
}

func TestBacklogStaysInSocketOfSender(t *testing.T) {
	_, _, server := connectThroughLink(t, Config{BitsPerSecond: 8000, QueueBytes: 64 << 10})
	require.NoError(t, server.(*net.TCPConn).SetWriteBuffer(32<<10))
	require.NoError(t, server.SetWriteDeadline(time.Now().Add(300*time.Millisecond)))
	acceptedBytes, err := server.Write(make([]byte, 1<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.Less(t, acceptedBytes, 320<<10)
}

func TestPartitionHoldsBytesAndClosingUntilHealed(t *testing.T) {
	link, client, server := connectThroughLink(t, Config{})
	link.Partition()
	_, err := server.Write([]byte("held"))
	require.NoError(t, errors.Join(err, server.Close(), client.SetReadDeadline(time.Now().Add(100*time.Millisecond))))
	_, err = client.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	link.Heal()
	require.NoError(t, client.SetReadDeadline(time.Time{}))
	actual, err := io.ReadAll(client)
	require.NoError(t, err)
	require.Equal(t, "held", string(actual))
}
