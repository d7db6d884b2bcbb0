package grpcserver

import (
	"encoding/binary"
	"errors"
	"hash/maphash"
	"slices"
	"time"

	"github.com/voskar-cloud/revstore/internal/rpcmeta"
)

const (
	// A request has departed if it has not returned within departurePingCount round trips, pingInterval apart. A timer
	// alone would also count pauses and stalls. clientv3 starts its backoff, waits up to 28 ms, and sends the retry. Each of
	// these can lose a race against one acknowledgement, if the client is paused too.
	departurePingCount = 6
	pingInterval       = 30 * time.Millisecond
	// minRefusalTimeout is the remaining time that a call needs for a refusal.
	minRefusalTimeout = 500 * time.Millisecond
)

// trialPingTag and the id of the refused stream form the payload of those pings.
const trialPingTag uint32 = 0x73686564

var requestSeed = maphash.MakeSeed()

// ShedConfig lets a slow server move the clients that have other endpoints, and keep those that have none.
//
// Nothing that a client sends names its endpoints. So the server refuses its calls, and observes whether the retries
// return. If they do not, it drains the connection and delays the handshake of the next one, which keeps the server out
// of the client's round robin. See journal/shedding-clients.md.
type ShedConfig struct {
	// GetEpoch, if not nil, runs for each call. It returns zero unless the server sheds its clients. Each other value
	// discards what the server knows of their endpoints.
	GetEpoch func() uint64
	// RecordRefusal, if not nil, runs for each call that gets Error before its handler.
	RecordRefusal func()
	// Clients that send metadata with ClientKey repeat a call of Methods after Error, on their next endpoint.
	Methods   []string
	ClientKey string
	Error     error
}

func (s *Server) getShedEpoch() uint64 {
	if s.config.Shed.GetEpoch == nil {
		return 0
	}
	return s.config.Shed.GetEpoch()
}

// findTrial returns nil unless the server sheds its clients, and the call is one that its client would repeat.
func (s *Stream) findTrial() *endpointTrial {
	c := s.connection
	if !s.method.isShed {
		return nil
	}
	epoch := c.server.getShedEpoch()
	if epoch == 0 {
		c.trial = nil
		return nil
	}
	if !s.hasRetryingClient() {
		return nil
	}
	if c.trial == nil || c.trial.epoch != epoch {
		c.trial = newEndpointTrial(epoch)
	}
	return c.trial
}

func (s *Stream) hasRetryingClient() bool {
	c := s.connection
	return !c.socket.IsFromMember && !c.socket.IsFromGateway && !s.HasMetadata(rpcmeta.SharedConnectionKey) &&
		s.HasMetadata(c.server.config.Shed.ClientKey)
}

// IsMovable reports whether s is a unary call from before the server began to shed its clients, which its client would
// repeat. If it then fails with Config.OverloadError, it gets ShedConfig.Error. It takes no lock.
func (s *Stream) IsMovable() bool {
	return s.method != nil && s.method.isShed && s.method.handleUnary != nil && s.admittedEpoch.Load() == 0 &&
		s.connection.server.getShedEpoch() != 0 && s.hasRetryingClient() && s.hasTimeForRetry()
}

func (s *Stream) hasTimeForRetry() bool {
	return s.deadline.IsZero() || time.Until(s.deadline) >= minRefusalTimeout
}

// isOnTrial reports whether shedCall must see the call before any other refusal, which its client would not repeat.
func (s *Stream) isOnTrial() bool {
	trial := s.findTrial()
	return trial != nil && trial.result != lacksOtherEndpoints
}

