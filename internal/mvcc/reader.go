package mvcc

import (
	"bytes"
	"errors"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// versionOverheadBytes approximates the memory of a version apart from its key and value.
const versionOverheadBytes = 96

// reader reads either a published view or, on the apply goroutine, the engine's unpublished state.
type reader struct {
	storage.Reader
	window *window
}

// sharedView is a published view with the state that belongs to its revision. The store holds one reference until
// it publishes the next.
type sharedView struct {
	reader
	summary        summary
	origin         viewOrigin
	referenceCount atomic.Int64
	engineView     storage.View
}

// tryAcquire adds a reference, unless the last one was already released.
func (v *sharedView) tryAcquire() bool {
	for {
		count := v.referenceCount.Load()
		if count == 0 {
			return false
		}
		if v.referenceCount.CompareAndSwap(count, count+1) {
			return true
		}
	}
}

// Release implements storage.View.
func (v *sharedView) Release() {
	if v.referenceCount.Add(-1) == 0 {
		v.engineView.Release()
	}
}

// WithMeter implements storage.View.
func (v *sharedView) WithMeter(meter storage.Meter) storage.Reader { return v.newMeteredReader(meter) }

func (v *sharedView) newMeteredReader(meter storage.Meter) reader {
	return reader{v.engineView.WithMeter(meter), v.window}
}

// closedView is what a closed store publishes.
type closedView struct{ revision kv.Revision }

var errClosed = rpctypes.ErrGRPCStopped

func (v closedView) GetRevision() kv.Revision { return v.revision }
func (closedView) Get([]byte, kv.Revision, bool) (kv.KeyValue, error) {
	return kv.KeyValue{}, errClosed
}
func (closedView) Count(kv.Range, kv.Revision) (int64, error)               { return 0, errClosed }
func (closedView) ScanKeys(storage.KeyQuery, func(*kv.KeyValue) bool) error { return errClosed }
func (closedView) Release()                                                 {}

func (v closedView) WithMeter(storage.Meter) storage.Reader { return v }

func (closedView) GetHeader(kv.Revision) (kv.RevisionHeader, error) {
	return kv.RevisionHeader{}, errClosed
}

func (closedView) ScanEvents(storage.EventQuery, func(*kv.RevisionHeader, *kv.Event) bool) error {
	return errClosed
}

// isRejection reports whether err rejects a request, as opposed to reporting a storage failure.
func isRejection(err error) bool {
	_, isStatus := errors.AsType[statusError](err)
	return isStatus
}

type statusError interface {
	error
	GRPCStatus() *status.Status
}

func (r reader) newHeader() *pb.ResponseHeader {
	return &pb.ResponseHeader{Revision: int64(r.GetRevision())}
}

// resolveRevision returns the current revision if revision is not positive, and otherwise checks it.
func (r reader) resolveRevision(revision int64) (kv.Revision, error) {
	if revision <= 0 {
		return r.GetRevision(), nil
	}
	return kv.Revision(revision), r.checkRevision(kv.Revision(revision))
}

// checkRevision returns etcd's error if revision is not readable.
func (r reader) checkRevision(revision kv.Revision) error {
	switch {
	case revision > r.GetRevision():
		return rpctypes.ErrGRPCFutureRev
	case revision < r.window.oldestRevision:
		return rpctypes.ErrGRPCCompacted
	case revision >= r.window.jumpRevision:
		return nil
	}
	if _, isWithdrawn := r.window.findWithdrawnRange(revision); isWithdrawn {
		return rpctypes.ErrGRPCCompacted
	}
	// A client may have seen a skipped revision with other content before the backup was restored.
	header, err := r.GetHeader(revision)
	if err == nil && header.Revision != revision {
		return rpctypes.ErrGRPCCompacted
	}
	return err
}

// Count is storage.Reader.Count for any range, including one whose end is below its start.
func (r reader) Count(keys kv.Range, revision kv.Revision) (int64, error) {
	if keys.IsEmpty() {
		return 0, nil
	}
	return r.Reader.Count(keys, revision)
}

// ScanKeys is storage.Reader.ScanKeys for any range, including one whose end is below its start.
func (r reader) ScanKeys(query storage.KeyQuery, visit func(*kv.KeyValue) bool) error {
	switch {
	case query.Keys.IsEmpty():
		return nil
	case query.Keys.IsSingleKey():
		version, err := r.Get(query.Keys.Start, query.Revision, query.WithValues)
		if err == nil && version.Exists() && query.Filter.Matches(version.ModRevision, version.CreateRevision) {
			visit(&version)
		}
		return err
	default:
		return r.Reader.ScanKeys(query, visit)
	}
}

// ScanEvents is storage.Reader.ScanEvents for any query, including one with inverted bounds.
func (r reader) ScanEvents(query storage.EventQuery, visit func(*kv.RevisionHeader, *kv.Event) bool) error {
	if query.Keys.IsEmpty() || query.MinRevision > query.MaxRevision {
		return nil
	}
	return r.Reader.ScanEvents(query, visit)
}

func cloneVersion(version *kv.KeyValue) kv.KeyValue {
	clone := *version
	clone.Key, clone.Value = bytes.Clone(version.Key), bytes.Clone(version.Value)
	return clone
}

func newKeyQuery(key, rangeEnd []byte, revision kv.Revision) storage.KeyQuery {
	return storage.KeyQuery{Keys: kv.ParseRange(key, rangeEnd), Revision: revision}
}

// getNextKey returns the lowest key above key.
func getNextKey(key []byte) []byte { return kv.NewKeyRange(key).End }

func getSizeBytes(version *kv.KeyValue) int {
	return versionOverheadBytes + len(version.Key) + len(version.Value)
}
