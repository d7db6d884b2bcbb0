package objectstore

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"strings"

	"github.com/voskar-cloud/revstore/internal/vfs"
)

// Directory is a Store with a file for each object. Its file system must support hard links. ListKeys orders the names
// of each directory, which is the order of the keys unless a name is a prefix of another.
type Directory string

func (d Directory) String() string { return string(d) }

func (d Directory) getPath(key string) string { return filepath.Join(string(d), key) }

// CreateObject implements Store.
func (d Directory) CreateObject(_ context.Context, key string, content []byte) error {
	return d.createObject(key, content, func(*os.File) error { return nil })
}

// createObject calls prepareFile once the directories of key exist.
func (d Directory) createObject(key string, content []byte, prepareFile func(*os.File) error) error {
	path := d.getPath(key)
	if err := (vfs.OS{}).MakeDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	file, err := vfs.CreateUnnamedFile(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer file.Close()
	if err := prepareFile(file.File); err != nil {
		return err
	}
	if _, err = file.Write(content); err != nil {
		return &fs.PathError{Op: "write", Path: path, Err: errors.Unwrap(err)}
	}
	return file.Link(path)
}

// IsPartialKey reports whether key names the file of an unfinished CreateObject, on a file system such as NFS. Deleting
// it makes that call fail.
func IsPartialKey(key string) bool {
	isPartial, _ := filepath.Match("revctl-*.part", filepath.Base(key)) // The pattern is valid.
	return isPartial
}

// ReadObject implements Store.
func (d Directory) ReadObject(_ context.Context, key string) ([]byte, error) {
	return os.ReadFile(d.getPath(key))
}

// ReadRange implements Store.
func (d Directory) ReadRange(_ context.Context, key string, offset, sizeBytes int64) ([]byte, error) {
	file, err := os.Open(d.getPath(key))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content := make([]byte, sizeBytes)
	if _, err := io.ReadFull(io.NewSectionReader(file, offset, sizeBytes), content); err != nil {
		return nil, &fs.PathError{Op: "read", Path: file.Name(), Err: err}
	}
	return content, nil
}

// ListKeys implements Store.
func (d Directory) ListKeys(_ context.Context, directory, afterKey string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		err := fs.WalkDir(os.DirFS(string(d)), directory, func(key string, entry fs.DirEntry, err error) error {
			switch {
			case errors.Is(err, fs.ErrNotExist):
				return nil
			case err != nil:
				return err
			case entry.IsDir() && key+"/" < afterKey && !strings.HasPrefix(afterKey, key+"/"):
				return fs.SkipDir
			case !entry.IsDir() && key > afterKey && !yield(key, nil):
				return fs.SkipAll
			}
			return nil
		})
		if err != nil {
			yield("", err)
		}
	}
}

// DeleteObject implements Store.
func (d Directory) DeleteObject(_ context.Context, key string) error {
	err := os.Remove(d.getPath(key))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if strings.Contains(key, "/") {
		_ = os.Remove(filepath.Dir(d.getPath(key))) // It fails unless the directory is empty.
	}
	return nil
}
