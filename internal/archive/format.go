package archive

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	formatVersion     = 2
	markerKey         = "revstore-archive"
	manifestDirectory = "manifests"
	dataDirectory     = "data"
	indexDirectory    = "index"
	purgeDirectory    = "purges"
	purgeContent      = "Everything before the next base is to be deleted.\n"
	// purgeRevisionFormat can follow purgeContent.
	purgeRevisionFormat = "revision %d\n"
	// The keys of manifests count down from maxSequence, so that the first one in a list is the newest.
	maxSequence           = 999_999_999_999
	sequencesPerDirectory = 10_000
)

// ErrDamaged reports a file that is not the one that its archive expects.
var ErrDamaged = errors.New("it is damaged, or from another archive")

// Manifest describes one point. It holds no key or value, and is not encrypted, so a writer needs no private key.
type Manifest struct {
	FormatVersion int   `json:"format_version"`
	Sequence      int64 `json:"sequence"`
	// PreviousChecksum is the Checksum of the previous manifest.
	PreviousChecksum string `json:"previous_sha256,omitempty"`
	ClusterID        uint64 `json:"cluster_id,string"`
	Revision         int64  `json:"revision,string"`
	// CommitUnixNanos is the commit time of Revision, or zero. It differs if the cluster has assigned Revision again.
	CommitUnixNanos int64 `json:"commit_unix_nanos,string,omitempty"`
	// Time never decreases from one manifest to the next.
	Time       time.Time `json:"time"`
	VoterCount int       `json:"voter_count"`
	// Changes have the events since the previous point, or since the base after a gap. The last one has the state.
	Changes []File `json:"changes"`
	// StateSource is nil, or an earlier file from BaseSequence on against whose state that one is a delta.
	StateSource *File `json:"state_source,omitempty"`
	// ChangeBytes is the size of all Changes from BaseSequence on.
	ChangeBytes int64 `json:"change_bytes"`
	// BaseSequence is the last manifest up to this one that has a Base, and OldestSequence the first one that is
	// retained.
	BaseSequence   int64    `json:"base_sequence"`
	OldestSequence int64    `json:"oldest_sequence"`
	Base           *Base    `json:"base,omitempty"`
	Deletion       Deletion `json:"deletion,omitzero"`
	// Checksum is the SHA-256 of the encoded fields above.
	Checksum string `json:"-"`
}

// Deletion lets the files of expired points outlast the restores and reads that selected them.
type Deletion struct {
	// Everything below Sequence can be deleted.
	Sequence int64 `json:"sequence"`
	// Everything below NextSequence had expired by NextTime.
	NextSequence int64     `json:"next_sequence"`
	NextTime     time.Time `json:"next_time"`
}

// Base describes a backup.
type Base struct {
	Revision int64 `json:"revision,string"`
	// FirstSequence is the first manifest that can have events after Revision.
	FirstSequence int64 `json:"first_sequence"`
	// PreviousSequence is the manifest with the previous base, or zero.
	PreviousSequence int64 `json:"previous_sequence"`
	// GapStartTime is the time of the previous point if the events after it are missing.
	GapStartTime time.Time `json:"gap_start_time,omitzero"`
	// Recipients are the public keys to which it is encrypted.
	Recipients []string `json:"recipients,omitempty"`
	// Parts form the backup in this order.
	Parts []File `json:"parts"`
	// Keys have the live keys in ascending order, each as of some revision from Revision to that of the point.
	Keys []Table `json:"keys"`
	// PurgeCount is the number of purge requests that preceded the backup.
	PurgeCount int64 `json:"purge_count,omitempty"`
}

// IsEncrypted also applies to the changes up to the next base.
func (b *Base) IsEncrypted() bool { return len(b.Recipients) > 0 }

func (b *Base) listFiles() []File { return slices.Concat(b.Parts, listTableFiles(b.Keys)) }

