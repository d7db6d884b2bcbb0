package admission

import (
	"sync/atomic"
	"time"
)

const (
	// The cost of a proposal is one, plus one for each bytesPerCost.
	bytesPerCost = windowBytes / defaultWindowCount
	// A client is low-volume if its pending cost is at most 1/lowVolumeDivisor of the cost-weighted mean of all clients.
	// So none of many equal clients is, and the flooding one of many small clients determines the mean.
	lowVolumeDivisor = 4
	// Expedited proposals take at most 1/expeditedWindowDivisor of the window, so that the others still advance.
	expeditedWindowDivisor = 2
	// A client with up to guaranteedCost pending counts against that part of the largest window, and not of the current one.
	guaranteedCost = 4
	// SmallWriteBytes is the size below which a write, such as that of a Node Lease, does not wait for large ones.
	SmallWriteBytes = 2 << 10
	// Such writes fill at most smallWindowEighths of the window, together with the proposals of low-volume clients.
	smallWindowEighths = 7
	// If more are pending, they could overtake the others until those time out, so that ends after maxOvertakenDuration.
	maxOvertakenDuration = time.Second
	// Each small write lets this many more of its client's writes be decoded, whose size the headers do not show. The
	// total covers the calls of one socket read, whose headers all precede their proposals.
	decodedWritesPerSmallWrite = 64
	maxDecodedWriteCount       = 2048
	recentWriteCount           = 4096
)

// fairnessState finds the clients whose proposals are expedited: they bypass the queue and its limits, which other
// clients have filled. See journal/client-fairness.md. The proposal queue serializes its changes.
type fairnessState struct {
	// These are the sums of Client.pendingCost, and of its squares.
	totalCost, totalSquaredCost int64
	// expeditedCost covers the proposals that are expedited for their client, and smallCost those for their size.
	expeditedCost, smallCost int64
	// pendingSmallCount covers all proposals below SmallWriteBytes.
	pendingSmallCount int64
	isOrderStrict     bool
	maxLowVolumeCost  atomic.Int64
	// excessLargeBytes is the size of the proposals of bytesPerCost or more, less that of the others. isMostlyLarge is
	// set while it is positive.
	excessLargeBytes int64
	isMostlyLarge    atomic.Bool
	// These two describe about the last recentWriteCount proposals instead. A member that is short of processors has its
	// queue in the sockets, and few proposals pending.
	recentExcessBytes int64
	wasMostlyLarge    atomic.Bool
}

// Charge is what one incomplete proposal counts against its client.
type Charge struct {
	client          *Client
	cost, sizeBytes int32
	IsExpedited     bool
	// isSmall is set if the proposal is expedited for its size.
	isSmall bool
}

// IsLowVolume reports whether client, with another proposal of sizeBytes, has far less pending than the others. It takes
// no lock.
func (c *Controller) IsLowVolume(client *Client, sizeBytes int) bool {
	return client != nil && client.pendingCost.Load()+getCost(sizeBytes) <= c.fairness.maxLowVolumeCost.Load()
}

// IsExemptFromEarlyRefusal reports whether a write of client must be decoded, whatever AdmitHeaders would decide. The
// calls that wait in sockets are no reason to refuse a client that has none there, and none pending. It takes no lock.
func (c *Controller) IsExemptFromEarlyRefusal(client *Client) bool {
	if client == nil {
		return false
	}
	isQueueFull := c.isQueueFull.Load()
	isRefusing := isQueueFull || c.unreadCount.Load() > 0
	return c.IsLowVolume(client, 0) || client.pendingCost.Load() == 0 && !client.HasInputBacklog.Load() && !isQueueFull ||
		isRefusing && c.IsMostlyLarge() && client.remainingDecodeCount.Add(-1) >= 0
}

// IsMostlyLarge reports whether writes of 4 KiB and more have most of the pending or the recent bytes. It takes no lock.
func (c *Controller) IsMostlyLarge() bool {
	return c.fairness.isMostlyLarge.Load() || c.fairness.wasMostlyLarge.Load()
}

// AdmitSmallWrite reports whether a write below SmallWriteBytes may join queue although that is full, so that large
// writes are refused instead. Without hasMemory, the small ones take at most as much memory as those.
func (c *Controller) AdmitSmallWrite(queue QueueState, hasMemory bool) bool {
	isAdmitted := c.isQueueFull.Load() && queue.PendingCount < 2*maxWindows*c.config.WindowCount &&
		(c.fairness.isMostlyLarge.Load() || hasMemory && c.fairness.wasMostlyLarge.Load())
	if isAdmitted {
		c.metrics.foreground.delayed.Inc()
	}
	return isAdmitted
}

