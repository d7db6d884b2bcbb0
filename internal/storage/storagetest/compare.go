package storagetest

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// readFunc performs one read and describes its result, one row per item.
type readFunc func(storage.Reader) (rows []string, err error)

func formatVersion(version *kv.KeyValue) string {
	return fmt.Sprintf("%q create=%d mod=%d version=%d lease=%d size=%d crc=%x", version.Key, version.CreateRevision,
		version.ModRevision, version.Version, version.Lease, len(version.Value), crc32.ChecksumIEEE(version.Value))
}

// formatRequestedFields ignores a value that was not requested, which an engine may return if it has it at hand.
func formatRequestedFields(version kv.KeyValue, withValue bool) string {
	if !withValue {
		version.Value = nil
	}
	return formatVersion(&version)
}

func newGetRead(key []byte, revision kv.Revision, withValue bool) readFunc {
	return func(reader storage.Reader) ([]string, error) {
		version, getErr := reader.Get(key, revision, withValue)
		header, headerErr := reader.GetHeader(revision)
		return []string{formatRequestedFields(version, withValue), fmt.Sprint(header, reader.GetRevision())}, errors.Join(getErr, headerErr)
	}
}

// newKeyRead stops the scan after stopCount keys, unless that is zero.
func newKeyRead(query storage.KeyQuery, stopCount int) readFunc {
	return func(reader storage.Reader) (rows []string, err error) {
		lastKey := query.Keys.Start
		err = reader.ScanKeys(query, func(version *kv.KeyValue) bool {
			rows = append(rows, formatRequestedFields(*version, query.WithValues))
			lastKey = append([]byte{}, version.Key...)
			return len(rows) != stopCount
		})
		count, countErr := reader.Count(query.Keys, query.Revision)
		nextPageCount, nextPageErr := reader.Count(kv.Range{Start: lastKey, End: query.Keys.End}, query.Revision)
		return append(rows, fmt.Sprint("counts ", count, nextPageCount)), errors.Join(err, countErr, nextPageErr)
	}
}

func newEventRead(query storage.EventQuery, stopCount int) readFunc {
	return func(reader storage.Reader) (rows []string, err error) {
		err = reader.ScanEvents(query, func(header *kv.RevisionHeader, event *kv.Event) bool {
			rows = append(rows, fmt.Sprint(*header, formatVersion(&event.Current), " previous ", formatVersion(&event.Previous)))
			return len(rows) != stopCount
		})
		return rows, err
	}
}

// readerPair is a reader under test and the reference that it must equal.
type readerPair struct {
	actual, expected storage.Reader
	baseRevision     kv.Revision
}

// compareReads returns an error of the reader under test, because an injected crash can cause one.
func (p readerPair) compareReads(t *rapid.T, reads ...readFunc) error {
	for index, read := range reads {
		actual, err := read(p.actual)
		if err != nil {
			return err
		}
		expected, err := read(p.expected)
		require.NoError(t, err)
		require.Equal(t, expected, actual, "read %d, base revision %d, revision %d", index, p.baseRevision, p.expected.GetRevision())
	}
	return nil
}

func (p readerPair) compareRandomReads(t *rapid.T) error {
	newestRevision := p.expected.GetRevision()
	oldestRevision := max(p.baseRevision, kv.InitialRevision)
	revision := drawRevision(t, oldestRevision, newestRevision)
	withValues, stopCount := rapid.Bool().Draw(t, "withValues"), rapid.IntRange(0, 40).Draw(t, "stopCount")
	keys := drawRange(t)
	reads := []readFunc{
		newGetRead(newKeyGenerator().Draw(t, "key"), revision, withValues),
		newKeyRead(storage.KeyQuery{
			Keys: keys, Revision: revision, Limit: rapid.Int64Range(0, 40).Draw(t, "limit"), WithValues: withValues,
			Filter: drawRevisionFilter(t, revision),
		}, stopCount),
	}
	if revision > p.baseRevision {
		query := storage.EventQuery{
			Keys:           keys,
			KeyContains:    []byte(rapid.SampledFrom(keySubstrings).Draw(t, "keyContains")),
			MinRevision:    drawRevision(t, p.baseRevision+1, revision),
			MaxRevision:    revision,
			Descending:     rapid.Bool().Draw(t, "descending"),
			DeletionsOnly:  rapid.IntRange(0, 3).Draw(t, "deletionsOnly") == 3,
			WithPrevious:   withValues,
			ReadAheadBytes: rapid.SampledFrom([]int{0, 1 << 10, 1 << 20}).Draw(t, "readAheadBytes"),
		}
		if query.Descending {
			query.BeforeKey = p.drawEventKey(t, revision)
		} else {
			query.AfterKey = p.drawEventKey(t, query.MinRevision)
		}
		reads = append(reads, newEventRead(query, stopCount))
	}
	return p.compareReads(t, reads...)
}

// drawEventKey returns nil, an arbitrary key, or the key of an event in revision.
func (p readerPair) drawEventKey(t *rapid.T, revision kv.Revision) []byte {
	keys := [][]byte{nil, newKeyGenerator().Draw(t, "otherKey")}
	err := p.expected.ScanEvents(storage.EventQuery{MinRevision: revision, MaxRevision: revision}, func(_ *kv.RevisionHeader, event *kv.Event) bool {
		keys = append(keys, bytes.Clone(event.Current.Key))
		return true
	})
	require.NoError(t, err)
	return rapid.SampledFrom(keys).Draw(t, "eventKey")
}

// compareContent compares the state at both ends of the retained history and every event between them.
func (p readerPair) compareContent(t *rapid.T) error {
	newestRevision := p.expected.GetRevision()
	var reads []readFunc
	for _, revision := range []kv.Revision{max(p.baseRevision, kv.InitialRevision), newestRevision} {
		reads = append(reads, newGetRead([]byte{'a'}, revision, true), newKeyRead(storage.KeyQuery{Revision: revision, WithValues: true}, 0))
	}
	if newestRevision > p.baseRevision {
		reads = append(reads, newEventRead(storage.EventQuery{MinRevision: p.baseRevision + 1, MaxRevision: newestRevision, WithPrevious: true}, 0))
	}
	return p.compareReads(t, reads...)
}

func listLeasedKeys(writer storage.Writer) (map[string]kv.LeaseID, error) {
	leases := map[string]kv.LeaseID{}
	return leases, writer.ScanLeasedKeys(func(key []byte, lease kv.LeaseID) { leases[string(key)] = lease })
}

// compareEngines requires that both engines have published everything.
func compareEngines(t *rapid.T, actual, expected storage.Engine, baseRevision kv.Revision) error {
	actualLeases, err := listLeasedKeys(actual)
	if err != nil {
		return err
	}
	expectedLeases, err := listLeasedKeys(expected)
	require.NoError(t, err)
	require.Equal(t, expectedLeases, actualLeases)
	require.Equal(t, expected.GetStats().LiveKeyCount, actual.GetStats().LiveKeyCount)
	view := actual.AcquireView()
	defer view.Release()
	return readerPair{view, expected, baseRevision}.compareContent(t)
}
