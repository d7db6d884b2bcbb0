package backup

import (
	"archive/tar"
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

const (
	formatVersion   = 1
	manifestName    = "revstore-backup.json"
	storagePrefix   = "storage/"
	blockBytes      = 512
	readBufferBytes = 1 << 20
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
}

// Description describes a verified backup.
type Description struct {
	Manifest
	SizeBytes int64
	// Checksum is the SHA-256 at the end of the file.
	Checksum []byte
}

// Write writes the archive, whose size is a multiple of 512 bytes. The caller appends its SHA-256.
func Write(writer io.Writer, manifest Manifest, snapshot storage.Snapshot) error {
	manifest.FormatVersion = formatVersion
	encoded, err := json.Marshal(manifest)
	if err != nil {
		return err
	}
	archive := tar.NewWriter(writer)
	writeEntry := func(name string, content io.ReaderAt, sizeBytes int64) error {
		err := archive.WriteHeader(&tar.Header{Name: name, Size: sizeBytes, Mode: 0o600, ModTime: manifest.CreateTime})
		if err == nil {
			_, err = io.CopyN(archive, io.NewSectionReader(content, 0, sizeBytes), sizeBytes)
		}
		return err
	}
	if err := writeEntry(manifestName, bytes.NewReader(encoded), int64(len(encoded))); err != nil {
		return err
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

// Verify reads the whole backup at path.
func Verify(path string) (Description, error) {
	return readBackup(path, func(string, io.Reader) error { return nil })
}

// Extract durably creates the storage files of the backup at path in directory. After an error, the caller must remove
// them: the checksum is verified last.
func Extract(path, directory string) (Description, error) {
	if err := (vfs.OS{}).MakeDirectory(directory); err != nil {
		return Description{}, err
	}
	description, err := readBackup(path, func(name string, content io.Reader) error {
		file, err := vfs.OS{}.Create(filepath.Join(directory, name))
		if err != nil {
			return err
		}
		_, err = io.Copy(io.NewOffsetWriter(file, 0), content)
		return errors.Join(err, file.Sync(), file.Close())
	})
	if err != nil {
		return Description{}, err
	}
	return description, vfs.OS{}.SyncDirectory(directory)
}

func readBackup(path string, visitFile func(name string, content io.Reader) error) (Description, error) {
	file, err := os.Open(path)
	if err != nil {
		return Description{}, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return Description{}, err
	}
	// The position of the checksum follows from the size, which a pipe does not have.
	if !info.Mode().IsRegular() {
		return Description{}, fmt.Errorf("read backup %s: not a regular file", path)
	}
	description, err := readArchive(file, info.Size(), visitFile)
	if err != nil {
		return Description{}, fmt.Errorf("read backup %s: %w", path, err)
	}
	return description, nil
}

func readArchive(source io.Reader, sizeBytes int64, visitFile func(string, io.Reader) error) (Description, error) {
	input, hash := bufio.NewReaderSize(source, readBufferBytes), sha256.New()
	if start, err := input.Peek(len(manifestName)); err != nil && !errors.Is(err, io.EOF) {
		return Description{}, err
	} else if !strings.HasPrefix(manifestName, string(start)) {
		return Description{}, ErrNotBackup
	}
	if sizeBytes%blockBytes != sha256.Size {
		return Description{}, fmt.Errorf("%w: its size of %d bytes leaves no checksum", ErrDamaged, sizeBytes)
	}
	content := io.TeeReader(io.LimitReader(input, sizeBytes-sha256.Size), hash)
	manifest, entryErr := readEntries(tar.NewReader(content), visitFile)
	// Damage can cause any error in an entry, so a checksum mismatch takes precedence.
	if _, err := io.Copy(io.Discard, content); err != nil {
		return Description{}, err
	}
	checksum, err := io.ReadAll(input)
	if err != nil {
		return Description{}, err
	}
	if !bytes.Equal(checksum, hash.Sum(nil)) {
		return Description{}, fmt.Errorf("%w: SHA-256 mismatch", ErrDamaged)
	}
	return Description{Manifest: manifest, SizeBytes: sizeBytes, Checksum: checksum}, entryErr
}

func readEntries(archive *tar.Reader, visitFile func(string, io.Reader) error) (manifest Manifest, err error) {
	if _, err := archive.Next(); err != nil {
		return manifest, err
	}
	// A later version may change the types of other fields, so the version is checked before the error.
	err = json.NewDecoder(archive).Decode(&manifest)
	if manifest.FormatVersion != formatVersion {
		return manifest, fmt.Errorf("format version is %d, but this build reads only version %d", manifest.FormatVersion, formatVersion)
	}
	for err == nil {
		var header *tar.Header
		if header, err = archive.Next(); err != nil {
			break
		}
		name, isStorage := strings.CutPrefix(header.Name, storagePrefix)
		if !isStorage || !filepath.IsLocal(name) || filepath.Base(name) != name || header.Typeflag != tar.TypeReg {
			return manifest, fmt.Errorf("unexpected entry %q", header.Name)
		}
		err = visitFile(name, archive)
	}
	if errors.Is(err, io.EOF) {
		return manifest, nil
	}
	return manifest, err
}
