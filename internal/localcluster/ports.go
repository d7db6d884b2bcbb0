package localcluster

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"syscall"
)

// PortsPerMember counts a member's client, peer and metrics port.
const PortsPerMember = 3

// ErrPortUnavailable reports a port that another program uses.
var ErrPortUnavailable = errors.New("not available")

// Free ports lie below the ephemeral range, so that no outgoing connection takes the port of a stopped member.
const (
	minFreePort     = 12000
	maxFreePort     = 32000
	maxPortAttempts = 1000
)

// portAllocator hands out loopback TCP ports. It holds the UDP port of the same number as a reservation that other
// allocators respect, also those of other processes.
type portAllocator struct {
	mutex         sync.Mutex // Guards the fields below.
	nextFixedPort int        // 0 selects random ports.
	reservations  []io.Closer
}

// ReserveAddress returns a free loopback host:port that no Cluster uses until release is called.
func ReserveAddress() (address string, release func(), err error) {
	var allocator portAllocator
	address, err = allocator.allocateAddress()
	return address, allocator.releaseAll, err
}

func (a *portAllocator) allocateAddress() (address string, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if port := a.nextFixedPort; port != 0 {
		a.nextFixedPort++
		return a.reservePort(port)
	}
	for range maxPortAttempts {
		if address, err = a.reservePort(minFreePort + rand.IntN(maxFreePort-minFreePort)); err == nil {
			break
		}
	}
	return address, err
}

func (a *portAllocator) reservePort(port int) (string, error) {
	address := fmt.Sprintf("127.0.0.1:%d", port)
	reservation, err := net.ListenPacket("udp", address)
	if err != nil {
		// The message omits the reservation's protocol, which is not the one that the member would use.
		return "", fmt.Errorf("port %d is %w: %w", port, ErrPortUnavailable, errors.Unwrap(err))
	}
	if err := checkBindable(port); err != nil {
		_ = reservation.Close()
		return "", fmt.Errorf("port %d is %w: %w", port, ErrPortUnavailable, err)
	}
	a.reservations = append(a.reservations, reservation)
	return address, nil
}

func (a *portAllocator) releaseAll() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, reservation := range a.reservations {
		_ = reservation.Close()
	}
	a.reservations = nil
}

// checkBindable tests whether a server could listen on port. The socket never listens: a concurrently forked child
// shares it until exec, and a listening copy would make the member's own bind fail.
func checkBindable(port int) error {
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return err
	}
	defer func() { _ = syscall.Close(socket) }()
	syscall.CloseOnExec(socket)
	if err := syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1); err != nil {
		return err
	}
	return syscall.Bind(socket, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}})
}
