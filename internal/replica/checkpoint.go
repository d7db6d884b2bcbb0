package replica

import (
	"encoding/binary"
	"fmt"

	"github.com/voskar-cloud/revstore/internal/storage"
)

const (
	metadataFormatVersion = 1
	metadataHeaderBytes   = 1 + 4
)

// Metadata is the part of a checkpoint that the storage engine keeps as opaque bytes.
type Metadata struct {
	// ConsensusState is nil in data that was restored or imported, and from which no cluster was founded yet.
	ConsensusState []byte
	StoreState     []byte
}

// Encode returns the format version, the little-endian 32-bit length of ConsensusState, and both states.
func (m Metadata) Encode() []byte {
	encoded := binary.LittleEndian.AppendUint32([]byte{metadataFormatVersion}, uint32(len(m.ConsensusState)))
	return append(append(encoded, m.ConsensusState...), m.StoreState...)
}

// decodeMetadata reverses Metadata.Encode. Empty input, from an engine without a checkpoint, yields the zero value.
func decodeMetadata(encoded []byte) (Metadata, error) {
	if len(encoded) == 0 {
		return Metadata{}, nil
	}
	if encoded[0] != metadataFormatVersion {
		return Metadata{}, fmt.Errorf("checkpoint metadata has format version %d, expected %d: %w",
			encoded[0], metadataFormatVersion, storage.ErrUnknownFormat)
	}
	if len(encoded) < metadataHeaderBytes || int(binary.LittleEndian.Uint32(encoded[1:])) > len(encoded)-metadataHeaderBytes {
		return Metadata{}, fmt.Errorf("checkpoint metadata of %d bytes is truncated: %w", len(encoded), storage.ErrCorrupt)
	}
	end := metadataHeaderBytes + int(binary.LittleEndian.Uint32(encoded[1:]))
	metadata := Metadata{StoreState: encoded[end:]}
	if end > metadataHeaderBytes {
		metadata.ConsensusState = encoded[metadataHeaderBytes:end]
	}
	return metadata, nil
}
