package record_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

const testAddress record.Address = 1 << 40

var testDictionary = &record.Dictionary{
	Revision: 7, Keys: [][]byte{[]byte("/registry/leases/a"), []byte("/registry/pods/default/a")}, Values: []byte("sample"),
}

func buildRecords() map[string]record.Record {
	header := kv.RevisionHeader{Revision: 1 << 33, CommitUnixNanos: 1.8e18}
	records := map[string]record.Record{
		"/registry/pods/default/web": {
			RevisionHeader: kv.RevisionHeader{Revision: 9, CommitUnixNanos: -1, RestoredFrom: 4}, Kind: record.Update,
			Encoding: record.FromPrevious, Sequence: 5000, PreviousAddress: 900, SkipAddresses: [2]record.Address{800, 1},
			CreateRevision: 2, Version: 77, Lease: -5, DeltaDepth: 3, ValueBytes: 2000, Payload: []byte("delta"),
		},
		"created":          {RevisionHeader: header, CreateRevision: header.Revision, Version: 1, ValueBytes: 1, Payload: []byte("v")},
		"/registry/leases": {RevisionHeader: header, Kind: record.Delete, Sequence: 1, PreviousAddress: 5, Payload: []byte{}},
		"":                 {RevisionHeader: header, Kind: record.EmptyRevision, Payload: []byte{}},
	}
	for key, built := range records {
		built.Address = testAddress
		built.SetKey([]byte(key), testDictionary)
		records[key] = built
	}
	return records
}

func TestRecordRoundTrip(t *testing.T) {
	for key, expected := range buildRecords() {
		frame := expected.AppendTo(nil)
		var actual record.Record
		frameBytes, err := actual.Decode(append(frame, "next record"...), testAddress, testDictionary)
		require.NoError(t, err)
		require.Equal(t, len(frame), frameBytes)
		require.Equal(t, expected, actual)
		require.Equal(t, key, string(actual.AppendKey(nil)))
	}
}

func TestReusedKeyPrefixEqualsSearchedPrefix(t *testing.T) {
	for key, previous := range buildRecords() {
		var expected, actual record.Record
		expected.SetKey([]byte(key), testDictionary)
		actual.ReuseKeyPrefix([]byte(key), &previous)
		require.Equal(t, expected, actual)
	}
}

func TestDamagedOrMisplacedRecordIsCorrupt(t *testing.T) {
	for _, original := range buildRecords() {
		frame := original.AppendTo(nil)
		requireCorrupt := func(data []byte, address record.Address) {
			_, err := new(record.Record).Decode(data, address, testDictionary)
			require.ErrorIs(t, err, storage.ErrCorrupt)
		}
		requireCorrupt(frame, testAddress+1)
		for bit := range 8 * len(frame) {
			damaged := bytes.Clone(frame)
			damaged[bit/8] ^= 1 << (bit % 8)
			requireCorrupt(damaged, testAddress)
			requireCorrupt(frame[:bit/8], testAddress)
		}
	}
}

// FuzzDecodeRecord gives each body a valid checksum, so that the fuzzer reaches the fields.
func FuzzDecodeRecord(f *testing.F) {
	for _, seed := range buildRecords() {
		body, _, err := record.DecodeFrame(seed.AppendTo(nil), 0)
		require.NoError(f, err)
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var first, second record.Record
		if _, err := first.Decode(record.AppendFrame(nil, 0, body), testAddress, testDictionary); err != nil {
			require.ErrorIs(t, err, storage.ErrCorrupt)
			return
		}
		require.Less(t, first.PreviousAddress, first.Address, "a chain must not have a cycle")
		_, err := second.Decode(first.AppendTo(nil), testAddress, testDictionary)
		require.NoError(t, err)
		require.Equal(t, first.AppendKey(nil), second.AppendKey(nil))
		require.Equal(t, first.AppendTo(nil), second.AppendTo(nil))
	})
}

func FuzzDecodeDictionary(f *testing.F) {
	body, _, err := record.DecodeFrame(testDictionary.Encode(), 0)
	require.NoError(f, err)
	f.Add(body)
	f.Fuzz(func(t *testing.T, body []byte) {
		first, err := record.DecodeDictionary(record.AppendFrame(nil, 0, body))
		if err != nil {
			require.ErrorIs(t, err, storage.ErrCorrupt)
			return
		}
		second, err := record.DecodeDictionary(first.Encode())
		require.NoError(t, err)
		require.Equal(t, first, second)
	})
}
