package snapshot_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/admission/admissiontest"
	"github.com/voskar-cloud/revstore/internal/snapshot"
	"github.com/voskar-cloud/revstore/internal/vfs"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

const clusterID = 0xc1

// faultyResponse passes each chunk through injectFault before it is sent.
type faultyResponse struct {
	http.ResponseWriter
	injectFault func(chunk []byte) []byte
}

func (r faultyResponse) Write(buffer []byte) (int, error) {
	if len(buffer) == mebibyte && r.injectFault != nil {
		buffer = r.injectFault(buffer)
	}
	return r.ResponseWriter.Write(buffer)
}

func (r faultyResponse) Unwrap() http.ResponseWriter { return r.ResponseWriter }

func startServer(t testing.TB, provider *fakeProvider, config snapshot.HandlerConfig, injectFault func([]byte) []byte) snapshot.Source {
	handler := snapshot.NewHandler(provider, config)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		handler.ServeHTTP(faultyResponse{response, injectFault}, request)
	}))
	t.Cleanup(func() {
		server.Close()
		handler.Close()
		require.Zero(t, provider.pinCount.Load())
	})
	return snapshot.NewHTTPSource(server.Client(), server.URL, clusterID)
}

func waitUntilReleased(t *testing.T, provider *fakeProvider) {
	require.Eventually(t, func() bool { return provider.pinCount.Load() == 0 }, 20*time.Second, time.Millisecond)
}

func corruptChunk(chunk []byte) []byte {
	chunk = bytes.Clone(chunk)
	chunk[1000]++
	return chunk
}

func TestHTTPTransferSurvivesBrokenConnectionsAndDamagedChunks(t *testing.T) {
	disk, remote := memfs.New(1), &fakeProvider{files: fileSet{"a": generateContent(1, 20*mebibyte+7), "empty": {}, "mutable": {1}}}
	var chunkCount atomic.Int64
	source := startServer(t, remote, snapshot.HandlerConfig{ClusterID: clusterID}, func(chunk []byte) []byte {
		switch chunkCount.Add(1) {
		case 2, 5, 8, 11:
			panic(http.ErrAbortHandler)
		case 14:
			return corruptChunk(chunk)
		}
		return chunk
	})
	require.NoError(t, installSnapshot(t, disk, source, nil))
	require.Equal(t, remote.files.computeDigests(), readLiveDigests(t, disk))
	waitUntilReleased(t, remote)
}

func TestHTTPTransferEndsWithoutProgress(t *testing.T) {
	remote := &fakeProvider{files: fileSet{"a": generateContent(1, mebibyte)}}
	source := startServer(t, remote, snapshot.HandlerConfig{ClusterID: clusterID}, corruptChunk)
	require.ErrorContains(t, installSnapshot(t, memfs.New(1), source, nil), "checksum mismatch")
	waitUntilReleased(t, remote)
}

func TestHandlerRefusesAnotherCluster(t *testing.T) {
	source := startServer(t, &fakeProvider{}, snapshot.HandlerConfig{ClusterID: clusterID + 1}, nil)
	require.ErrorContains(t, installSnapshot(t, memfs.New(1), source, nil), "cluster id is")
}

func TestHandlerReleasesIdleSession(t *testing.T) {
	remote := &fakeProvider{files: fileSet{"a": {1}}}
	source := startServer(t, remote, snapshot.HandlerConfig{ClusterID: clusterID, IdleTimeout: 2 * time.Second}, nil)
	session, err := source.OpenSession(t.Context(), 0)
	require.NoError(t, err)
	waitUntilReleased(t, remote)
	err = session.ReadFile(t.Context(), session.GetManifest().Files[0], 0, func([]byte) error { return nil })
	require.ErrorContains(t, err, "session has ended")
}

func TestHandlerYieldsToDelayedWrites(t *testing.T) {
	remote := &fakeProvider{files: fileSet{"a": make([]byte, 12*mebibyte)}}
	controller, clock := admissiontest.NewCongestedController()
	source := startServer(t, remote, snapshot.HandlerConfig{ClusterID: clusterID, Admission: controller}, nil)
	startTime := clock.ReadMonotonic()
	require.NoError(t, installSnapshot(t, memfs.New(1), source, nil))
	require.InDelta(t, 12*mebibyte/250e6, (clock.ReadMonotonic() - startTime).Seconds(), 0.02)
}

func TestSourcesOfOneReceiverDivideTheMinimumRate(t *testing.T) {
	controller, clock := admissiontest.NewCongestedController()
	remote := &fakeProvider{files: fileSet{"a": make([]byte, 12*mebibyte)}}
	handler := snapshot.NewHandler(remote, snapshot.HandlerConfig{ClusterID: clusterID, Admission: controller})
	defer handler.Close()
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		request.URL.RawQuery = strings.Replace(request.URL.RawQuery, "source_count=1", "source_count=3", 1)
		handler.ServeHTTP(response, request)
	}))
	defer server.Close()
	startTime := clock.ReadMonotonic()
	require.NoError(t, installSnapshot(t, memfs.New(1), snapshot.NewHTTPSource(server.Client(), server.URL, clusterID), nil))
	require.InDelta(t, 3*12*mebibyte/250e6, (clock.ReadMonotonic() - startTime).Seconds(), 0.03)
}

// BenchmarkFetch moves 1 GiB to the real disk, and reports the latency of a concurrent log's syncs.
func BenchmarkFetch(b *testing.B) {
	remote, content := &fakeProvider{files: fileSet{}}, generateContent(1, 32*mebibyte)
	for index := range 32 {
		remote.files[fmt.Sprint("mutable", index)] = content
	}
	directory := b.TempDir()
	request := snapshot.FetchRequest{
		FS: vfs.OS{}, Source: startServer(b, remote, snapshot.HandlerConfig{ClusterID: clusterID}, nil), StagingDirectory: directory,
	}
	log, err := vfs.OS{}.Create(filepath.Join(directory, "log"))
	require.NoError(b, err)
	defer log.Close()
	b.SetBytes(int64(len(remote.files) * len(content)))
	var latencies []time.Duration
	for b.Loop() {
		result := make(chan error, 1)
		go func() {
			_, err := snapshot.Fetch(b.Context(), request)
			result <- err
		}()
		for len(result) == 0 {
			start := time.Now()
			_, err := log.WriteAt(content[:4096], 0)
			require.NoError(b, errors.Join(err, log.Sync()))
			latencies = append(latencies, time.Since(start))
		}
		require.NoError(b, <-result)
	}
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "log-sync-p99-ms")
}
