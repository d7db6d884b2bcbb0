package archive

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/archivepb"
	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/backup"
	"github.com/voskar-cloud/revstore/internal/changepage"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment"
)

// partConcurrency is the number of parts of a base, or of uploaded files of changes, that are transferred at once.
const partConcurrency = 4

// Point is the backup.Source of one manifest.
type Point struct {
	*Manifest
	// Newest is the last manifest that was considered.
	Newest  *Manifest
	archive Archive
	base    *Base
	// changes follow the base.
	changes []File
}

// SelectPoint returns the first point at or after at, or the last one if at is nil. It ignores those after maxSequence,
// unless that is zero.
func (a Archive) SelectPoint(ctx context.Context, maxSequence int64, at *time.Time) (point *Point, err error) {
	point = &Point{archive: a}
	if maxSequence == 0 {
		point.Newest, err = a.readNewest(ctx)
	} else {
		point.Newest, err = a.readManifest(ctx, maxSequence)
	}
	point.Manifest = point.Newest
	if err == nil && at != nil {
		point.Manifest, err = a.findManifest(ctx, point.Newest, *at)
	}
	if err != nil {
		return nil, err
	}
	return point, point.listFiles(ctx)
}

// IsAfterPrinted reports whether instant is later than any printed form of end, which is rounded up to a millisecond.
func IsAfterPrinted(instant, end time.Time) bool { return instant.Sub(end) > time.Millisecond }

func (a Archive) findManifest(ctx context.Context, newest *Manifest, at time.Time) (*Manifest, error) {
	if IsAfterPrinted(at, newest.Time) {
		return nil, fmt.Errorf("%s ends before that time, at %s", a.Store, historypb.FormatTime(newest.Time))
	}
	found, err := searchManifests(ctx, a.readManifest, newest.OldestSequence, newest,
		func(manifest *Manifest) bool { return !manifest.Time.Before(at) })
	if err == nil && found.Sequence > newest.OldestSequence && found.Base != nil &&
		!found.Base.GapStartTime.IsZero() && !IsAfterPrinted(at, found.Base.GapStartTime) {
		found, err = a.readManifest(ctx, found.Sequence-1)
	}
	if err != nil || found.Revision > int64(kv.InitialRevision) || found.ClusterID != newest.ClusterID {
		return found, err
	}
	state, err := a.readState(ctx, newest)
	if err != nil {
		return nil, err
	}
	description, err := mvcc.DescribeState(state)
	if description.CutoverRevision > kv.InitialRevision {
		return nil, errors.New("that time precedes the cutover of a migration, when only etcd had the data; use a snapshot of etcd, or a later time")
	}
	return found, err
}

// searchManifests returns the first manifest from firstSequence on that is reached, or else last. Those after a reached
// one must be reached too.
func searchManifests(
	ctx context.Context, readManifest func(context.Context, int64) (*Manifest, error),
	firstSequence int64, last *Manifest, isReached func(*Manifest) bool,
) (*Manifest, error) {
	for firstSequence < last.Sequence {
		middle, err := readManifest(ctx, firstSequence+(last.Sequence-firstSequence)/2)
		switch {
		case err != nil:
			return nil, err
		case isReached(middle):
			last = middle
		default:
			firstSequence = middle.Sequence + 1
		}
	}
	return last, nil
}

func (p *Point) listFiles(ctx context.Context) error {
	baseManifest, err := p.archive.readBase(ctx, p.BaseSequence)
	if err != nil {
		return err
	}
	p.base = baseManifest.Base
	for manifest, err := range p.archive.readChain(ctx, p.base.FirstSequence, p.Manifest) {
		if err != nil {
			return err
		}
		p.changes = append(p.changes, manifest.Changes...)
		p.archive.reportProgress(
			"Read manifests",
			int(manifest.Sequence-p.base.FirstSequence),
			int(p.Sequence-p.base.FirstSequence),
		)
	}
	return nil
}

// ExplainMissingTime returns why the history of the point may not reach back to an earlier time, or "".
func (p *Point) ExplainMissingTime() string {
	switch {
	case p.Sequence == p.Newest.OldestSequence:
		return "The archive's oldest point is at " + historypb.FormatTime(p.Time) + "."
	case p.Base != nil && !p.Base.GapStartTime.IsZero():
		return fmt.Sprintf("The archive has a gap from %s to %s.",
			historypb.FormatTime(p.Base.GapStartTime), historypb.FormatTime(p.Time))
	}
	return ""
}

