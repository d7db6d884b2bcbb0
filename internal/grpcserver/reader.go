package grpcserver

import (
	"bufio"
	"errors"
	"io"
	"math"
	"net"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	readBufferBytes = 32 << 10
	// pacingBytes is the input between two calls of Config.PaceReader, which a connection with little input thus seldom makes.
	pacingBytes = 32 << 10
	// A read of minBacklogBytes shows that requests have accumulated in the socket.
	minBacklogBytes = 4 << 10
)

// protocolError ends a connection with a GOAWAY frame.
type protocolError struct {
	code   http2.ErrCode
	reason string
}

func (e *protocolError) Error() string { return e.reason }

// flushingReader starts the work and writes the replies for all frames of one read from the network, before the next.
type flushingReader struct{ *connection }

func (r flushingReader) Read(buffer []byte) (int, error) {
	r.startDeferredWork()
	r.mutex.Lock()
	r.flushAndUnlock()
	if r.unpacedBytes >= pacingBytes && !r.socket.IsFromMember {
		r.unpacedBytes = 0
		r.server.config.PaceReader()
	}
	readBytes, err := r.socket.readNetwork(buffer)
	r.unpacedBytes += readBytes
	r.directClient.identity.HasInputBacklog.Store(readBytes >= minBacklogBytes)
	return readBytes, err
}

// runReader serves the connection until it is closed. It takes the mutex.
func (c *connection) runReader() {
	defer c.closeConnection()
	violation, isViolation := errors.AsType[*protocolError](c.readFrames())
	if !isViolation {
		return
	}
	c.server.metrics.protocolErrors.Inc()
	defer time.AfterFunc(closeTimeout, c.closeConnection).Stop()
	c.mutex.Lock()
	for _, stream := range c.streams {
		stream.closeStream()
	}
	if c.state < stateDraining {
		c.state = stateDraining
		_ = c.framer.WriteGoAway(c.lastStreamID, violation.code, []byte(violation.reason))
	}
	c.flushAndUnlock()
	_, _ = io.CopyN(io.Discard, c.accepted, connectionWindowBytes) // Closing with unread input could discard the GOAWAY.
}

// readFrames takes the mutex for each frame.
func (c *connection) readFrames() error {
	handshakeTimer := time.AfterFunc(handshakeTimeout, c.closeConnection)
	defer handshakeTimer.Stop()
	defer c.startDeferredWork()
	c.socket.reader = bufio.NewReaderSize(flushingReader{c}, readBufferBytes)
	preface := make([]byte, len(http2.ClientPreface))
	_, err := io.ReadFull(c.accepted, preface)
	if err != nil {
		return err
	}
	if string(preface) != http2.ClientPreface {
		return &protocolError{http2.ErrCodeProtocol, "invalid connection preface"}
	}
	framer := http2.NewFramer(nil, c.accepted)
	framer.SetReuseFrames()
	framer.SetMaxReadFrameSize(maxFrameBytes)
	framer.ReadMetaHeaders, framer.MaxHeaderListSize = hpack.NewDecoder(headerTableBytes, nil), maxHeaderListBytes
	frame, err := framer.ReadFrame()
	if err != nil {
		return convertFramerError(err)
	}
	if frame.Header().Type != http2.FrameSettings {
		return &protocolError{http2.ErrCodeProtocol, "the first frame is not SETTINGS"}
	}
	handshakeTimer.Stop()
	err = c.processFrame(frame, nil)
	for err == nil {
		err = c.processFrame(framer.ReadFrame())
	}
	return convertFramerError(err)
}

func convertFramerError(err error) error {
	code, isConnectionError := errors.AsType[http2.ConnectionError](err)
	switch {
	case isConnectionError:
		return &protocolError{http2.ErrCode(code), "invalid frame"}
	case errors.Is(err, http2.ErrFrameTooLarge):
		return &protocolError{http2.ErrCodeFrameSize, "frame exceeds SETTINGS_MAX_FRAME_SIZE"}
	default:
		return err
	}
}

