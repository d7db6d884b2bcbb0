package segment

import (
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

// SealLogFile seals the active log file at any size, as earlier versions did for each compaction.
func SealLogFile(engine storage.Engine) {
	w := &engine.(*Engine).writer
	w.startLogFile(w.files.getActiveFile().dictionary)
}

// SetDictionary starts a log file whose dictionary holds values.
func SetDictionary(engine storage.Engine, values []byte) error {
	w := &engine.(*Engine).writer
	trained := record.Dictionary{Revision: w.GetRevision(), Values: values}
	next, err := decodeDictionary(trained.Encode())
	if err == nil {
		w.startLogFile(next)
	}
	return err
}

// DisableLargeDictionaries makes jobs expand the shared values that no sampled dictionary holds.
func DisableLargeDictionaries(engine storage.Engine) {
	engine.(*Engine).options.disablesLargeDictionaries = true
}

// SetFilesPerSize returns options under which the size of log files doubles with every fileCount in the window.
func SetFilesPerSize(options Options, fileCount int) Options {
	options.filesPerSize = fileCount
	return options
}
