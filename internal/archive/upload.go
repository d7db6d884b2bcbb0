package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/archivepb"
	"github.com/voskar-cloud/revstore/internal/backup"
	"github.com/voskar-cloud/revstore/internal/encryption"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

const (
	// partBytes and changeFileBytes bound the content of a file, and so the memory of archivers and restores.
	partBytes       = 16 << 20
	changeFileBytes = 4 << 20
	// The parts of a base start at minPartBytes, and follow the link's speed so that each takes about partDuration. The
	// backup is not read while all uploads are running, and a member aborts it after a long pause.
	minPartBytes = 512 << 10
	partDuration = 2 * time.Second
	// smallPointFileCount is the number of files of a point that are compressed thoroughly.
	smallPointFileCount = 2
	// A base follows after maxBaseInterval, or once the changes have changesPerBase times its size and minChangeBytes.
	// That bounds the replay of a restore, and adds a twelfth to the uploads, half of which are tables.
	maxBaseInterval = 24 * time.Hour
	changesPerBase  = 6
	minChangeBytes  = 256 << 20
	// A failed periodic base is repeated after baseRetryIntervalCount intervals.
	baseRetryIntervalCount = 60
	maxUploadAttemptCount  = 3
)

// The encoders are shared. fastEncoder is for large points, with which the archiver might fall behind.
var (
	changeEncoder = newEncoder(zstd.SpeedDefault, changeFileBytes/2, smallPointFileCount)
	tableEncoder  = newEncoder(zstd.SpeedDefault, 2*blockBytes, tableConcurrency+1) // One is for the keys of a base.
	fastEncoder   = newEncoder(zstd.SpeedFastest, 2*blockBytes, tableConcurrency+partConcurrency)
)

func newEncoder(level zstd.EncoderLevel, windowBytes, concurrency int) *zstd.Encoder {
	// It fails only for invalid options.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(level), zstd.WithWindowSize(windowBytes),
		zstd.WithEncoderConcurrency(concurrency))
	return encoder
}

func encryptContent(output io.Writer, recipients encryption.Recipients, content []byte) error {
	writer, err := recipients.NewWriter(output)
	if err != nil {
		return err
	}
	_, err = writer.Write(content)
	return cmp.Or(err, writer.Close())
}

// uploadFile encrypts and stores content. After an error, the object of the result may exist.
func (a *archiver) uploadFile(ctx context.Context, sequence int64, content []byte) (File, error) {
	stored := bytes.NewBuffer(make([]byte, 0, len(content)+len(content)/1024+bytes.MinRead))
	if err := encryptContent(stored, a.Recipients, content); err != nil {
		return File{}, err
	}
	return a.uploadStored(ctx, sequence, stored.Bytes())
}

// uploadStored is uploadFile without the encryption.
func (a *archiver) uploadStored(ctx context.Context, sequence int64, stored []byte) (File, error) {
	file := File{Key: newDataKey(sequence), SizeBytes: int64(len(stored)), Checksum: computeChecksum(stored)}
	return file, a.createObject(ctx, file.Key, stored)
}

// createObject is for a key that only an earlier attempt can have used.
func (a *archiver) createObject(ctx context.Context, key string, content []byte) (err error) {
	for range maxUploadAttemptCount {
		if err = a.Store.CreateObject(ctx, key, content); errors.Is(err, fs.ErrExist) {
			err = a.confirmObject(ctx, key, content)
		}
		if err == nil {
			a.uploadedBytes.Add(float64(len(content)))
			return nil
		}
	}
	return err
}

// confirmObject fails, and deletes the object, unless an earlier attempt has stored all of content.
func (a *archiver) confirmObject(ctx context.Context, key string, content []byte) error {
	stored, err := a.Store.ReadObject(ctx, key)
	if err != nil || bytes.Equal(stored, content) {
		return err
	}
	err = a.reader.wrapError(key, fmt.Errorf("an earlier attempt has stored other content, of %d bytes instead of %d", len(stored), len(content)))
	a.recordFailure(ctx, "repeating an upload", err)
	return errors.Join(err, a.Store.DeleteObject(ctx, key))
}

