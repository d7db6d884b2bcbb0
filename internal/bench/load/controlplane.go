package load

import (
	"math/rand/v2"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/bench/dataset"
	"github.com/voskar-cloud/revstore/internal/bench/result"
)

// The resources of the control plane workloads. Those from firstOtherResource on share one objectKind.
const (
	nodeLeaseResource = iota
	nodeResource
	podResource
	eventResource
	firstOtherResource
)

// objectKind describes the objects of one resource in a workload of full size.
type objectKind struct{ objectCount, writeRate, valueBytes int }

var (
	largeClusterKinds = []objectKind{
		nodeLeaseResource:  {130_000, 13_000, 573},
		nodeResource:       {130_000, 433, 8829},
		podResource:        {1_000_000, 9000, 0},
		eventResource:      {5_000_000, 5000, 652},
		firstOtherResource: {4_000_000, 1500, 4000},
	}
	heartbeatKinds = []objectKind{nodeLeaseResource: {1_000_000, 100_000, 573}}
	// podValueBytes has the size of each put of a Pod: create, bind, four status updates, graceful and final delete.
	podValueBytes = [...]int{7896, 7978, 10695, 10695, 10695, 10695, 10707, 10707}
)

// controlPlaneWorkload generates large-cluster, large-cluster-plain and heartbeats. A slot is a kind of one share.
type controlPlaneWorkload struct {
	session *Session
	kinds   []objectKind
	objects [][]object // By kind, except for Pods. Object i of a kind is at i / ShareCount.
	pods    []atomic.Pointer[pod]
}

// pod is replaced after its delete by one with a new key. Whoever acquired the object owns writeCount.
type pod struct {
	object     object
	number     int
	writeCount int // The write after those of podValueBytes is the delete.
}

func newControlPlaneWorkload(session *Session) *controlPlaneWorkload {
	config := &session.config
	w := &controlPlaneWorkload{session: session, kinds: largeClusterKinds}
	if config.Workload == Heartbeats {
		w.kinds = heartbeatKinds
	}
	w.objects = make([][]object, len(w.kinds))
	for kind := range w.kinds {
		if ownedCount := config.countOwned(w.countObjects(kind)); kind == podResource {
			w.pods = make([]atomic.Pointer[pod], ownedCount)
		} else {
			w.objects[kind] = make([]object, ownedCount)
		}
	}
	return w
}

// countObjects returns the number of objects of kind in all shares.
func (w *controlPlaneWorkload) countObjects(kind int) int {
	config := &w.session.config
	return max(config.ShareCount, w.kinds[kind].objectCount*config.ObjectCount/GetDefaults(config.Workload).ObjectCount)
}

// getNumber returns the number within its kind of this share's object at position.
func (w *controlPlaneWorkload) getNumber(position int) int {
	return position*w.session.config.ShareCount + w.session.config.ShareIndex
}

// getIndex returns the index in the keyspace of the object of kind with number.
func (w *controlPlaneWorkload) getIndex(kind, number int) int {
	resourceCount := w.session.config.ResourceCount
	if kind < firstOtherResource {
		return number*resourceCount + kind
	}
	otherCount := resourceCount - firstOtherResource
	return number/otherCount*resourceCount + kind + number%otherCount
}

func (w *controlPlaneWorkload) appendBody(body []byte, index int, version int64, valueBytes int) []byte {
	if w.session.config.Workload == LargeCluster {
		return dataset.AppendEncryptedBodyOfSize(body, uint64(index), version, valueBytes)
	}
	return w.session.keyspace.AppendBodyOfSize(body, uint64(index), version, valueBytes)
}

func (w *controlPlaneWorkload) getSlotCount() int { return len(w.kinds) * w.session.config.ShareCount }

func (w *controlPlaneWorkload) newSlotPicker(random *rand.Rand) func() int {
	totalRate, shareCount := 0, w.session.config.ShareCount
	for _, kind := range w.kinds {
		totalRate += kind.writeRate
	}
	return func() int {
		kind := 0
		for draw := random.IntN(totalRate); draw >= w.kinds[kind].writeRate; kind++ {
			draw -= w.kinds[kind].writeRate
		}
		return kind*shareCount + random.IntN(shareCount)
	}
}

func (w *controlPlaneWorkload) preload() error {
	s := w.session
	err := w.deletePods()
	if err != nil {
		return err
	}
	err = s.preloadObjects(w.yieldPreloadItems)
	for position := range w.pods {
		if loaded := w.pods[position].Load(); loaded != nil {
			s.share.InitialState.Add(getState(nil, dataset.ObjectKey, loaded.object.hash))
		}
	}
	if s.config.getListedResource() == nodeLeaseResource {
		for position := range w.objects[nodeLeaseResource] {
			s.share.InitialState.Add(getState(nil, dataset.ObjectKey, w.objects[nodeLeaseResource][position].hash))
		}
	}
	return err
}

// deletePods returns when share 0 has deleted the Pods of an earlier run, whose keys are unknown.
func (w *controlPlaneWorkload) deletePods() error {
	s := w.session
	if s.config.ShareIndex == 0 && len(w.pods) > 0 {
		request := &pb.TxnRequest{Success: []*pb.RequestOp{newDeleteOperation(s.keyspace.GetRange(podResource))}}
		_, err := s.control.CallRaw(s.ctx, pb.KV_Txn_FullMethodName, s.limitToPhase(clearedPhase, request))
		if err != nil {
			return err
		}
	}
	_, err := s.waitForShares(clearedPhase, nil, s.config.getReadyTimeout())
	return err
}

