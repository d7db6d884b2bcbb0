package snapshot

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

const (
	// reservedBytes is the free space that a transfer leaves for the Raft log, unless the transfer is smaller than that.
	reservedBytes = 256 << 20
	// A transfer queues at most maxWriteBackCount requests of writeBackBytes on the device, which bounds the delay that it
	// adds to each request of a Raft log on the same disk. See journal/snapshot-transfer.md.
	writeBackBytes    = 384 << 10
	maxWriteBackCount = 2
)

// SpaceError reports that the missing files do not fit the disk. Every reusable live file is then linked into the
// staging directory already, so the caller can close the engine, remove the live directory and repeat the Fetch.
type SpaceError struct{ FreeBytes, RequiredBytes int64 }

func (e *SpaceError) Error() string {
	return fmt.Sprintf("insufficient disk space: %d bytes are free, %d are required", e.FreeBytes, e.RequiredBytes)
}

// FetchRequest holds the parameters of Fetch.
type FetchRequest struct {
	FS     vfs.FS
	Source Source
	// Helpers are other members, from which the files that they share with Source are fetched at the same time.
	Helpers []Source
	// MaxBytes, unless it is zero, ends the Fetch with a PartialError if much more than that is missing.
	MaxBytes int64
	// ReportMetadata, if not nil, receives the metadata of the snapshot before its files are transferred.
	ReportMetadata func(metadata []byte)
	// MinIndex is the lowest acceptable log index of the snapshot.
	MinIndex         uint64
	StagingDirectory string
	LiveDirectory    string
	// Local, if not nil, is a snapshot of LiveDirectory whose files are reused where their digests match. The caller
	// releases it.
	Local storage.Snapshot
}

// part is a file of the snapshot in the staging directory. Its name there is "<id>.<syncedBytes>": the content beyond
// that offset is undefined after a power loss, and a rename records progress without a sync of its own.
type part struct {
	File
	id          string
	syncedBytes int64
	exists      bool
	// isTaken is set by the worker that completes the part, and that may change the fields above.
	isTaken atomic.Bool
}

func (p *part) getMissingBytes() int64 { return p.SizeBytes - p.syncedBytes }

func (p *part) formatName() string { return fmt.Sprintf("%s.%d", p.id, p.syncedBytes) }

type fetcher struct {
	FetchRequest
	parts []*part
	// writeBacks is a semaphore of capacity maxWriteBackCount.
	writeBacks chan struct{}
	// helperCount counts the helpers that are sending files.
	helperCount atomic.Int32
}

// Fetch obtains a snapshot, prepares it for Activate and returns its metadata.
func Fetch(ctx context.Context, request FetchRequest) (metadata []byte, err error) {
	session, err := request.Source.OpenSession(ctx, request.MinIndex)
	if err != nil {
		return nil, fmt.Errorf("request snapshot at index %d or above: %w", request.MinIndex, err)
	}
	defer session.Close()
	manifest := session.GetManifest()
	if request.ReportMetadata != nil {
		request.ReportMetadata(manifest.Metadata)
	}
	f := fetcher{FetchRequest: request, parts: listParts(manifest.Files)}
	f.writeBacks = make(chan struct{}, maxWriteBackCount)
	if err := f.fetchParts(ctx, session); err != nil {
		return nil, fmt.Errorf("fetch snapshot into %s: %w", request.StagingDirectory, err)
	}
	return manifest.Metadata, nil
}

// listParts derives ids from content, so that they are the same for every source. Equal files get different ids,
// because an engine may append to one of them.
func listParts(files []File) []*part {
	parts, occurrenceCounts := make([]*part, len(files)), map[string]int{}
	for index, file := range files {
		content := fmt.Sprint(file.SizeBytes, " ", file.Digest)
		occurrenceCounts[content]++
		hash := sha256.Sum256(fmt.Append(nil, occurrenceCounts[content], " ", content))
		parts[index] = &part{File: file, id: fmt.Sprintf("%x", hash[:16])}
	}
	return parts
}

// indexByPartID omits the files without a digest, which are equal to no other member's.
func indexByPartID(files []File) map[string]File {
	filesByID := map[string]File{}
	for _, p := range listParts(files) {
		if p.Digest != "" {
			filesByID[p.id] = p.File
		}
	}
	return filesByID
}

func (f *fetcher) getPath(p *part) string {
	return filepath.Join(f.StagingDirectory, partsName, p.formatName())
}

func (f *fetcher) fetchParts(ctx context.Context, session Session) error {
	if err := f.adoptStagedParts(); err != nil {
		return err
	}
	var localFiles map[string]File
	if f.Local != nil {
		localFiles = indexByPartID(buildManifest(f.Local).Files)
	}
	var missingBytes int64
	for _, p := range f.parts {
		if local, found := localFiles[p.id]; found && !p.exists {
			f.linkLiveFile(p, local.Name)
		}
		missingBytes += p.getMissingBytes()
	}
	freeBytes, err := f.FS.GetFreeBytes(f.StagingDirectory)
	if err != nil {
		return err
	}
	if requiredBytes := missingBytes + min(missingBytes, reservedBytes); freeBytes < requiredBytes {
		return errors.Join(&SpaceError{FreeBytes: freeBytes, RequiredBytes: requiredBytes},
			f.FS.SyncDirectory(filepath.Join(f.StagingDirectory, partsName)))
	}
	if f.MaxBytes > 0 && missingBytes/2 > f.MaxBytes {
		selected := selectNewestParts(f.parts, max(f.MaxBytes, missingBytes/maxPartialFetchCount))
		return cmp.Or[error](f.completeParts(ctx, selected, session), &PartialError{MissingBytes: missingBytes})
	}
	if err := f.completeParts(ctx, f.parts, session); err != nil {
		return err
	}
	return f.assembleParts()
}

