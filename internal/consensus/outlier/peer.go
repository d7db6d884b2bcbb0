package outlier

import (
	"cmp"
	"time"
)

const (
	// maxReportAge is the silence after which a peer's report and round trips no longer count.
	maxReportAge = time.Second
	// The base round trip is the lowest of the current and the previous basePeriod. So a longer route counts as a fault
	// at first, and as distance later.
	basePeriod = 5 * time.Minute
)

// peer is what this member has observed of another.
type peer struct {
	report Report
	// receiveTime is the arrival of report. Other bytes have arrived from firstTrafficTime, or zero, to trafficTime.
	receiveTime, firstTrafficTime, trafficTime time.Duration
	processID                                  uint64
	// echo, unless it is zero, arrived at echoTime.
	echo       Stamp
	echoTime   time.Duration
	roundTrips window
	// echoedTime is the earliest local time at which the peer can have sent its last probe, or zero if that had no
	// echo. hasTraffic reports that a message has arrived in the current slot.
	echoedTime time.Duration
	hasTraffic bool
	// baseRoundTrips holds the minima of the previous period, and of the one that ends at baseEndTime.
	baseRoundTrips [2]time.Duration
	baseEndTime    time.Duration
	// unhealthyTime is the last time at which the peer could not have led, or was slow.
	unhealthyTime time.Duration
}

func (p *peer) addRoundTrip(now, roundTrip time.Duration) {
	p.roundTrips.addSample(roundTrip)
	switch {
	case p.baseEndTime == 0:
		p.baseRoundTrips, p.baseEndTime = [2]time.Duration{roundTrip, roundTrip}, now+basePeriod
	case now >= p.baseEndTime:
		p.baseRoundTrips, p.baseEndTime = [2]time.Duration{p.baseRoundTrips[1], roundTrip}, now+basePeriod
	default:
		p.baseRoundTrips[1] = min(p.baseRoundTrips[1], roundTrip)
	}
}

// getQueueingDelay returns the part of the typical round trip that distance does not explain.
func (p *peer) getQueueingDelay() time.Duration {
	return max(0, p.roundTrips.typical-min(p.baseRoundTrips[0], p.baseRoundTrips[1]))
}

// GetLinkDelay returns the highest queueing delay that the round trips to a peer had in both of the last slots.
func (j *Judge) GetLinkDelay() (delay time.Duration) {
	for id := range j.peers {
		if found := j.findPeer(id); found != nil {
			roundTrip := min(found.roundTrips.maxima[0], found.roundTrips.maxima[1])
			delay = max(delay, roundTrip-min(found.baseRoundTrips[0], found.baseRoundTrips[1]))
		}
	}
	return delay
}

// findPeer returns nil unless member id has sent a probe, and any bytes within maxReportAge.
func (j *Judge) findPeer(id uint64) *peer {
	if found := j.peers[id]; found != nil && j.now-found.trafficTime <= maxReportAge {
		return found
	}
	return nil
}

// HandleProbe takes a probe of member id.
func (j *Judge) HandleProbe(now time.Duration, id uint64, probe *Probe) {
	sender := j.peers[id]
	if sender == nil || sender.processID != probe.Sent.ProcessID {
		sender = &peer{processID: probe.Sent.ProcessID, unhealthyTime: now}
		j.peers[id] = sender
	}
	if now-sender.receiveTime > maxReportAge || !probe.CanLead || probe.Cause != CauseNone {
		sender.unhealthyTime = now
	}
	sender.report, sender.receiveTime, sender.firstTrafficTime, sender.trafficTime = probe.Report, now, 0, now
	if sender.echo == (Stamp{}) {
		sender.echo, sender.echoTime = probe.Sent, now
	}
	// The result is negative if a monotonic clock has stood still.
	roundTrip := now - probe.Echo.Time - probe.HoldDuration
	switch {
	case probe.Echo.ProcessID != j.config.ProcessID || roundTrip < 0:
		sender.echoedTime = 0
	case probe.Echo.Time > j.discardTime:
		sender.addRoundTrip(now, roundTrip)
		sender.echoedTime = probe.Echo.Time + probe.HoldDuration
	}
}

// RecordTraffic records bytes from member id. If they complete no message, they are no evidence against a leader: one
// large message would delay the probes of any.
func (j *Judge) RecordTraffic(now time.Duration, id uint64, hasMessage bool) {
	if sender := j.peers[id]; sender != nil {
		sender.firstTrafficTime, sender.trafficTime = cmp.Or(sender.firstTrafficTime, now), now
		sender.hasTraffic = sender.hasTraffic || hasMessage
	}
}

// getProbeGap returns the time for which other bytes have arrived in place of a probe, if that is as long as the
// evidence for a typical delay.
func (p *peer) getProbeGap() time.Duration {
	if gap := p.trafficTime - p.firstTrafficTime; p.firstTrafficTime != 0 && gap >= typicalRank*slotDuration {
		return gap
	}
	return 0
}

// endSlot counts a probe that waits behind other messages. On a full link, few probes arrive.
func (p *peer) endSlot(now time.Duration) {
	// The peer had sent its next probe by maxProbeInterval after echoedTime, unless it was paused.
	delay := now - p.echoedTime - maxProbeInterval
	if p.hasTraffic && !p.roundTrips.hasSample && p.echoedTime != 0 && delay > 0 {
		p.roundTrips.addSample(delay)
	}
	p.hasTraffic = false
	p.roundTrips.endSlot()
}

// HandleDisconnect forgets member id, whose process has ended.
func (j *Judge) HandleDisconnect(id uint64) { delete(j.peers, id) }

// discardRoundTrips is called when this member stops leading. The log no longer fills its links.
func (j *Judge) discardRoundTrips() {
	for _, observed := range j.peers {
		observed.roundTrips, observed.echoedTime = window{}, j.now
	}
	j.discardTime = j.now
}

// BuildProbe returns the probe that follows Evaluate to member id.
func (j *Judge) BuildProbe(id uint64) Probe {
	probe := Probe{Sent: Stamp{ProcessID: j.config.ProcessID, Time: j.now}, Report: j.report}
	if receiver := j.peers[id]; receiver != nil && receiver.echo != (Stamp{}) {
		probe.Echo, probe.HoldDuration, receiver.echo = receiver.echo, j.now-receiver.echoTime, Stamp{}
	}
	return probe
}
