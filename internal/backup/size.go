package backup

import (
	"archive/tar"
	"bytes"
	"encoding/json"

	"github.com/voskar-cloud/revstore/internal/storage"
)

// ComputeSize returns the number of bytes that Write produces, apart from the log of a rescue. It reads no file.
func ComputeSize(manifest Manifest, snapshot storage.Snapshot) int64 {
	const trailerBytes = 2 * blockBytes
	encoded, _ := json.Marshal(manifest) // Write reports the error.
	sizeBytes := trailerBytes + computeEntrySize(manifest.newHeader(manifestName, int64(len(encoded))))
	for _, file := range snapshot.ListFiles() {
		sizeBytes += computeEntrySize(manifest.newHeader(storagePrefix+file.Name, file.SizeBytes))
	}
	return sizeBytes
}

func (m Manifest) newHeader(name string, sizeBytes int64) *tar.Header {
	return &tar.Header{Name: name, Size: sizeBytes, Mode: 0o600, ModTime: m.CreateTime}
}

// computeEntrySize encodes header, because a long name or a large size takes further blocks.
func computeEntrySize(header *tar.Header) int64 {
	var encoded bytes.Buffer
	_ = tar.NewWriter(&encoded).WriteHeader(header) // Write reports the error.
	return int64(encoded.Len()) + (header.Size+blockBytes-1)/blockBytes*blockBytes
}