// File describes an object as it is stored.
type File struct {
	Key       string `json:"key"`
	SizeBytes int64  `json:"size_bytes"`
	Checksum  string `json:"sha256"`
}

func sumSizes(files []File) (sizeBytes int64) {
	for _, file := range files {
		sizeBytes += file.SizeBytes
	}
	return sizeBytes
}

func computeChecksum(content []byte) string { return fmt.Sprintf("%x", sha256.Sum256(content)) }

func formatNumberedKey(directory string, number int64) string {
	return fmt.Sprintf("%s/%08d/%012d", directory, number/sequencesPerDirectory, number)
}

func formatManifestKey(sequence int64) string {
	return formatNumberedKey(manifestDirectory, maxSequence-sequence)
}

// newDataKey returns a key that no other writer or attempt uses. It is deleted together with the manifest of sequence.
func newDataKey(sequence int64) string {
	return formatNumberedKey(dataDirectory, sequence) + "-" + rand.Text()
}

// parseNumberedKey and the other parsers return false for a key that no archiver has written.
func parseNumberedKey(directory, key string) (number int64, isValid bool) {
	number, err := strconv.ParseInt(path.Base(key), 10, 64)
	return number, err == nil && key == formatNumberedKey(directory, number)
}

func parseManifestKey(key string) (sequence int64, isValid bool) {
	number, isValid := parseNumberedKey(manifestDirectory, key)
	return maxSequence - number, isValid
}

func parseDataKey(key string) (sequence int64, isValid bool) {
	numberText, suffix, _ := strings.Cut(path.Base(key), "-")
	sequence, err := strconv.ParseInt(numberText, 10, 64)
	return sequence, err == nil && key == formatNumberedKey(dataDirectory, sequence)+"-"+suffix
}

// encodeChecksummed returns a line of JSON, and a line with its checksum.
func encodeChecksummed(value any) (content []byte, checksum string, _ error) {
	payload, err := json.Marshal(value)
	checksum = computeChecksum(payload)
	return fmt.Appendf(payload, "\n%s\n", checksum), checksum, err
}

func decodeChecksummed(content []byte) (payload []byte, checksum string, _ error) {
	payload, checksumLine, _ := bytes.Cut(content, []byte("\n"))
	if checksum = computeChecksum(payload); string(checksumLine) != checksum+"\n" {
		return nil, "", fmt.Errorf("%w: SHA-256 mismatch", ErrDamaged)
	}
	return payload, checksum, nil
}

func decodeManifest(content []byte, expectedSequence int64) (*Manifest, error) {
	payload, checksum, err := decodeChecksummed(content)
	if err != nil {
		return nil, err
	}
	manifest := &Manifest{Checksum: checksum}
	// A later version may change the types of other fields, so the version is checked before the error.
	err = json.Unmarshal(payload, manifest)
	switch {
	case manifest.FormatVersion != formatVersion:
		return nil, fmt.Errorf(
			"format version is %d, but this build reads only version %d",
			manifest.FormatVersion,
			formatVersion,
		)
	case err != nil:
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	case manifest.Sequence != expectedSequence:
		return nil, fmt.Errorf("%w: its sequence is %d, expected %d", ErrDamaged, manifest.Sequence, expectedSequence)
	case !manifest.isConsistent():
		return nil, fmt.Errorf("%w: its fields contradict each other", ErrDamaged)
	}
	return manifest, nil
}

func (m *Manifest) isConsistent() bool {
	isOrdered := 1 <= m.OldestSequence && m.OldestSequence <= m.BaseSequence && m.BaseSequence <= m.Sequence
	if !isOrdered || max(m.Deletion.Sequence, m.Deletion.NextSequence) > m.OldestSequence ||
		len(m.Changes) == 0 || (m.Base != nil) != (m.BaseSequence == m.Sequence) {
		return false
	}
	return m.Base == nil || m.Base.PreviousSequence < m.Base.FirstSequence && m.Base.FirstSequence <= m.Sequence
}
