package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/voskar-cloud/revstore/internal/encryption"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// Source is what a store can be restored from: a backup, and the changes after it.
type Source interface {
	// String names the backup in errors.
	fmt.Stringer
	// OpenBackup returns the bytes of the backup, from their start at each call.
	OpenBackup(ctx context.Context) (io.ReadCloser, error)
	// AppendChanges advances engine, which holds the backup, and makes description that of the result.
	AppendChanges(ctx context.Context, engine storage.Engine, description *Description) error
}

// File is the Source of a backup file, which has no later changes.
type File struct {
	Path string
	// Identities are needed for an encrypted file.
	Identities encryption.Identities
}

func (f File) String() string { return f.Path }

// OpenBackup implements Source.
func (f File) OpenBackup(context.Context) (io.ReadCloser, error) {
	file, err := os.Open(f.Path)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	// The log of a rescue backup is read in a second pass, which a pipe does not permit.
	if err == nil && !info.Mode().IsRegular() {
		err = errors.New("not a regular file")
	}
	var content io.Reader
	if err == nil {
		content, err = f.Identities.NewReader(file)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return struct {
		io.Reader
		io.Closer
	}{content, file}, nil
}

// AppendChanges implements Source.
func (File) AppendChanges(context.Context, storage.Engine, *Description) error { return nil }
