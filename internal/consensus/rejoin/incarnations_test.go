package rejoin

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func isNeverRemoved(uint64) bool { return false }

func TestMergeReportsSupersededIncarnations(t *testing.T) {
	original, peer := NewIncarnations(1, nil), NewIncarnations(2, nil)
	copied := NewIncarnations(1, original.GetEncoding())
	copied.RaiseOwnNumber(100, 5)
	require.Equal(t, Comparison{IsChanged: true, HasNewNumber: true}, peer.Merge(1, copied.GetEncoding(), isNeverRemoved))

	peer = NewIncarnations(2, peer.GetEncoding())
	require.Equal(t, Comparison{}, peer.Merge(1, copied.GetEncoding(), isNeverRemoved))
	require.Equal(t, Comparison{}, peer.Merge(1, nil, isNeverRemoved), "a message of an earlier release")
	require.Equal(t, Comparison{IsSenderSuperseded: true}, peer.Merge(1, original.GetEncoding(), isNeverRemoved))
	require.EqualValues(t, 105, original.Merge(2, peer.GetEncoding(), isNeverRemoved).SupersedingNumber)

	peer.Merge(3, NewIncarnations(3, nil).GetEncoding(), func(id uint64) bool { return id != 2 })
	require.Equal(t, NewIncarnations(2, nil).GetEncoding(), peer.GetEncoding(), "removed members")
}

func TestMergeReportsOnlyActiveIncarnationOfOtherDirectory(t *testing.T) {
	original, peer := NewIncarnations(1, nil), NewIncarnations(2, nil)
	other := NewIncarnations(1, nil)
	other.RaiseOwnNumber(100, 5)
	peer.Merge(1, other.GetEncoding(), isNeverRemoved)
	require.Zero(t, original.Merge(2, peer.GetEncoding(), isNeverRemoved).OtherActiveNumber)

	require.True(t, other.Activate(1))
	require.Equal(t, Comparison{IsChanged: true}, peer.Merge(1, other.GetEncoding(), isNeverRemoved))
	require.Len(t, peer.GetEncoding(), 2*incarnationBytes)
	original.RaiseOwnNumber(200, 5)
	peer.Merge(1, original.GetEncoding(), isNeverRemoved)
	require.Equal(t, Comparison{OtherActiveNumber: 105}, original.Merge(2, peer.GetEncoding(), isNeverRemoved))
}

func TestOwnEarlierNumberIsNoOtherDirectory(t *testing.T) {
	own, peer := NewIncarnations(1, nil), NewIncarnations(2, nil)
	own.RaiseOwnNumber(100, 5)
	peer.Merge(1, own.GetEncoding(), isNeverRemoved)
	peer.Activate(1)
	for range 3 {
		own = NewIncarnations(1, own.GetStoredEncoding())
		own.RaiseOwnNumber(100, 5)
	}
	require.Zero(t, own.Merge(2, peer.GetEncoding(), isNeverRemoved).OtherActiveNumber)
}

func FuzzMergeIsIdempotent(fuzz *testing.F) {
	fuzz.Add(slices.Concat(NewIncarnations(2, nil).GetEncoding(), []byte{1}))
	fuzz.Fuzz(func(t *testing.T, encoded []byte) {
		incarnations := NewIncarnations(1, nil)
		incarnations.Merge(2, encoded, isNeverRemoved)
		require.False(t, incarnations.Merge(2, encoded, isNeverRemoved).IsChanged)
	})
}
