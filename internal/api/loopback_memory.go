package api

import (
	"cmp"
	"context"
	"sync"

	"github.com/voskar-cloud/revstore/internal/api/limit"
	"github.com/voskar-cloud/revstore/internal/grpcserver"
)

// loopbackMemory implements limit.GatewayCall for a handler that passes on the response of a call to its own server. A
// reservation of its own would wait for the memory that this call needs.
type loopbackMemory struct {
	mutex sync.Mutex
	// budget is nil once the call has returned, which can precede the end of its handler.
	budget *limit.Reservation
}

func (m *loopbackMemory) HoldMemory(memory *limit.Allocation) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.budget != nil {
		m.budget.AdoptMemory(memory)
	}
	memory.Release()
}

func (*loopbackMemory) EstimateElementBytes(string, []byte) int { return 0 }

// callWithMemory runs call, which makes one unary call through the loopback, and leaves the memory of its response in budget.
func (s *service) callWithMemory(ctx context.Context, budget *limit.Reservation, call func(context.Context) error) error {
	holder := &loopbackMemory{budget: budget}
	ctx, removeCall := s.gatewayCalls.AddCall(ctx, holder)
	defer removeCall()
	err := call(ctx)
	holder.mutex.Lock()
	defer holder.mutex.Unlock()
	holder.budget = nil
	return err
}

// sendWithMemory releases the memory of budget once the client of ctx has taken the messages of send.
func sendWithMemory(ctx context.Context, budget *limit.Reservation, send func() error) error {
	if !budget.HasMemory() {
		return send()
	}
	defer budget.StartDelivery().Free()
	return cmp.Or(send(), grpcserver.GetStream(ctx).WaitUntilWritable())
}
