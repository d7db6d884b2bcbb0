package grpcserver

import (
	"bytes"
	"container/list"
	"math"
	"net"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/time/rate"
)

// closeTimeout bounds each wait for the client at the end of a connection.
const closeTimeout = time.Second

// drainPing follows the first GOAWAY. Its acknowledgement shows that no more calls are in transit.
var drainPing = [8]byte{'d', 'r', 'a', 'i', 'n'}

type connectionState int

const (
	stateOpen connectionState = iota
	// stateAnnounced has sent a GOAWAY that still admits calls.
	stateAnnounced
	// stateDraining has sent the final GOAWAY, and ignores new calls.
	stateDraining
	// stateDrained has sent everything, and waits for the client to close. Closing first could discard that output.
	stateDrained
	stateClosed
)

// connection is one client's HTTP/2 connection. Its methods, and the unexported ones of its streams, require mutex
// unless they take it.
type connection struct {
	server   *Server
	accepted net.Conn
	socket   *Socket
	// directClient owns the calls that are not forwarded.
	directClient *client

	// Only the reader uses these fields.
	lastMetadata    []hpack.HeaderField
	deferredWork    []DeferredWork
	inlineExcess    time.Duration
	settingsRate    *rate.Limiter
	unpacedBytes    int
	unreturnedBytes int // The received bytes for which no WINDOW_UPDATE was sent.

	mutex   sync.Mutex // Guards the fields below, and those of the streams.
	state   connectionState
	streams map[uint32]*Stream
	// lastStreamID is the highest that the client has used. callCount is limited by maxCallCount.
	lastStreamID      uint32
	callCount         int
	unaryHandlerCount int
	forwardedClients  map[string]*client
	// forwardedIdentities outlasts the elements of forwardedClients.
	forwardedIdentities identityCache
	pings               pingState
	deadlines           deadlineState
	reservedCalls       quota // The calls of Config.ReservedMethod beyond their client's quota of streams.
	congestion          congestionState
	// trial is nil unless the server sheds its clients.
	trial *endpointTrial
	// successors is set once the trial has drained the connection.
	successors *reconnectionGroup

	// output holds the frames for the next write. framer appends to it.
	output        outputQueue
	framer        *http2.Framer
	headerEncoder *hpack.Encoder
	headerBlock   bytes.Buffer
	// isWriting is set while a goroutine is responsible for writing output, including what is added meanwhile.
	isWriting   bool
	outputTaken sync.Cond
	// sendQueue lists, in the order of their turns, the streams whose messages wait for sendWindow or room in output.
	sendQueue                       list.List
	sendWindow, initialStreamWindow int
	// backlogBytes covers the queues of all streams, and a blocked write.
	backlogBytes      int
	hasSentSinceSweep bool
}

func newConnection(server *Server, accepted net.Conn) *connection {
	accepted, socket := adoptSocket(accepted)
	c := &connection{
		server: server, accepted: accepted, socket: socket, streams: map[uint32]*Stream{},
		settingsRate: rate.NewLimiter(maxSettingsPerSecond, maxSettingsBurst),
		sendWindow:   defaultWindowBytes, initialStreamWindow: defaultWindowBytes,
	}
	c.directClient, c.forwardedClients = c.newClient(""), map[string]*client{}
	c.reservedCalls = quota{total: &server.streamCount, guaranteed: guaranteedHandlerCount}
	c.outputTaken.L = &c.mutex
	c.framer, c.headerEncoder = http2.NewFramer(&c.output, nil), hpack.NewEncoder(&c.headerBlock)
	// Here and elsewhere, framer cannot fail: its arguments are valid, and it writes to memory.
	_ = c.framer.WriteSettings(
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: streamWindowBytes},
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: uint32(c.getMaxStreamCount())},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: maxHeaderListBytes},
	)
	_ = c.framer.WriteWindowUpdate(0, connectionWindowBytes-defaultWindowBytes)
	c.pings.keepaliveTimer = time.AfterFunc(server.config.KeepaliveInterval, c.checkKeepalive)
	c.pings.deferralTimer = time.AfterFunc(math.MaxInt64, c.acknowledgeOverduePing)
	c.deadlines.timer = time.AfterFunc(math.MaxInt64, c.expireIncompleteCalls)
	return c
}

// closeConnection takes the mutex, and cancels all calls.
func (c *connection) closeConnection() {
	_ = c.socket.Close() // It may be closed already.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.state = stateClosed
	c.pings.keepaliveTimer.Stop()
	c.pings.deferralTimer.Stop()
	c.deadlines.timer.Stop()
	for _, stream := range c.streams {
		stream.closeStream()
	}
	c.outputTaken.Signal()
}

// startDrain takes the mutex, and begins the graceful shutdown of RFC 9113, section 6.8.
func (c *connection) startDrain() {
	c.mutex.Lock()
	defer c.flushAndUnlock()
	if c.state == stateOpen {
		c.announceDrain()
	}
}

func (c *connection) announceDrain() {
	c.state = stateAnnounced
	_ = c.framer.WriteGoAway(math.MaxInt32, http2.ErrCodeNo, nil)
	_ = c.framer.WritePing(false, drainPing)
	time.AfterFunc(closeTimeout, func() {
		c.mutex.Lock()
		defer c.flushAndUnlock()
		c.refuseNewCalls()
	})
}

func (c *connection) refuseNewCalls() {
	if c.state == stateAnnounced {
		c.state = stateDraining
		_ = c.framer.WriteGoAway(c.lastStreamID, http2.ErrCodeNo, nil)
	}
}

// endIfDrained runs when all output is written.
func (c *connection) endIfDrained() {
	if c.state != stateDraining || len(c.streams) > 0 {
		return
	}
	c.state = stateDrained
	time.AfterFunc(closeTimeout, c.closeConnection)
	duplex, canHalfClose := c.socket.Conn.(interface{ CloseWrite() error })
	if canHalfClose {
		_ = duplex.CloseWrite() // The reader notices a broken connection.
	}
}
