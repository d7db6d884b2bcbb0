package segment_test

import (
	"testing"

	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/storage/segment"
	"github.com/voskar-cloud/revstore/internal/storage/storagetest"
)

var smallOptions = segment.Options{FileBytes: 48 << 10, StepBytes: 4 << 10, MinReplayCount: 100}

func TestEngineOnSimulatedDisk(t *testing.T) {
	t.Parallel()
	storagetest.Run(t, storagetest.Config{Open: smallOptions.Open, InjectsCrashes: true})
}

// Small files let most runs expire some in place, and rewrite them.
func TestEngineWithEncryptedValues(t *testing.T) {
	t.Parallel()
	options := segment.Options{FileBytes: 8 << 10, StepBytes: 4 << 10, MinReplayCount: 20}
	storagetest.Run(t, storagetest.Config{Open: options.Open, InjectsCrashes: true, EncryptsValues: true})
}

func TestEngineWithGrowingFiles(t *testing.T) {
	t.Parallel()
	options := segment.Options{FileBytes: 8 << 10, StepBytes: 4 << 10, Memory: membudget.Ample}
	options = segment.SetFilesPerSize(options, 2)
	storagetest.Run(t, storagetest.Config{Open: options.Open, InjectsCrashes: true})
}

// The margin exceeds the disk, so expiry ends inside files and revisions.
func TestEngineWithLowSpace(t *testing.T) {
	t.Parallel()
	options := segment.Options{FileBytes: 16 << 10, StepBytes: 4 << 10, MinReplayCount: 100, MarginBytes: 1 << 50}
	storagetest.Run(t, storagetest.Config{Open: options.Open, InjectsCrashes: true})
}

// Only the real file system has memory mapping and parallel reads.
func TestEngineOnRealDisk(t *testing.T) {
	t.Parallel()
	storagetest.Run(t, storagetest.Config{Open: segment.Options{FileBytes: 256 << 10, StepBytes: 64 << 10}.Open})
}

func BenchmarkShapes(b *testing.B) { storagetest.RunBenchmarks(b, segment.Open) }
