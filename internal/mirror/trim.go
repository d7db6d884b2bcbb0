package mirror

import (
	"cmp"
	"slices"

	"github.com/voskar-cloud/revstore/internal/kv"
)

const (
	// A trim removes at least this fraction of the history that fits, because each writes a manifest.
	trimDivisor = 8
	// A mirror keeps minWindowFileCount files of history. Only whole files expire.
	minWindowFileCount = 2
)

// trimHistory shortens the longest history once all together exceed the space that is still free in the disk budget and
// on the disk. The engines limit their dead records to that space too, so writes alone never make a mirror exceed it.
func (c *Cache) trimHistory(active []*mirror, usages map[*mirror]usage, total usage) error {
	if len(active) == 0 {
		return nil
	}
	freeBytes, err := c.config.FS.GetFreeBytes(c.config.Directory)
	if err != nil {
		return err
	}
	spareBytes := min(c.config.MaxDiskBytes-total.diskBytes-c.loadedBytes.Load(), freeBytes)
	for _, m := range active {
		m.engine.SetQuota(usages[m].diskBytes + max(1, spareBytes))
	}
	// Each byte that expires adds one to spareBytes.
	maxWindowBytes := (total.windowBytes + spareBytes) / 2
	if total.windowBytes <= maxWindowBytes {
		return nil
	}
	longest := slices.MaxFunc(active, func(a, b *mirror) int { return cmp.Compare(usages[a].windowBytes, usages[b].windowBytes) })
	excessBytes := total.windowBytes - maxWindowBytes + maxWindowBytes/trimDivisor
	windowBytes := usages[longest].windowBytes
	keptBytes := max(windowBytes-excessBytes, windowBytes/2, minWindowFileCount*longest.fileBytes.Load())
	baseRevision := longest.engine.FindBaseRevision(keptBytes)
	if baseRevision <= kv.Revision(longest.baseRevision.Load()) {
		return nil
	}
	err = c.updateBaseRevision(longest, func() (kv.Revision, bool) { return baseRevision, false })
	if err != nil {
		return c.retireFailedMirror(longest, err)
	}
	return nil
}
