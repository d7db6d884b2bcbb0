package mirror

import (
	"cmp"
	"math"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/storage/segment"
)

const (
	// memoryDivisor gives the mirrors what a member has for its index, its log and the engine's buffers.
	memoryDivisor = 3
	// indexBytesPerKey predicts the index of a range before it is loaded.
	indexBytesPerKey = 56
	// An engine's buffers and caches take bufferedFileCount times the size of a file, once it has written that much.
	bufferedFileCount = 6
	minEngineBytes    = 64 << 10
	// budgetFileCount is an engine's membudget.Budget in files. It makes the caches as large as two.
	budgetFileCount = 64

	// A new mirror's files are sized so that it has about targetFileCount, assuming typicalRecordBytes for each key. Above
	// maxFileCount, the size of its further files doubles.
	targetFileCount     = 16
	maxFileCount        = 128
	typicalRecordBytes  = 1 << 10
	defaultMinFileBytes = 256 << 10

	// A load leaves this fraction of the disk budget free, for the history and the dead records of the steady state.
	loadMarginDivisor = 8
)

// maxFileBytes is the size of a member's files.
var maxFileBytes = int64(segment.NewOptions(membudget.Ample).FileBytes)

func (c *Cache) chooseFileBytes(keyCount, diskBytes int64) int64 {
	return min(max(max(keyCount*typicalRecordBytes, diskBytes)/targetFileCount, cmp.Or(c.config.MinFileBytes, defaultMinFileBytes)), maxFileBytes)
}

func newEngineOptions(fileBytes int64) segment.Options {
	options := segment.NewOptions(membudget.Budget(budgetFileCount * max(fileBytes, defaultMinFileBytes)))
	// A mirror is never reopened, so it needs an index file only where expiry does.
	options.FileBytes, options.MinReplayCount = int(fileBytes), math.MaxInt64
	options.MarginBytes = 0 // A proxy has no Raft log.
	return options
}

// growFiles doubles the file size of the mirrors that have too many files. It leaves as much of the memory budget to the
// indexes as it takes for buffers.
func (c *Cache) growFiles(active []*mirror, usages map[*mirror]usage, total usage) {
	for _, m := range active {
		fileBytes := m.fileBytes.Load()
		options := newEngineOptions(min(2*fileBytes, maxFileBytes))
		addedBytes := bufferedFileCount * (int64(options.FileBytes) - fileBytes)
		if addedBytes == 0 || usages[m].diskBytes <= maxFileCount*fileBytes || !c.isWithinBudget(total.addUsage(usage{memoryBytes: 2 * addedBytes})) {
			continue
		}
		c.applyMutex.Lock()
		m.engine.Resize(options.FileBytes, options.Memory)
		c.applyMutex.Unlock()
		m.fileBytes.Store(int64(options.FileBytes))
		total.memoryBytes += addedBytes
	}
}

// usage is the size of some mirrors. memoryBytes is an estimate, and windowBytes is the history within diskBytes.
type usage struct{ keyCount, memoryBytes, diskBytes, windowBytes int64 }

func (u usage) addUsage(other usage) usage {
	return usage{u.keyCount + other.keyCount, u.memoryBytes + other.memoryBytes, u.diskBytes + other.diskBytes, u.windowBytes + other.windowBytes}
}

func (m *mirror) measureUsage() usage {
	stats := m.engine.GetStats()
	bufferBytes := minEngineBytes + bufferedFileCount*min(m.fileBytes.Load(), stats.DiskBytes)
	return usage{stats.LiveKeyCount, bufferBytes + stats.IndexBytes, stats.DiskBytes, m.engine.MeasureWindow()}
}

// measureUsage returns the sizes of the mirrors outside and inside of keys.
func (c *Cache) measureUsage(keys kv.Range) (outside, inside usage) {
	for _, m := range c.mirrors.Load().mirrors {
		if keys.ContainsRange(m.keys) {
			inside = inside.addUsage(m.measureUsage())
		} else {
			outside = outside.addUsage(m.measureUsage())
		}
	}
	return outside, inside
}

func (c *Cache) isWithinBudget(total usage) bool {
	return total.diskBytes <= c.config.MaxDiskBytes && (c.config.Memory == membudget.Ample || total.memoryBytes <= int64(c.config.Memory)/memoryDivisor)
}

// hasRoomForLoad counts the history of the kept mirrors as free space, because trimHistory shortens it during a load.
func (c *Cache) hasRoomForLoad(kept, loaded usage) bool {
	total := kept.addUsage(loaded)
	total.diskBytes += max(0, c.config.MaxDiskBytes/loadMarginDivisor-kept.windowBytes)
	return c.isWithinBudget(total)
}
