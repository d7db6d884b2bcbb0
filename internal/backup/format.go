package backup

import (
	"archive/tar"
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

// The values of Manifest.FormatVersion.
const (
	// CheckpointFormat holds only a checkpoint.
	CheckpointFormat = 1
	// RescueFormat also holds the member's log after the checkpoint.
	RescueFormat = 2
)

const (
	manifestName    = "revstore-backup.json"
	storagePrefix   = "storage/"
	logPrefix       = "log/"
	blockBytes      = 512
	readBufferBytes = 1 << 20
	// syncConcurrency extracted files are synced while the next one is written.
	syncConcurrency = 4
)

var (
	// ErrDamaged reports a backup that is incomplete or fails its checksum.
	ErrDamaged = errors.New("the file is truncated or damaged")
	// ErrNotBackup reports a file that does not start like a backup.
	ErrNotBackup = errors.New("not a revstore backup")
)

// Manifest is the first entry of a backup.
type Manifest struct {
	FormatVersion int       `json:"format_version"`
	CreateTime    time.Time `json:"create_time"`
	ClusterID     uint64    `json:"cluster_id,string"`
	MemberName    string    `json:"member_name"`
	// StoreState is the state machine's state at the checkpoint.
	StoreState []byte `json:"store_state"`
	// LastTerm and LastIndex are the position of the last log entry that the backup covers, or zero if unknown.
	LastTerm  uint64 `json:"last_term"`
	LastIndex uint64 `json:"last_index"`
	// LogEntryCount is the number of entries after the checkpoint, which a restore applies.
	LogEntryCount uint64 `json:"log_entry_count"`
	// EarlierTermEnds maps each term before LastTerm, from that of the checkpoint on, to the index of its last entry.
	EarlierTermEnds map[uint64]uint64 `json:"earlier_term_ends,omitempty"`
	// HasLostLog marks the rescue of a member that has started without its log, and has not caught up since.
	HasLostLog bool `json:"has_lost_log,omitempty"`
	// PublishedRevision, in a rescue, is the highest revision of this copy that a survivor is known to have published.
	PublishedRevision int64 `json:"published_revision,omitempty,string"`
}

// LogReader passes each chunk of a backup's log to visitChunk, in order.
type LogReader func(visitChunk func(chunk []byte) error) error

// entryVisitor receives an entry of the archive, whose name is split after storagePrefix or logPrefix.
type entryVisitor func(prefix, name string, content io.Reader) error

// Description describes a verified backup.
type Description struct {
	Manifest
	SizeBytes int64
	// Checksum is the SHA-256 at the end of the file.
	Checksum []byte
	// VoterCount, if not zero, replaces the number of voters in the checkpoint.
	VoterCount int
}

// Write writes the archive, whose size is a multiple of 512 bytes. The caller appends its SHA-256.
func Write(writer io.Writer, manifest Manifest, readLog LogReader, snapshot storage.Snapshot) error {
	encoded, err := json.Marshal(manifest)
	if err != nil {
		return err
	}
	archive := tar.NewWriter(writer)
	writeEntry := func(name string, content io.ReaderAt, sizeBytes int64) error {
		err := archive.WriteHeader(manifest.newHeader(name, sizeBytes))
		if err == nil {
			_, err = io.CopyN(archive, io.NewSectionReader(content, 0, sizeBytes), sizeBytes)
		}
		return err
	}
	if err := writeEntry(manifestName, bytes.NewReader(encoded), int64(len(encoded))); err != nil {
		return err
	}
	// The log comes first: unlike the snapshot, it can be truncated during a long transfer.
	chunkCount := 0
	err = readLog(func(chunk []byte) error {
		chunkCount++
		return writeEntry(fmt.Sprint(logPrefix, chunkCount), bytes.NewReader(chunk), int64(len(chunk)))
	})
	if err != nil {
		return fmt.Errorf("back up the log: %w", err)
	}
	for _, file := range snapshot.ListFiles() {
		content, err := snapshot.GetReader(file.Name)
		if err == nil {
			err = writeEntry(storagePrefix+file.Name, content, file.SizeBytes)
		}
		if err != nil {
			return fmt.Errorf("back up %s: %w", file.Name, err)
		}
	}
	return archive.Close()
}

// Verify reads the whole backup of source.
func Verify(ctx context.Context, source Source) (Description, error) {
	return readBackup(ctx, source, skipEntry)
}

// VerifyStream reads a whole backup from source.
func VerifyStream(source io.Reader) (Description, error) { return readArchive(source, skipEntry) }

func skipEntry(string, string, io.Reader) error { return nil }

// Extract durably creates the storage files of the backup of source in directory. After an error, the caller must remove
// them: the checksum is verified last.
func Extract(ctx context.Context, fileSystem vfs.FS, source Source, directory string) (Description, error) {
	if err := fileSystem.MakeDirectory(directory); err != nil {
		return Description{}, err
	}
	var syncs errgroup.Group
	syncs.SetLimit(syncConcurrency)
	buffer := make([]byte, readBufferBytes)
	description, err := readBackup(ctx, source, func(prefix, name string, content io.Reader) error {
		if prefix != storagePrefix {
			return nil
		}
		file, err := fileSystem.Create(filepath.Join(directory, name))
		if err != nil {
			return err
		}
		_, err = io.CopyBuffer(io.NewOffsetWriter(file, 0), content, buffer)
		syncs.Go(func() error { return errors.Join(file.Sync(), file.Close()) })
		return err
	})
	if err := cmp.Or(err, syncs.Wait()); err != nil {
		return Description{}, err
	}
	return description, fileSystem.SyncDirectory(directory)
}

// NewLogReader returns a reader of the log in the backup of source. It fails, after the last chunk, unless that still
// has checksum.
func NewLogReader(ctx context.Context, source Source, checksum []byte) LogReader {
	return func(visitChunk func([]byte) error) error {
		description, err := readBackup(ctx, source, func(prefix, _ string, content io.Reader) error {
			if prefix != logPrefix {
				return nil
			}
			chunk, err := io.ReadAll(content)
			if err != nil {
				return err
			}
			return visitChunk(chunk)
		})
		if err == nil && !bytes.Equal(description.Checksum, checksum) {
			return fmt.Errorf("read backup %s: the file was replaced while it was read", source)
		}
		return err
	}
}

// ReadManifest returns the manifest at the start of a backup, without verifying the checksum.
func ReadManifest(source io.Reader) (Manifest, error) {
	input := bufio.NewReader(source)
	err := checkSignature(input)
	if err != nil {
		return Manifest{}, err
	}
	return readManifest(tar.NewReader(input))
}

func checkSignature(input *bufio.Reader) error {
	start, err := input.Peek(len(manifestName))
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if !strings.HasPrefix(manifestName, string(start)) {
		return ErrNotBackup
	}
	return nil
}

func readBackup(ctx context.Context, source Source, visitEntry entryVisitor) (description Description, err error) {
	input, err := source.OpenBackup(ctx)
	if err == nil {
		defer input.Close()
		defer context.AfterFunc(ctx, func() { _ = input.Close() })() // The next read then fails.
		description, err = readArchive(input, visitEntry)
	}
	if err != nil {
		return Description{}, fmt.Errorf("read backup %s: %w", source, err)
	}
	return description, nil
}

// contentReader reads all of input but its trailing checksum.
type contentReader struct {
	input     *bufio.Reader
	readBytes int64
	// err is permanent, because input may have lost bytes with it.
	err error
}

func (r *contentReader) Read(buffer []byte) (int, error) {
	if r.err == nil {
		_, r.err = r.input.Peek(sha256.Size + 1)
	}
	if r.err != nil {
		return 0, r.err
	}
	count, err := r.input.Read(buffer[:min(len(buffer), r.input.Buffered()-sha256.Size)])
	r.readBytes += int64(count)
	return count, err
}

func readArchive(source io.Reader, visitEntry entryVisitor) (Description, error) {
	input, hash := bufio.NewReaderSize(source, readBufferBytes), sha256.New()
	err := checkSignature(input)
	if err != nil {
		return Description{}, err
	}
	counter := &contentReader{input: input}
	content := io.TeeReader(counter, hash)
	manifest, entryErr := readEntries(tar.NewReader(content), visitEntry)
	// Damage can cause any error in an entry, so a checksum mismatch takes precedence.
	if _, err := io.Copy(io.Discard, content); err != nil {
		return Description{}, err
	}
	checksum, err := io.ReadAll(input)
	if err != nil {
		return Description{}, err
	}
	sizeBytes := counter.readBytes + int64(len(checksum))
	if sizeBytes%blockBytes != sha256.Size {
		return Description{}, fmt.Errorf("%w: its size of %d bytes leaves no checksum", ErrDamaged, sizeBytes)
	}
	if !bytes.Equal(checksum, hash.Sum(nil)) {
		return Description{}, fmt.Errorf("%w: SHA-256 mismatch", ErrDamaged)
	}
	return Description{Manifest: manifest, SizeBytes: sizeBytes, Checksum: checksum}, entryErr
}

func readManifest(archive *tar.Reader) (manifest Manifest, err error) {
	_, err = archive.Next()
	if err != nil {
		return manifest, err
	}
	encoded, err := io.ReadAll(archive)
	if err != nil {
		return manifest, err
	}
	// A later version may change the types of other fields, so the version is checked before the error.
	err = json.Unmarshal(encoded, &manifest)
	if manifest.FormatVersion != CheckpointFormat && manifest.FormatVersion != RescueFormat {
		return manifest, fmt.Errorf("format version is %d, but this build reads only versions %d and %d",
			manifest.FormatVersion, CheckpointFormat, RescueFormat)
	}
	return manifest, err
}

func readEntries(archive *tar.Reader, visitEntry entryVisitor) (Manifest, error) {
	manifest, err := readManifest(archive)
	for err == nil {
		var header *tar.Header
		header, err = archive.Next()
		if errors.Is(err, io.EOF) {
			return manifest, nil
		}
		if err != nil {
			break
		}
		prefix, name := filepath.Split(header.Name)
		isKnown := prefix == storagePrefix || prefix == logPrefix && manifest.FormatVersion == RescueFormat
		if !isKnown || !filepath.IsLocal(name) || header.Typeflag != tar.TypeReg {
			return manifest, fmt.Errorf("unexpected entry %q", header.Name)
		}
		err = visitEntry(prefix, name, archive)
	}
	return manifest, err
}
