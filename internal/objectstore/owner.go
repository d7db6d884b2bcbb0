package objectstore

import (
	"os"
	"path/filepath"
	"syscall"
)

// copyOwner runs only for root. If another user owns the store or one of its entries, it gives that user file, which
// becomes the object of key, and its directories. They are private, so that user could not read them otherwise.
func (d Directory) copyOwner(file *os.File, key string) error {
	if os.Geteuid() != 0 {
		return nil
	}
	entries, err := os.ReadDir(string(d))
	if err != nil {
		return err
	}
	paths := []string{string(d)}
	for _, entry := range entries {
		paths = append(paths, d.getPath(entry.Name()))
	}
	for _, path := range paths {
		info, err := os.Stat(path)
		if err != nil {
			continue // The entry has been deleted.
		}
		owner := info.Sys().(*syscall.Stat_t)
		if owner.Uid == 0 {
			continue
		}
		err = file.Chown(int(owner.Uid), int(owner.Gid))
		for directory := filepath.Dir(key); directory != "." && err == nil; directory = filepath.Dir(directory) {
			err = os.Lchown(d.getPath(directory), int(owner.Uid), int(owner.Gid))
		}
		return err
	}
	return nil
}
