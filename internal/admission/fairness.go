package admission

import "sync/atomic"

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
	// After a small write, this many of its client's writes are decoded, whose size the headers do not show.
	decodedWritesPerSmallWrite = 64
)

// fairnessState finds the clients whose proposals are expedited: they bypass the queue and its limits, which other
// clients have filled. See journal/client-fairness.md. The proposal queue serializes its changes.
type fairnessState struct {
	// These are the sums of Client.pendingCost, and of its squares.
	totalCost, totalSquaredCost int64
	// expeditedCost covers the proposals that are expedited for their client, and smallCost those for their size.
	expeditedCost, smallCost int64
	maxLowVolumeCost         atomic.Int64
	// excessLargeBytes is the size of the proposals of bytesPerCost or more, less that of the others. isMostlyLarge is
	// set while it is positive.
	excessLargeBytes int64
	isMostlyLarge    atomic.Bool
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
		isRefusing && c.fairness.isMostlyLarge.Load() && client.remainingDecodeCount.Add(-1) >= 0
}

func getCost(sizeBytes int) int64 { return int64(1 + sizeBytes/bytesPerCost) }

// NewCharge returns the charge of a proposal of sizeBytes. isBacklogged reports that the window or the memory is full.
func (c *Controller) NewCharge(client *Client, sizeBytes int, isBacklogged bool) Charge {
	charge := Charge{client: client, cost: int32(getCost(sizeBytes)), sizeBytes: int32(sizeBytes)}
	isSmall := client != nil && sizeBytes < SmallWriteBytes
	if isSmall && client.remainingDecodeCount.Load() < decodedWritesPerSmallWrite {
		client.remainingDecodeCount.Store(decodedWritesPerSmallWrite)
	}
	if !isBacklogged && !c.isQueueFull.Load() {
		return charge
	}
	hasRoom := c.fairness.smallCost+c.fairness.expeditedCost < c.windowCount.Load()*smallWindowEighths/8
	if isSmall && hasRoom && c.fairness.isMostlyLarge.Load() {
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
	clientCost := charge.client.pendingCost.Add(cost)
	f.totalCost += cost
	f.totalSquaredCost += cost * (2*clientCost - cost)
	if addedBytes := cost / int64(charge.cost) * int64(charge.sizeBytes); charge.cost > 1 {
		f.excessLargeBytes += addedBytes
	} else {
		f.excessLargeBytes -= addedBytes
	}
	if isMostlyLarge := f.excessLargeBytes > 0; isMostlyLarge != f.isMostlyLarge.Load() {
		f.isMostlyLarge.Store(isMostlyLarge)
	}
	maxCost := f.totalSquaredCost / max(f.totalCost, 1) / lowVolumeDivisor
	if maxCost != f.maxLowVolumeCost.Load() { // A store would invalidate the cache line of every connection's reader.
		f.maxLowVolumeCost.Store(maxCost)
	}
}