func (w *controlPlaneWorkload) yieldPreloadItems(yield func(preloadItem) bool) {
	newItem := func(loaded *object, index, valueBytes int) preloadItem {
		appendBody := func(body []byte) []byte { return w.appendBody(body, index, 1, valueBytes) }
		return preloadItem{loaded, w.session.keyspace.GetObjectKey(index), appendBody}
	}
	for kind, objects := range w.objects {
		for position := range objects {
			if !yield(newItem(&objects[position], w.getIndex(kind, w.getNumber(position)), w.kinds[kind].valueBytes)) {
				return
			}
		}
	}
	for position := range w.pods {
		loaded := &pod{number: w.getNumber(position), writeCount: 1 + position%len(podValueBytes)}
		w.pods[position].Store(loaded)
		if !yield(newItem(&loaded.object, w.getIndex(podResource, loaded.number), podValueBytes[loaded.writeCount-1])) {
			return
		}
	}
}

func (w *controlPlaneWorkload) tryStartWrite(at schedule, slot int, random *rand.Rand) bool {
	switch kind := slot / w.session.config.ShareCount; kind {
	case podResource:
		return w.tryStartPodWrite(at, random)
	case eventResource:
		w.startEventCreate(at)
		return true
	default:
		return w.tryStartUpdate(at, kind, random.IntN(len(w.objects[kind])))
	}
}

func (w *controlPlaneWorkload) tryStartUpdate(at schedule, kind, position int) bool {
	updated := &w.objects[kind][position]
	if !updated.tryAcquire() {
		return false
	}
	s, update := w.session, w.newPut(at, updated, w.getIndex(kind, w.getNumber(position)), w.kinds[kind].valueBytes)
	if kind == nodeLeaseResource && s.config.isLargeCluster() {
		update.onApplied = func() { at.step.NodeLeaseWrite.Record(s.getElapsed()-at.time, 1) }
	}
	s.startWrite(update)
	return true
}

func (w *controlPlaneWorkload) newPut(at schedule, acquired *object, index, valueBytes int) *write {
	put := newPut(at, acquired, w.session.keyspace.GetObjectKey(index))
	put.value = w.appendBody(put.value, index, acquired.version+1, valueBytes)
	return put
}

func (w *controlPlaneWorkload) startEventCreate(at schedule) {
	s, id := w.session, rand.Int() // Not seeded: a key must be new even if the seed is not.
	create := newPut(at, new(object), s.keyspace.GetTransientKey(eventResource, uint64(id)))
	create.value = w.appendBody(create.value, id, 1, w.kinds[eventResource].valueBytes)
	create.lease, create.isExpired = s.leases.getLease(), true
	s.startWrite(create)
}

// tryStartPodWrite starts the next write of a random Pod, and with all but one write of its life a read of another Pod.
func (w *controlPlaneWorkload) tryStartPodWrite(at schedule, random *rand.Rand) bool {
	s, slot := w.session, &w.pods[random.IntN(len(w.pods))]
	written := slot.Load()
	if !written.object.tryAcquire() {
		return false
	}
	if written.writeCount > len(podValueBytes) { // The deleted Pod stays acquired.
		written = &pod{number: written.number + w.countObjects(podResource)}
		written.object.isBusy.Store(true)
		slot.Store(written)
	}
	var next *write
	index, hasRead := w.getIndex(podResource, written.number), written.writeCount < len(podValueBytes)
	if hasRead {
		next = w.newPut(at, &written.object, index, podValueBytes[written.writeCount])
	} else {
		next = newDelete(at, &written.object, s.keyspace.GetObjectKey(index))
	}
	next.onApplied = func() { written.writeCount++ }
	s.startWrite(next)
	for drawCount := 0; hasRead && drawCount < maxBusyDrawCount; drawCount++ {
		hasRead = !w.tryStartPodRead(at, w.pods[random.IntN(len(w.pods))].Load())
	}
	return true
}

func (w *controlPlaneWorkload) tryStartPodRead(at schedule, read *pod) bool {
	if !read.object.tryAcquire() {
		return false
	}
	if read.object.version == 0 {
		read.object.release()
		return false
	}
	w.session.startRead(at, &read.object, w.session.keyspace.GetObjectKey(w.getIndex(podResource, read.number)), false)
	return true
}

// verifyEventsExpired checks the resource that no stream watches, after all shares have revoked their leases.
func (s *Session) verifyEventsExpired() error {
	request, response := &pb.RangeRequest{CountOnly: true}, new(pb.RangeResponse)
	request.Key, request.RangeEnd = s.keyspace.GetTransientRange(eventResource)
	request.Key = append(request.Key, 0) // After the end key.
	err := s.control.Call(s.ctx, pb.KV_Range_FullMethodName, request, response)
	if err == nil && response.Count > 0 {
		return result.NewWrongAnswer("%d Events exist after the revocation of their leases", response.Count)
	}
	return err
}
