package api

import (
	"bytes"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/mem"

	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// endMarkerData is empty. Its capacity exceeds that up to which gRPC does not return a buffer to its pool.
var endMarkerData = make([]byte, 0, 2<<10)

// Put implements mem.BufferPool for the end marker of a response.
func (d *delivery) Put(*[]byte) { d.releaseMemory() }

// progressMarker is an empty buffer that tells its delivery when gRPC reaches it.
type progressMarker struct {
	mem.SliceBuffer
	delivery *delivery
}

// ReadOnlyData implements mem.Buffer.
func (m *progressMarker) ReadOnlyData() []byte {
	m.delivery.hasProgress.Store(true)
	return nil
}

// transferTo moves the memory of r to message. Freeing the result releases it.
func (r *reservation) transferTo(message mem.BufferSlice) mem.BufferSlice {
	r.memory.shrinkTo(message.Len())
	if r.memory.pool == nil {
		return message
	}
	marker := &progressMarker{delivery: r.limiter.stalls.startDelivery(r.ctx, &r.memory)}
	marked, unmarkedBytes := make(mem.BufferSlice, 0, 2*len(message)+1), 0
	addBuffer := func(buffer mem.Buffer) {
		marked, unmarkedBytes = append(marked, buffer), unmarkedBytes+buffer.Len()
		if unmarkedBytes >= progressStepBytes {
			marked, unmarkedBytes = append(marked, marker), 0
		}
	}
	for _, buffer := range message {
		data := buffer.ReadOnlyData()
		switch {
		case cap(data)-len(data) > max(r.usedBytes, mvcc.UnaccountedBytes):
			// gRPC's pool has no size between 32 KiB and 1 MiB, and the unused capacity is not reserved.
			data = bytes.Clone(data)
			buffer.Free()
			buffer = mem.SliceBuffer(data)
		case len(data) <= progressStepBytes:
			addBuffer(buffer)
			continue
		}
		for part := range slices.Chunk(data, progressStepBytes) {
			addBuffer(mem.SliceBuffer(part))
		}
		marked = append(marked, bufferReference{buffer})
	}
	return append(marked, mem.NewBuffer(&endMarkerData, marker.delivery))
}

// bufferReference is an empty buffer that keeps the data of another from being reused.
type bufferReference struct{ mem.Buffer }

// Len implements mem.Buffer.
func (bufferReference) Len() int { return 0 }

// ReadOnlyData implements mem.Buffer.
func (bufferReference) ReadOnlyData() []byte { return nil }

// encodeIfReserved returns response, or its encoding if that has to carry the memory of budget.
func (s *service) encodeIfReserved(response any, budget *reservation) (any, error) {
	if budget.memory.pool == nil {
		return response, nil
	}
	defer budget.releaseMemory()
	message, hasHeader := response.(interface{ GetHeader() *pb.ResponseHeader })
	if hasHeader {
		s.fillHeader(message.GetHeader())
	}
	encoded, err := wire.Codec{}.Marshal(response)
	if err != nil {
		return nil, err
	}
	return budget.transferTo(encoded), nil
}
