package wal_test

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/voskar-cloud/revstore/internal/clock"
	"github.com/voskar-cloud/revstore/internal/vfs"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
	"github.com/voskar-cloud/revstore/internal/wal"
)

const groupHeaderBytes = 112

func writeFile(t testing.TB, fs vfs.FS, path string, content []byte) {
	file, err := fs.Create(path)
	require.NoError(t, err)
	_, err = file.WriteAt(content, 0)
	require.NoError(t, errors.Join(err, file.Close()))
}

// createCompleteLog leaves the files of a killed process.
func (f *fixture) createCompleteLog(groupCount int) {
	log := f.openLog()
	require.False(f.t, log.IsVerified())
	require.NoError(f.t, log.SetComplete(true))
	appendGroups(f.t, log, groupCount, make([]byte, 300))
	f.fs.SimulateProcessKill()
}

func TestDamageIsNeverAnAbsentEntry(t *testing.T) {
	// The counts put the last group before, at and after the end of the first file.
	for _, groupCount := range []int{8, 9, 10, 20} {
		f := newFixture(t, 1)
		f.createCompleteLog(groupCount)
		image, corruptCount := f.fs.CopyImage(), 0
		for _, path := range f.listPaths() {
			for offset := int64(0); offset < f.options.SegmentBytes; offset += 3 {
				f.fs.RestoreFiles(image) // The clock stands still, so this alone leaves the log verified.
				require.NoError(t, f.fs.CorruptByte(path, offset))
				log, err := wal.Open(f.fs, directory, f.options)
				if err != nil {
					require.ErrorIs(t, err, wal.ErrCorrupt)
					corruptCount++
				} else if lastIndex := getLastIndex(log); lastIndex != uint64(groupCount) {
					require.EqualValues(t, groupCount-1, lastIndex)
					require.False(t, log.IsVerified(), "%s at offset %d", path, offset)
				}
			}
		}
		require.Greater(t, corruptCount, 100*groupCount)
	}
}

func TestMissingFileIsCorruption(t *testing.T) {
	f := newFixture(t, 1)
	f.createCompleteLog(25)
	image, paths := f.fs.CopyImage(), f.listPaths()
	require.Len(t, paths, 4)
	for _, path := range paths[:3] { // The last file is the spare one.
		f.fs.RestoreImage(image)
		require.NoError(t, f.fs.Remove(path))
		_, err := wal.Open(f.fs, directory, f.options)
		require.ErrorIs(t, err, wal.ErrCorrupt, path)
	}
}

func TestDamageAfterOpenIsReportedByEntries(t *testing.T) {
	f := newFixture(t, 1)
	f.createCompleteLog(20)
	log := f.openLog()
	require.NoError(t, f.fs.CorruptByte(f.listPaths()[0], 3*groupHeaderBytes+100))
	_, err := log.Entries(1, 21, math.MaxUint64)
	require.ErrorIs(t, err, wal.ErrCorrupt)
}

func TestUnknownFormatIsRefusedUntouched(t *testing.T) {
	f := newFixture(t, 1)
	f.createCompleteLog(0)
	path := f.listPaths()[0]
	content := readFile(t, f.fs, path)
	content[20]++
	binary.LittleEndian.PutUint32(content[groupHeaderBytes-4:], crc32.Checksum(content[:groupHeaderBytes-4], crc32.MakeTable(crc32.Castagnoli)))
	writeFile(t, f.fs, path, content)
	_, err := wal.Open(f.fs, directory, f.options)
	require.ErrorIs(t, err, wal.ErrUnknownFormat)
	require.Equal(t, content, readFile(t, f.fs, path))

	require.NoError(t, f.fs.Rename(path, directory+"/0000000000000000-0000000000000000.wal"))
	_, err = wal.Open(f.fs, directory, f.options)
	require.ErrorIs(t, err, wal.ErrUnknownFormat)
}

func TestVerification(t *testing.T) {
	for name, testCase := range map[string]struct {
		change     func(f *fixture, earlier *memfs.Image)
		isVerified bool
	}{
		"killed":            {func(*fixture, *memfs.Image) {}, true},
		"claim withdrawn":   {func(f *fixture, _ *memfs.Image) { require.NoError(f.t, f.openLog().SetComplete(false)) }, false},
		"rebooted":          {func(f *fixture, _ *memfs.Image) { f.fs.SimulatePowerLoss() }, false},
		"image rolled back": {func(f *fixture, earlier *memfs.Image) { f.fs.RestoreImage(earlier) }, false},
		"overwritten":       {func(f *fixture, earlier *memfs.Image) { f.fs.RestoreFiles(earlier) }, false},
		"overwritten with the clock set back": {func(f *fixture, earlier *memfs.Image) {
			f.clock.now = f.clock.now.Add(-time.Hour)
			f.fs.RestoreFiles(earlier)
		}, false},
		"renamed back": {func(f *fixture, _ *memfs.Image) {
			require.NoError(f.t, errors.Join(f.fs.Rename("/data", "/old"), f.fs.Rename("/old", "/data")))
		}, false},
		"removed": {func(f *fixture, _ *memfs.Image) { require.NoError(f.t, f.fs.Remove(directory)) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			for groupCount := range 20 {
				f := newFixture(t, 1)
				f.createCompleteLog(groupCount)
				earlier := f.fs.CopyImage()
				f.clock.now = f.clock.now.Add(time.Second)
				appendGroups(t, f.openLog(), 1, nil)
				f.fs.SimulateProcessKill()
				f.clock.now = f.clock.now.Add(time.Second)
				testCase.change(f, earlier)
				for range 2 { // A restart must not change the verdict.
					require.Equal(t, testCase.isVerified, f.openLog().IsVerified())
					f.fs.SimulateProcessKill()
				}
			}
		})
	}
}

