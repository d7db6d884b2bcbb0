package dissemination

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
)

func encodePartial(t testing.TB, omission Omission) []byte {
	request, err := proto.Marshal(&raftpb.Message{Entries: []*raftpb.Entry{{Index: new(uint64(1))}}})
	require.NoError(t, err)
	return slices.Concat(AppendGaps(nil, omission.Gaps, len(request)), request, slices.Concat(omission.Parts...))
}

// drawRecords returns the records of up to ten forwards from three processes, each with random holders among 0 to 3.
func drawRecords(random *rand.Rand) (records []logentry.Record) {
	for range 1 + random.IntN(10) {
		proposerID, holders := random.Uint64N(3), new(logentry.Holders)
		for _, id := range random.Perm(4)[:random.IntN(4)] {
			holders.IDs = append(holders.IDs, uint64(id))
		}
		if len(holders.IDs) == 0 {
			holders = nil
		}
		for range 1 + random.IntN(3) {
			payload := slices.Repeat([]byte{byte(len(records))}, random.IntN(50))
			records = append(records, logentry.Record{
				ProposerID: proposerID, Sequence: uint64(len(records)), Kind: logentry.KindCommand, Payload: payload, Holders: holders,
			})
		}
	}
	return records
}

func TestEachHolderRestoresRandomEntries(t *testing.T) {
	for seed := range uint64(500) {
		var ledger Ledger
		records := drawRecords(rand.New(rand.NewPCG(seed, 0)))
		data := logentry.EncodeData(logentry.Stamp{UnixNanos: 1}, records)
		ledger.AddEntry(0, 1, len(data), records)
		for id, maxGapCount := range map[uint64]int{0: 1, 1: 2, 2: math.MaxInt, 3: math.MaxInt} {
			held := slices.DeleteFunc(slices.Clone(records), func(record logentry.Record) bool {
				return record.Holders == nil || !slices.Contains(record.Holders.IDs, id)
			})
			omission := ledger.OmitRecords(id, 1, 1, data, maxGapCount)
			require.LessOrEqual(t, len(omission.Gaps), maxGapCount)
			if maxGapCount == math.MaxInt || len(held) == 0 {
				require.Equal(t, logentry.SumEncodedBytes(held), omission.OmittedBytes)
				require.Equal(t, logentry.AppendRecords([]byte{}, held), append([]byte{}, slices.Concat(ledger.ListOmittedRecords(id, 1, []uint64{0, 1, 2})...)...))
			}
			if len(held) == 0 {
				continue
			}
			var cache Cache
			_, partial, err := DecodePartial(encodePartial(t, omission))
			require.NoError(t, err)
			require.Len(t, partial.ListMissingProposers(cache.FindRecord), len(omission.Gaps))
			cache.AddRecords(0, held, math.MaxInt)
			restored, err := partial.RestoreData(cache.FindRecord, omission.Hash)
			require.NoError(t, err)
			require.Equal(t, data, restored, "seed %d", seed)
		}
	}
}

func newTestLedger(entryCount uint64) (ledger *Ledger, data []byte) {
	records := []logentry.Record{{Kind: logentry.KindCommand, Payload: []byte("command"), Holders: &logentry.Holders{IDs: []uint64{2}}}}
	ledger, data = new(Ledger), logentry.EncodeData(logentry.Stamp{}, records)
	for index := range entryCount {
		ledger.AddEntry(0, index+1, len(data), records)
	}
	return ledger, data
}

func TestRepeatedEntryAndItsBacklogAreSentInFull(t *testing.T) {
	ledger, data := newTestLedger(4)
	var gapCounts []int
	for _, index := range []uint64{1, 2, 1, 2, 3, 4} {
		gapCounts = append(gapCounts, len(ledger.OmitRecords(2, index, 3, data, 1).Gaps))
	}
	require.Equal(t, []int{1, 1, 0, 0, 0, 1}, gapCounts)
}

func TestLedgerDropsAcknowledgedExcessAndExpiredEntries(t *testing.T) {
	ledger, data := newTestLedger(4)
	ledger.DropEntries(0, math.MaxInt, map[uint64]uint64{2: 1, 3: 4})
	require.Len(t, ledger.layouts, 3)
	ledger.DropEntries(0, 2*len(data), nil)
	require.Len(t, ledger.layouts, 2)
	ledger.DropEntries(maxOmissionAge, math.MaxInt, nil)
	require.Zero(t, len(ledger.layouts)+ledger.sizeBytes)
}

func TestCacheIsBoundedInSizeAndTime(t *testing.T) {
	var cache Cache
	records := []logentry.Record{{Sequence: 1}, {Sequence: 1}, {Sequence: 2}, {Sequence: 3}}
	cache.AddRecords(0, records, 2*records[0].GetEncodedBytes())
	require.Len(t, cache.records, 2)
	cache.RemoveRecord(0, 1)
	cache.AddRecords(1, records[3:], 2*records[0].GetEncodedBytes())
	cache.DropExpiredRecords(maxRecordAge)
	require.Equal(t, map[recordKey]logentry.Record{{0, 3}: records[3]}, cache.records)
	cache.DropExpiredRecords(maxRecordAge + 1)
	require.Zero(t, cache)
}

func FuzzDecodePartial(f *testing.F) {
	ledger, data := newTestLedger(1)
	f.Add(encodePartial(f, ledger.OmitRecords(2, 1, 1, data, 1)))
	f.Fuzz(func(t *testing.T, body []byte) {
		_, partial, err := DecodePartial(body)
		if err == nil {
			restored, err := partial.RestoreData(func(uint64, uint64) (logentry.Record, bool) { return logentry.Record{}, true }, nil)
			require.NoError(t, err)
			require.GreaterOrEqual(t, len(restored), len(partial.Data))
		}
	})
}
