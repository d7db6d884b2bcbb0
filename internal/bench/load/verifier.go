package load

import (
	"sync"
	"time"

	"github.com/voskar-cloud/revstore/internal/bench/dataset"
	"github.com/voskar-cloud/revstore/internal/bench/result"
)

// checkpointRevisionCount is the distance at which streams of the same range compare their digests.
const checkpointRevisionCount = 4096

// checkpointTable holds, per resource and revision interval, the digest of all events up to the end
// of the interval, as reported by the first stream to get there. It finds a lost or repeated
// event long before the run ends, and verifies streams that cover only part of the run.
type checkpointTable struct {
	digests sync.Map

	// recent holds the digest of all resources after each of the latest revisions, for streams that end between checkpoints.
	recentMutex sync.Mutex
	recent      [4 * checkpointRevisionCount]revisionDigest
}

type revisionDigest struct {
	revision int64
	digest   uint64
}

// compareRecentDigest reports true for a revision that is no longer recent.
func (t *checkpointTable) compareRecentDigest(revision int64, digest uint64) bool {
	t.recentMutex.Lock()
	defer t.recentMutex.Unlock()
	first := &t.recent[revision%int64(len(t.recent))]
	if first.revision < revision {
		*first = revisionDigest{revision, digest}
	}
	return first.revision > revision || first.digest == digest
}

func (t *checkpointTable) compareDigest(resource int, interval int64, digest uint64) bool {
	first, _ := t.digests.LoadOrStore([2]int64{int64(resource), interval}, digest)
	return first == digest
}

func (t *checkpointTable) getDigest(resource int, interval int64) (digest uint64, isKnown bool) {
	stored, _ := t.digests.Load([2]int64{int64(resource), interval})
	digest, isKnown = stored.(uint64)
	return digest, isKnown
}

// verifier checks the events of one stream and records their delivery latency.
type verifier struct {
	session *Session
	record  result.StreamRecord
	// A stream with isTimed times the puts that this share wrote, on one clock. Each also counts for the
	// unsampledPutCount puts of other shares since the previous one.
	isTimed           bool
	unsampledPutCount uint64

	revision      int64        // All events up to it were received, when no response is being read.
	eventRevision int64        // Of the latest event.
	stateChange   result.State // From the start revision to revision.
	hasEnded      bool         // The end key was received.
	receiveTime   time.Duration
	rawEventBytes int64
}

// beginResponse must precede the events of each response.
func (v *verifier) beginResponse() { v.receiveTime = v.session.getElapsed() }

// endResponse must follow the events of each response, which never splits a revision.
func (v *verifier) endResponse() { v.revision = max(v.revision, v.eventRevision) }

func (v *verifier) verifyProgress(revision int64) error {
	if revision < v.revision {
		return result.NewWrongAnswer("progress at revision %d follows revision %d", revision, v.revision)
	}
	v.revision = revision
	return nil
}

// verifyLastRevision compares a stream on everything with the others at eventRevision, which must be complete.
func (v *verifier) verifyLastRevision() error {
	if !v.session.checkpoints.compareRecentDigest(v.eventRevision, v.record.Digest.Revisions) {
		return result.NewWrongAnswer("a stream that caught up to revision %d received other events than another stream", v.eventRevision)
	}
	return nil
}

func (v *verifier) verifyEvent(e *event) error {
	key, revision := e.current.key, e.current.modRevision
	resource, class := v.session.keyspace.ParseKey(key)
	switch {
	case v.hasEnded:
		return nil
	case revision <= v.revision || revision < v.eventRevision:
		return result.NewWrongAnswer("event of key %q at revision %d follows revision %d", key, revision, max(v.revision, v.eventRevision))
	case class == dataset.ForeignKey || v.record.Resource != dataset.AllResources && resource != v.record.Resource:
		return result.NewWrongAnswer("event at revision %d has key %q, which is outside the watched range", revision, key)
	}
	// The workload's last stream watches everything, and is the reference for the streams of a catch-up.
	if v.record.Index == v.session.config.StreamCount-1 && v.record.Resource == dataset.AllResources && revision > v.eventRevision {
		if err := v.verifyLastRevision(); err != nil {
			return err
		}
	}
	if class == dataset.EndKey {
		v.hasEnded = true
		return nil
	}
	if interval := v.eventRevision / checkpointRevisionCount; interval != revision/checkpointRevisionCount &&
		!v.session.checkpoints.compareDigest(v.record.Resource, interval, v.record.Digest.Revisions) {
		return result.NewWrongAnswer("the events of revisions %d to %d differ from another stream's", interval*checkpointRevisionCount, revision-1)
	}
	v.eventRevision = revision
	v.rawEventBytes += int64(len(key) + len(e.current.value) + len(e.previous.key) + len(e.previous.value))
	digest, err := v.verifyContent(e, class)
	digest.Revisions = dataset.MixHash(digest.Content, uint64(revision))
	v.record.Digest.Add(digest)
	return err
}

func (v *verifier) verifyContent(e *event, class dataset.KeyClass) (result.Digest, error) {
	key := e.current.key
	expectsPrevious := v.record.HasPrevious && (e.isDelete || e.current.version > 1)
	if hasPrevious := e.previous.key != nil; hasPrevious != expectsPrevious {
		return result.Digest{}, result.NewWrongAnswer("event of key %q at revision %d: prev_kv is present: %t, expected %t",
			key, e.current.modRevision, hasPrevious, expectsPrevious)
	}
	var previous objectVersion
	var err error
	if expectsPrevious {
		if previous, _, err = e.previous.verifyTrailer(); err != nil {
			return result.Digest{}, err
		}
	}
	if e.isDelete {
		v.stateChange.Subtract(getState(key, class, previous.hash))
		return getDeleteDigest(key, previous.hash), nil
	}
	current, trailer, err := e.current.verifyTrailer()
	if err != nil {
		return result.Digest{}, err
	}
	if expectsPrevious && previous.hash != trailer.PreviousHash {
		return result.Digest{}, result.NewWrongAnswer("event of key %q at revision %d has the prev_kv %+v, which is not the replaced version",
			key, current.modRevision, previous)
	}
	if v.stateChange.Add(getState(key, class, current.hash)); current.version > 1 {
		v.stateChange.Subtract(getState(key, class, trailer.PreviousHash))
	}
	if int(trailer.Share) != v.session.config.ShareIndex {
		v.unsampledPutCount++
	} else if v.isTimed {
		second := v.session.recorder.getSecond(trailer.ScheduledTime)
		second.Delivery.Record(v.receiveTime-trailer.ScheduledTime, v.unsampledPutCount+1)
		v.unsampledPutCount = 0
	}
	return result.Digest{EventCount: 1, Content: current.hash}, nil
}
