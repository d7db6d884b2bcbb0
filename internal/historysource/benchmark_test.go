package historysource_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/voskar-cloud/revstore/api/archivepb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/archive"
	"github.com/voskar-cloud/revstore/internal/backup"
	"github.com/voskar-cloud/revstore/internal/changepage"
	"github.com/voskar-cloud/revstore/internal/delta"
	"github.com/voskar-cloud/revstore/internal/encryption"
	"github.com/voskar-cloud/revstore/internal/historysource"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/objectstore"
	"github.com/voskar-cloud/revstore/internal/storage"
)

var (
	directory      = flag.String("archive.directory", "", "keeps the generated archive for later runs")
	objectCount    = flag.Int("archive.objects", 100_000, "number of objects")
	pointCount     = flag.Int("archive.points", 5000, "number of points; a day has 86400")
	eventsPerPoint = flag.Int("archive.events", 450, "number of events in each point")
)

const (
	clusterID                   = 1
	objectsPerNamespace         = 1000
	versionOffset, versionBytes = 1000, 48
)

func formatKey(index int) string {
	return fmt.Sprintf("/registry/pods/namespace-%05d/pod-%04d", index/objectsPerNamespace, index%objectsPerNamespace)
}

// generator stands in for a cluster. Each point updates the first object, and random others.
type generator struct {
	pb.KVClient
	grpc.ClientStream
	stopArchiver context.CancelFunc
	random       *rand.Rand
	template     []byte
	versions     []int64
	revision     int64
	// nextIndex is the position of the key scan, which precedes all events.
	nextIndex, callCount int
	// templateDelta replaces the bytes that belong to the version by versionPlaceholder.
	templateDelta []byte
}

var versionPlaceholder = []byte("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuv")

// buildValue returns 2 KB, of which 64 bytes belong to the object and versionBytes to the version.
func (g *generator) buildValue(index int) []byte {
	value, identity := bytes.Clone(g.template), sha256.Sum256(fmt.Append(nil, index))
	hex.Encode(value, identity[:])
	g.fillRandomly(value[versionOffset:])
	return value
}

func (g *generator) fillRandomly(output []byte) {
	for index := range versionBytes / 16 {
		hex.Encode(output[16*index:], binary.LittleEndian.AppendUint64(make([]byte, 0, 8), g.random.Uint64()))
	}
}

func (g *generator) buildDelta() []byte {
	encoded := bytes.Clone(g.templateDelta)
	g.fillRandomly(encoded[bytes.Index(encoded, versionPlaceholder):])
	return encoded
}

func getCommitUnixNanos(revision int64) int64 {
	return time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano() + revision*1e9/int64(*eventsPerPoint)&^0xffff
}

func (g *generator) GetPoint(
	context.Context, *archivepb.GetPointRequest, ...grpc.CallOption,
) (*archivepb.Point, error) {
	if g.callCount++; g.callCount > *pointCount {
		g.stopArchiver()
	} else if g.callCount > 2 {
		g.revision += int64(*eventsPerPoint)
	}
	unixNanos := getCommitUnixNanos(g.revision)
	return &archivepb.Point{
		ClusterId: clusterID, Revision: g.revision, UnixNanos: unixNanos, CommitUnixNanos: unixNanos,
		Hash: uint64(g.revision),
	}, nil
}

func (g *generator) ReadChanges(
	_ context.Context, request *archivepb.ReadChangesRequest, _ ...grpc.CallOption,
) (*archivepb.ReadChangesResponse, error) {
	var writer changepage.Writer
	for revision, index := request.MinRevision, 0; revision <= request.MaxRevision; revision++ {
		g.versions[index]++
		event := changepage.Event{
			RevisionHeader: kv.RevisionHeader{
				Revision:        kv.Revision(revision),
				CommitUnixNanos: getCommitUnixNanos(revision),
			},
			Key: []byte(formatKey(index)), Version: g.versions[index] + 1,
			CreateRevision: kv.Revision(index + 1),
		}
		if event.IsDelta = event.Version%16 != 1; event.IsDelta {
			event.Payload = g.buildDelta()
		} else {
			event.Payload = g.buildValue(index)
		}
		writer.AppendEvent(&event)
		index = g.random.IntN(*objectCount)
	}
	return &archivepb.ReadChangesResponse{ClusterId: clusterID, Page: writer.Page}, nil
}