// fileUploads stores files concurrently, and keeps their order.
type fileUploads struct {
	group *errgroup.Group
	files []*File
}

// newFileUploads also returns a context that ends with the first failed upload.
func newFileUploads(ctx context.Context) (*fileUploads, context.Context) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(partConcurrency)
	return &fileUploads{group: group}, ctx
}

// startUpload waits while partConcurrency uploads are running.
func (u *fileUploads) startUpload(upload func() (File, error)) {
	file := &File{}
	u.files = append(u.files, file)
	u.group.Go(func() (err error) {
		*file, err = upload()
		return err
	})
}

// waitForFiles returns the files also with an error. That of an upload precedes readErr, which it can have caused.
func (u *fileUploads) waitForFiles(readErr error) (files []File, _ error) {
	err := cmp.Or(u.group.Wait(), readErr)
	for _, file := range u.files {
		files = append(files, *file)
	}
	return files, err
}

// uploadChanges stores the events after archivedRevision up to point, and storedState.
func (a *archiver) uploadChanges(
	ctx context.Context, point *archivepb.Point, archivedRevision int64, storedState []byte,
) ([]File, error) {
	if point.Revision < archivedRevision {
		return nil, fmt.Errorf("%w: the cluster is at revision %d, below %d", errGap, point.Revision, archivedRevision)
	}
	var request *archivepb.ReadChangesRequest
	if point.Revision > archivedRevision {
		request = &archivepb.ReadChangesRequest{MinRevision: archivedRevision + 1, MaxRevision: point.Revision}
	}
	uploads, ctx := newFileUploads(ctx)
	for sequence := a.getNextSequence(); ; {
		message, encoder := &archivepb.ChangeFile{}, changeEncoder
		for sizeBytes := 0; request != nil && sizeBytes < changeFileBytes; {
			response, err := callHedged(ctx, a.CallTimeout, a.Client.ReadChanges, request)
			if err == nil && response.ClusterId != point.ClusterId {
				err = newTwoClustersError(point.ClusterId, response.ClusterId)
			}
			if err != nil {
				return uploads.waitForFiles(err)
			}
			message.Pages, request = append(message.Pages, response.Page), response.Next
			sizeBytes += len(response.Page)
			a.indexer.addPage(response.Page)
		}
		if request == nil {
			message.State = storedState
		}
		if len(uploads.files) >= smallPointFileCount {
			encoder = fastEncoder
		}
		uploads.startUpload(func() (File, error) {
			encoded, _ := proto.Marshal(message) // No field can fail.
			compressed := encoder.EncodeAll(encoded, make([]byte, 0, encoder.MaxEncodedSize(len(encoded))))
			return a.uploadFile(ctx, sequence, compressed)
		})
		if request == nil {
			return uploads.waitForFiles(nil)
		}
	}
}

func newTwoClustersError(firstID, secondID uint64) error {
	return fmt.Errorf("the endpoints belong to two clusters, %x and %x", firstID, secondID)
}

// baseUpload copies a backup in the background, while points continue.
type baseUpload struct {
	cancel       context.CancelFunc
	maxPartBytes int
	// The fields below are valid once done is closed.
	done      chan struct{}
	base      Base
	clusterID uint64
	err       error
}

func (a *archiver) startUpload(ctx context.Context) {
	a.indexer.finishSpan() // The points from here on outlive the earlier ones.
	ctx, cancel := context.WithCancel(ctx)
	// A link that allows bursts makes the first parts seem fast.
	upload := &baseUpload{cancel: cancel, maxPartBytes: max(partBytes>>(2*a.failedBaseCount), minPartBytes), done: make(chan struct{})}
	upload.base = Base{
		FirstSequence: a.getNextSequence(), Recipients: a.Recipients.ListKeys(),
		PurgeCount: a.countPassedPurges(),
	}
	a.upload = upload
	go func() {
		defer close(upload.done)
		defer cancel()
		if upload.err = a.uploadBackup(ctx, upload); upload.err == nil {
			upload.err = a.uploadKeys(ctx, upload)
		}
	}()
}

