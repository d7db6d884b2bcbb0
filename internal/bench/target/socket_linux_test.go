package target

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestSocketIsFoundBesideInactiveBoundSocket(t *testing.T) {
	inactive, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	defer unix.Close(inactive)
	require.NoError(t, unix.Bind(inactive, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	remote := listener.Addr().(*net.TCPAddr)
	connection, err := net.DialTCP("tcp", nil, remote)
	require.NoError(t, err)
	defer connection.Close()
	file, err := connection.File()
	require.NoError(t, err)
	defer file.Close()
	var expected unix.Stat_t
	require.NoError(t, unix.Fstat(int(file.Fd()), &expected))

	inode, err := findSocketInode(connection.LocalAddr().(*net.TCPAddr).AddrPort(), remote.AddrPort())
	require.NoError(t, err)
	require.EqualValues(t, expected.Ino, inode)
}