// processFrame takes the mutex, and handles a result of ReadFrame.
func (c *connection) processFrame(frame http2.Frame, err error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.output.getSize() >= maxOutputBytes && c.state < stateDrained {
		switch {
		case !c.isWriting:
			c.flushOutput()
		case len(c.deferredWork) > 0:
			c.mutex.Unlock()
			c.startDeferredWork()
			c.mutex.Lock()
		default:
			c.outputTaken.Wait()
		}
	}
	if c.state == stateClosed {
		return net.ErrClosed
	}
	if c.state == stateDrained {
		return err // No reply can be sent.
	}
	if err == nil {
		c.pings.hasReceived = true
		err = c.handleFrame(frame)
	}
	streamError, isStreamError := errors.AsType[http2.StreamError](err)
	if !isStreamError {
		return err
	}
	c.lastStreamID = max(c.lastStreamID, streamError.StreamID)
	_ = c.framer.WriteRSTStream(streamError.StreamID, streamError.Code)
	c.cancelStream(streamError.StreamID)
	return nil
}

func (c *connection) handleFrame(frame http2.Frame) error {
	switch frame.(type) {
	case *http2.DataFrame, *http2.RSTStreamFrame, *http2.WindowUpdateFrame:
		if frame.Header().StreamID > c.lastStreamID {
			return &protocolError{http2.ErrCodeProtocol, "frame on an idle stream"}
		}
	}
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		c.socket.input.callCount.Add(1)
		return c.handleHeaders(frame)
	case *http2.DataFrame:
		return c.handleData(frame)
	case *http2.WindowUpdateFrame:
		return c.handleWindowUpdate(frame)
	case *http2.PingFrame:
		return c.handlePing(frame)
	case *http2.SettingsFrame:
		return c.handleSettings(frame)
	case *http2.RSTStreamFrame:
		c.trial.discardSample(frame.StreamID)
		c.cancelStream(frame.StreamID)
	case *http2.PushPromiseFrame:
		return &protocolError{http2.ErrCodeProtocol, "PUSH_PROMISE from a client"}
	}
	return nil
}

func (c *connection) cancelStream(streamID uint32) {
	stream := c.streams[streamID]
	if stream != nil {
		stream.closeStream()
	}
}

func (c *connection) handleWindowUpdate(frame *http2.WindowUpdateFrame) error {
	stream := c.streams[frame.StreamID]
	switch {
	case frame.StreamID == 0:
		c.sendWindow += int(frame.Increment)
		if c.sendWindow > math.MaxInt32 {
			return &protocolError{http2.ErrCodeFlowControl, "connection window overflows"}
		}
	case stream != nil:
		stream.windowOffset += int(frame.Increment)
		if stream.getSendWindow() > math.MaxInt32 {
			return http2.StreamError{StreamID: stream.id, Code: http2.ErrCodeFlowControl}
		}
		stream.scheduleOutput()
	}
	return nil
}

func (c *connection) handleSettings(frame *http2.SettingsFrame) error {
	if frame.IsAck() {
		return nil
	}
	if !c.settingsRate.Allow() {
		return &protocolError{http2.ErrCodeEnhanceYourCalm, "too many SETTINGS frames"}
	}
	previousWindow := c.initialStreamWindow
	err := frame.ForeachSetting(func(setting http2.Setting) error {
		switch setting.ID {
		case http2.SettingInitialWindowSize:
			c.initialStreamWindow = int(setting.Val)
		case http2.SettingHeaderTableSize:
			c.headerEncoder.SetMaxDynamicTableSize(setting.Val)
		}
		return setting.Valid()
	})
	if err != nil {
		return err
	}
	_ = c.framer.WriteSettingsAck()
	if c.initialStreamWindow > previousWindow {
		for _, stream := range c.streams {
			stream.scheduleOutput()
		}
	}
	return nil
}
