package grpcserver

import (
	"encoding/base64"
	"errors"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

const (
	grpcContentType = "application/grpc"
	gzipEncoding    = "gzip"
	// binarySuffix marks the metadata keys whose values are in base64.
	binarySuffix = "-bin"
)

func (c *connection) handleHeaders(frame *http2.MetaHeadersFrame) error {
	switch {
	case c.streams[frame.StreamID] != nil:
		return http2.StreamError{StreamID: frame.StreamID, Code: http2.ErrCodeProtocol} // gRPC has no request trailers.
	case frame.StreamID%2 == 0 || frame.StreamID <= c.lastStreamID:
		return &protocolError{http2.ErrCodeProtocol, "invalid stream identifier"}
	}
	c.lastStreamID = frame.StreamID
	switch {
	case c.state >= stateDraining:
		return nil
	case len(c.streams) >= c.getMaxStreamCount() || c.callCount >= maxCallCount:
		return http2.StreamError{StreamID: frame.StreamID, Code: http2.ErrCodeRefusedStream}
	}
	stream := &Stream{connection: c, client: c.acquireClient(frame.Fields), id: frame.StreamID, isInputEnded: frame.StreamEnded()}
	c.streams[stream.id] = stream
	isCall := frame.PseudoValue("method") == http.MethodPost && slices.ContainsFunc(frame.Fields, isGRPCContentType)
	if !isCall {
		return stream.openHTTPRequest(frame)
	}
	err := stream.openCall(frame)
	if errors.Is(err, ErrRefusedStream) {
		return http2.StreamError{StreamID: frame.StreamID, Code: http2.ErrCodeRefusedStream}
	}
	if err != nil {
		stream.failCall(err)
	}
	return nil
}

// ErrRefusedStream makes Config.AdmitCall reset the stream as unprocessed. gRPC's client then repeats the call once,
// without a delay, on the next endpoint.
var ErrRefusedStream = errors.New("the call must use another endpoint")

// openCall returns the status that refuses the call, if any.
func (s *Stream) openCall(frame *http2.MetaHeadersFrame) error {
	c := s.connection
	if frame.Truncated {
		return status.Errorf(codes.ResourceExhausted, "grpc: request headers exceed %d bytes", maxHeaderListBytes)
	}
	path := frame.PseudoValue("path")
	s.method = c.server.methods[path]
	if s.method == nil {
		return status.Errorf(codes.Unimplemented, "unknown service or method %.200q", path)
	}
	isReserved := path == c.server.config.ReservedMethod
	if s.client.queued.isExceeded() && !isReserved {
		return c.server.config.OverloadError
	}
	c.mutex.Unlock()
	refusal := c.server.config.AdmitCall(s.method.info.FullMethod, s.client.identity, frame.RegularFields())
	c.mutex.Lock()
	if refusal != nil && c.server.getShedEpoch() == 0 || s.isClosed {
		return refusal
	}
	err := s.parseFields(frame.RegularFields())
	switch {
	case refusal != nil && !s.isOnTrial():
		return refusal
	case err != nil:
		return err
	case s.method.handleUnary == nil && s.shedCall(nil):
		return c.server.config.Shed.Error
	case s.method.handleUnary == nil && (s.tryCountHandler(&s.client.streamCalls) || isReserved && s.tryCountHandler(s.client.reservedCalls)):
		s.startStreamHandler()
	case s.method.handleUnary == nil:
		// With any other code, clientv3 would end its watchers instead of trying again.
		return status.Error(codes.Unavailable, "grpc: the server's memory budget allows no more streams")
	case s.isInputEnded:
		return errIncompleteRequest
	case s.client.incompleteCalls.tryAcquire(1):
		s.isIncomplete = true
		c.deadlines.scheduleCheck(s.deadline)
	default:
		return c.server.config.OverloadError
	}
	return nil
}

func isGRPCContentType(field hpack.HeaderField) bool {
	subtype, hasPrefix := strings.CutPrefix(field.Value, grpcContentType)
	return field.Name == "content-type" && hasPrefix && (subtype == "" || subtype[0] == '+' || subtype[0] == ';')
}

// parseFields overwrites fields.
func (s *Stream) parseFields(fields []hpack.HeaderField) error {
	custom := fields[:0]
	for _, field := range fields {
		switch field.Name {
		case "content-type", "te":
		case "grpc-timeout":
			timeout, isValid := parseTimeout(field.Value)
			if !isValid {
				return status.Errorf(codes.Internal, "malformed grpc-timeout %.20q", field.Value)
			}
			if timeout == 0 {
				return errDeadlineExceeded
			}
			s.deadline = time.Now().Add(timeout)
		case "grpc-encoding":
			s.receivesGzip = field.Value == gzipEncoding
			if !s.receivesGzip && field.Value != "identity" {
				return status.Errorf(codes.Unimplemented, "grpc-encoding %.20q is not supported: use gzip or identity", field.Value)
			}
		case "grpc-accept-encoding":
			s.acceptsGzip = s.acceptsGzip || httpguts.HeaderValuesContainsToken([]string{field.Value}, gzipEncoding)
		default:
			custom = append(custom, field)
		}
	}
	return s.retainMetadata(custom)
}

// retainMetadata shares one copy of fields among consecutive calls, since a client usually repeats them.
func (s *Stream) retainMetadata(fields []hpack.HeaderField) error {
	c := s.connection
	if !slices.Equal(fields, c.lastMetadata) {
		c.lastMetadata = slices.Clone(fields)
	}
	s.metadata = c.lastMetadata
	return s.chargeFields(fields)
}

// chargeFields counts what fields hold beyond the usual size of a call.
func (s *Stream) chargeFields(fields []hpack.HeaderField) error {
	sizeBytes := -unchargedMetadataBytes
	for _, field := range fields {
		sizeBytes += int(field.Size())
	}
	if sizeBytes <= 0 {
		return nil
	}
	return s.chargeInput(sizeBytes)
}

var timeoutUnits = [256]time.Duration{
	'H': time.Hour, 'M': time.Minute, 'S': time.Second, 'm': time.Millisecond, 'u': time.Microsecond, 'n': time.Nanosecond,
}

func parseTimeout(text string) (timeout time.Duration, isValid bool) {
	if text == "" {
		return 0, false
	}
	unit := timeoutUnits[text[len(text)-1]]
	count, err := strconv.ParseUint(text[:len(text)-1], 10, 32)
	if err != nil || unit == 0 {
		return 0, false
	}
	return time.Duration(min(count, uint64(math.MaxInt64/unit))) * unit, true
}

// decodeMetadata omits a binary value that is not valid base64.
func decodeMetadata(fields []hpack.HeaderField) metadata.MD {
	pairs := make(metadata.MD, len(fields))
	for _, field := range fields {
		if strings.HasSuffix(field.Name, binarySuffix) {
			decoded, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(field.Value, "="))
			if err != nil {
				continue
			}
			field.Value = string(decoded)
		}
		pairs[field.Name] = append(pairs[field.Name], field.Value)
	}
	return pairs
}
