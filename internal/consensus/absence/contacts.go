// Package absence decides when a voter counts as silent or stalled, and which absent voter a leader gives up. It
// affects only when absent voters are recorded and which of them is counted. Every time is a parameter, read from the
// monotonic clock.
package absence

import (
	"maps"
	"slices"
	"time"

	"github.com/voskar-cloud/revstore/internal/consensus/election"
	"github.com/voskar-cloud/revstore/internal/consensus/membership"
)

const (
	// Timeout is the time for which a cluster runs on a bare majority before it records the rest as absent.
	Timeout = 30 * time.Second
	// MinLogStall is the duration of one write from which a log counts as stalled. A slow disk stays below it.
	MinLogStall = 5 * time.Second
	// silenceReportInterval is the period at which a member tells the others which voters it does not hear.
	silenceReportInterval = time.Second
	// These are multiples of the election timeout.
	// minOwnSilenceTimeoutCount lets a voter answer a new leader before the silence from before its term counts.
	minOwnSilenceTimeoutCount = 4
	// stalledVoterTimeoutCount is how long an absent voter may hold up the commits, and how long it is then excluded.
	stalledVoterTimeoutCount = 5
)

// Contacts records when one member last heard each other one. It outlasts a leadership, and is not safe for concurrent
// use.
type Contacts struct {
	config                election.Config
	startTime, reportTime time.Duration
	lastMessageTimes      map[uint64]time.Duration
	// reportedSilenceStarts holds, for voters that this process has never heard, the earliest start of their silence
	// that a peer has reported.
	reportedSilenceStarts map[uint64]time.Duration
	exclusionEndTime      time.Duration
}

// NewContacts returns the Contacts of a process that starts at now.
func NewContacts(config election.Config, now time.Duration) *Contacts {
	return &Contacts{
		config: config, startTime: now,
		lastMessageTimes: map[uint64]time.Duration{}, reportedSilenceStarts: map[uint64]time.Duration{},
	}
}

// GetStartTime returns the time at which the process started.
func (c *Contacts) GetStartTime() time.Duration { return c.startTime }

// RecordMessage records a complete message of member id.
func (c *Contacts) RecordMessage(now time.Duration, id uint64) { c.lastMessageTimes[id] = now }

// HasHeard reports whether this process has received a message of member id.
func (c *Contacts) HasHeard(id uint64) bool {
	_, hasHeard := c.lastMessageTimes[id]
	return hasHeard
}

// ListHeardIDs returns the members for which HasHeard is true, in any order.
func (c *Contacts) ListHeardIDs() []uint64 { return slices.Collect(maps.Keys(c.lastMessageTimes)) }

// GetSilence returns the time since the last message of member id.
func (c *Contacts) GetSilence(now time.Duration, id uint64) time.Duration {
	if messageTime, hasHeard := c.lastMessageTimes[id]; hasHeard {
		return now - messageTime
	}
	if startTime, isReported := c.reportedSilenceStarts[id]; isReported {
		return now - startTime
	}
	return now - c.startTime
}

// BuildReport returns the silences that this member should now report to the others, if any.
func (c *Contacts) BuildReport(now time.Duration, current membership.Membership) map[uint64]time.Duration {
	if now < c.reportTime || len(current.AbsentIDs) > 0 {
		return nil
	}
	c.reportTime = now + silenceReportInterval
	silences := map[uint64]time.Duration{}
	for _, id := range current.ListVoterIDs() {
		if silence := c.GetSilence(now, id); id != c.config.MemberID && silence >= silenceReportInterval {
			silences[id] = silence
		}
	}
	return silences
}

// HandleReport takes the result of a peer's BuildReport.
func (c *Contacts) HandleReport(now time.Duration, current membership.Membership, silences map[uint64]time.Duration) {
	for id, silence := range silences {
		if !c.HasHeard(id) && current.IsVoter(id) && silence > c.GetSilence(now, id) {
			c.reportedSilenceStarts[id] = now - silence
		}
	}
}

// StartExclusion records that this member has begun to exclude stalled voters from its campaigns.
func (c *Contacts) StartExclusion(now time.Duration) {
	c.exclusionEndTime = now + stalledVoterTimeoutCount*c.config.ElectionTimeout
}

// IsExcluding reports whether the last StartExclusion is still in effect.
func (c *Contacts) IsExcluding(now time.Duration) bool { return now < c.exclusionEndTime }
