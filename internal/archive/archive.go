package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"slices"

	"github.com/voskar-cloud/revstore/internal/encryption"
	"github.com/voskar-cloud/revstore/internal/objectstore"
)

const (
	// These are the numbers of concurrent reads.
	manifestConcurrency = 64
	fileConcurrency     = 16
)

// ErrEmpty reports a location without a manifest.
var ErrEmpty = errors.New("it has no archived point")

// Archive reads an archive.
type Archive struct {
	Store objectstore.Store
	// Identities are needed only for the content of encrypted files.
	Identities encryption.Identities
	// ReportProgress may be nil. It is called by one goroutine at a time.
	ReportProgress func(activity string, doneCount, totalCount int)
}

func (a Archive) wrapError(key string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s/%s: %w", a.Store, key, err)
}

func (a Archive) readManifest(ctx context.Context, sequence int64) (*Manifest, error) {
	content, err := a.Store.ReadObject(ctx, formatManifestKey(sequence))
	if err != nil {
		return nil, fmt.Errorf("point %d: %w", sequence, err)
	}
	manifest, err := decodeManifest(content, sequence)
	if err != nil {
		return nil, fmt.Errorf("point %d: %w", sequence, a.wrapError(formatManifestKey(sequence), err))
	}
	return manifest, nil
}

// readNewest fails with ErrEmpty if there is no manifest. It confirms by a read that the list omits no newer one.
func (a Archive) readNewest(ctx context.Context) (*Manifest, error) {
	sequence, err := a.findNewestSequence(ctx)
	if err != nil {
		return nil, err
	}
	// Some policies deny the read of an absent key.
	switch _, err := a.Store.ReadObject(ctx, formatManifestKey(sequence+1)); {
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, fs.ErrPermission):
	case err != nil:
		return nil, fmt.Errorf("point %d: %w", sequence+1, err)
	default:
		// An archiver can have written it after the list.
		existingSequence := sequence + 1
		if sequence, err = a.findNewestSequence(ctx); err != nil {
			return nil, err
		} else if sequence < existingSequence {
			return nil, fmt.Errorf("%s has point %d, but lists %d as the newest: %w",
				a.Store, existingSequence, sequence, objectstore.ErrUnsafeServer)
		}
	}
	if sequence == 0 {
		return nil, fmt.Errorf("%s: %w", a.Store, ErrEmpty)
	}
	return a.readManifest(ctx, sequence)
}

// findNewestSequence returns zero if no manifest is listed.
func (a Archive) findNewestSequence(ctx context.Context) (int64, error) {
	for key, err := range a.Store.ListKeys(ctx, manifestDirectory, "") {
		if err != nil {
			return 0, err
		}
		if sequence, isValid := parseManifestKey(key); isValid {
			return sequence, nil
		}
	}
	return 0, nil
}

// readBase returns the manifest with sequence, which must have a base.
func (a Archive) readBase(ctx context.Context, sequence int64) (*Manifest, error) {
	manifest, err := a.readManifest(ctx, sequence)
	if err == nil && manifest.Base == nil {
		return nil, a.wrapError(formatManifestKey(sequence), fmt.Errorf("%w: it has no base", ErrDamaged))
	}
	return manifest, err
}

// listBases returns the retained manifests with a base, oldest first.
func (a Archive) listBases(ctx context.Context, newest *Manifest) (bases []*Manifest, _ error) {
	for sequence := newest.BaseSequence; sequence >= newest.OldestSequence; {
		manifest, err := a.readBase(ctx, sequence)
		if err != nil {
			return nil, err
		}
		bases, sequence = append(bases, manifest), manifest.Base.PreviousSequence
	}
	slices.Reverse(bases)
	return bases, nil
}

// readChain yields the manifests from firstSequence to last, and fails unless each one continues the previous one.
func (a Archive) readChain(ctx context.Context, firstSequence int64, last *Manifest) iter.Seq2[*Manifest, error] {
	readManifest := func(ctx context.Context, index int) (*Manifest, error) {
		if sequence := firstSequence + int64(index); sequence < last.Sequence {
			return a.readManifest(ctx, sequence)
		}
		return last, nil
	}
	return func(yield func(*Manifest, error) bool) {
		var previous *Manifest
		count := int(last.Sequence - firstSequence + 1)
		for manifest, err := range loadInOrder(ctx, count, manifestConcurrency, readManifest) {
			if err == nil && previous != nil && manifest.PreviousChecksum != previous.Checksum {
				err = a.wrapError(
					formatManifestKey(previous.Sequence),
					fmt.Errorf("%w, or else %s is: one does not follow the other",
						ErrDamaged, formatManifestKey(manifest.Sequence)),
				)
			}
			if !yield(manifest, err) || err != nil {
				return
			}
			previous = manifest
		}
	}
}

// readStored returns the verified bytes of file, which can be encrypted.
func (a Archive) readStored(ctx context.Context, file File) ([]byte, error) {
	if _, isValid := parseDataKey(file.Key); !isValid {
		return nil, fmt.Errorf("%s lists the invalid key %q", a.Store, file.Key)
	}
	stored, err := a.Store.ReadObject(ctx, file.Key)
	if err == nil && computeChecksum(stored) != file.Checksum {
		return nil, a.wrapError(file.Key, fmt.Errorf("%w: SHA-256 mismatch", ErrDamaged))
	}
	return stored, err
}

// readPart is readContent for a part of base, which can start with any stored value, and so also with an age file.
func (a Archive) readPart(ctx context.Context, base *Base, part File) ([]byte, error) {
	if !base.IsEncrypted() {
		return a.readStored(ctx, part)
	}
	return a.readContent(ctx, part)
}

// readContent is readStored with decryption, for a file that is an age file or else starts with a Zstandard frame.
func (a Archive) readContent(ctx context.Context, file File) ([]byte, error) {
	stored, err := a.readStored(ctx, file)
	if err != nil {
		return nil, err
	}
	content, err := a.decryptContent(stored)
	return content, a.wrapError(file.Key, err)
}

func (a Archive) decryptContent(stored []byte) ([]byte, error) {
	content := bytes.NewBuffer(make([]byte, 0, len(stored)+bytes.MinRead))
	reader, err := a.Identities.NewReader(bytes.NewReader(stored))
	if err == nil {
		_, err = io.Copy(content, reader)
	}
	return content.Bytes(), err
}

func (a Archive) reportProgress(activity string, doneCount, totalCount int) {
	if a.ReportProgress != nil {
		a.ReportProgress(activity, doneCount, totalCount)
	}
}

// loadInOrder yields the results of load for the indexes below count, up to the first error. At most concurrency
// results are being loaded or waiting.
func loadInOrder[T any](
	ctx context.Context, count, concurrency int, load func(ctx context.Context, index int) (T, error),
) iter.Seq2[T, error] {
	type result struct {
		value T
		err   error
	}
	return func(yield func(T, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var pending []chan result
		for index := range count {
			for nextIndex := index + len(pending); nextIndex < min(count, index+concurrency); nextIndex++ {
				done := make(chan result, 1)
				pending = append(pending, done)
				go func() {
					value, err := load(ctx, nextIndex)
					done <- result{value, cmp.Or(err, ctx.Err())}
				}()
			}
			loaded := <-pending[0]
			if pending = pending[1:]; !yield(loaded.value, loaded.err) || loaded.err != nil {
				return
			}
		}
	}
}