func (g *generator) RangeStream(
	context.Context, *pb.RangeRequest, ...grpc.CallOption,
) (pb.KV_RangeStreamClient, error) {
	return g, nil
}

func (g *generator) Recv() (*pb.RangeStreamResponse, error) {
	index := g.nextIndex
	if g.nextIndex++; index == *objectCount {
		return nil, io.EOF
	}
	return &pb.RangeStreamResponse{RangeResponse: &pb.RangeResponse{Kvs: []*mvccpb.KeyValue{{
		Key: []byte(formatKey(index)), Value: g.buildValue(index),
		CreateRevision: int64(index + 1), ModRevision: int64(index + 1), Version: 1,
	}}}}, nil
}

// emptySnapshot makes a backup without files. A read of the history opens none.
type emptySnapshot struct{ storage.Snapshot }

func (emptySnapshot) ListFiles() []storage.SnapshotFile { return nil }

func generateArchive(b *testing.B, store objectstore.Store, recipient string) {
	ctx, cancel := context.WithCancel(b.Context())
	random := rand.New(rand.NewPCG(1, 2))
	g := &generator{
		stopArchiver: cancel, random: random, template: fmt.Append(nil, random.Perm(540)),
		versions: make([]int64, *objectCount), revision: int64(*objectCount),
	}
	updated := bytes.Clone(g.template)
	copy(updated[versionOffset:], versionPlaceholder)
	g.templateDelta = new(delta.Encoder).Encode(nil, g.template, updated)
	var content bytes.Buffer
	manifest := backup.Manifest{
		FormatVersion: backup.CheckpointFormat, ClusterID: clusterID,
		StoreState: mvcc.BuildImportState(kv.Revision(g.revision), 0, nil),
	}
	require.NoError(b, backup.Write(&content, manifest, func(func([]byte) error) error { return nil }, emptySnapshot{}))
	checksum := sha256.Sum256(content.Bytes())
	content.Write(checksum[:])
	recipients, err := encryption.ParseRecipients([]string{recipient})
	require.NoError(b, err)
	require.NoError(b, archive.Run(ctx, archive.Config{
		Store: store, Client: g, KeyClient: g, Recipients: recipients, Logger: slog.New(slog.DiscardHandler),
		Retention: 100 * 365 * 24 * time.Hour, CallTimeout: time.Hour,
		// Later bases never complete, so every read goes back to the first one.
		StartBackup: func(ctx context.Context) (io.Reader, func()) {
			if content.Len() == 0 {
				<-ctx.Done()
			}
			return &content, func() {}
		},
	}))
}

// meteredStore counts and delays reads, and creates objects without a sync.
type meteredStore struct {
	objectstore.Directory
	latency                 time.Duration
	readBytes, requestCount atomic.Int64
}

func (s *meteredStore) CreateObject(_ context.Context, key string, content []byte) error {
	path := filepath.Join(string(s.Directory), key)
	if _, err := os.Stat(path); err == nil {
		return fs.ErrExist
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o600)
}

func (s *meteredStore) countRead(content []byte, err error) ([]byte, error) {
	time.Sleep(s.latency)
	s.requestCount.Add(1)
	s.readBytes.Add(int64(len(content)))
	return content, err
}

func (s *meteredStore) ReadObject(ctx context.Context, key string) ([]byte, error) {
	return s.countRead(s.Directory.ReadObject(ctx, key))
}

func (s *meteredStore) ReadRange(ctx context.Context, key string, offset, sizeBytes int64) ([]byte, error) {
	return s.countRead(s.Directory.ReadRange(ctx, key, offset, sizeBytes))
}