// shedCall reports whether the call must fail with ShedConfig.Error. request is nil for a stream.
func (s *Stream) shedCall(request []byte) (isRefused bool) {
	c, trial := s.connection, s.findTrial()
	if trial == nil {
		return false
	}
	if len(request) > smallMessageBytes {
		s.admittedEpoch.Store(trial.epoch)
		return false
	}
	key := requestKey{s.method, maphash.Bytes(requestSeed, request)}
	if c.successors != nil && slices.Contains(trial.departedKeys, key) {
		c.successors.isAmbiguous.Store(true) // The drain was premature.
	}
	call := trialCall{key: key, streamID: s.id, isUnary: s.method.handleUnary != nil, canRetry: s.hasTimeForRetry()}
	isRefused, isSample := trial.handleCall(call)
	if isSample {
		c.sendTrialPing(s.id)
	}
	if trial.result == isUndecided && call.isUnary {
		if trial.cohort.addCall(key, trial.refusalCounts[key] == 1) {
			c.sendTrialPing(trial.getCohortPingID())
		}
		if trial.cohort.hasDeparted() && c.state == stateOpen {
			trial.result, trial.samples = hasOtherEndpoints, nil
			c.drainIfDeparted(trial)
		}
	}
	if isRefused {
		c.server.metrics.shedCalls.Inc()
		if recordRefusal := c.server.config.Shed.RecordRefusal; recordRefusal != nil {
			recordRefusal()
		}
	} else {
		s.admittedEpoch.Store(trial.epoch)
	}
	return isRefused
}

// MustMove reports whether the handler of a stream must end it, so that its client can resume it on another endpoint.
func (s *Stream) MustMove() bool {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	trial := s.findTrial()
	return trial != nil && (trial.result == hasOtherEndpoints || trial.result == isUndecided && s.admittedEpoch.Load() != trial.epoch)
}

// convertOverload lets a client repeat a call elsewhere that has waited in vain. Neither error has had an effect.
func (s *Stream) convertOverload(err error) error {
	config := &s.connection.server.config
	if err != nil && s.method != nil && errors.Is(err, config.OverloadError) && (s.IsMovable() || s.isOnTrial()) {
		return config.Shed.Error
	}
	return err
}

// recordEarlyFailure is called for a call that fails before it has a handler.
func (s *Stream) recordEarlyFailure(err error) {
	if c := s.connection; c.trial != nil && !errors.Is(err, c.server.config.Shed.Error) {
		c.trial.samples = nil // The call may have been a retry.
		c.trial.cohort.discardEvidence()
	}
}

func (c *connection) sendTrialPing(streamID uint32) {
	var payload [8]byte
	binary.BigEndian.PutUint32(payload[:], trialPingTag)
	binary.BigEndian.PutUint32(payload[4:], streamID)
	_ = c.framer.WritePing(false, payload)
}

// handleTrialPing takes the acknowledgement of any ping.
func (c *connection) handleTrialPing(payload [8]byte) {
	tag, streamID := binary.BigEndian.Uint32(payload[:]), binary.BigEndian.Uint32(payload[4:])
	trial := c.trial
	if tag == trialPingTag && trial != nil && streamID == trial.getCohortPingID() {
		c.handleCohortPing(trial)
		return
	}
	sample := trial.findSample(streamID)
	if tag != trialPingTag || sample == nil || sample.isWaiting || c.state != stateOpen {
		return
	}
	sample.pingCount++
	if sample.pingCount < departurePingCount || c.hasDelayedCall(sample.lastStreamID) {
		sample.isWaiting = true
		time.AfterFunc(pingInterval, func() {
			c.mutex.Lock()
			defer c.flushAndUnlock()
			sample.isWaiting, sample.lastStreamID = false, c.lastStreamID
			if c.state == stateOpen {
				c.sendTrialPing(streamID)
			}
		})
		return
	}
	trial.recordDeparture(sample)
	c.drainIfDeparted(trial)
}

func (c *connection) drainIfDeparted(trial *endpointTrial) {
	if trial.result == hasOtherEndpoints && trial.epoch == c.server.getShedEpoch() {
		c.server.metrics.shedConnections.Inc()
		c.successors = c.server.reconnections.expectConnection(time.Now(), c.accepted.RemoteAddr())
		c.announceDrain()
	}
}

// hasDelayedCall reports whether a retry may wait for a stream or, up to lastStreamID, for flow control. A ping passes it.
func (c *connection) hasDelayedCall(lastStreamID uint32) bool {
	for id, stream := range c.streams {
		if stream.isIncomplete && id <= lastStreamID {
			return true
		}
	}
	return len(c.streams) >= c.getMaxStreamCount()
}
