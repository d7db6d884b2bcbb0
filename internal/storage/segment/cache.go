package segment

import (
	"bytes"
	"math/bits"
	"sync/atomic"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

const (
	maxCachedValueBytes = 16 << 10
	// A key is hot if its last two records are at most this far apart, which is about 10,000 events.
	maxHotDistance = 2 << 20
)

// valueCache holds the values that are the likeliest to be the previous value of an event that comes soon: those of hot
// keys, which also have the longest delta chains, and those of point reads. An engine never reuses an address, so no
// entry needs invalidation. It is safe for concurrent use.
type valueCache struct{ slots *atomic.Pointer[[]cacheSlot] }

type cacheSlot struct {
	// address is that of a recent entry. It spares most misses the access to the entry, which decides.
	address atomic.Uint64
	entry   atomic.Pointer[cachedValue]
}

// newValueCache returns one of an engine's two caches.
func newValueCache(memory membudget.Budget) valueCache {
	cache := valueCache{new(atomic.Pointer[[]cacheSlot])}
	cache.resetSlots(memory)
	return cache
}

func (c *valueCache) resetSlots(memory membudget.Budget) {
	c.slots.Store(new(make([]cacheSlot, memory.GetBytes(membudget.ValueCaches)/2/maxCachedValueBytes)))
}

type cachedValue struct {
	address record.Address
	value   []byte
}

func (c *valueCache) getSlot(address record.Address) *cacheSlot {
	slots := *c.slots.Load()
	slotIndex, _ := bits.Mul64(uint64(address)*0x9E3779B97F4A7C15, uint64(len(slots)))
	return &slots[slotIndex]
}

// getValue returns the immutable value of the record at address, or nil. A nil cache is empty.
func (c *valueCache) getValue(address record.Address) []byte {
	if c == nil {
		return nil
	}
	slot := c.getSlot(address)
	if slot.address.Load() != uint64(address) {
		return nil
	}
	if entry := slot.entry.Load(); entry != nil && entry.address == address {
		return entry.value
	}
	return nil
}

// addIfHot stores the value of put. It copies it, because the caller's slice can be part of a much larger buffer.
func (c *valueCache) addIfHot(put *record.Record, value []byte) {
	if isHot(put) {
		c.addValue(put.Address, bytes.Clone(value))
	}
}

// addEventIfHot is addIfHot without the copy if the event's value was built from a delta, and so has its own buffer.
func (c *valueCache) addEventIfHot(put *record.Record, event *kv.Event) {
	if event.Delta == nil {
		c.addIfHot(put, event.Current.Value)
	} else if isHot(put) {
		c.addValue(put.Address, event.Current.Value)
	}
}

// addVersion stores the value of a result of loadVersion without a copy, unless it is cached. The key counts toward the
// size limit, because it shares the value's allocation.
func (c *valueCache) addVersion(address record.Address, version *kv.KeyValue) {
	if len(version.Key)+len(version.Value) <= maxCachedValueBytes && c.getValue(address) == nil {
		c.addValue(address, version.Value)
	}
}

func (c *valueCache) addValue(address record.Address, value []byte) {
	slot := c.getSlot(address)
	slot.entry.Store(&cachedValue{address: address, value: value})
	slot.address.Store(uint64(address))
}

func isHot(put *record.Record) bool {
	return put.Kind == record.Update && put.Address-put.PreviousAddress <= maxHotDistance && put.ValueBytes <= maxCachedValueBytes
}
