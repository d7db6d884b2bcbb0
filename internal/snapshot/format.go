package snapshot

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"regexp"

	"github.com/voskar-cloud/revstore/internal/storage"
)

const (
	formatVersion    = 1
	frameHeaderBytes = 8
	chunkBytes       = 1 << 20
	maxManifestBytes = 1 << 30
	maxSnapshotBytes = 1 << 50
)

var (
	checksumTable   = crc32.MakeTable(crc32.Castagnoli)
	fileNamePattern = regexp.MustCompile(`^[\w-][\w.-]{0,199}$`)
)

// Manifest describes a snapshot.
type Manifest struct {
	FormatVersion int `json:"format_version"`
	// SessionID names the pinned snapshot in later HTTP requests.
	SessionID string `json:"session_id"`
	Metadata  []byte `json:"metadata"`
	Files     []File `json:"files"`
}

// File is the encoding of a storage.SnapshotFile.
type File struct {
	Name      string `json:"name"`
	SizeBytes int64  `json:"size_bytes"`
	Digest    string `json:"digest"`
}

func buildManifest(snapshot storage.Snapshot) Manifest {
	manifest := Manifest{FormatVersion: formatVersion, Metadata: snapshot.GetMetadata()}
	for _, file := range snapshot.ListFiles() {
		manifest.Files = append(manifest.Files, File(file))
	}
	return manifest
}

// decodeManifest accepts only files that can be created directly inside one directory.
func decodeManifest(encoded []byte) (Manifest, error) {
	var manifest Manifest
	if err := json.Unmarshal(encoded, &manifest); err != nil {
		return Manifest{}, fmt.Errorf("decode manifest: %w", err)
	}
	if manifest.FormatVersion != formatVersion {
		return Manifest{}, fmt.Errorf("manifest has format version %d, expected %d", manifest.FormatVersion, formatVersion)
	}
	names, totalBytes := map[string]bool{}, int64(0)
	for _, file := range manifest.Files {
		if !fileNamePattern.MatchString(file.Name) || names[file.Name] {
			return Manifest{}, fmt.Errorf("manifest has invalid or repeated file name %q", file.Name)
		}
		if file.SizeBytes < 0 || file.SizeBytes > maxSnapshotBytes-totalBytes {
			return Manifest{}, fmt.Errorf("manifest has invalid size %d for file %s", file.SizeBytes, file.Name)
		}
		names[file.Name] = true
		totalBytes += file.SizeBytes
	}
	return manifest, nil
}

func writeFrame(writer io.Writer, payload []byte) error {
	header := binary.LittleEndian.AppendUint32(nil, uint32(len(payload)))
	if _, err := writer.Write(binary.LittleEndian.AppendUint32(header, crc32.Checksum(payload, checksumTable))); err != nil {
		return err
	}
	_, err := writer.Write(payload)
	return err
}

// readFrame replaces the content of buffer with a verified payload. The buffer grows only as bytes arrive.
func readFrame(reader io.Reader, buffer *bytes.Buffer, maxBytes int64) error {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return fmt.Errorf("read frame header: %w", err)
	}
	sizeBytes := int64(binary.LittleEndian.Uint32(header[:]))
	if sizeBytes == 0 || sizeBytes > maxBytes {
		return fmt.Errorf("frame has %d bytes, expected 1 to %d", sizeBytes, maxBytes)
	}
	buffer.Reset()
	if _, err := io.CopyN(buffer, reader, sizeBytes); err != nil {
		return fmt.Errorf("read frame of %d bytes: %w", sizeBytes, err)
	}
	if crc32.Checksum(buffer.Bytes(), checksumTable) != binary.LittleEndian.Uint32(header[4:]) {
		return errors.New("frame checksum mismatch")
	}
	return nil
}
