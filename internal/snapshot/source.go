package snapshot

import (
	"context"
	"fmt"
	"io"

	"github.com/voskar-cloud/revstore/internal/storage"
)

// Provider supplies the snapshots of a member.
type Provider interface {
	// AcquireSnapshot pins a checkpoint at or above the log index minIndex. It can fail while it has none.
	AcquireSnapshot(ctx context.Context, minIndex uint64) (storage.Snapshot, error)
}

// Source is a member that a snapshot can be fetched from.
type Source interface {
	// OpenSession pins a snapshot at or above the log index minIndex.
	OpenSession(ctx context.Context, minIndex uint64) (Session, error)
}

// Session reads one pinned snapshot.
type Session interface {
	GetManifest() Manifest
	// GetConcurrency returns the number of ReadFile calls that should run at once.
	GetConcurrency() int
	// ReadFile passes the content of file from offset to its end to consume, in order and in verified chunks. A chunk
	// is valid only during the call. An error of consume ends the read and is returned.
	ReadFile(ctx context.Context, file File, offset int64, consume func(chunk []byte) error) error
	// Close releases the snapshot.
	Close()
}

// NewLocalSource returns a source that reads from a provider in the same process, synchronously.
func NewLocalSource(provider Provider) Source { return localSource{provider} }

type localSource struct{ provider Provider }

func (s localSource) OpenSession(ctx context.Context, minIndex uint64) (Session, error) {
	snapshot, err := s.provider.AcquireSnapshot(ctx, minIndex)
	if err != nil {
		return nil, err
	}
	return localSession{snapshot}, nil
}

type localSession struct{ snapshot storage.Snapshot }

func (s localSession) GetManifest() Manifest { return buildManifest(s.snapshot) }

func (s localSession) GetConcurrency() int { return 1 }

func (s localSession) Close() { s.snapshot.Release() }

func (s localSession) ReadFile(ctx context.Context, file File, offset int64, consume func([]byte) error) error {
	content, err := s.snapshot.GetReader(file.Name)
	if err != nil {
		return err
	}
	reader := io.NewSectionReader(content, offset, file.SizeBytes-offset)
	buffer := make([]byte, min(chunkBytes, reader.Size()))
	for offset < file.SizeBytes {
		chunk := buffer[:min(chunkBytes, file.SizeBytes-offset)]
		if _, err := io.ReadFull(reader, chunk); err != nil {
			return fmt.Errorf("read %s at offset %d: %w", file.Name, offset, err)
		}
		if err := consume(chunk); err != nil {
			return err
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		offset += int64(len(chunk))
	}
	return nil
}
