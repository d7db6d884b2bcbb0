package archive

import (
	"context"
	"sync"
)

const (
	// cacheBytes bounds the decoded content that a History keeps.
	cacheBytes = 512 << 20
	// entryBytes approximates the memory of a decoded event, block or file description, apart from its keys and value.
	entryBytes = 160
)

// cache keeps the results of loading immutable objects. When recent is full it replaces older, so an entry survives as
// long as it is used once in each generation.
type cache struct {
	mutex         sync.Mutex
	recent, older map[any]*cacheEntry
	recentBytes   int
}

type cacheEntry struct {
	// The other fields are valid once done is closed.
	done      chan struct{}
	value     any
	sizeBytes int
	err       error
}

// addEntry requires the mutex.
func (c *cache) addEntry(key any, entry *cacheEntry) {
	if c.recent == nil || c.recentBytes >= cacheBytes/2 {
		c.recent, c.older, c.recentBytes = map[any]*cacheEntry{}, c.recent, 0
	}
	c.recent[key], c.recentBytes = entry, c.recentBytes+entry.sizeBytes
}

// loadCached shares one call of load among concurrent callers, so that call outlives ctx. An error
// is not kept.
func loadCached[T any](
	ctx context.Context, c *cache, key any, load func(context.Context) (value T, sizeBytes int, err error),
) (value T, _ error) {
	c.mutex.Lock()
	entry := c.recent[key]
	if entry == nil {
		if entry = c.older[key]; entry == nil {
			entry = &cacheEntry{done: make(chan struct{})}
			go func() {
				defer close(entry.done)
				value, sizeBytes, err := load(context.WithoutCancel(ctx))
				c.mutex.Lock()
				defer c.mutex.Unlock()
				entry.value, entry.sizeBytes, entry.err = value, sizeBytes, err
				if c.recentBytes += sizeBytes; err != nil {
					delete(c.recent, key)
					delete(c.older, key)
				}
			}()
		}
		c.addEntry(key, entry)
	}
	c.mutex.Unlock()
	select {
	case <-entry.done:
		return entry.value.(T), entry.err
	case <-ctx.Done():
		return value, ctx.Err()
	}
}
