package segment

import "github.com/voskar-cloud/revstore/internal/kv"

// LoadVersion adds a key to the base state of a new engine. Unlike Append, it takes the versions in any order: the log
// is searched only for revisions above the base. Until FinishLoad, the engine must not be read or checkpointed.
func (w *writer) LoadVersion(version kv.KeyValue) error {
	w.log.Header = kv.RevisionHeader{Revision: version.ModRevision}
	return w.Append(&kv.Event{Current: version})
}

// FinishLoad makes revision, which no loaded version exceeds, the current and the base revision.
func (w *writer) FinishLoad(revision kv.Revision) error {
	w.log.Header, w.isRevisionEmpty = kv.RevisionHeader{Revision: revision}, true
	err := w.finishRevision()
	w.SetBaseRevision(revision, false)
	return err
}