// adoptStagedParts keeps what earlier attempts fetched of this snapshot's files, and removes everything else.
func (f *fetcher) adoptStagedParts() error {
	directory := filepath.Join(f.StagingDirectory, partsName)
	err := errors.Join(
		f.FS.MakeDirectory(directory),
		f.FS.Remove(filepath.Join(f.StagingDirectory, readyName)),
		f.FS.Remove(filepath.Join(f.StagingDirectory, assemblingName)),
	)
	if err != nil {
		return err
	}
	names, err := f.FS.List(directory)
	if err != nil {
		return err
	}
	partsByID := map[string]*part{}
	for _, p := range f.parts {
		partsByID[p.id] = p
	}
	for _, name := range names {
		id, suffix, _ := strings.Cut(name, ".")
		syncedBytes, err := strconv.ParseInt(suffix, 10, 64)
		if p := partsByID[id]; err == nil && p != nil && !p.exists && p.Digest != "" && f.tryResumePart(p, name, syncedBytes) {
			p.syncedBytes, p.exists = syncedBytes, true
		} else if err := f.FS.Remove(filepath.Join(directory, name)); err != nil {
			return err
		}
	}
	return nil
}

// tryResumePart frees the unsynced content of a staged file, because the check of free space counts it as missing. It
// rejects a hard link to a live file whose size has changed since.
func (f *fetcher) tryResumePart(p *part, stagedName string, syncedBytes int64) bool {
	file, err := f.FS.Open(filepath.Join(f.StagingDirectory, partsName, stagedName))
	if err != nil {
		return false
	}
	defer file.Close()
	sizeBytes, err := file.GetSize()
	if err != nil || syncedBytes < 0 || sizeBytes < syncedBytes || sizeBytes > p.SizeBytes {
		return false
	}
	return sizeBytes == syncedBytes || file.Truncate(syncedBytes) == nil
}

func (f *fetcher) getFileSize(path string) (int64, error) {
	file, err := f.FS.Open(path)
	if err != nil {
		return 0, err
	}
	sizeBytes, err := file.GetSize()
	return sizeBytes, errors.Join(err, file.Close())
}

// linkLiveFile leaves the part to be transferred if the engine has removed or extended the file since its checkpoint.
func (f *fetcher) linkLiveFile(p *part, liveName string) {
	livePath, linked := filepath.Join(f.LiveDirectory, liveName), &part{id: p.id, syncedBytes: p.SizeBytes}
	if sizeBytes, err := f.getFileSize(livePath); err == nil && sizeBytes == p.SizeBytes && f.FS.Link(livePath, f.getPath(linked)) == nil {
		p.syncedBytes, p.exists = p.SizeBytes, true
	}
}

func (f *fetcher) completePart(ctx context.Context, p *part, session Session) error {
	openFile := f.FS.Create
	if p.exists {
		openFile = f.FS.Open
	}
	file, err := openFile(f.getPath(p))
	if err != nil {
		return err
	}
	p.exists = true
	if p.syncedBytes < p.SizeBytes {
		err = f.receiveContent(ctx, p, file, session)
	}
	return errors.Join(err, file.Close())
}

// receiveContent appends the rest of p to file, and syncs it. If the source fails, it keeps the chunks that arrived.
func (f *fetcher) receiveContent(ctx context.Context, p *part, file vfs.File, session Session) error {
	var writeErr error
	offset := p.syncedBytes
	readErr := session.ReadFile(ctx, p.File, offset, func(chunk []byte) error {
		writeErr = f.writeChunk(file, chunk, offset)
		offset += int64(len(chunk))
		return writeErr
	})
	// A sync can succeed after a failed write-back, without covering its bytes.
	if writeErr != nil || offset == p.syncedBytes {
		return readErr
	}
	if err := file.Sync(); err != nil {
		return errors.Join(readErr, err)
	}
	if err := f.FS.Rename(f.getPath(p), f.getPath(&part{id: p.id, syncedBytes: offset})); err != nil {
		return errors.Join(readErr, err)
	}
	p.syncedBytes = offset
	return readErr
}

func (f *fetcher) writeChunk(file vfs.File, chunk []byte, offset int64) error {
	for block := range slices.Chunk(chunk, writeBackBytes) {
		if _, err := file.WriteAt(block, offset); err != nil {
			return err
		}
		f.writeBacks <- struct{}{}
		err := file.WriteBack()
		<-f.writeBacks
		if err != nil {
			return err
		}
		offset += int64(len(block))
	}
	return nil
}

// assembleParts links the parts under their real names. The parts stay, in case the caller does not activate them.
func (f *fetcher) assembleParts() error {
	directory := filepath.Join(f.StagingDirectory, assemblingName)
	if err := f.FS.MakeDirectory(directory); err != nil {
		return err
	}
	for _, p := range f.parts {
		if err := f.FS.Link(f.getPath(p), filepath.Join(directory, p.Name)); err != nil {
			return err
		}
	}
	if err := f.FS.SyncDirectory(directory); err != nil {
		return err
	}
	return f.FS.Rename(directory, filepath.Join(f.StagingDirectory, readyName))
}