// recordingClock lets a test see whether it was preempted between the clock reading and the write.
type recordingClock struct {
	clock.System
	lastReading time.Time
}

func (c *recordingClock) ReadWall() time.Time {
	c.lastReading = time.Now()
	return c.lastReading
}

func TestVerificationOnRealFileSystem(t *testing.T) {
	_, err := vfs.OS{}.GetIdentity(t.TempDir())
	if errors.Is(err, errors.ErrUnsupported) {
		t.Skip("the mount of the temporary directory cannot be identified")
	}
	for name, change := range map[string]func(data string) error{
		"unchanged": nil,
		"renamed back": func(data string) error {
			return errors.Join(os.Rename(data, data+".old"), os.Rename(data+".old", data))
		},
		"copied back": func(data string) error {
			return errors.Join(os.CopyFS(data+".old", os.DirFS(data)), os.RemoveAll(data), os.CopyFS(data, os.DirFS(data+".old")))
		},
		"overwritten": func(data string) error {
			path := filepath.Join(data, "wal", "0000000000000001.wal")
			content, err := os.ReadFile(path)
			return errors.Join(err, os.WriteFile(path, content, 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			data, source := filepath.Join(t.TempDir(), "data"), &recordingClock{}
			log, err := wal.Open(vfs.OS{}, data+"/wal", wal.Options{Clock: source})
			require.NoError(t, errors.Join(err, log.SetComplete(true)))
			for isPreempted := true; isPreempted; {
				require.NoError(t, errors.Join(log.Append(&raftpb.HardState{}, nil), log.Sync()))
				identity, err := vfs.OS{}.GetIdentity(data + "/wal/0000000000000001.wal")
				require.NoError(t, err)
				isPreempted = identity.ChangeTime.Sub(source.lastReading) > wal.ChangeTimeTolerance
			}
			require.NoError(t, log.Close())
			time.Sleep(2 * wal.ChangeTimeTolerance)
			if change != nil {
				require.NoError(t, change(data))
			}
			log, err = wal.Open(vfs.OS{}, data+"/wal", wal.Options{})
			require.NoError(t, err)
			require.Equal(t, change == nil, log.IsVerified())
			require.NoError(t, log.Close())
		})
	}
}

// FuzzOpen repairs the checksums of the first group, so that mutations reach the code behind them.
func FuzzOpen(f *testing.F) {
	source := newFixture(f, 1)
	source.createCompleteLog(2)
	content := readFile(f, source.fs, source.listPaths()[0])[:1200]
	f.Add(content)
	f.Add(append(append([]byte(nil), content[:20]...), content[2*groupHeaderBytes+20:]...))
	f.Fuzz(func(t *testing.T, content []byte) {
		if content = append([]byte(nil), content...); len(content) >= groupHeaderBytes {
			table, payload := crc32.MakeTable(crc32.Castagnoli), content[groupHeaderBytes:]
			payload = payload[:min(uint64(len(payload)), binary.LittleEndian.Uint64(content[32:]))]
			binary.LittleEndian.PutUint32(content[104:], crc32.Checksum(payload, table))
			binary.LittleEndian.PutUint32(content[108:], crc32.Checksum(content[:108], table))
		}
		target := newFixture(t, 1)
		require.NoError(t, target.fs.MakeDirectory(directory))
		writeFile(t, target.fs, directory+"/0000000000000001.wal", content)
		log, err := wal.Open(target.fs, directory, target.options)
		if err != nil {
			require.True(t, errors.Is(err, wal.ErrCorrupt) || errors.Is(err, wal.ErrUnknownFormat), err)
			return
		}
		if firstIndex, _ := log.FirstIndex(); firstIndex > 0 {
			entries, err := log.Entries(firstIndex, getLastIndex(log)+1, math.MaxUint64)
			require.NoError(t, err)
			require.Len(t, entries, int(getLastIndex(log)+1-firstIndex))
		}
	})
}

func TestTruncatedFileIsNeverAnAbsentEntry(t *testing.T) {
	for _, groupCount := range []int{8, 9, 10, 20} {
		f := newFixture(t, 1)
		f.createCompleteLog(groupCount)
		image := f.fs.CopyImage()
		f.options.MustExist = true
		for _, path := range f.listPaths() {
			f.fs.RestoreFiles(image)
			content, err := vfs.ReadFile(f.fs, path)
			require.NoError(t, err)
			// Beyond the preallocated size, a torn write leaves the same bytes as a truncation.
			for sizeBytes := 0; sizeBytes < int(f.options.SegmentBytes); sizeBytes += 7 {
				f.fs.RestoreFiles(image)
				writeFile(t, f.fs, path, content[:sizeBytes])
				log, err := wal.Open(f.fs, directory, f.options)
				if err != nil {
					require.ErrorIs(t, err, wal.ErrCorrupt)
				} else {
					require.EqualValues(t, groupCount, getLastIndex(log), "%s with %d bytes", path, sizeBytes)
				}
			}
		}
	}
}

func TestReadErrorIsCorruption(t *testing.T) {
	f := newFixture(t, 1)
	log := f.openLog()
	require.NoError(t, log.Append(nil, []*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(1)), Data: make([]byte, 2*f.options.CacheBytes)}}))
	require.NoError(t, log.Sync())
	f.fs.SetHook(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationRead {
			return syscall.EIO
		}
		return nil
	})
	_, err := log.Entries(1, 2, math.MaxUint64)
	require.ErrorIs(t, err, wal.ErrCorrupt)
	require.NoError(t, log.Close())
	_, err = wal.Open(f.fs, directory, f.options)
	require.ErrorIs(t, err, wal.ErrCorrupt)
}
