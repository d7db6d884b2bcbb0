package segment

import "slices"

const (
	// maxWarmUpBytes bounds the warm-up, because a larger store is unlikely to fit the page cache.
	maxWarmUpBytes  = 8 << 30
	warmUpReadBytes = 1 << 20
)

// startWarmUp reads the sealed files in the background, newest first. After a reboot, every write would otherwise
// wait for several random reads of the disk to load its previous value. Close waits for it to stop.
func (e *Engine) startWarmUp() {
	set := e.acquireFiles()
	e.warmUp.Go(func() {
		defer e.releaseFiles(set)
		buffer, remainingBytes := make([]byte, warmUpReadBytes), int64(maxWarmUpBytes)
		for _, file := range slices.Backward(set.files[:len(set.files)-1]) {
			for offset := int64(0); offset < file.sizeBytes.Load(); offset += warmUpReadBytes {
				if remainingBytes -= warmUpReadBytes; remainingBytes < 0 || e.isWarmUpStopped.Load() {
					return
				}
				// A read that needs these bytes reports an error again.
				_, _ = bulkReader{e, &file.storedFile}.ReadAt(buffer, offset)
			}
		}
	})
}
