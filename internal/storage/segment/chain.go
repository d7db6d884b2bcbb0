package segment

import (
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

// hasPrevious reports whether the predecessor of current in its key's chain is stored. That of a creation is a
// tombstone, which expiry drops.
func (s *fileSet) hasPrevious(current *record.Record) bool {
	return current.PreviousAddress != 0 && (current.Kind != record.Create || current.PreviousAddress >= s.expired.End)
}

// rewindChain replaces current, which satisfies isAfter, by the oldest record of its chain that does. isAfter is
// true for a suffix of the chain, and false at and below the base revision. If a record precedes that one,
// rewindChain decodes it into before and returns true.
func (s *fileSet) rewindChain(current, before *record.Record, isAfter func(*record.Record) bool) (hasBefore bool, err error) {
	for level := len(current.SkipAddresses) - 1; level >= 0; level-- {
		for current.SkipAddresses[level] >= s.expired.End {
			if err := s.readRecord(current.SkipAddresses[level], before); err != nil {
				return false, err
			}
			if !isAfter(before) {
				break
			}
			*current = *before
		}
	}
	for s.hasPrevious(current) {
		if err := s.readRecord(current.PreviousAddress, before); err != nil {
			return false, err
		}
		if !isAfter(before) {
			return true, nil
		}
		*current = *before
	}
	return false, nil
}

// findVersion decodes into output the newest record at or below revision of the chain that ends at address, and
// reports whether there is one.
func (s *fileSet) findVersion(address record.Address, revision kv.Revision, output *record.Record) (bool, error) {
	if err := s.readRecord(address, output); err != nil || output.Revision <= revision {
		return err == nil, err
	}
	current := *output
	return s.rewindChain(&current, output, func(candidate *record.Record) bool { return candidate.Revision > revision })
}

// describeVersion returns the version that stored describes, without its key and value.
func describeVersion(stored *record.Record) kv.KeyValue {
	return kv.KeyValue{CreateRevision: stored.CreateRevision, ModRevision: stored.Revision, Version: stored.Version, Lease: stored.Lease}
}

// newKeyValue returns the version that stored describes, with the key and, if withValue, room for the value in one
// allocation.
func newKeyValue(stored *record.Record, withValue bool, allocate func(sizeBytes int) []byte) kv.KeyValue {
	version := describeVersion(stored)
	keyBytes := stored.GetKeyBytes()
	if !withValue || !stored.IsPut() {
		version.Key = stored.AppendKey(allocate(keyBytes)[:0])
		return version
	}
	buffer := allocate(keyBytes + stored.ValueBytes)
	version.Key, version.Value = stored.AppendKey(buffer[:0:keyBytes]), buffer[keyBytes:]
	return version
}

// loadVersion returns the newest version at or below revision of the chain that ends at address, and decodes its
// record, which can be a tombstone, into put. It returns the zero value if the key was not live. cache can be nil.
func (s *fileSet) loadVersion(
	address record.Address, revision kv.Revision, withValue bool, cache *valueCache, allocate func(int) []byte, put *record.Record,
) (kv.KeyValue, error) {
	if isFound, err := s.findVersion(address, revision, put); !isFound || !put.IsPut() {
		return kv.KeyValue{}, err
	}
	return s.loadPut(put, withValue, cache, allocate)
}

// loadPut returns the version that put describes. cache can be nil.
func (s *fileSet) loadPut(put *record.Record, withValue bool, cache *valueCache, allocate func(int) []byte) (kv.KeyValue, error) {
	var cached []byte
	if withValue {
		cached = cache.getValue(put.Address)
	}
	needsDecoding := withValue && cached == nil
	version := newKeyValue(put, needsDecoding, allocate)
	if needsDecoding {
		return version, s.decodeValue(put, version.Value, nil)
	}
	version.Value = cached
	return version, nil
}
