package rpc

import (
	"encoding/binary"
	"fmt"
	"math"
	"net/url"
	"slices"
	"strconv"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// frameReader holds the state of a connection's reader goroutine.
type frameReader struct {
	*Conn
	headerDecoder       *hpack.Decoder
	unacknowledgedBytes int

	// Of the header block being read.
	isTrailer     bool
	statusCode    string
	statusMessage string
}

func newFrameReader(conn *Conn) *frameReader {
	r := &frameReader{Conn: conn}
	r.headerDecoder = hpack.NewDecoder(4096, func(field hpack.HeaderField) {
		switch field.Name {
		case "grpc-status":
			r.statusCode = field.Value
		case "grpc-message":
			r.statusMessage = field.Value
		}
	})
	return r
}

func (r *frameReader) readFrames() {
	var err error
	for err == nil {
		err = r.readFrame()
	}
	r.Close()
	r.mutex.Lock()
	r.startDraining()
	r.mutex.Unlock()
	r.failStreams(status.Errorf(codes.Unavailable, "connection lost: %v", err), func(*Stream) bool { return true })
	close(r.closed)
}

// readFrame handles an unpadded DATA frame in the read buffer, from which the framer would copy it.
func (r *frameReader) readFrame() error {
	header, err := r.input.Peek(frameHeaderBytes)
	if err != nil {
		return err
	}
	r.hasInput.Store(true)
	payloadBytes, streamID := int(binary.BigEndian.Uint32(header)>>8), binary.BigEndian.Uint32(header[5:])&math.MaxInt32
	if http2.FrameType(header[3]) != http2.FrameData || http2.Flags(header[4]).Has(http2.FlagDataPadded) || payloadBytes > maxFrameBytes {
		return r.readOtherFrame()
	}
	frame, err := r.input.Peek(frameHeaderBytes + payloadBytes)
	if err != nil {
		return err
	}
	r.handleData(streamID, payloadBytes, frame[frameHeaderBytes:])
	_, err = r.input.Discard(len(frame))
	return err
}

func (r *frameReader) readOtherFrame() error {
	frame, err := r.framer.ReadFrame()
	if err != nil {
		return err
	}
	switch frame := frame.(type) {
	case *http2.DataFrame:
		r.handleData(frame.StreamID, int(frame.Length), frame.Data())
	case *http2.HeadersFrame:
		r.isTrailer, r.statusCode, r.statusMessage = frame.StreamEnded(), "", ""
		return r.handleHeaders(frame.StreamID, frame.HeaderBlockFragment(), frame.HeadersEnded())
	case *http2.ContinuationFrame:
		return r.handleHeaders(frame.StreamID, frame.HeaderBlockFragment(), frame.HeadersEnded())
	case *http2.RSTStreamFrame:
		r.endStream(frame.StreamID, status.Errorf(codes.Unavailable, "stream reset with %s", frame.ErrCode))
	case *http2.GoAwayFrame:
		r.mutex.Lock()
		r.startDraining()
		if len(r.streams) == 0 {
			r.Close()
		}
		r.mutex.Unlock()
		r.failStreams(ErrNotSent, func(s *Stream) bool { return s.id > frame.LastStreamID })
	default:
		r.handleControlFrame(frame)
	}
	return nil
}

func (r *frameReader) handleControlFrame(frame http2.Frame) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch frame := frame.(type) {
	case *http2.PingFrame:
		if !frame.IsAck() {
			_ = r.framer.WritePing(true, frame.Data)
		}
	case *http2.WindowUpdateFrame:
		if frame.StreamID == 0 {
			r.sendWindow += int(frame.Increment)
		} else if stream := r.streams[frame.StreamID]; stream != nil {
			stream.sendWindow += int(frame.Increment)
		}
	case *http2.SettingsFrame:
		if !frame.IsAck() {
			r.applySettings(frame)
		}
	}
	r.blockedStreams = slices.DeleteFunc(r.blockedStreams, func(stream *Stream) bool {
		stream.unsent = r.writeData(stream, stream.unsent)
		return len(stream.unsent) == 0
	})
	r.flushFrames()
}

func (r *frameReader) applySettings(frame *http2.SettingsFrame) {
	if value, isSet := frame.Value(http2.SettingInitialWindowSize); isSet {
		for _, stream := range r.streams {
			stream.sendWindow += int(value) - r.streamSendWindow
		}
		r.streamSendWindow = int(value)
	}
	if value, isSet := frame.Value(http2.SettingMaxConcurrentStreams); isSet {
		r.maxStreamCount = value
	}
	if value, isSet := frame.Value(http2.SettingHeaderTableSize); isSet {
		r.headers.setTableSize(value)
	}
	_ = r.framer.WriteSettingsAck()
}

