package mvcc_test

import (
	"encoding/binary"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/voskar-cloud/revstore/internal/delta"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/storage/segment"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

var deltaBaseValue = strings.Repeat("0123456789", 40)

// FuzzCheckedTxnCommand checks that no accepted command fails Apply, which would stop every member.
func FuzzCheckedTxnCommand(f *testing.F) {
	proposer := newFixture(f)
	f.Add(proposer.encodeWriteTxn(newCompareAndSwap("a", deltaBaseValue+"!", proposer.write(newPut("a", deltaBaseValue)))))
	f.Add(encodeOperations(f, newDelete("b", "c"), wrapTxn(newCompareAndSwap("a", "2", 2))))
	f.Add(mvcc.EncodePolicy(mvcc.Policy{Retention: 1}))
	f.Fuzz(func(t *testing.T, received []byte) {
		require.InDelta(t, len(received), mvcc.EstimateCommandBytes(received), 64<<10)
		checked, err := mvcc.CheckTxnCommand(received)
		if err != nil {
			return
		}
		store := newFixture(t)
		revision, policy := store.write(newPut("a", deltaBaseValue)), store.GetPolicy()
		store.applyBatch(checked.Command)
		require.Contains(t, []int64{revision, revision + 1}, int64(store.GetRevision()))
		require.Equal(t, policy, store.GetPolicy())
	})
}

// FuzzClientDelta checks that storage returns the value of any delta that has the right hash, whoever encoded it.
func FuzzClientDelta(f *testing.F) {
	proposer := newFixture(f)
	deltaKind := proposer.encodeWriteTxn(newCompareAndSwap("a", deltaBaseValue, proposer.write(newPut("a", deltaBaseValue))))[0]
	f.Add([]byte{})
	f.Add([]byte{0x10, 'x'})
	f.Add(new(delta.Encoder).Encode(nil, []byte(deltaBaseValue), []byte("<"+deltaBaseValue+">")))
	f.Fuzz(func(t *testing.T, valueDelta []byte) {
		sizeBytes, _ := delta.GetTargetSize(valueDelta, 64<<10)
		value := make([]byte, sizeBytes)
		isValid := delta.Apply(value, []byte(deltaBaseValue), valueDelta) == nil
		header := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(nil, uint32(sizeBytes)), xxh3.Hash(value))

		engine, err := segment.Options{FileBytes: 4 << 10, Memory: membudget.MinBudget}.Open(memfs.New(0), "/data")
		require.NoError(t, err)
		store := newFixtureOn(t, engine)
		command, err := mvcc.EncodeTxn(newCompareAndSwap("a", string(header)+string(valueDelta), store.write(newPut("a", deltaBaseValue))))
		require.NoError(t, err)
		command[0] = deltaKind
		checked, err := mvcc.CheckTxnCommand(command)
		require.NoError(t, err)
		require.Greater(t, checked.RequestBytes, sizeBytes)
		require.Equal(t, isValid, store.applyBatch(checked.Command)[0].Err == nil)
		if !isValid {
			value = []byte(deltaBaseValue)
		}
		response, err := store.readRange(store.write(newDelete("a", "")) - 1)
		require.NoError(t, err)
		require.Equal(t, string(value), string(response.Kvs[0].Value))
	})
}