func (a *archiver) startUploadIfDue(ctx context.Context, now time.Time) {
	current := a.status.Bases[len(a.status.Bases)-1]
	isDue := now.Sub(current.Time) >= min(maxBaseInterval, a.Retention) || a.passedPurgeCount > current.Base.PurgeCount ||
		a.status.Newest.ChangeBytes >= max(minChangeBytes, changesPerBase*current.Base.GetSizeBytes())
	if isDue && a.upload == nil && time.Now().After(a.nextUploadTime) {
		a.startUpload(ctx)
	}
}

// needsBase reports whether the next point must have a base. Changes that are encrypted to other keys than their base
// would make every point up to the next base unreadable with either key alone.
func (a *archiver) needsBase() bool {
	return a.hasGap || !slices.Equal(a.status.Bases[len(a.status.Bases)-1].Base.Recipients, a.Recipients.ListKeys())
}

// getCompletedBase returns a copy of the base of a.upload, or nil. If needsBase, it starts one and waits for it.
func (a *archiver) getCompletedBase(ctx context.Context) (*Base, error) {
	if a.needsBase() && a.upload == nil {
		// A cluster that cannot be archived gets no base.
		if _, err := a.getPoint(ctx); err != nil {
			return nil, err
		}
		a.startUpload(ctx)
	}
	if a.upload == nil {
		return nil, nil
	}
	if a.needsBase() {
		<-a.upload.done
	}
	select {
	case <-a.upload.done:
	default:
		return nil, nil
	}
	if err := a.upload.err; err != nil {
		a.discardUpload(ctx)
		a.failedBaseCount++
		a.nextUploadTime = time.Now().Add(baseRetryIntervalCount * a.Interval)
		return nil, fmt.Errorf("upload a base: %w", err)
	}
	return new(a.upload.base), nil
}

// discardUpload deletes a.upload, which no manifest lists.
func (a *archiver) discardUpload(ctx context.Context) {
	if a.upload != nil {
		a.upload.cancel()
		<-a.upload.done
		a.deleteFiles(ctx, a.upload.base.listFiles())
		a.upload = nil
	}
}

// uploadBackup sets upload.base.Parts also after an error.
func (a *archiver) uploadBackup(ctx context.Context, upload *baseUpload) error {
	uploads, ctx := newFileUploads(ctx)
	writer := &partWriter{}
	writer.targetBytes.Store(minPartBytes)
	writer.uploadPart = func(content []byte) {
		uploads.startUpload(func() (File, error) {
			startTime := time.Now()
			file, err := a.uploadFile(ctx, upload.base.FirstSequence, content)
			writer.targetBytes.Store(min(choosePartBytes(len(content), time.Since(startTime)), int64(upload.maxPartBytes)))
			return file, err
		})
	}
	content, abortTransfer := a.StartBackup(ctx)
	description, err := backup.VerifyStream(io.TeeReader(content, writer))
	abortTransfer()
	if err == nil {
		writer.flushPart()
	}
	upload.base.Parts, err = uploads.waitForFiles(err)
	if err != nil {
		return err
	}
	state, err := mvcc.DescribeState(description.StoreState)
	upload.base.Revision, upload.clusterID = int64(state.Revision), description.ClusterID
	return err
}

// choosePartBytes returns the size of the part after one of sizeBytes whose upload took duration.
func choosePartBytes(sizeBytes int, duration time.Duration) int64 {
	factor := min(partDuration.Seconds()/duration.Seconds(), 4)
	return min(max(int64(factor*float64(sizeBytes)), minPartBytes), partBytes)
}

// partWriter passes on its input in parts of at least targetBytes.
type partWriter struct {
	uploadPart  func(content []byte)
	targetBytes atomic.Int64
	content     []byte
}

func (w *partWriter) Write(data []byte) (int, error) {
	if w.content = append(w.content, data...); int64(len(w.content)) >= w.targetBytes.Load() {
		w.flushPart()
		w.content = make([]byte, 0, int(w.targetBytes.Load())+len(data))
	}
	return len(data), nil
}

func (w *partWriter) flushPart() {
	if len(w.content) > 0 {
		w.uploadPart(w.content)
	}
}
