package snapshot

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
)

// A partial Fetch transfers at least 1/maxPartialFetchCount of the missing bytes, because each one lists all files.
const maxPartialFetchCount = 16

type helperCountKey struct{}

// countSources returns the number of members that are sending files to the Fetch of ctx.
func countSources(ctx context.Context) int {
	if helperCount, isSet := ctx.Value(helperCountKey{}).(*atomic.Int32); isSet {
		return 1 + int(helperCount.Load())
	}
	return 1
}

// PartialError reports that Fetch has stopped at FetchRequest.MaxBytes, and must be repeated.
type PartialError struct {
	// MissingBytes is what the snapshot lacked before that Fetch.
	MissingBytes int64
}

func (e *PartialError) Error() string {
	return fmt.Sprintf("only a part of the %d missing bytes was transferred", e.MissingBytes)
}

// selectNewestParts returns the last of the parts that a later Fetch can keep, until they lack minBytes. The first ones
// are the oldest, and can expire before their turn.
func selectNewestParts(parts []*part, minBytes int64) (selected []*part) {
	for _, p := range slices.Backward(parts) {
		if minBytes > 0 && p.Digest != "" && p.getMissingBytes() > 0 {
			selected, minBytes = append(selected, p), minBytes-p.getMissingBytes()
		}
	}
	slices.Reverse(selected)
	return selected
}

// completeParts transfers what parts lack, and returns the first error of session.
func (f *fetcher) completeParts(ctx context.Context, parts []*part, session Session) error {
	if session.GetConcurrency() == 1 || len(parts) == 0 {
		return f.transferParts(ctx, parts, session)
	}
	// The largest file, usually the index, would otherwise end the transfer on a single stream.
	largest := slices.MaxFunc(parts, func(a, b *part) int { return cmp.Compare(a.getMissingBytes(), b.getMissingBytes()) })
	ctx = context.WithValue(ctx, helperCountKey{}, &f.helperCount)
	helperCtx, cancelHelpers := context.WithCancel(ctx)
	var helpers sync.WaitGroup
	for _, helper := range f.Helpers {
		helpers.Go(func() { f.transferFromHelper(helperCtx, parts, helper) })
	}
	err := f.transferParts(ctx, slices.Concat([]*part{largest}, parts), session)
	cancelHelpers()
	helpers.Wait()
	if err != nil {
		return err
	}
	// The source continues what a helper has left unfinished, so that a slow or failed helper delays nothing.
	for _, p := range parts {
		p.isTaken.Store(p.exists && p.getMissingBytes() == 0)
	}
	return f.transferParts(ctx, parts, session)
}

// transferFromHelper starts with the newest of parts. Members share those, whereas each rewrites its oldest files.
func (f *fetcher) transferFromHelper(ctx context.Context, parts []*part, helper Source) {
	session, err := helper.OpenSession(ctx, 0)
	if err != nil {
		return
	}
	defer session.Close()
	helperFiles := indexByPartID(session.GetManifest().Files)
	sharedParts := slices.DeleteFunc(slices.Clone(parts), func(p *part) bool { return helperFiles[p.id].Name == "" })
	slices.Reverse(sharedParts)
	names := map[string]File{}
	for _, p := range sharedParts {
		names[p.Name] = helperFiles[p.id]
	}
	f.helperCount.Add(1)
	defer f.helperCount.Add(-1)
	_ = f.transferParts(ctx, sharedParts, renamingSession{session, names}) // completeParts repeats what has failed.
}

// renamingSession reads the equal files of another member.
type renamingSession struct {
	Session
	filesByName map[string]File
}

func (s renamingSession) ReadFile(ctx context.Context, file File, offset int64, consume func([]byte) error) error {
	return s.Session.ReadFile(ctx, s.filesByName[file.Name], offset, consume)
}

// transferParts completes those of parts that no other call has taken, in order, and returns the first error. The caller
// is one of the workers.
func (f *fetcher) transferParts(ctx context.Context, parts []*part, session Session) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	runWorker := func() {
		for _, p := range parts {
			if p.isTaken.Swap(true) {
				continue
			}
			if err := f.completePart(ctx, p, session); err != nil {
				cancel(fmt.Errorf("file %s at offset %d: %w", p.Name, p.syncedBytes, err))
				return
			}
		}
	}
	var workers sync.WaitGroup
	for range session.GetConcurrency() - 1 {
		workers.Go(runWorker)
	}
	runWorker()
	workers.Wait()
	return context.Cause(ctx)
}
