// Package membudget divides the memory of a process among the components whose use depends on requests.
//
// Each component enforces its own share, so none can take memory from another, and the write path shares no lock with
// reads. The shares add up to at most three quarters of the budget. The rest is for the key index, connections and
// garbage.
package membudget

import "math"

// Budget is the memory of a process in bytes.
type Budget int64

// Ample is the zero value, which gives every share its maximum.
const Ample Budget = 0

// MinBudget is the smallest budget whose shares can return a value of the default maximum size in any response.
const MinBudget Budget = 64 << 20

// Share identifies one use of memory.
type Share int

// The shares of a Budget.
const (
	// SmallResponses, MediumResponses and LargeResponses hold responses from the start of their read until they are sent.
	SmallResponses Share = iota
	MediumResponses
	LargeResponses
	// Requests holds requests from their first byte until they are answered.
	Requests
	// UnreadMessages holds the other messages that wait for their client, such as those of watch streams.
	UnreadMessages
	// PendingWrites holds the commands that this member has proposed and not applied.
	PendingWrites
	// PeerQueue holds the messages that wait for one other member. It fills only while that member does not read.
	PeerQueue
	// LogCache holds the newest entries of the Raft log.
	LogCache
	// ApplyValues, ApplyEvents and ApplyResults hold what one call of Apply loads in advance, collects for watchers and
	// reads for responses.
	ApplyValues
	ApplyEvents
	ApplyResults
	// PreparedEntries holds the commands and values of the entries that are prepared before they are applied.
	PreparedEntries
	// UnwrittenFiles holds the storage files that are not on disk yet.
	UnwrittenFiles
	// ValueCaches holds decoded values in the storage engine.
	ValueCaches
	// RecentEvents holds events for current watchers, and ReplayedEvents for those that read from storage.
	RecentEvents
	ReplayedEvents

	shareCount
)

// shares gives each Share the budget divided by divisor, up to maxBytes, beyond which more memory gains nothing.
var shares = [shareCount]struct{ divisor, maxBytes int64 }{
	SmallResponses:  {32, 64 << 20},
	MediumResponses: {8, 512 << 20},
	LargeResponses:  {4, 2<<30 - 1}, // The size limit of a gRPC message.
	Requests:        {16, 512 << 20},
	UnreadMessages:  {32, 1 << 30},
	PendingWrites:   {64, 32 << 20},
	PeerQueue:       {64, 32 << 20},
	LogCache:        {64, 32 << 20},
	ApplyValues:     {64, 64 << 20},
	ApplyEvents:     {64, 64 << 20},
	ApplyResults:    {32, 256 << 20},
	PreparedEntries: {64, 64 << 20},
	UnwrittenFiles:  {32, 96 << 20},
	ValueCaches:     {32, 128 << 20},
	RecentEvents:    {32, 64 << 20},
	ReplayedEvents:  {32, 48 << 20},
}

// GetBytes returns the size of share.
func (b Budget) GetBytes(share Share) int {
	if b == Ample {
		return int(shares[share].maxBytes)
	}
	return int(min(int64(b)/shares[share].divisor, shares[share].maxBytes))
}

// GetMaxSharedRecordBytes returns the limit on the records that a follower has received ahead of their entries. It takes
// only what the shares leave once they reach their maxima.
func (b Budget) GetMaxSharedRecordBytes() int {
	const minBudget, divisor, maxBytes = 2 << 30, 16, 128 << 20
	if b == Ample {
		return maxBytes
	}
	return int(min(max(b-minBudget, 0)/divisor, maxBytes))
}

// GetMaxCallCount returns the limit on streams, and that on unary calls with a goroutine. A call's stacks and buffers take
// about a tenth of its part of the budget.
func (b Budget) GetMaxCallCount() int {
	const bytesPerCall, minCallCount = 512 << 10, 1024
	if b == Ample {
		return math.MaxInt32
	}
	return int(max(b/bytesPerCall, minCallCount))
}

// GetMaxWatcherBytes returns the limit on the memory of watchers and their keys. Like the key index, they are outside the
// shares, which hold only transient data.
func (b Budget) GetMaxWatcherBytes() int {
	const divisor = 16
	if b == Ample {
		return math.MaxInt
	}
	return int(b / divisor)
}

// GetMaxIndexBytes returns the memory of the key index and the leases above which a member is full. A checkpoint can
// retain a second copy of the index. See journal/resource-limits.md.
func (b Budget) GetMaxIndexBytes() int64 {
	const divisor = 3
	if b == Ample {
		return math.MaxInt64
	}
	return int64(b / divisor)
}

// GetMaxProcessorCount returns the limit on GOMAXPROCS. Scan buffers, pooled buffers and the garbage that is allocated
// during a collection grow with it, and have no share. See journal/resource-limits.md.
func (b Budget) GetMaxProcessorCount() int {
	const bytesPerProcessor, minProcessorCount = 128 << 20, 4
	if b == Ample {
		return math.MaxInt32
	}
	return int(max(b/bytesPerProcessor, minProcessorCount))
}