// BenchmarkArchive times reads of a generated archive. Each starts with an empty cache.
func BenchmarkArchive(b *testing.B) {
	root := *directory
	if root == "" {
		root = b.TempDir()
	}
	store, identityPath := &meteredStore{Directory: objectstore.Directory(root)}, filepath.Join(root, "key")
	if _, err := os.Stat(identityPath); err != nil {
		identity, err := age.GenerateX25519Identity()
		require.NoError(b, err)
		generateArchive(b, store, identity.Recipient().String())
		require.NoError(b, os.WriteFile(identityPath, []byte(identity.String()), 0o600))
	}
	identities, err := encryption.LoadIdentities(identityPath)
	require.NoError(b, err)
	var archiveBytes int64
	require.NoError(b, filepath.Walk(root, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			archiveBytes += info.Size()
		}
		return err
	}))
	countVersions := func(keys client.Keys, options client.ListOptions) func(*client.Client) int {
		return func(source *client.Client) (count int) {
			for _, err := range source.ListVersions(b.Context(), keys, options) {
				require.NoError(b, err)
				count++
			}
			return count
		}
	}
	withValues, key := client.ListOptions{WithValues: true, WithPrevious: true}, formatKey(*objectCount/3)
	lastRevision := int64(*objectCount + (*pointCount-2)**eventsPerPoint)
	namespacePrefix := key[:strings.LastIndexByte(key, '/')+1]
	countKeys := func(keys client.Keys) func(*client.Client) int {
		return func(source *client.Client) int {
			revision, err := source.GetRevisionAt(b.Context(), time.Unix(0, getCommitUnixNanos(lastRevision*3/4)))
			require.NoError(b, err)
			response, err := source.Get(b.Context(), keys.Key, clientv3.WithRange(keys.RangeEnd),
				clientv3.WithRev(revision))
			require.NoError(b, err)
			return len(response.Kvs)
		}
	}
	for _, read := range []struct {
		name  string
		count func(*client.Client) int
	}{
		{"History", countVersions(client.SelectKey(key), withValues)},
		{"HistoryOfHotKey", countVersions(client.SelectKey(formatKey(0)), withValues)},
		{"GetAtTime", countKeys(client.SelectKey(key))},
		{"NamespaceAtTime", countKeys(client.SelectPrefix(namespacePrefix))},
		{"ChangesOfNamespace", countVersions(client.SelectPrefix("/registry/"), client.ListOptions{
			MinRevision: 1, KeyContains: strings.TrimPrefix(namespacePrefix, "/registry/pods"), WithValues: true,
			WithPrevious: true,
		})},
		{"AllKeysOfAnHour", countVersions(client.SelectPrefix("/registry/"), client.ListOptions{
			MinRevision: lastRevision - int64(3600**eventsPerPoint),
		})},
		{"AllChangesOf10Seconds", countVersions(client.SelectPrefix("/registry/"), client.ListOptions{
			MinRevision: lastRevision - int64(10**eventsPerPoint), WithValues: true, WithPrevious: true,
		})},
	} {
		for _, latency := range []time.Duration{0, 20 * time.Millisecond} {
			b.Run(fmt.Sprint(read.name, "/latency=", latency), func(b *testing.B) {
				metered, count := &meteredStore{Directory: store.Directory, latency: latency}, 0
				for b.Loop() {
					source, err := historysource.OpenArchive(b.Context(),
						archive.Archive{Store: metered, Identities: identities}, nil)
					require.NoError(b, err)
					count = read.count(source.Client)
					source.Close()
				}
				require.Positive(b, count)
				b.ReportMetric(float64(count), "versions")
				b.ReportMetric(float64(archiveBytes)/1e9, "archive-GB")
				b.ReportMetric(100*float64(metered.readBytes.Load())/float64(b.N)/float64(archiveBytes), "%read")
				b.ReportMetric(float64(metered.requestCount.Load())/float64(b.N), "requests")
			})
		}
	}
}
