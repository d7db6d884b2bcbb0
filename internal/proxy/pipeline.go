package proxy

import (
	"cmp"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/mirror"
)

// A response below minHandoffEventCount events does not repay waking the next worker. See journal/proxy-cost.md.
const minHandoffEventCount = 24

// responseApplier is the part of mirror.Cache that a pipeline uses.
type responseApplier interface {
	PrepareResponse(*deltapb.SubscribeResponse) *mirror.PreparedResponse
	ApplyResponse(*mirror.PreparedResponse) error
}

// pipeline prepares the responses of one subscription concurrently, and applies them in order. Its workers take turns
// to receive, and each keeps its response to the end, so no response waits for a wake-up or moves between cores.
type pipeline struct {
	applier responseApplier

	// receiveMutex guards the fields below.
	receiveMutex sync.Mutex
	receive      func() (*deltapb.SubscribeResponse, error)
	// lastResult gets one element when the last received response is applied, or the first error before that.
	lastResult chan error
}

// startPipeline adds workerCount goroutines to group. The first error of group must make receive fail.
func startPipeline(
	group *errgroup.Group, workerCount int, receive func() (*deltapb.SubscribeResponse, error), applier responseApplier,
) {
	p := &pipeline{applier: applier, receive: receive, lastResult: make(chan error, 1)}
	p.lastResult <- nil
	for range workerCount {
		group.Go(func() (err error) {
			for err == nil {
				err = p.applyNextResponse()
			}
			return err
		})
	}
}

func (p *pipeline) applyNextResponse() error {
	p.receiveMutex.Lock()
	response, err := p.receive()
	previousResult, result := p.lastResult, make(chan error, 1)
	p.lastResult = result
	if len(response.GetEvents()) < minHandoffEventCount && len(previousResult) > 0 {
		defer p.receiveMutex.Unlock()
	} else {
		p.receiveMutex.Unlock()
	}
	var prepared *mirror.PreparedResponse
	if err == nil {
		prepared = p.applier.PrepareResponse(response)
	}
	err = cmp.Or(<-previousResult, err)
	if err == nil {
		err = p.applier.ApplyResponse(prepared)
	}
	result <- err
	return err
}
