package target

import (
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/voskar-cloud/revstore/internal/linkemu"
	"github.com/voskar-cloud/revstore/internal/localcluster"
)

// PeerNetwork forwards all peer traffic of a local cluster, and holds it back between partitioned
// members. Like packet loss under TCP, a partition delays bytes and closes silently until it heals.
type PeerNetwork struct {
	// delay is added to each direction of each link, with or without a fault.
	delay time.Duration

	mutex     sync.Mutex
	unblocked sync.Cond       // On mutex.
	blocked   map[[2]int]bool // By member indexes: sender, receiver.
	// conditions holds the links that have limits, with the same keys.
	conditions map[[2]int]linkemu.Config
	members    []*localcluster.Member
	listeners  []net.Listener
	// hasMembers is closed by setMembers, which the first connections precede.
	hasMembers chan struct{}
}

func newPeerNetwork(roundTrip time.Duration) *PeerNetwork {
	n := &PeerNetwork{
		delay:   roundTrip / 2,
		blocked: map[[2]int]bool{}, conditions: map[[2]int]linkemu.Config{}, hasMembers: make(chan struct{}),
	}
	n.unblocked.L = &n.mutex
	return n
}

// startProxy implements localcluster.Config.GetAdvertisedPeerAddress.
func (n *PeerNetwork) startProxy(memberIndex int, listenAddress string) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", fmt.Errorf("start peer proxy: %w", err)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.listeners = append(n.listeners, listener)
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go n.forwardConnection(conn, memberIndex, listenAddress)
		}
	}()
	return listener.Addr().String(), nil
}

func (n *PeerNetwork) setMembers(members []*localcluster.Member) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.members = members
	close(n.hasMembers)
}

func (n *PeerNetwork) forwardConnection(dialerConn net.Conn, listenerIndex int, address string) {
	getDialerIndex := sync.OnceValue(func() int {
		<-n.hasMembers
		return n.findOwner(dialerConn)
	})
	go getDialerIndex() // At the start of a partition, the lookup would delay the links that remain.
	getForwardLink := func() [2]int { return [2]int{getDialerIndex(), listenerIndex} }
	getBackwardLink := func() [2]int { return [2]int{listenerIndex, getDialerIndex()} }
	defer dialerConn.Close()
	n.waitUntilConnected(getForwardLink)
	listenerConn, err := net.Dial("tcp", address)
	if err != nil {
		n.waitUntilConnected(getBackwardLink)
		return
	}
	go n.copyBytes(dialerConn, listenerConn, getBackwardLink)
	n.copyBytes(listenerConn, dialerConn, getForwardLink)
}

// copyBytes passes on bytes, and the end of source, while their link is not blocked.
func (n *PeerNetwork) copyBytes(connection, source net.Conn, getLink func() [2]int) {
	destination := linkemu.NewWriter(connection, func() linkemu.Config { return n.getConditions(getLink) })
	defer destination.Close()
	buffer := make([]byte, 64<<10)
	for {
		byteCount, readError := source.Read(buffer)
		n.waitUntilConnected(getLink)
		if _, err := destination.Write(buffer[:byteCount]); err != nil || readError != nil {
			return
		}
	}
}

func (n *PeerNetwork) getConditions(getLink func() [2]int) linkemu.Config {
	n.mutex.Lock()
	hasConditions := len(n.conditions) > 0
	n.mutex.Unlock()
	if !hasConditions {
		return linkemu.Config{Delay: n.delay}
	}
	link := getLink()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	config := n.conditions[link]
	config.Delay += n.delay
	return config
}

func (n *PeerNetwork) waitUntilConnected(getLink func() [2]int) {
	n.mutex.Lock()
	isPartitioned := len(n.blocked) > 0
	n.mutex.Unlock()
	if !isPartitioned {
		return
	}
	link := getLink()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for n.blocked[link] {
		n.unblocked.Wait()
	}
}

// findOwner returns the index of the member that holds the other end of conn, or -1 if it has been closed. It queries
// one socket, because a parse of /proc/net/tcp on a busy machine outlasts the members' connect timeout.
func (n *PeerNetwork) findOwner(conn net.Conn) int {
	dialer, listener := conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr)
	inode, err := findSocketInode(dialer.AddrPort(), listener.AddrPort())
	if err != nil {
		return -1
	}
	n.mutex.Lock()
	members := n.members
	n.mutex.Unlock()
	for _, member := range members {
		if process, err := procfs.NewProc(member.GetPID()); err == nil {
			targets, _ := process.FileDescriptorTargets()
			if slices.Contains(targets, fmt.Sprintf("socket:[%d]", inode)) {
				return member.Index
			}
		}
	}
	return -1
}

// BlockLinks holds back what senders send to receivers.
func (n *PeerNetwork) BlockLinks(senders, receivers []*localcluster.Member) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, sender := range senders {
		for _, receiver := range receivers {
			n.blocked[[2]int{sender.Index, receiver.Index}] = true
		}
	}
}

// PartitionMembers is BlockLinks in both directions.
func (n *PeerNetwork) PartitionMembers(first, second []*localcluster.Member) {
	n.BlockLinks(first, second)
	n.BlockLinks(second, first)
}

// DegradeLinks applies config to each direction of each peer connection of members, until UnblockLinks.
func (n *PeerNetwork) DegradeLinks(members []*localcluster.Member, config linkemu.Config) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, member := range members {
		for _, other := range n.members {
			n.conditions[[2]int{member.Index, other.Index}] = config
			n.conditions[[2]int{other.Index, member.Index}] = config
		}
	}
}

// UnblockLinks heals all partitions and degraded links.
func (n *PeerNetwork) UnblockLinks() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	clear(n.blocked)
	clear(n.conditions)
	n.unblocked.Broadcast()
}

func (n *PeerNetwork) close() {
	n.UnblockLinks()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, listener := range n.listeners {
		_ = listener.Close()
	}
}
