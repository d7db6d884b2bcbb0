package segment

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

const (
	// A dictionary takes this fraction of Options.FileBytes: 256 KiB in production.
	dictionarySizeDivisor = 64
	// The writer trains a new dictionary after this many log files.
	dictionaryFileCount = 32
	// A log file has about this many marks, at which samples are taken.
	maxKeySampleCount = 1024
	maxKeySampleBytes = 127
	// Larger values are not sampled: they would displace the others, and compress well enough alone.
	maxValueSampleBytes = 24 << 10
)

// dictionary is a record.Dictionary with its file. It is always in memory, and is written with the first manifest
// that names it.
type dictionary struct {
	record.Dictionary
	name    string
	encoded []byte
}

// emptyDictionary has no file.
var emptyDictionary = new(dictionary)

// decodeDictionary returns the dictionary whose file has the given content. The name is derived from the content.
func decodeDictionary(encoded []byte) (*dictionary, error) {
	decoded, err := record.DecodeDictionary(encoded)
	digest := sha256.Sum256(encoded)
	return &dictionary{Dictionary: decoded, name: hex.EncodeToString(digest[:16]) + dictionarySuffix, encoded: encoded}, err
}

func (d *dictionary) describeFile() storage.SnapshotFile {
	return storage.SnapshotFile{Name: d.name, SizeBytes: int64(len(d.encoded)), Digest: d.name}
}

// isErasedBy reports whether the dictionary may hold a key or value that an erasure at revision discards.
func (d *dictionary) isErasedBy(revision kv.Revision) bool {
	return d != emptyDictionary && d.Revision <= revision
}

// trainDictionary samples the puts of a sealed file. revision becomes the dictionary's Revision.
func (s *fileSet) trainDictionary(file *dataFile, revision kv.Revision, options Options) (*dictionary, error) {
	trained := record.Dictionary{Revision: revision}
	marks := file.getMarks()
	// The seed is constant, because every member must draw the same samples.
	order := rand.New(rand.NewPCG(1, 1)).Perm(len(marks))
	for _, position := range order[:min(len(order), maxKeySampleCount)] {
		var sample record.Record
		if err := file.readRecord(marks[position].address, &sample); err != nil {
			return nil, err
		}
		if !sample.IsPut() {
			continue
		}
		key := sample.AppendKey(nil)
		trained.Keys = append(trained.Keys, key[:min(len(key), maxKeySampleBytes)])
		// A raw value is one that did not compress.
		if sample.Encoding != record.Raw && sample.ValueBytes <= maxValueSampleBytes &&
			len(trained.Values) < options.FileBytes/dictionarySizeDivisor {
			start := len(trained.Values)
			trained.Values = append(trained.Values, make([]byte, sample.ValueBytes)...)
			if err := s.decodeValue(&sample, trained.Values[start:], nil); err != nil {
				return nil, err
			}
		}
	}
	slices.SortFunc(trained.Keys, bytes.Compare)
	return decodeDictionary(trained.Encode())
}

// loadDictionary returns the dictionary with the given name, reading it unless it is in loaded.
func (d *directory) loadDictionary(name string, loaded map[string]*dictionary) (*dictionary, error) {
	if name == emptyDictionary.name {
		return emptyDictionary, nil
	}
	if known := loaded[name]; known != nil {
		return known, nil
	}
	encoded, err := d.readWholeFile(name)
	if err != nil {
		return nil, err
	}
	decoded, err := decodeDictionary(encoded)
	if err != nil || decoded.name != name {
		return nil, fmt.Errorf("content of %s does not match its name: %w", name, storage.ErrCorrupt)
	}
	loaded[name] = decoded
	return decoded, nil
}