func (p *Point) String() string { return fmt.Sprintf("of point %d", p.BaseSequence) }

// OpenBackup implements backup.Source.
func (p *Point) OpenBackup(ctx context.Context) (io.ReadCloser, error) {
	reader, writer := io.Pipe()
	readPart := func(ctx context.Context, index int) ([]byte, error) {
		return p.archive.readPart(ctx, p.base, p.base.Parts[index])
	}
	go func() {
		doneCount := 0
		for content, err := range loadInOrder(ctx, len(p.base.Parts), partConcurrency, readPart) {
			if err == nil {
				_, err = writer.Write(content)
			}
			if err != nil {
				writer.CloseWithError(err)
				return
			}
			doneCount++
			p.archive.reportProgress("Read parts of the base", doneCount, len(p.base.Parts))
		}
		_ = writer.Close() // It never fails.
	}()
	return reader, nil
}

// AppendChanges implements backup.Source.
func (p *Point) AppendChanges(ctx context.Context, engine storage.Engine, description *backup.Description) error {
	if description.ClusterID != p.ClusterID || int64(engine.GetRevision()) != p.base.Revision {
		return p.archive.wrapError(
			formatManifestKey(p.BaseSequence),
			fmt.Errorf("%w: its base holds cluster %x at revision %d",
				ErrDamaged, description.ClusterID, engine.GetRevision()),
		)
	}
	state, err := mvcc.DescribeState(description.StoreState)
	if err != nil {
		return err
	}
	engine.SetClusterVersion(state.ClusterVersion)
	if err := p.replayChanges(ctx, engine.(*segment.Engine)); err != nil {
		return err
	}
	if description.StoreState, err = p.archive.readState(ctx, p.Manifest); err != nil {
		return err
	}
	state, err = mvcc.DescribeState(description.StoreState)
	if err != nil {
		return p.archive.wrapError(p.changes[len(p.changes)-1].Key, err)
	}
	if state.PurgeRevision != 0 {
		engine.SetBaseRevision(state.PurgeRevision, true)
	}
	if description.StoreState, err = p.copyNewestAccess(ctx, description.StoreState); err != nil {
		return err
	}
	description.CreateTime, description.VoterCount = p.Time, p.VoterCount
	// Founders compare the checksum, and the state depends on both points.
	checksum := p.Checksum
	if p.Sequence != p.Newest.Sequence {
		checksum = computeChecksum([]byte(p.Checksum + p.Newest.Checksum))
	}
	description.Checksum, _ = hex.DecodeString(checksum) // It was computed, not read.
	return engine.Publish()
}

func (p *Point) replayChanges(ctx context.Context, engine *segment.Engine) error {
	replay := startReplayer(engine)
	defer replay.StopLoad()
	readFile := func(ctx context.Context, index int) (changeFile, error) {
		return p.archive.readChanges(ctx, p.changes[index])
	}
	doneCount := 0
	for file, err := range loadInOrder(ctx, len(p.changes), fileConcurrency, readFile) {
		if err == nil {
			err = replay.addEvents(fmt.Sprint(p.archive.Store, "/", p.changes[doneCount].Key), file.events)
		}
		if err != nil {
			return err
		}
		doneCount++
		p.archive.reportProgress("Applied files of changes", doneCount, len(p.changes))
	}
	return replay.finishReplay()
}

// copyNewestAccess keeps an earlier point from reviving a user, a password or a permission.
func (p *Point) copyNewestAccess(ctx context.Context, state []byte) ([]byte, error) {
	if p.Manifest == p.Newest {
		return state, nil
	}
	newestState, err := p.archive.readState(ctx, p.Newest)
	if err != nil {
		return nil, err
	}
	return mvcc.CopyAccess(state, newestState)
}

// changeFile is a decoded archivepb.ChangeFile.
type changeFile struct {
	events []changepage.Event
	state  []byte
	// sizeBytes is the size of the message.
	sizeBytes int
}

// decoder is shared. NewReader fails only for invalid options.
var decoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0))

func (a Archive) readChanges(ctx context.Context, file File) (decoded changeFile, err error) {
	content, err := a.readContent(ctx, file)
	if err != nil {
		return decoded, err
	}
	var message archivepb.ChangeFile
	if content, err = decoder.DecodeAll(content, nil); err == nil {
		err = proto.Unmarshal(content, &message)
	}
	if decoded.state, decoded.sizeBytes = message.State, len(content); err == nil {
		decoded.events, err = decodePages(message.Pages...)
	}
	return decoded, a.wrapError(file.Key, err)
}
