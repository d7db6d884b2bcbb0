package snapshot

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
)

const (
	// manifestTimeout includes the source's wait for a checkpoint.
	manifestTimeout = 30 * time.Second
	// stallTimeout is the longest time in which no byte of a response arrives.
	stallTimeout   = 5 * time.Second
	releaseTimeout = time.Second
	retryDelay     = 100 * time.Millisecond
	// maxAttemptCount bounds the consecutive requests that deliver no chunk.
	maxAttemptCount = 3
	// concurrentFileCount keeps the network busy while the source verifies one file and the receiver syncs another.
	concurrentFileCount = 4
	maxErrorBytes       = 1024
)

var errStalled = errors.New("source sent nothing before the timeout")

// NewHTTPSource returns the source that a Handler serves at peerURL. The client must not have an overall timeout.
func NewHTTPSource(client *http.Client, peerURL string, clusterID uint64) Source {
	return &httpSource{client: client, url: strings.TrimSuffix(peerURL, "/") + Path, clusterID: clusterID}
}

type httpSource struct {
	client    *http.Client
	url       string
	clusterID uint64
}

// sendRequest passes the body of a successful response to readBody.
func (s *httpSource) sendRequest(
	ctx context.Context, method string, query url.Values, responseTimeout time.Duration, readBody func(io.Reader) error,
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(responseTimeout, func() { cancel(errStalled) })
	defer timer.Stop()
	query.Set("cluster", types.ID(s.clusterID).String())
	request, err := http.NewRequestWithContext(ctx, method, s.url+"?"+query.Encode(), nil)
	if err != nil {
		return err
	}
	meter := getStallMeter(ctx)
	meter.beginWait()
	response, err := s.client.Do(request)
	meter.endWait(err == nil, 0)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body := stallDetector{response.Body, timer, meter}
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(io.LimitReader(body, maxErrorBytes))
		return fmt.Errorf("%s %s: %s: %q", method, s.url, response.Status, bytes.TrimSpace(message))
	}
	if err := readBody(body); err != nil {
		return err
	}
	_, _ = body.Read(make([]byte, 1)) // Reaching the end lets the client reuse the connection.
	return nil
}

// stallDetector runs its timer only during a read, so a slow local disk is not taken for a stalled source.
type stallDetector struct {
	reader io.Reader
	timer  *time.Timer
	meter  *StallMeter
}

func (d stallDetector) Read(buffer []byte) (int, error) {
	d.timer.Reset(stallTimeout)
	defer d.timer.Stop()
	d.meter.beginWait()
	byteCount, err := d.reader.Read(buffer)
	d.meter.endWait(byteCount > 0, byteCount)
	return byteCount, err
}

func (s *httpSource) OpenSession(ctx context.Context, minIndex uint64) (Session, error) {
	var encoded bytes.Buffer
	query := url.Values{"min_index": {strconv.FormatUint(minIndex, 10)}}
	err := s.sendRequest(ctx, http.MethodPost, query, manifestTimeout, func(body io.Reader) error {
		return readFrame(body, &encoded, maxManifestBytes)
	})
	if err != nil {
		return nil, err
	}
	manifest, err := decodeManifest(encoded.Bytes())
	if err != nil {
		return nil, err
	}
	session := &httpSession{source: s, manifest: manifest, buffers: make(chan *bytes.Buffer, concurrentFileCount)}
	for range concurrentFileCount {
		session.buffers <- new(bytes.Buffer)
	}
	return session, nil
}

type httpSession struct {
	source   *httpSource
	manifest Manifest
	// buffers holds the chunk buffers that no ReadFile call uses.
	buffers chan *bytes.Buffer
}

func (s *httpSession) GetManifest() Manifest { return s.manifest }

func (s *httpSession) GetConcurrency() int { return concurrentFileCount }

func (s *httpSession) Close() {
	// On failure, the source releases the snapshot after its idle timeout.
	_ = s.source.sendRequest(context.Background(), http.MethodDelete, url.Values{"session": {s.manifest.SessionID}},
		releaseTimeout, func(io.Reader) error { return nil })
}

// ReadFile continues after a broken connection or a damaged chunk, for as long as attempts make progress.
func (s *httpSession) ReadFile(ctx context.Context, file File, offset int64, consume func([]byte) error) error {
	buffer := <-s.buffers
	defer func() { s.buffers <- buffer }()
	var consumeErr error
	attemptCount := 0
	readChunks := func(body io.Reader) error {
		for offset < file.SizeBytes {
			if err := readFrame(body, buffer, min(chunkBytes, file.SizeBytes-offset)); err != nil {
				return err
			}
			if consumeErr = consume(buffer.Bytes()); consumeErr != nil {
				return consumeErr
			}
			offset, attemptCount = offset+int64(buffer.Len()), 0
			if consumeErr = waitForRate(ctx, buffer.Len()); consumeErr != nil {
				return consumeErr
			}
		}
		return nil
	}
	for {
		attemptCount++
		query := url.Values{"session": {s.manifest.SessionID}, "file": {file.Name}, "offset": {strconv.FormatInt(offset, 10)}}
		query.Set("source_count", strconv.Itoa(countSources(ctx)))
		err := s.source.sendRequest(ctx, http.MethodGet, query, stallTimeout, readChunks)
		if err == nil || consumeErr != nil || attemptCount == maxAttemptCount {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(retryDelay):
		}
	}
}
