package load

import (
	"math/rand/v2"
	"sync"

	"github.com/voskar-cloud/revstore/internal/bench/dataset"
)

const (
	zipfExponent = 1.1

	// Percentages of the mixed workloads' writes; the rest are updates. A leased create also causes
	// a delete when its lease expires.
	leasedCreatePercent = 10
	createPercent       = 10
	deletePercent       = 10
	// Reads per 100 writes, in addition to them. One read in ten is a failing compare-and-swap.
	readPercent = 25
	// A created object is deleted when the later ones number more than the objects divided by this.
	transientDivisor = 1000
)

// stormWorkload generates storm, its mixed variants and broadcast.
type stormWorkload struct {
	session *Session
	objects []object // Object i of the data set is objects[i / ShareCount].

	mutex      sync.Mutex
	transients []*transientObject // Applied creates without a lease, oldest first.
}

type transientObject struct {
	object object
	key    []byte
}

func newStormWorkload(session *Session) *stormWorkload {
	return &stormWorkload{session: session, objects: make([]object, session.config.countOwned(session.config.ObjectCount))}
}

func (w *stormWorkload) getSlotCount() int { return w.session.config.ObjectCount }

func (w *stormWorkload) newSlotPicker(random *rand.Rand) func() int {
	zipf := rand.NewZipf(random, zipfExponent, 1, uint64(w.getSlotCount()-1))
	return func() int {
		if random.IntN(2) == 0 {
			return int(zipf.Uint64())
		}
		return random.IntN(w.getSlotCount())
	}
}

func (w *stormWorkload) appendBody(body []byte, index uint64, version int64) []byte {
	if w.session.config.Workload == StormEncrypted {
		return dataset.AppendEncryptedBody(body, index, version)
	}
	return w.session.keyspace.AppendBody(body, index, version)
}

func (w *stormWorkload) preload() error {
	s := w.session
	err := s.preloadObjects(func(yield func(preloadItem) bool) {
		for position := range w.objects {
			index := position*s.config.ShareCount + s.config.ShareIndex
			appendBody := func(body []byte) []byte { return w.appendBody(body, uint64(index), 1) }
			if !yield(preloadItem{&w.objects[position], s.keyspace.GetObjectKey(index), appendBody}) {
				return
			}
		}
	})
	for position := range w.objects {
		s.share.InitialState.Add(getState(nil, dataset.ObjectKey, w.objects[position].hash))
	}
	return err
}

func (w *stormWorkload) tryStartWrite(at schedule, index int, random *rand.Rand) bool {
	s := w.session
	object := &w.objects[index/s.config.ShareCount]
	if !object.tryAcquire() {
		return false
	}
	key := s.keyspace.GetObjectKey(index)
	if s.config.isMixed() {
		if percentile := random.IntN(100); percentile < leasedCreatePercent+createPercent+deletePercent {
			w.startTransientWrite(at, index%s.config.ResourceCount, percentile)
			// The drawn object is idle, so it can serve as the target of a read.
			if percentile < readPercent {
				s.startRead(at, object, key, random.IntN(10) == 0)
			} else {
				object.release()
			}
			return true
		}
	}
	update := newPut(at, object, key)
	update.value = w.appendBody(update.value, uint64(index), object.version+1)
	s.startWrite(update)
	return true
}

func (w *stormWorkload) startTransientWrite(at schedule, resource, percentile int) {
	s := w.session
	if percentile >= leasedCreatePercent+createPercent {
		if created := w.takeTransient(); created != nil {
			s.startWrite(newDelete(at, &created.object, created.key))
			return
		}
	}
	// Not seeded: a key must be new even if the seed is not.
	id := rand.Uint64()
	created := &transientObject{key: s.keyspace.GetTransientKey(resource, id)}
	create := newPut(at, &created.object, created.key)
	create.value = w.appendBody(create.value, id, 1)
	if percentile < leasedCreatePercent {
		create.lease, create.isExpired = s.leases.getLease(), true
	} else {
		create.onApplied = func() {
			w.mutex.Lock()
			defer w.mutex.Unlock()
			w.transients = append(w.transients, created)
		}
	}
	s.startWrite(create)
}

func (w *stormWorkload) takeTransient() *transientObject {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.transients) <= len(w.objects)/transientDivisor {
		return nil
	}
	oldest := w.transients[0]
	w.transients = w.transients[1:]
	return oldest
}
