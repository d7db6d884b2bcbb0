package objectstore

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// CreateObjectForOwner is CreateObject for a caller that can be another user than the store's, such as root. In a
// Directory, whose entries are private, the object and its directories get the owner of the entry referenceKey.
func CreateObjectForOwner(ctx context.Context, store Store, key string, content []byte, referenceKey string) error {
	d, isDirectory := store.(Directory)
	if !isDirectory {
		return store.CreateObject(ctx, key, content)
	}
	reference, err := os.Stat(d.getPath(referenceKey))
	if err != nil {
		return err
	}
	owner := reference.Sys().(*syscall.Stat_t)
	if int(owner.Uid) == os.Geteuid() {
		return d.CreateObject(ctx, key, content)
	}
	return d.createObject(key, content, func(file *os.File) error {
		err := file.Chown(int(owner.Uid), int(owner.Gid))
		for directory := filepath.Dir(key); directory != "."; directory = filepath.Dir(directory) {
			if err == nil {
				err = os.Lchown(d.getPath(directory), int(owner.Uid), int(owner.Gid))
			} else {
				_ = os.Remove(d.getPath(directory)) // It fails unless the directory is empty.
			}
		}
		if err != nil {
			return fmt.Errorf("%s belongs to user %d, so run the command as that user: %w", d, owner.Uid, err)
		}
		return nil
	})
}
