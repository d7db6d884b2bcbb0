package index

import (
	"bytes"
	"slices"
	"sync"

	"github.com/voskar-cloud/revstore/internal/kv"
)

const (
	// maxGenerationBytes holds the counts of about 10,000 pages. A list counts its whole remainder again only if that many
	// pages of other lists came between two of its own.
	maxGenerationBytes     = 2 << 20
	pastCountOverheadBytes = 96
)

// pastCounts remembers recent counts at past revisions, which never change. Each page of a list asks for the count
// from its first key to the end of the range. That is the previous page's count minus the keys in between, so a page
// need not visit the rest of the range. It is safe for concurrent use. See journal/past-counts.md.
type pastCounts struct {
	mutex sync.Mutex
	// Counts are added to current, which replaces previous when it is full. Each slice is sorted by start.
	current, previous map[listID][]pastCount
	currentBytes      int
}

// listID is what all pages of a list share.
type listID struct {
	revision kv.Revision
	end      string
}

// pastCount is the number of live keys from start to the end of a list.
type pastCount struct {
	start     []byte
	liveCount int64
}

func searchStart(counts []pastCount, start []byte) (position int, isFound bool) {
	return slices.BinarySearchFunc(counts, start, func(count pastCount, start []byte) int { return bytes.Compare(count.start, start) })
}

// findPreceding returns the count of list with the highest start at or below start.
func (c *pastCounts) findPreceding(list listID, start []byte) (preceding pastCount, isFound bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, counts := range [][]pastCount{c.previous[list], c.current[list]} {
		position, isEqual := searchStart(counts, start)
		if !isEqual {
			position--
		}
		if position >= 0 && bytes.Compare(counts[position].start, preceding.start) >= 0 {
			preceding, isFound = counts[position], true
		}
	}
	return preceding, isFound
}

func (c *pastCounts) addCount(list listID, start []byte, liveCount int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == nil || c.currentBytes >= maxGenerationBytes {
		c.previous, c.current, c.currentBytes = c.current, map[listID][]pastCount{}, 0
	}
	position, isFound := searchStart(c.current[list], start)
	if !isFound {
		c.current[list] = slices.Insert(c.current[list], position, pastCount{bytes.Clone(start), liveCount})
		c.currentBytes += pastCountOverheadBytes + len(list.end) + len(start)
	}
}