func (r *frameReader) handleData(streamID uint32, payloadBytes int, data []byte) {
	r.mutex.Lock()
	stream := r.streams[streamID]
	r.acknowledgeBytes(0, &r.unacknowledgedBytes, payloadBytes, connWindowBytes)
	if stream != nil {
		r.acknowledgeBytes(stream.id, &stream.unacknowledgedBytes, payloadBytes, r.options.WindowBytes)
	}
	r.mutex.Unlock()
	if stream == nil {
		return
	}
	err := stream.receiveData(data)
	if err != nil {
		r.failStreams(err, func(other *Stream) bool { return other == stream })
	}
}

// acknowledgeBytes reopens a receive window once a quarter of it is used, as grpc-go does.
func (r *frameReader) acknowledgeBytes(streamID uint32, unacknowledgedBytes *int, byteCount, windowBytes int) {
	if *unacknowledgedBytes += byteCount; *unacknowledgedBytes >= windowBytes/4 {
		_ = r.framer.WriteWindowUpdate(streamID, uint32(*unacknowledgedBytes))
		*unacknowledgedBytes = 0
		r.flushFrames()
	}
}

// getMessageEnd returns the offset after the first message, which may exceed len(data).
func getMessageEnd(data []byte) int {
	if len(data) < messagePrefixBytes {
		return messagePrefixBytes
	}
	return messagePrefixBytes + int(binary.BigEndian.Uint32(data[1:]))
}

// runConsumer removes what s.consume takes from the message in s.input, and subtracts it from the length prefix.
func (s *Stream) runConsumer() {
	if end := getMessageEnd(s.input); len(s.input) > messagePrefixBytes {
		consumedEnd := messagePrefixBytes + s.consume(s.input[messagePrefixBytes:min(end, len(s.input))])
		binary.BigEndian.PutUint32(s.input[1:], uint32(end-consumedEnd))
		s.input = append(s.input[:messagePrefixBytes], s.input[consumedEnd:]...)
	}
}

// receiveData delivers complete messages. Only a message that spans frames is copied.
func (s *Stream) receiveData(data []byte) error {
	if s.isUnary() {
		return s.receiveUnaryData(data)
	}
	isBuffered := len(s.input) > 0
	if isBuffered {
		s.input = append(s.input, data...)
		data = s.input
	}
	for end := getMessageEnd(data); end <= len(data); end = getMessageEnd(data) {
		err := decodeMessage(data[:end], s.handleMessage)
		if err != nil {
			return err
		}
		data = data[end:]
	}
	if !isBuffered || len(data) < len(s.input) {
		s.input = append(s.input[:0], data...)
	}
	s.reserveMessage()
	return nil
}

// receiveUnaryData leaves the message in s.input, and decompresses it there once it is complete.
func (s *Stream) receiveUnaryData(data []byte) error {
	s.input = append(s.input, data...)
	if isCompressed(s.input) && getMessageEnd(s.input) == len(s.input) {
		err := decodeMessage(s.input, func(content []byte) {
			s.input = append(binary.BigEndian.AppendUint32(append(s.input[:0], 0), uint32(len(content))), content...)
		})
		if err != nil {
			return err
		}
	}
	if s.consume != nil && !isCompressed(s.input) {
		s.runConsumer()
	} else {
		s.reserveMessage()
	}
	return nil
}

// reserveMessage gives s.input the capacity for the message with which it starts.
func (s *Stream) reserveMessage() {
	s.input = slices.Grow(s.input, max(0, getMessageEnd(s.input)-len(s.input)))
}

func (r *frameReader) handleHeaders(streamID uint32, fragment []byte, isLastFragment bool) error {
	if _, err := r.headerDecoder.Write(fragment); err != nil || !isLastFragment {
		return err
	}
	if err := r.headerDecoder.Close(); err != nil || !r.isTrailer {
		return err
	}
	code, err := strconv.ParseUint(r.statusCode, 10, 32)
	if err != nil {
		return fmt.Errorf("response has no valid grpc-status: %w", err)
	}
	if message, err := url.PathUnescape(r.statusMessage); err == nil {
		r.statusMessage = message
	}
	r.endStream(streamID, status.Error(codes.Code(code), r.statusMessage))
	return nil
}

func (r *frameReader) endStream(streamID uint32, err error) {
	r.mutex.Lock()
	stream := r.streams[streamID]
	isOpen := stream != nil && r.removeStream(stream)
	r.mutex.Unlock()
	switch {
	case !isOpen:
	case err != nil || !stream.isUnary():
		stream.handleEnd(nil, err)
	case getMessageEnd(stream.input) != len(stream.input):
		stream.handleEnd(nil, status.Errorf(codes.Internal, "%d response bytes are not one message", len(stream.input)))
	default:
		stream.handleEnd(stream.input[messagePrefixBytes:], nil)
	}
}
