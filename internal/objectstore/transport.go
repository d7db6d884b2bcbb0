package objectstore

import (
	"bytes"
	"context"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"
)

const (
	// A request fails once it has transferred less than minProgressBytes within its stall timeout.
	minProgressBytes = 4 << 10
	// Buffers hide the progress of an upload, so its stall timeout grows by the time of its size at
	// minUploadBytesPerSecond, up to maxUploadDelay.
	minUploadBytesPerSecond = 64 << 10
	maxUploadDelay          = 45 * time.Second
)

// checkedTransport fails a request that stalls, or whose response is not from S3.
type checkedTransport struct {
	base         *http.Transport
	stallTimeout time.Duration
}

// RoundTrip implements http.RoundTripper.
func (t checkedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	timeout := t.stallTimeout +
		min(time.Duration(max(request.ContentLength, 0)/minUploadBytesPerSecond)*time.Second, maxUploadDelay)
	timer := time.AfterFunc(timeout, func() {
		t.base.CloseIdleConnections() // They may have the same fault.
		cancel(fmt.Errorf("the transfer has stalled for %s", timeout))
	})
	finishRequest := func() {
		timer.Stop()
		cancel(nil)
	}
	if request = request.WithContext(ctx); request.ContentLength > 0 {
		request.Body = &monitoredBody{ReadCloser: request.Body, timer: timer, timeout: timeout, onClose: func() {}}
	}
	response, err := t.base.RoundTrip(request)
	if err != nil {
		finishRequest()
		return nil, err
	}
	timer.Reset(timeout)
	response.Body = &monitoredBody{ReadCloser: response.Body, timer: timer, timeout: timeout, onClose: finishRequest}
	if err := checkResponse(request, response); err != nil {
		_ = response.Body.Close() // It is only read.
		return nil, err
	}
	return response, nil
}

// monitoredBody resets timer after each minProgressBytes.
type monitoredBody struct {
	io.ReadCloser
	timer        *time.Timer
	timeout      time.Duration
	onClose      func()
	pendingBytes int
}

func (b *monitoredBody) Read(buffer []byte) (int, error) {
	sizeBytes, err := b.ReadCloser.Read(buffer)
	if b.pendingBytes += sizeBytes; b.pendingBytes >= minProgressBytes {
		b.pendingBytes = 0
		b.timer.Reset(b.timeout)
	}
	return sizeBytes, err
}

func (b *monitoredBody) Close() error {
	defer b.onClose()
	return b.ReadCloser.Close()
}

// checkResponse exists because minio-go accepts any success, and derives an error's code from its status alone.
func checkResponse(request *http.Request, response *http.Response) error {
	query, requestedRange := request.URL.Query(), request.Header.Get("Range")
	switch {
	case response.StatusCode >= http.StatusMultipleChoices:
		return requireDocument(response, "Error")
	case query.Has("list-type"):
		return requireDocument(response, "ListBucketResult")
	case query.Has("location"):
		return requireDocument(response, "LocationConstraint")
	case request.Method != http.MethodGet:
		return requireDocument(response, "")
	case response.Header.Get("ETag") == "" || strings.HasPrefix(response.Header.Get("Content-Type"), "text/html"):
		return newForeignResponseError(response, "an object")
	case requestedRange != "" && response.StatusCode != http.StatusPartialContent,
		requestedRange == "" && response.StatusCode != http.StatusOK:
		return newForeignResponseError(response, "the requested bytes of an object")
	}
	return nil
}

// requireDocument fails unless the body is a complete XML document with expectedRoot, or both are empty.
func requireDocument(response *http.Response, expectedRoot string) error {
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	_ = response.Body.Close() // It has been read.
	response.Body = io.NopCloser(bytes.NewReader(content))
	if expectedRoot == "" {
		if len(bytes.TrimSpace(content)) > 0 {
			return newForeignResponseError(response, "an empty body")
		}
		return nil
	}
	var document struct{ XMLName xml.Name }
	if xml.Unmarshal(content, &document) != nil || document.XMLName.Local != expectedRoot {
		return newForeignResponseError(response, "an XML document <"+expectedRoot+">")
	}
	return nil
}

func newForeignResponseError(response *http.Response, expectedContent string) error {
	return fmt.Errorf("the response is not from S3: it has status %d and the type %q, expected %s",
		response.StatusCode, response.Header.Get("Content-Type"), expectedContent)
}
