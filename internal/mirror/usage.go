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

	// A new mirror's files are sized so that it has about targetFileCount, assuming typicalRecordBytes for each key. At
	// maxFileCount it is loaded again.
	targetFileCount     = 16
	maxFileCount        = 512
	typicalRecordBytes  = 1 << 10
	defaultMinFileBytes = 256 << 10
)

// maxFileBytes is the size of a member's files.
var maxFileBytes = int64(segment.NewOptions(membudget.Ample).FileBytes)

func (c *Cache) chooseOptions(keyCount, diskBytes int64) segment.Options {
	fileBytes := min(max(max(keyCount*typicalRecordBytes, diskBytes)/targetFileCount, cmp.Or(c.config.MinFileBytes, defaultMinFileBytes)), maxFileBytes)
	options := segment.NewOptions(membudget.Budget(budgetFileCount * max(fileBytes, defaultMinFileBytes)))
	// A mirror is never reopened, so it needs an index file only where expiry does.
	options.FileBytes, options.MinReplayCount = int(fileBytes), math.MaxInt64
	return options
}

func (m *mirror) isOutgrown() bool {
	fileBytes := int64(m.options.FileBytes)
	return fileBytes < maxFileBytes && m.engine.GetStats().DiskBytes > maxFileCount*fileBytes
}

// usage is the size of some mirrors. memoryBytes is an estimate.
type usage struct{ keyCount, memoryBytes, diskBytes int64 }

func (u usage) addUsage(other usage) usage {
	return usage{u.keyCount + other.keyCount, u.memoryBytes + other.memoryBytes, u.diskBytes + other.diskBytes}
}

func (m *mirror) measureUsage() usage {
	stats := m.engine.GetStats()
	bufferBytes := minEngineBytes + bufferedFileCount*min(int64(m.options.FileBytes), stats.DiskBytes)
	return usage{stats.LiveKeyCount, bufferBytes + stats.IndexBytes, stats.DiskBytes}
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
