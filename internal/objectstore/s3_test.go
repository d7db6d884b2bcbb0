package objectstore

import (
	"bytes"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/objectstore/storetest"
)

var testContent = []byte("the content of an object")

// TestMain shortens the sleep of minio-go after each failed request.
func TestMain(m *testing.M) {
	minio.DefaultRetryUnit, minio.DefaultRetryCap = time.Microsecond, time.Microsecond
	os.Exit(m.Run())
}

// faultyBucket passes the next faultCount requests to fault.
type faultyBucket struct {
	*bucket
	fault                  atomic.Pointer[storetest.Interceptor]
	faultCount, retryCount atomic.Int64
}

func startFaultyBucket(t *testing.T) *faultyBucket {
	b := &faultyBucket{}
	location := storetest.StartFake(t, func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		if b.faultCount.Add(-1) >= 0 {
			(*b.fault.Load())(writer, request, server)
		} else {
			server.ServeHTTP(writer, request)
		}
	})
	store, err := openBucket(strings.TrimPrefix(location, "s3://"),
		timeouts{stall: time.Minute, retry: time.Minute, minDelay: time.Microsecond, maxDelay: time.Millisecond},
		func(error) { b.retryCount.Add(1) })
	require.NoError(t, err)
	b.bucket = store.(*bucket)
	return b
}

func (b *faultyBucket) injectFault(fault storetest.Interceptor, requestCount int64) {
	b.fault.Store(&fault)
	b.faultCount.Store(requestCount)
}

func listKeys(t *testing.T, store Store, directory string) (keys []string, _ error) {
	for key, err := range store.ListKeys(t.Context(), directory, "") {
		if err != nil {
			return keys, err
		}
		keys = append(keys, key)
	}
	return keys, nil
}

