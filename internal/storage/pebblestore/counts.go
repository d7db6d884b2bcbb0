package pebblestore

import (
	"bytes"
	"sync"

	"github.com/voskar-cloud/revstore/internal/kv"
)

const (
	countCacheSize = 1024
	// minCachedCount keeps counts that are cheap to repeat from evicting the others.
	minCachedCount = 8
)

type cachedCount struct {
	keys     kv.Range
	revision kv.Revision
	count    int64
}

// countCache makes a paged list linear. Each page asks for the count of the rest of the range at the same revision,
// which is the previous page's count minus the keys between the two start keys.
type countCache struct {
	mutex     sync.Mutex
	entries   [countCacheSize]cachedCount
	nextIndex int
}

// findNearest returns the smallest cached range that has the same end and revision and contains keys.
func (c *countCache) findNearest(keys kv.Range, revision kv.Revision) (nearest cachedCount, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range c.entries {
		entry := &c.entries[index]
		if entry.revision == revision && entry.count != 0 && bytes.Equal(entry.keys.End, keys.End) &&
			bytes.Compare(entry.keys.Start, keys.Start) <= 0 && (!found || entry.count < nearest.count) {
			nearest, found = *entry, true
		}
	}
	return nearest, found
}

// countKeys requires a revision that can get no more events.
func (c *countCache) countKeys(source database, keys kv.Range, revision kv.Revision) (count int64, err error) {
	if keys.IsEmpty() || keys.IsSingleKey() {
		return source.countKeys(keys, revision)
	}
	switch nearest, found := c.findNearest(keys, revision); {
	case !found:
		count, err = source.countKeys(keys, revision)
	case bytes.Equal(nearest.keys.Start, keys.Start):
		return nearest.count, nil
	default:
		count, err = source.countKeys(kv.Range{Start: nearest.keys.Start, End: keys.Start}, revision)
		count = nearest.count - count
	}
	if err == nil && count >= minCachedCount {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.entries[c.nextIndex] = cachedCount{kv.Range{Start: bytes.Clone(keys.Start), End: bytes.Clone(keys.End)}, revision, count}
		c.nextIndex = (c.nextIndex + 1) % countCacheSize
	}
	return count, err
}
