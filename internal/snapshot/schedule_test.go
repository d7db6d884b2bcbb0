package snapshot_test

import (
	"fmt"
	"maps"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/snapshot"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

// generateFiles returns the files from firstNumber up to endNumber, whose content depends only on their number.
func generateFiles(namePrefix string, firstNumber, endNumber, sizeBytes int) fileSet {
	files := fileSet{}
	for number := firstNumber; number < endNumber; number++ {
		files[fmt.Sprintf("%s%02d", namePrefix, number)] = generateContent(byte(number), sizeBytes)
	}
	return files
}

func TestPartialFetchesSkipFilesThatExpire(t *testing.T) {
	const fileBytes, fileCount = 1000, 20
	request := snapshot.FetchRequest{FS: memfs.New(1), StagingDirectory: stagingDirectory, MaxBytes: 4 * fileBytes}
	var readBytes int64
	for firstNumber := 0; ; firstNumber += 2 {
		provider := &fakeProvider{files: generateFiles("file", firstNumber, firstNumber+fileCount, fileBytes)}
		request.Source = snapshot.NewLocalSource(provider)
		_, err := snapshot.Fetch(t.Context(), request)
		readBytes += provider.readBytes.Load()
		activationErr := snapshot.Activate(request.FS, stagingDirectory, liveDirectory)
		if err == nil {
			require.NoError(t, activationErr)
			require.Positive(t, firstNumber)
			require.Equal(t, provider.files.computeDigests(), readLiveDigests(t, request.FS))
			break
		}
		require.ErrorAs(t, err, new(*snapshot.PartialError))
		require.Error(t, activationErr)
	}
	require.EqualValues(t, fileCount*fileBytes, readBytes)
}

func TestSourceCompletesWhatHelperLeavesUnfinished(t *testing.T) {
	// In each case, the helper has one of the files under another name, and takes it while the source is held back.
	for name, isHelperStalled := range map[string]bool{"working helper": false, "stalled helper": true} {
		t.Run(name, func(t *testing.T) {
			source := &fakeProvider{files: generateFiles("file", 0, 8, 2*mebibyte)}
			helper := &fakeProvider{files: generateFiles("other", 7, 8, 2*mebibyte)}
			maps.Copy(helper.files, fileSet{"file00": {1}})
			helperStarted, fetchEnded := make(chan struct{}), make(chan struct{})
			defer close(fetchEnded)
			reportStart := sync.OnceFunc(func() { close(helperStarted) })
			config := snapshot.HandlerConfig{ClusterID: clusterID}
			request := snapshot.FetchRequest{FS: memfs.New(1), StagingDirectory: stagingDirectory}
			request.Source = startServer(t, source, config, func(chunk []byte) []byte {
				<-helperStarted
				return chunk
			})
			request.Helpers = []snapshot.Source{startServer(t, helper, config, func(chunk []byte) []byte {
				if reportStart(); isHelperStalled {
					<-fetchEnded
				}
				return chunk
			})}
			_, err := snapshot.Fetch(t.Context(), request)
			require.NoError(t, err)
			require.NoError(t, snapshot.Activate(request.FS, stagingDirectory, liveDirectory))
			require.Equal(t, source.files.computeDigests(), readLiveDigests(t, request.FS))
			require.Positive(t, helper.readBytes.Load())
		})
	}
}
