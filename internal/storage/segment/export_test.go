package segment

import "github.com/voskar-cloud/revstore/internal/storage"

// SealLogFile seals the active log file at any size, as earlier versions did for each compaction.
func SealLogFile(engine storage.Engine) {
	w := &engine.(*Engine).writer
	w.startLogFile(w.files.getActiveFile().dictionary)
}
