package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"flag"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/archivepb"
	"github.com/voskar-cloud/revstore/internal/backup"
	"github.com/voskar-cloud/revstore/internal/bench/dataset"
	"github.com/voskar-cloud/revstore/internal/changepage"
	"github.com/voskar-cloud/revstore/internal/consensus"
	"github.com/voskar-cloud/revstore/internal/delta"
	"github.com/voskar-cloud/revstore/internal/encryption"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/objectstore"
	"github.com/voskar-cloud/revstore/internal/replica"
	"github.com/voskar-cloud/revstore/internal/seed"
	"github.com/voskar-cloud/revstore/internal/storage/segment"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

var (
	stormDirectory   = flag.String("restore.directory", "", "keeps the generated archive for later runs")
	stormObjectCount = flag.Int("restore.objects", 100_000, "number of objects")
	stormPointCount  = flag.Int("restore.points", 60, "number of points, each a second of the storm")
)

const (
	stormEventsPerPoint = 8000
	stormBaseRevision   = kv.InitialRevision + 1
)

var stormKeys = dataset.Keyspace{Prefix: "/revbench/", ResourceCount: 100}

// stormWrite is a version of an object.
type stormWrite struct {
	index   int
	version int64
}

func (w stormWrite) appendValue(buffer, key []byte) []byte {
	hash := dataset.MixHash(uint64(w.index), uint64(w.version))
	trailer := dataset.Trailer{ScheduledTime: time.Duration(hash >> 24), PreviousHash: dataset.MixHash(hash, 0)}
	value, _ := dataset.AppendTrailer(stormKeys.AppendBody(buffer, uint64(w.index), w.version), key, w.version, trailer)
	return value
}

// writeStormBackup writes a backup with the first version of each object.
func writeStormBackup(b *testing.B, output *bytes.Buffer) {
	engine, err := segment.Open(vfs.OS{}, b.TempDir())
	require.NoError(b, err)
	defer engine.Close()
	keys, indexes := make([][]byte, *stormObjectCount), make([]int, *stormObjectCount)
	for index := range keys {
		keys[index], indexes[index] = stormKeys.GetObjectKey(index), index
	}
	slices.SortFunc(indexes, func(a, b int) int { return bytes.Compare(keys[a], keys[b]) })
	loader := engine.(*segment.Engine).StartLoad()
	for batch := range slices.Chunk(indexes, 1024) {
		var versions []kv.KeyValue
		for _, index := range batch {
			versions = append(versions, kv.KeyValue{
				Key: keys[index], Value: stormWrite{index, 1}.appendValue(nil, keys[index]),
				CreateRevision: stormBaseRevision, ModRevision: stormBaseRevision, Version: 1,
			})
		}
		require.NoError(b, loader.AddVersions(versions))
	}
	require.NoError(b, cmp.Or(loader.FinishLoad(stormBaseRevision), engine.Publish()))
	state := mvcc.BuildImportState(stormBaseRevision, 0, nil)
	metadata := replica.Metadata{ConsensusState: consensus.EncodeFoundingState(nil), StoreState: state}
	require.NoError(b, engine.Checkpoint(metadata.Encode())())
	for hasMore := true; hasMore; { // A member's backup has an index file.
		hasMore, err = engine.Maintain()
		require.NoError(b, err)
	}
	snapshot, err := engine.AcquireSnapshot()
	require.NoError(b, err)
	defer snapshot.Release()
	manifest := backup.Manifest{FormatVersion: backup.CheckpointFormat, ClusterID: 1, StoreState: state}
	require.NoError(b, backup.Write(output, manifest, func(func([]byte) error) error { return nil }, snapshot))
	checksum := sha256.Sum256(output.Bytes())
	output.Write(checksum[:])
}

// encodeStormChanges returns the content of a file with writes, which follow the revision of previous. As in a member's
// history, a value is a delta if that saves half of it, but every 16th version is whole.
func encodeStormChanges(previous kv.RevisionHeader, writes []stormWrite) []byte {
	var (
		page                          changepage.Writer
		encoder                       delta.Encoder
		previousValue, value, encoded []byte
	)
	event := changepage.Event{RevisionHeader: previous, CreateRevision: stormBaseRevision}
	for _, write := range writes {
		event.Revision++
		event.CommitUnixNanos += int64(time.Second / stormEventsPerPoint)
		event.Key, event.Version = stormKeys.GetObjectKey(write.index), write.version
		previousValue = stormWrite{write.index, write.version - 1}.appendValue(previousValue[:0], event.Key)
		value = write.appendValue(value[:0], event.Key)
		encoded = encoder.Encode(encoded[:0], previousValue, value)
		event.Payload, event.IsDelta = value, len(encoded) < len(value)/2 && write.version%16 != 1
		if event.IsDelta {
			event.Payload = encoded
		}
		page.AppendEvent(&event)
	}
	message, _ := proto.Marshal(&archivepb.ChangeFile{
		Pages: [][]byte{page.Page}, State: mvcc.BuildImportState(event.Revision, event.CommitUnixNanos, nil),
	})
	return fastEncoder.EncodeAll(message, nil)
}

