package api

import (
	"context"
	"errors"
	"io"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
)

// watchRequest is a request on a stream of Watch, WatchBatches or Subscribe.
type watchRequest[Request any] struct {
	request Request
	// needsSync is set if the answer depends on the current revision, or if the request watches ranges.
	needsSync bool
	ranges    []kv.Range
	// release must be called once the request has been handled.
	release func()
	// endsStream marks a half-close. The other fields are then zero.
	endsStream bool
}

// receiveWatchRequests passes on the results of receiveRequest, each once proxy, which may be nil, is ready for it. It
// ends at the client's half-close, which it passes on only with rpcmeta.EndsAtHalfClose, and cancels ctx on an error.
func receiveWatchRequests[Request any](
	ctx context.Context, cancel context.CancelCauseFunc, proxy Proxy, receiveRequest func() (watchRequest[Request], error),
) <-chan watchRequest[Request] {
	requests := make(chan watchRequest[Request])
	go func() {
		for {
			received, err := receiveRequest()
			received.release = func() {}
			if err == nil && proxy != nil && received.needsSync {
				received.release, err = proxy.Synchronize(ctx, received.ranges)
			}
			if err != nil {
				if !errors.Is(err, io.EOF) {
					cancel(err)
				} else if rpcmeta.EndsAtHalfClose(ctx) {
					select {
					case requests <- watchRequest[Request]{endsStream: true}:
					case <-ctx.Done():
					}
				}
				return
			}
			select {
			case requests <- received:
			case <-ctx.Done():
				received.release()
				return
			}
		}
	}()
	return requests
}
