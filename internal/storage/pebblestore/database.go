package pebblestore

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// maxStepsBeforeSeek is about the number of iterator steps that cost as much as one seek.
const maxStepsBeforeSeek = 16

func newOptions() *pebble.Options {
	options := &pebble.Options{
		DisableWAL:                  true,
		FormatMajorVersion:          pebble.FormatValueSeparation,
		CacheSize:                   512 << 20, // includes the memtables
		MemTableSize:                64 << 20,
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       2,
		L0StopWritesThreshold:       100,
		LBaseMaxBytes:               256 << 20,
		MaxOpenFiles:                4096,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 3 },
		Logger:                      logger{},
		// The default handler ends the process. The failed read reports the corruption instead.
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	}
	options.TargetFileSizes[0] = 8 << 20
	for level := range options.Levels {
		options.Levels[level].BlockSize = 8 << 10
		options.Levels[level].IndexBlockSize = 64 << 10
		options.Levels[level].FilterPolicy = bloom.FilterPolicy(10)
		options.Levels[level].Compression = func() *sstable.CompressionProfile { return sstable.MinLZCompression }
	}
	return options
}

type logger struct{}

func (logger) Infof(format string, args ...any)  { slog.Debug(fmt.Sprintf(format, args...)) }
func (logger) Errorf(format string, args ...any) { slog.Error(fmt.Sprintf(format, args...)) }
func (logger) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }

func classifyError(err error) error {
	if err != nil && pebble.IsCorruptionError(err) {
		return fmt.Errorf("%w: %w", storage.ErrCorrupt, err)
	}
	return err
}

// database reads the key spaces of one Pebble instance.
type database struct{ *pebble.DB }

// getRecord returns a copy of the value of key, or nil if it has none.
func (d database) getRecord(key []byte) ([]byte, error) {
	value, closer, err := d.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, classifyError(err)
	}
	return bytes.Clone(value), closer.Close()
}

func (d database) useIterator(lowerBound, upperBound []byte, use func(*pebble.Iterator) error) error {
	iterator, err := d.NewIter(&pebble.IterOptions{LowerBound: lowerBound, UpperBound: upperBound})
	if err != nil {
		return err
	}
	return classifyError(errors.Join(use(iterator), iterator.Close()))
}

// loadVersion completes a live version of which Key and ModRevision are set.
func (d database) loadVersion(version *kv.KeyValue) error {
	decoded, err := d.loadRecord(version.Key, version.ModRevision, nil)
	*version = decoded.version
	return err
}

// scanEventRecords visits the records from lowerBound up to upperBound. A record's key is valid only during the call.
func (d database) scanEventRecords(lowerBound, upperBound []byte, descending bool, visit func(eventRecord) bool) error {
	if bytes.Compare(lowerBound, upperBound) >= 0 {
		return nil
	}
	return d.useIterator(lowerBound, upperBound, func(iterator *pebble.Iterator) error {
		for isValid, advance := startIteration(iterator, descending); isValid; isValid = advance() {
			record, err := decodeEventRecord(iterator.Key(), iterator.Value())
			if err != nil || !visit(record) {
				return err
			}
		}
		return nil
	})
}

func startIteration(iterator *pebble.Iterator, descending bool) (isValid bool, advance func() bool) {
	if descending {
		return iterator.Last(), iterator.Prev
	}
	return iterator.First(), iterator.Next
}

func (d database) findHeader(revision kv.Revision) (kv.RevisionHeader, error) {
	header := kv.RevisionHeader{Revision: kv.InitialRevision}
	err := d.scanEventRecords([]byte{eventPrefix}, encodeEventKey(max(revision, 0), 1), true, func(record eventRecord) bool {
		header = record.header
		return false
	})
	return header, err
}

// scanIndex visits the keys that were live at revision. It passes the index prefix, valid only during the call, in
// place of the version's Key, so that counting does not allocate.
func (d database) scanIndex(keys kv.Range, revision kv.Revision, visit func(prefix []byte, version kv.KeyValue) bool) error {
	if keys.IsEmpty() {
		return nil
	}
	upperBound := []byte{indexPrefix + 1}
	if len(keys.End) != 0 {
		upperBound = encodeIndexPrefix(keys.End)
	}
	return d.useIterator(encodeIndexKey(keys.Start, revision), upperBound, func(iterator *pebble.Iterator) error {
		var prefix []byte
		for isValid := iterator.First(); isValid; {
			currentPrefix, modRevision := splitIndexKey(iterator.Key())
			prefix = append(prefix[:0], currentPrefix...)
			targetRevision := revision
			if modRevision <= revision {
				version := kv.KeyValue{ModRevision: modRevision}
				if _, err := readAttributes(iterator.Value(), &version); err != nil {
					return err
				}
				if (version.Exists() && !visit(prefix, version)) || keys.IsSingleKey() {
					return nil
				}
				targetRevision = 0 // sorts after every version of this key
			}
			prefix = appendIndexRevision(prefix, targetRevision)
			isValid = advanceIterator(iterator, prefix)
		}
		return nil
	})
}

// advanceIterator moves to the first key at or above target, which is usually only a few steps away.
func advanceIterator(iterator *pebble.Iterator, target []byte) bool {
	for range maxStepsBeforeSeek {
		if !iterator.Next() {
			return false
		}
		if bytes.Compare(iterator.Key(), target) >= 0 {
			return true
		}
	}
	return iterator.SeekGE(target)
}

func (d database) countKeys(keys kv.Range, revision kv.Revision) (count int64, err error) {
	err = d.scanIndex(keys, revision, func([]byte, kv.KeyValue) bool {
		count++
		return true
	})
	return count, err
}

func (d database) findVersion(key []byte, revision kv.Revision, withValue bool) (result kv.KeyValue, err error) {
	err = d.scanIndex(kv.NewKeyRange(key), revision, func(_ []byte, version kv.KeyValue) bool {
		result = version
		result.Key = slices.Clone(key)
		return false
	})
	if err == nil && withValue && result.Exists() {
		err = d.loadVersion(&result)
	}
	return result, err
}

// scanKeyEvents serves a query for one key from the index. It does not set the records' previousRevision, and sets only
// the Revision of their headers.
func (d database) scanKeyEvents(query storage.EventQuery, visit func(eventRecord) bool) error {
	key := query.Keys.Start
	lowerBound, upperBound := encodeIndexKey(key, query.MaxRevision), encodeIndexKey(key, query.MinRevision-1)
	return d.useIterator(lowerBound, upperBound, func(iterator *pebble.Iterator) error {
		for isValid, advance := startIteration(iterator, !query.Descending); isValid; isValid = advance() {
			var version kv.KeyValue
			_, revision := splitIndexKey(iterator.Key())
			_, err := readAttributes(iterator.Value(), &version)
			if err != nil || !visit(eventRecord{header: kv.RevisionHeader{Revision: revision}, version: version.Version, key: key}) {
				return err
			}
		}
		return nil
	})
}