// generateStormArchive stores a base and the storm's updates after it, without the tables, which no restore reads.
func generateStormArchive(b *testing.B, store objectstore.Store, recipient string) {
	recipients, err := encryption.ParseRecipients([]string{recipient})
	require.NoError(b, err)
	var content bytes.Buffer
	writeStormBackup(b, &content)
	startBackup := func(context.Context) (io.Reader, func()) { return &content, func() {} }
	a := &archiver{
		Config:        Config{Store: store, Recipients: recipients, StartBackup: startBackup},
		uploadedBytes: prometheus.NewCounter(prometheus.CounterOpts{}),
	}
	upload := &baseUpload{base: Base{FirstSequence: 1}}
	require.NoError(b, a.uploadBackup(b.Context(), upload))

	random := rand.New(rand.NewPCG(1, 2))
	zipf := rand.NewZipf(random, 1.1, 1, uint64(*stormObjectCount-1))
	updateCounts, startTime := make([]int64, *stormObjectCount), time.Now().Add(-24*time.Hour)
	manifests := make([]*Manifest, *stormPointCount)
	var encoders sync.WaitGroup
	for index := range manifests {
		writes := make([]stormWrite, stormEventsPerPoint)
		for position := range writes {
			object := int(zipf.Uint64())
			if random.IntN(2) == 0 {
				object = random.IntN(*stormObjectCount)
			}
			updateCounts[object]++
			writes[position] = stormWrite{object, updateCounts[object] + 1}
		}
		previous := kv.RevisionHeader{
			Revision:        stormBaseRevision + kv.Revision(index*stormEventsPerPoint),
			CommitUnixNanos: startTime.Add(time.Duration(index) * time.Second).UnixNano(),
		}
		manifest := &Manifest{
			FormatVersion: formatVersion, Sequence: int64(index + 1), ClusterID: 1, VoterCount: 1,
			Revision: int64(previous.Revision + stormEventsPerPoint), BaseSequence: 1, OldestSequence: 1,
			Time: time.Unix(0, previous.CommitUnixNanos).Add(time.Second),
		}
		manifests[index] = manifest
		encoders.Go(func() {
			file, err := a.uploadFile(b.Context(), manifest.Sequence, encodeStormChanges(previous, writes))
			if manifest.Changes = []File{file}; err != nil {
				b.Error(err)
			}
		})
		if index%(4*runtime.GOMAXPROCS(0)) == 0 {
			encoders.Wait()
		}
	}
	encoders.Wait()
	manifests[0].Base = &upload.base
	for index, manifest := range manifests {
		if index > 0 {
			manifest.PreviousChecksum = manifests[index-1].Checksum
		}
		require.NoError(b, a.commitManifest(b.Context(), manifest))
	}
}

// BenchmarkRestore restores a generated archive of the storm. revctl can also read the one in -restore.directory, whose
// identity is in its file "key".
func BenchmarkRestore(b *testing.B) {
	root := cmp.Or(*stormDirectory, b.TempDir())
	store, identityPath := objectstore.Directory(root), filepath.Join(root, "key")
	if _, err := os.Stat(identityPath); err != nil {
		identity, err := age.GenerateX25519Identity()
		require.NoError(b, err)
		generateStormArchive(b, store, identity.Recipient().String())
		require.NoError(b, os.WriteFile(identityPath, []byte(identity.String()), 0o600))
	}
	identities, err := encryption.LoadIdentities(identityPath)
	require.NoError(b, err)
	for b.Loop() {
		point, err := Archive{Store: store, Identities: identities}.SelectPoint(b.Context(), 0, nil)
		require.NoError(b, err)
		restored, err := seed.RestoreBackup(b.Context(), point, seed.Target{DataDirectory: b.TempDir()}, nil)
		require.NoError(b, err)
		require.EqualValues(b, point.Revision, restored.BackupRevision)
	}
}
