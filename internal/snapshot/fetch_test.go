package snapshot_test

import (
	"reflect"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/snapshot"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

func TestCrashAtEveryOperationLeavesOldOrNewState(t *testing.T) {
	shared := generateContent(1, 3000)
	local := &fakeProvider{files: fileSet{"shared": shared, "obsolete": generateContent(2, 2000), "mutable": {1}}}
	remote := &fakeProvider{files: fileSet{
		"renamed": shared, "copy": shared, "large": generateContent(3, mebibyte+5000), "empty": {}, "mutable": {2},
	}}
	oldState, newState, source := local.files.computeDigests(), remote.files.computeDigests(), snapshot.NewLocalSource(remote)
	for seed := range uint64(6) {
		for mutationCount, isComplete := 0, false; !isComplete; mutationCount++ {
			disk := memfs.New(seed<<32 + uint64(mutationCount))
			writeLiveFiles(t, disk, local.files)
			disk.CrashAfter(mutationCount)
			isComplete = installSnapshot(t, disk, source, local) == nil
			require.Equal(t, !isComplete, disk.HasCrashed())
			if seed%2 == 0 {
				disk.SimulatePowerLoss()
			} else {
				disk.SimulateProcessKill()
			}
			require.NoError(t, snapshot.Recover(disk, stagingDirectory, liveDirectory))
			recovered := readLiveDigests(t, disk)
			if isComplete || !reflect.DeepEqual(recovered, oldState) {
				require.Equal(t, newState, recovered, "seed %d, crash after %d mutations", seed, mutationCount)
			}
			disk.SimulatePowerLoss()
			require.NoError(t, snapshot.Recover(disk, stagingDirectory, liveDirectory))
			require.Equal(t, recovered, readLiveDigests(t, disk), "seed %d, crash after %d mutations", seed, mutationCount)

			require.NoError(t, installSnapshot(t, disk, source, nil))
			require.Equal(t, newState, readLiveDigests(t, disk), "seed %d, crash after %d mutations", seed, mutationCount)
			require.Zero(t, remote.pinCount.Load())
		}
	}
}

func TestFetchResumesFromAnotherSource(t *testing.T) {
	disk, complete, partial := memfs.New(1), generateContent(1, mebibyte), generateContent(2, 3*mebibyte)
	first := &fakeProvider{files: fileSet{"a": complete, "mutable": {1}, "z": partial}, maxReadBytes: 3 * mebibyte}
	require.ErrorIs(t, installSnapshot(t, disk, snapshot.NewLocalSource(first), nil), errReadLimit)
	require.Error(t, snapshot.Activate(disk, stagingDirectory, liveDirectory))
	disk.SimulateProcessKill()
	require.NoError(t, snapshot.Recover(disk, stagingDirectory, liveDirectory))

	second := &fakeProvider{files: fileSet{"b": complete, "mutable": {2}, "y": partial}}
	require.NoError(t, installSnapshot(t, disk, snapshot.NewLocalSource(second), nil))
	require.Equal(t, second.files.computeDigests(), readLiveDigests(t, disk))
	require.EqualValues(t, mebibyte+1, second.readBytes.Load())
}

func TestFetchTransfersLiveFilesThatChangedAfterTheirCheckpoint(t *testing.T) {
	disk := memfs.New(1)
	files := fileSet{"unchanged": generateContent(1, 1000), "extended": generateContent(2, 200), "removed": generateContent(3, 30)}
	writeLiveFiles(t, disk, fileSet{"unchanged": files["unchanged"], "extended": generateContent(2, 300)})
	remote := &fakeProvider{files: files}
	require.NoError(t, installSnapshot(t, disk, snapshot.NewLocalSource(remote), &fakeProvider{files: files}))
	require.Equal(t, files.computeDigests(), readLiveDigests(t, disk))
	require.EqualValues(t, 230, remote.readBytes.Load())
}

func TestFetchWithoutSpaceForTwoCopiesKeepsSharedFiles(t *testing.T) {
	disk, shared := memfs.New(1), generateContent(1, 50_000)
	local := &fakeProvider{files: fileSet{"shared": shared, "obsolete": generateContent(2, 50_000)}}
	remote := &fakeProvider{files: fileSet{"shared": shared, "new": generateContent(3, 20_000)}}
	writeLiveFiles(t, disk, local.files)
	disk.SetFreeBytes(10_000)
	require.ErrorAs(t, installSnapshot(t, disk, snapshot.NewLocalSource(remote), local), new(*snapshot.SpaceError))

	require.NoError(t, disk.Remove(liveDirectory))
	require.NoError(t, installSnapshot(t, disk, snapshot.NewLocalSource(remote), nil))
	require.Equal(t, remote.files.computeDigests(), readLiveDigests(t, disk))
	require.EqualValues(t, 20_000, remote.readBytes.Load())
}

func TestFetchAfterProcessKillFreesUnsyncedContent(t *testing.T) {
	disk, remote := memfs.New(1), &fakeProvider{files: fileSet{"a": generateContent(1, 4*mebibyte)}}
	disk.SetFreeBytes(8 * mebibyte)
	disk.CrashAfter(15)
	require.ErrorIs(t, installSnapshot(t, disk, snapshot.NewLocalSource(remote), nil), memfs.ErrCrashed)
	disk.SimulateProcessKill()
	require.NoError(t, snapshot.Recover(disk, stagingDirectory, liveDirectory))
	require.NoError(t, installSnapshot(t, disk, snapshot.NewLocalSource(remote), nil))
	require.Equal(t, remote.files.computeDigests(), readLiveDigests(t, disk))
}

func TestFetchRewritesContentAfterDeviceError(t *testing.T) {
	remote := &fakeProvider{files: fileSet{"a": generateContent(1, 5000)}}
	for _, failingOperation := range []memfs.Operation{memfs.OperationSync, memfs.OperationWriteBack} {
		for seed := range uint64(8) {
			disk := memfs.New(seed)
			disk.SetHook(func(operation memfs.Operation, _ string) error {
				if operation == failingOperation {
					disk.SetHook(nil)
					return syscall.EIO
				}
				return nil
			})
			require.ErrorIs(t, installSnapshot(t, disk, snapshot.NewLocalSource(remote), nil), syscall.EIO)
			require.NoError(t, installSnapshot(t, disk, snapshot.NewLocalSource(remote), nil))
			disk.SimulatePowerLoss()
			require.Equal(t, remote.files.computeDigests(), readLiveDigests(t, disk), "failed %s, seed %d", failingOperation, seed)
		}
	}
}

func TestFetchWritesBackEachBlockAndSyncsFileOnce(t *testing.T) {
	disk, remote := memfs.New(1), &fakeProvider{files: fileSet{"a": generateContent(1, 2*mebibyte)}}
	expected := append(slices.Repeat([]memfs.Operation{memfs.OperationWrite, memfs.OperationWriteBack}, 6), memfs.OperationSync)
	var actual []memfs.Operation
	disk.SetHook(func(operation memfs.Operation, _ string) error {
		if slices.Contains(expected, operation) {
			actual = append(actual, operation)
		}
		return nil
	})
	require.NoError(t, installSnapshot(t, disk, snapshot.NewLocalSource(remote), nil))
	require.Equal(t, expected, actual)
}