// requireRightResults runs each operation with fault in its first requests.
func requireRightResults(t *testing.T, b *faultyBucket, fault storetest.Interceptor) {
	const key, requestCount = "objects/key", 2
	b.injectFault(fault, requestCount)
	if err := b.CreateObject(t.Context(), key, testContent); err != nil {
		require.ErrorIs(t, err, fs.ErrExist) // An interrupted attempt has created it.
	}
	b.injectFault(fault, requestCount)
	content, err := b.ReadObject(t.Context(), key)
	require.NoError(t, err)
	require.Equal(t, testContent, content)
	b.injectFault(fault, requestCount)
	content, err = b.ReadRange(t.Context(), key, 4, 7)
	require.NoError(t, err)
	require.Equal(t, testContent[4:11], content)
	b.injectFault(fault, requestCount)
	keys, err := listKeys(t, b, "objects")
	require.NoError(t, err)
	require.Equal(t, []string{key}, keys)
	b.injectFault(fault, requestCount)
	require.NoError(t, b.DeleteObject(t.Context(), key))
	b.injectFault(fault, requestCount)
	_, err = b.ReadObject(t.Context(), key)
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestTransientFaultIsRepeatedAndThenReported(t *testing.T) {
	for name, fault := range storetest.ListTransientFaults() {
		t.Run(name, func(t *testing.T) {
			b := startFaultyBucket(t)
			requireRightResults(t, b, fault)
			require.GreaterOrEqual(t, b.retryCount.Load(), int64(6))

			b.timeouts.retry = 0
			b.injectFault(fault, 1<<30)
			_, readErr := b.ReadObject(t.Context(), "objects/key")
			_, listErr := listKeys(t, b, "objects")
			for _, err := range []error{
				readErr, listErr, b.CreateObject(t.Context(), "objects/key", testContent), b.DeleteObject(t.Context(), "objects/key"),
			} {
				require.ErrorContains(t, err, "/objects")
				require.NotErrorIs(t, err, fs.ErrExist)
				require.NotErrorIs(t, err, fs.ErrNotExist)
			}
		})
	}
}

func TestResetAtAnyByteIsRepeated(t *testing.T) {
	b := startFaultyBucket(t)
	var maxBytes atomic.Int64
	stepBytes := 1
	if testing.Short() {
		stepBytes = 37
	}
	for offset := 0; offset <= int(maxBytes.Load()); offset += stepBytes {
		requireRightResults(t, b, storetest.NewInterruption(func(totalBytes int) int {
			maxBytes.Store(max(maxBytes.Load(), int64(totalBytes)))
			return min(offset, totalBytes-1)
		}, false))
	}
}

// Only reads are tested, because a write that times out on a busy machine could take effect after the next one.
func TestStalledResponseIsRepeated(t *testing.T) {
	b := startFaultyBucket(t)
	require.NoError(t, b.CreateObject(t.Context(), "objects/key", testContent))
	b.timeouts.stall = 50 * time.Millisecond
	store, err := openBucket(strings.TrimPrefix(b.String(), "s3://"), b.timeouts, nil)
	require.NoError(t, err)
	for _, percent := range []int{0, 30, 99} {
		stall := storetest.NewInterruption(func(totalBytes int) int { return totalBytes * percent / 100 }, true)
		b.injectFault(stall, 2)
		content, err := store.ReadObject(t.Context(), "objects/key")
		require.NoError(t, err)
		require.Equal(t, testContent, content)
		b.injectFault(stall, 2)
		keys, err := listKeys(t, store, "objects")
		require.NoError(t, err)
		require.Equal(t, []string{"objects/key"}, keys)
	}
}

func TestUploadIsConfirmedUnlessItsETagMatches(t *testing.T) {
	b := startFaultyBucket(t)
	b.injectFault(storetest.NewPage(http.StatusOK, "text/plain", ""), 1)
	require.NoError(t, b.CreateObject(t.Context(), "objects/key", testContent))
	content, err := b.ReadObject(t.Context(), "objects/key")
	require.NoError(t, err)
	require.Equal(t, testContent, content)

	// With a managed key, the ETag is no MD5 of the content.
	b.retryCount.Store(0)
	b.injectFault(func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		server.ServeHTTP(writer, request)
		writer.Header().Set("ETag", `"other"`)
	}, 1)
	require.NoError(t, b.CreateObject(t.Context(), "objects/large", bytes.Repeat(testContent, 100)))
	require.Zero(t, b.retryCount.Load())
}

func TestIgnoredRangeIsRefused(t *testing.T) {
	b := startFaultyBucket(t)
	require.NoError(t, b.CreateObject(t.Context(), "objects/key", testContent))
	b.timeouts.retry = 0
	b.injectFault(func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		request.Header.Del("Range")
		server.ServeHTTP(writer, request)
	}, 1<<30)
	_, err := b.ReadRange(t.Context(), "objects/key", 4, 7)
	require.ErrorContains(t, err, "expected the requested bytes")
}

func TestRequestFollowsBucketToItsRegion(t *testing.T) {
	b := startFaultyBucket(t)
	b.injectFault(storetest.NewPage(http.StatusBadRequest, "application/xml",
		"<Error><Code>AuthorizationHeaderMalformed</Code><Region>eu-west-1</Region></Error>"), 1)
	require.NoError(t, b.CreateObject(t.Context(), "objects/key", testContent))
}

func TestDenialIsNotRepeated(t *testing.T) {
	b := startFaultyBucket(t)
	b.injectFault(storetest.NewError(http.StatusForbidden, "AccessDenied"), 1)
	_, err := b.ReadObject(t.Context(), "objects/key")
	require.ErrorIs(t, err, fs.ErrPermission)
	require.ErrorContains(t, err, "AccessDenied")
}

