package grpcserver

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"hash/maphash"
	"sync"
	"weak"

	"github.com/klauspost/compress/flate"
	"google.golang.org/grpc/mem"

	"github.com/voskar-cloud/revstore/internal/delta"
	"github.com/voskar-cloud/revstore/internal/freelist"
)

const (
	// A message is sent compressed if it has minCompressedBytes, and that saves one part in minSavingDivisor.
	minCompressedBytes = 512
	minSavingDivisor   = 8
	// maxPrivateBytes bounds a first buffer that is left uncompressed, because it holds what differs between streams.
	maxPrivateBytes = 64
	// firstValueSearchBytes covers the header of a response, its first key and the start of that key's value.
	firstValueSearchBytes = 512
	// The output is cut into parts of maxPartBytes. A copy cannot be preempted, so growing one buffer to the size of a
	// large page would hold up a garbage collection, and with it every goroutine.
	maxPartBytes    = 256 << 10
	sharedBodyCount = 1024
	gzipHeader      = "\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\xff"
)

// IsCompressing reports whether the client accepts gzip and its link is congested.
func (s *Stream) IsCompressing() bool {
	state := &s.connection.congestion
	return (s.acceptsGzip || s.receivesGzip) && (state.isCongested.Load() || state.mayShareCongestedLink.Load())
}

// CompressMessage returns message, or frees it and returns what must be sent as Compressed. A call that uses it must
// do so from its first message on.
func (s *Stream) CompressMessage(message mem.BufferSlice) (result mem.BufferSlice, isCompressed bool) {
	isUnary, isSmall := s.readable == nil, message.Len() < minCompressedBytes
	if isUnary && isSmall || !s.EnableGzip() || isSmall || !s.IsCompressing() {
		return message, false
	}
	server := s.connection.server
	compressed := server.compressor.compressMessage(message)
	if compressed == nil {
		return message, false
	}
	server.metrics.gzipSavedBytes.Add(float64(max(0, message.Len()-compressed.Len())))
	message.Free()
	return compressed, true
}

// gzipCompressor compresses a body once for all streams that send it at about the same time. It retains no memory
// beyond the next garbage collection.
type gzipCompressor struct {
	mutex  sync.Mutex
	bodies [sharedBodyCount]weak.Pointer[sharedBody]
}

type sharedBody struct {
	hash uint64
	once sync.Once
	// lastPart is nil if the body is incompressible. A pointer to it keeps the body shared.
	earlierParts mem.BufferSlice
	lastPart     mem.SliceBuffer
}

type deflater struct {
	writer *flate.Writer
	output bytes.Buffer
}

var (
	deflaters freelist.List[deflater]
	bodySeed  = maphash.MakeSeed()
)

// compressMessage returns nil if message is incompressible. The result is a single gzip member, because not every
// client decodes a sequence: a stored block with the private bytes, then the shared blocks.
func (c *gzipCompressor) compressMessage(message mem.BufferSlice) mem.BufferSlice {
	// kube-apiserver encrypts all values of a resource or none, and a response is for one resource.
	var start [firstValueSearchBytes]byte
	if delta.ContainsCiphertext(start[:message.CopyTo(start[:])]) {
		return nil
	}
	var private []byte
	body := message
	if message[0].Len() <= maxPrivateBytes {
		private, body = message[0].ReadOnlyData(), message[1:]
	}
	var hash maphash.Hash
	hash.SetSeed(bodySeed)
	// The checksum covers this stream's own bytes, so the client would detect a collision of hash.
	checksum := crc32.ChecksumIEEE(private)
	for _, buffer := range body {
		_, _ = hash.Write(buffer.ReadOnlyData())
		checksum = crc32.Update(checksum, crc32.IEEETable, buffer.ReadOnlyData())
	}
	shared := c.acquireBody(hash.Sum64())
	shared.once.Do(func() { shared.earlierParts, shared.lastPart = deflateBody(body) })
	if shared.lastPart == nil {
		return nil
	}
	const storedBlockType = 0
	header := binary.LittleEndian.AppendUint16(append([]byte(gzipHeader), storedBlockType), uint16(len(private)))
	header = append(binary.LittleEndian.AppendUint16(header, ^uint16(len(private))), private...)
	trailer := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, checksum), uint32(message.Len()))
	compressed := append(make(mem.BufferSlice, 0, len(shared.earlierParts)+3), mem.SliceBuffer(header))
	return append(append(compressed, shared.earlierParts...), &shared.lastPart, mem.SliceBuffer(trailer))
}

func (c *gzipCompressor) acquireBody(hash uint64) *sharedBody {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	slot := &c.bodies[hash%sharedBodyCount]
	body := slot.Value()
	if body == nil || body.hash != hash {
		body = &sharedBody{hash: hash}
		*slot = weak.Make(body)
	}
	return body
}

// deflateBody stops as soon as the output so far saves too little. It cannot fail: its level is valid, and it writes to
// memory.
func deflateBody(body mem.BufferSlice) (earlierParts mem.BufferSlice, lastPart []byte) {
	d := deflaters.TakeItem()
	defer deflaters.AddItem(d)
	if d.writer == nil {
		d.writer, _ = flate.NewWriter(nil, flate.BestSpeed)
	}
	d.output.Reset()
	d.writer.Reset(&d.output)
	inputBytes, outputBytes := 0, 0
	takePart := func() []byte {
		defer d.output.Reset()
		if outputBytes += d.output.Len(); outputBytes > inputBytes-inputBytes/minSavingDivisor {
			return nil
		}
		return bytes.Clone(d.output.Bytes())
	}
	for _, buffer := range body {
		_, _ = d.writer.Write(buffer.ReadOnlyData())
		if inputBytes += buffer.Len(); d.output.Len() >= maxPartBytes {
			part := takePart()
			if part == nil {
				return nil, nil
			}
			earlierParts = append(earlierParts, mem.SliceBuffer(part))
		}
	}
	_ = d.writer.Close()
	return earlierParts, takePart()
}
