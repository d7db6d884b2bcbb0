// Package dissemination keeps the records of a busy cluster off the leader's link. A proposer sends a large forward to
// the other followers too, and the leader omits from an entry what its receiver already has. Nothing in this package is
// safe for concurrent use. See journal/dissemination.md.
//
// Every failure ends in a dropped append, which Raft repeats in full.
package dissemination

import (
	"time"

	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
)

const (
	// maxOmissionAge is the time for which a leader omits the records of an entry that it could not send at once.
	maxOmissionAge = 2 * time.Second
	// maxRecordAge also covers a record's wait for its entry.
	maxRecordAge = maxOmissionAge + time.Second
)

// recordKey identifies a record, whose content never changes.
type recordKey struct{ proposerID, sequence uint64 }

type arrival struct {
	key  recordKey
	time time.Duration
}

// Cache holds the records that a follower has received ahead of their entries. The zero value is empty.
type Cache struct {
	records map[recordKey]logentry.Record
	// arrivals is in the order of time, and also has removed records.
	arrivals  []arrival
	sizeBytes int
}

// AddRecords retains records until the cache has maxBytes.
func (c *Cache) AddRecords(now time.Duration, records []logentry.Record, maxBytes int) {
	if c.records == nil {
		c.records = map[recordKey]logentry.Record{}
	}
	for _, record := range records {
		key := recordKey{record.ProposerID, record.Sequence}
		if _, isCached := c.records[key]; !isCached && c.sizeBytes < maxBytes {
			c.records[key], c.arrivals = record, append(c.arrivals, arrival{key, now})
			c.sizeBytes += record.GetEncodedBytes()
		}
	}
}

// FindRecord returns the record with sequence of the process proposerID.
func (c *Cache) FindRecord(proposerID, sequence uint64) (record logentry.Record, isCached bool) {
	record, isCached = c.records[recordKey{proposerID, sequence}]
	return record, isCached
}

// RemoveRecord removes the result of FindRecord, if any.
func (c *Cache) RemoveRecord(proposerID, sequence uint64) {
	if record, isCached := c.FindRecord(proposerID, sequence); isCached {
		c.sizeBytes -= record.GetEncodedBytes()
		delete(c.records, recordKey{proposerID, sequence})
	}
}

// DropExpiredRecords removes the records that no entry will omit any more.
func (c *Cache) DropExpiredRecords(now time.Duration) {
	for len(c.arrivals) > 0 && now-c.arrivals[0].time >= maxRecordAge {
		c.RemoveRecord(c.arrivals[0].key.proposerID, c.arrivals[0].key.sequence)
		c.arrivals = c.arrivals[1:]
	}
	if len(c.arrivals) == 0 {
		*c = Cache{}
	}
}