func TestListIsCompleteOrRefused(t *testing.T) {
	b := startFaultyBucket(t)
	var expectedKeys []string
	for index := range firstPageKeyCount + 5 {
		expectedKeys = append(expectedKeys, fmt.Sprintf("objects/%03d", index))
		require.NoError(t, b.CreateObject(t.Context(), expectedKeys[index], testContent))
	}
	require.NoError(t, CheckWrites(t.Context(), b))

	// Each page is cut, and none is marked as truncated.
	b.injectFault(func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		request.URL.RawQuery = strings.Replace(request.URL.RawQuery, "max-keys=", "ignored=", 1)
		storetest.NewListEditor(func(entries [][]byte) [][]byte { return entries[:min(len(entries), 7)] })(writer, request, server)
	}, 1<<30)
	keys, err := listKeys(t, b, "objects")
	require.NoError(t, err)
	require.Equal(t, expectedKeys, keys)

	for name, fault := range map[string]storetest.Interceptor{
		"Reversed": storetest.NewListEditor(func(entries [][]byte) [][]byte {
			slices.Reverse(entries)
			return entries
		}),
		"StartAfterIgnored": func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
			request.URL.RawQuery = strings.Replace(request.URL.RawQuery, "start-after=", "ignored=", 1)
			server.ServeHTTP(writer, request)
		},
	} {
		b.injectFault(fault, 1<<30)
		_, err := listKeys(t, b, "objects")
		require.ErrorIs(t, err, ErrUnsafeServer, name)
		require.ErrorIs(t, CheckWrites(t.Context(), b), ErrUnsafeServer, name)
	}
	b.injectFault(storetest.NewListEditor(func([][]byte) [][]byte { return nil }), 1<<30)
	require.ErrorIs(t, CheckWrites(t.Context(), b), ErrUnsafeServer)
}

func TestLateListIsRefusedAtEachStart(t *testing.T) {
	b := startFaultyBucket(t)
	require.NoError(t, CheckWrites(t.Context(), b))
	oldKeys, err := listKeys(t, b, probeDirectory)
	require.NoError(t, err)
	b.injectFault(storetest.NewListEditor(func(entries [][]byte) [][]byte {
		return slices.DeleteFunc(entries, func(entry []byte) bool {
			return !slices.ContainsFunc(oldKeys, func(key string) bool { return bytes.Contains(entry, []byte(key+"<")) })
		})
	}), 1<<30)
	require.ErrorIs(t, CheckWrites(t.Context(), b), ErrUnsafeServer)
}

func TestFailedCredentialSourceIsNotSkipped(t *testing.T) {
	const defaultProfile = "[default]\naws_access_key_id=file\naws_secret_access_key=secret\n"
	for name, testCase := range map[string]struct {
		variables                        map[string]string
		file, expectedKey, expectedError string
	}{
		"Environment":     {map[string]string{"AWS_ACCESS_KEY_ID": "env", "AWS_SECRET_ACCESS_KEY": "secret"}, defaultProfile, "env", ""},
		"HalfOfVariables": {map[string]string{"AWS_ACCESS_KEY_ID": "env"}, defaultProfile, "", "only one of"},
		"File":            {nil, defaultProfile, "file", ""},
		"NoDefault":       {nil, "[other]\n", "", ""},
		"MissingProfile":  {map[string]string{"AWS_PROFILE": "backup"}, defaultProfile, "", "backup"},
		"HalfOfProfile":   {nil, "[default]\naws_access_key_id=file\n", "", "partial static credentials"},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "credentials")
			require.NoError(t, os.WriteFile(path, []byte(testCase.file), 0o600))
			for _, variable := range []string{"AWS_ACCESS_KEY_ID", "AWS_ACCESS_KEY", "AWS_SECRET_ACCESS_KEY", "AWS_SECRET_KEY", "AWS_PROFILE"} {
				t.Setenv(variable, testCase.variables[variable])
			}
			t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
			t.Setenv("AWS_CONFIG_FILE", os.DevNull)
			t.Setenv("AWS_SHARED_CREDENTIALS_FILE", path)
			value, err := (&credentialSource{}).RetrieveWithCredContext(&credentials.CredContext{})
			if testCase.expectedError != "" {
				require.ErrorContains(t, err, testCase.expectedError)
				return
			}
			require.NoError(t, err)
			require.Equal(t, testCase.expectedKey, value.AccessKeyID)
		})
	}
}
