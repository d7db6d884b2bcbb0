package client

import "sync"

// barrierIDs are values of deltapb.SubscribeRequest.BarrierId.
type barrierIDs struct{ requestedID, completedID uint64 }

// barrierState joins the callers of Cache.WaitForBarrier and the current subscription.
type barrierState struct {
	mutex sync.Mutex
	ids   barrierIDs
	// changed is closed and replaced when ids changes.
	changed chan struct{}
}

func (b *barrierState) getIDs() (ids barrierIDs, changed <-chan struct{}) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.ids, b.changed
}

func (b *barrierState) requestBarrier() (barrierID uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.ids.requestedID++
	b.signalChange()
	return b.ids.requestedID
}

func (b *barrierState) completeBarriers(barrierID uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if barrierID > b.ids.completedID {
		b.ids.completedID = barrierID
		b.signalChange()
	}
}

func (b *barrierState) signalChange() {
	close(b.changed)
	b.changed = make(chan struct{})
}
