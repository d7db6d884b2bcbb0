package wal_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/vfs"
	"github.com/voskar-cloud/revstore/internal/wal"
)

func TestPowerLossKeepsPreviousOrNewIncarnations(t *testing.T) {
	previous, updated := []byte("previous"), bytes.Repeat([]byte("updated"), 100)
	for seed := range uint64(200) {
		f := newFixture(t, seed)
		log := f.openLog()
		require.NoError(t, log.StoreIncarnations(previous))
		f.fs.CrashAfter(int(seed % 10))
		err := log.StoreIncarnations(updated)
		f.fs.CancelCrash()
		f.fs.SimulatePowerLoss()
		if stored := f.openLog().GetIncarnations(); err == nil || !bytes.Equal(stored, previous) {
			require.Equal(t, updated, stored, "seed %d", seed)
		}
	}
}

func TestIncarnationsNeedOneIntactCopyAndNoSpace(t *testing.T) {
	f, expected := newFixture(t, 1), []byte("numbers")
	paths := []string{directory + "/incarnations-0", directory + "/incarnations-1"}
	log := f.openLog()
	f.fs.SetFreeBytes(0)
	require.NoError(t, log.StoreIncarnations(expected))
	// Each Open repairs the damaged copy.
	for _, path := range paths {
		require.NoError(t, f.fs.CorruptByte(path, 13))
		require.Equal(t, expected, f.openLog().GetIncarnations())
	}
	for _, path := range paths {
		require.NoError(t, f.fs.CorruptByte(path, 13))
	}
	_, err := wal.Open(f.fs, directory, f.options)
	require.ErrorIs(t, err, wal.ErrCorrupt)
}

func FuzzIncarnationsFile(fuzz *testing.F) {
	fuzz.Add([]byte("RVI1\x00\x00\x00\x00\xff\xff\xff\xff"))
	fuzz.Add([]byte("RVI1"))
	fuzz.Fuzz(func(t *testing.T, record []byte) {
		f := newFixture(t, 1)
		require.NoError(t, f.openLog().Close())
		require.NoError(t, vfs.WriteFile(f.fs, directory+"/incarnations-0", record))
		require.LessOrEqual(t, len(f.openLog().GetIncarnations()), len(record))
	})
}

func TestOnlyRecreatedFilesCountAsCopy(t *testing.T) {
	for name, test := range map[string]struct {
		changeFiles   func(*fixture)
		expectedCount int
	}{
		"reboot":       {func(f *fixture) { f.fs.SimulatePowerLoss() }, 0},
		"change times": {func(f *fixture) { f.fs.RestoreFiles(f.fs.CopyImage()) }, 0},
		"copy":         {func(f *fixture) { f.fs.RecreateFiles(f.fs.CopyImage()) }, 15},
	} {
		f := newFixture(t, 1)
		f.options.CopyVoterCount = 15
		f.createCompleteLog(3)
		f.clock.now = f.clock.now.Add(time.Second)
		test.changeFiles(f)
		for range 2 {
			require.Equal(t, test.expectedCount, f.openLog().GetPriorVoterCount(), name)
		}
	}
}
