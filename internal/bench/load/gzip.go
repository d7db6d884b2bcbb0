package load

import (
	"compress/gzip"
	"errors"
	"io"
	"sync"

	"google.golang.org/grpc/encoding"
)

// RegisterGzip makes all later grpc-go connections of the process advertise gzip. It must precede any use of grpc-go.
// gRPC's own gzip package cannot serve here, because importing it has that effect on every run.
func RegisterGzip() { encoding.RegisterCompressor(gzipCompressor{}) }

type gzipCompressor struct{}

// pooledReader returns to gzipReaderPool at the end of its message.
type pooledReader struct{ reader gzip.Reader }

var gzipReaderPool = sync.Pool{New: func() any { return new(pooledReader) }}

func (gzipCompressor) Name() string { return "gzip" }

func (gzipCompressor) Compress(output io.Writer) (io.WriteCloser, error) {
	return gzip.NewWriter(output), nil
}

func (gzipCompressor) Decompress(input io.Reader) (io.Reader, error) {
	pooled := gzipReaderPool.Get().(*pooledReader)
	return pooled, pooled.reader.Reset(input)
}

func (r *pooledReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.reader.Read(buffer)
	if errors.Is(err, io.EOF) {
		gzipReaderPool.Put(r)
	}
	return byteCount, err
}
