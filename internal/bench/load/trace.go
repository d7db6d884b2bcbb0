package load

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/bench/dataset"
)

// traceWorkload replays a trace in a loop under many key prefixes, each at its own position, so
// that neighbouring writes are not copies of each other.
type traceWorkload struct {
	session     *Session
	events      []dataset.TraceEvent
	prefixCount int
	replays     []traceReplay // Prefix i is replays[i / ShareCount].
}

type traceReplay struct {
	prefix  []byte
	objects []object

	mutex    sync.Mutex
	position int
}

// newTraceWorkload chooses the number of prefixes so that about ObjectCount keys are live.
func newTraceWorkload(session *Session) (*traceWorkload, error) {
	config := &session.config
	events, err := dataset.ReadTrace(config.TracePath)
	if err != nil {
		return nil, err
	}
	objectCount, liveCount, liveCountSum := 0, 0, 0
	for _, event := range events {
		if event.Object == objectCount {
			objectCount++
			liveCount++
		}
		if event.IsDelete() {
			liveCount--
		}
		liveCountSum += liveCount
	}
	w := &traceWorkload{session: session, events: events}
	w.prefixCount = max(config.ShareCount, config.ObjectCount*len(events)/liveCountSum)
	w.replays = make([]traceReplay, config.countOwned(w.prefixCount))
	for position := range w.replays {
		index, replay := position*config.ShareCount+config.ShareIndex, &w.replays[position]
		replay.prefix = slices.Clip(fmt.Appendf(session.keyspace.GetResourcePrefix(index%config.ResourceCount), "%d/", index))
		replay.objects = make([]object, objectCount)
		replay.position = (2*index + 1) * len(events) / (2 * w.prefixCount)
	}
	return w, nil
}

func (w *traceWorkload) getSlotCount() int { return w.prefixCount }

func (w *traceWorkload) newSlotPicker(random *rand.Rand) func() int {
	return func() int { return random.IntN(w.prefixCount) }
}

func (r *traceReplay) getKey(event *dataset.TraceEvent) []byte {
	return fmt.Appendf(r.prefix, "%s-%d", event.Key, event.Object)
}

// preload replaces the keys of each prefix with those that are live at its position.
func (w *traceWorkload) preload() error {
	s := w.session
	for position := range w.replays {
		prefix := w.replays[position].prefix
		request := &pb.TxnRequest{Success: []*pb.RequestOp{newDeleteOperation(prefix, dataset.GetRangeEnd(prefix))}}
		if _, err := s.control.CallRaw(s.ctx, pb.KV_Txn_FullMethodName, s.limitToPhase(clearedPhase, request)); err != nil {
			return err
		}
	}
	return s.preloadObjects(func(yield func(preloadItem) bool) {
		for position := range w.replays {
			replay := &w.replays[position]
			latestEvents := make([]*dataset.TraceEvent, len(replay.objects))
			for index := range replay.position {
				latestEvents[w.events[index].Object] = &w.events[index]
			}
			for index, event := range latestEvents {
				appendBody := func(body []byte) []byte { return append(body, event.Value...) }
				if event != nil && !event.IsDelete() && !yield(preloadItem{&replay.objects[index], replay.getKey(event), appendBody}) {
					return
				}
			}
		}
	})
}

func (w *traceWorkload) tryStartWrite(at schedule, index int, _ *rand.Rand) bool {
	s := w.session
	replay := &w.replays[index/s.config.ShareCount]
	replay.mutex.Lock()
	event := &w.events[replay.position]
	object := &replay.objects[event.Object]
	isAcquired := object.tryAcquire()
	if isAcquired {
		replay.position = (replay.position + 1) % len(w.events)
	}
	replay.mutex.Unlock()
	if !isAcquired {
		return false
	}
	switch {
	case !event.IsDelete():
		next := newPut(at, object, replay.getKey(event))
		next.value = append(next.value, event.Value...)
		if event.HasLease {
			next.lease = s.leases.getLease()
		}
		s.startWrite(next)
	case object.version > 0:
		s.startWrite(newDelete(at, object, replay.getKey(event)))
	default: // The create was rejected, so there is nothing to delete.
		object.release()
		return false
	}
	return true
}