// SetOldestAge reports for how long the oldest proposal has been pending.
func (c *Controller) SetOldestAge(age time.Duration) {
	c.fairness.isOrderStrict = age >= maxOvertakenDuration && c.fairness.pendingSmallCount > c.getSmallWindowCount()
}

// ShouldReleaseSmallFirst reports whether the small ones among the waiting writes precede older large ones.
func (c *Controller) ShouldReleaseSmallFirst() bool {
	return c.IsMostlyLarge() && !c.fairness.isOrderStrict
}

func (c *Controller) getSmallWindowCount() int64 {
	return c.windowCount.Load() * smallWindowEighths / 8
}

func getCost(sizeBytes int) int64 { return int64(1 + sizeBytes/bytesPerCost) }

// NewCharge returns the charge of a proposal of sizeBytes. isBacklogged reports that the window or the memory is full.
func (c *Controller) NewCharge(client *Client, sizeBytes int, isBacklogged bool) Charge {
	charge := Charge{client: client, cost: int32(getCost(sizeBytes)), sizeBytes: int32(sizeBytes)}
	isSmall := client != nil && sizeBytes < SmallWriteBytes
	if client != nil {
		storeIfChanged(&client.isLastWriteSmall, isSmall)
	}
	if isSmall {
		if remainingCount := client.remainingDecodeCount.Load(); remainingCount < maxDecodedWriteCount {
			client.remainingDecodeCount.Store(max(remainingCount, 0) + decodedWritesPerSmallWrite)
		}
	}
	if !isBacklogged && !c.isQueueFull.Load() {
		return charge
	}
	hasRoom := c.fairness.smallCost+c.fairness.expeditedCost < c.getSmallWindowCount()
	if isSmall && hasRoom && !c.fairness.isOrderStrict && c.fairness.isMostlyLarge.Load() {
		charge.IsExpedited, charge.isSmall = true, true
	}
	if charge.IsExpedited || !c.IsLowVolume(client, sizeBytes) {
		return charge
	}
	clientCost := client.pendingCost.Load() + int64(charge.cost)
	if clientCost <= guaranteedCost {
		charge.IsExpedited = c.fairness.expeditedCost < int64(c.config.WindowCount)/expeditedWindowDivisor
	} else {
		// The start of another flood takes only a fraction of what is free.
		charge.IsExpedited = clientCost*lowVolumeDivisor <= c.windowCount.Load()/expeditedWindowDivisor-c.fairness.expeditedCost
	}
	return charge
}

// AddCharge counts an admitted proposal. It must not run concurrently with itself, NewCharge or RemoveCharge.
func (c *Controller) AddCharge(charge Charge) {
	if charge.IsExpedited {
		c.metrics.expeditedProposals.Inc()
	}
	c.fairness.addCost(charge, int64(charge.cost))
}

// RemoveCharge reverses AddCharge.
func (c *Controller) RemoveCharge(charge Charge) { c.fairness.addCost(charge, -int64(charge.cost)) }

func (f *fairnessState) addCost(charge Charge, cost int64) {
	if charge.client == nil {
		return
	}
	if charge.isSmall {
		f.smallCost += cost
	} else if charge.IsExpedited {
		f.expeditedCost += cost
	}
	if charge.sizeBytes < SmallWriteBytes {
		f.pendingSmallCount += cost
	}
	clientCost := charge.client.pendingCost.Add(cost)
	f.totalCost += cost
	f.totalSquaredCost += cost * (2*clientCost - cost)
	excessBytes := int64(charge.sizeBytes)
	if charge.cost == 1 {
		excessBytes = -excessBytes
	}
	if cost > 0 {
		f.excessLargeBytes += excessBytes
		f.recentExcessBytes += excessBytes - f.recentExcessBytes/recentWriteCount
	} else {
		f.excessLargeBytes -= excessBytes
	}
	storeIfChanged(&f.isMostlyLarge, f.excessLargeBytes > 0)
	storeIfChanged(&f.wasMostlyLarge, f.recentExcessBytes > 0)
	maxCost := f.totalSquaredCost / max(f.totalCost, 1) / lowVolumeDivisor
	if maxCost != f.maxLowVolumeCost.Load() { // A store would invalidate the cache line of every connection's reader.
		f.maxLowVolumeCost.Store(maxCost)
	}
}

// storeIfChanged avoids a store, which would invalidate the cache line of every connection's reader.
func storeIfChanged(flag *atomic.Bool, value bool) {
	if flag.Load() != value {
		flag.Store(value)
	}
}
