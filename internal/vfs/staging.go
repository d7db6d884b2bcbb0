package vfs

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
)

// Staging is an FS for one directory whose files are UnnamedFiles, so a killed process leaves none. Each takes a
// descriptor until Close. It does not support Link, or renaming and removing directories. The zero value is empty.
type Staging struct {
	OS
	mutex       sync.Mutex
	filesByPath map[string]*UnnamedFile
}

// Create implements FS.
func (s *Staging) Create(path string) (File, error) {
	file, err := CreateUnnamedFile(filepath.Dir(path))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil {
		return nil, s.explainError(err)
	}
	err = s.setFile(path, file)
	if err != nil {
		return nil, err
	}
	return s.reopenFile(file)
}

// Open implements FS.
func (s *Staging) Open(path string) (File, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	file := s.filesByPath[path]
	if file == nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: fs.ErrNotExist}
	}
	return s.reopenFile(file)
}

// Remove implements FS.
func (s *Staging) Remove(path string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.removeFile(path)
}

// Rename implements FS.
func (s *Staging) Rename(oldPath, newPath string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	file := s.filesByPath[oldPath]
	if file == nil {
		return &fs.PathError{Op: "rename", Path: oldPath, Err: fs.ErrNotExist}
	}
	delete(s.filesByPath, oldPath)
	return s.setFile(newPath, file)
}

// List implements FS.
func (s *Staging) List(directory string) (names []string, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for path := range s.filesByPath {
		if filepath.Dir(path) == filepath.Clean(directory) {
			names = append(names, filepath.Base(path))
		}
	}
	slices.Sort(names)
	return names, nil
}

// Publish durably gives every file its name. All must be in directory.
func (s *Staging) Publish(directory string) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for path, file := range s.filesByPath {
		err = errors.Join(err, file.Publish(path))
	}
	for _, file := range s.filesByPath {
		err = errors.Join(err, file.Sync()) // The link count belongs to the inode.
	}
	return errors.Join(err, s.SyncDirectory(directory))
}

// Close frees the files unless they were published.
func (s *Staging) Close() (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for path := range s.filesByPath {
		err = errors.Join(err, s.removeFile(path))
	}
	return err
}

func (s *Staging) reopenFile(file *UnnamedFile) (File, error) {
	opened, err := s.OS.Open(file.Name())
	return opened, s.explainError(err)
}

// explainError requires s.mutex.
func (s *Staging) explainError(err error) error {
	if !errors.Is(err, syscall.EMFILE) {
		return err
	}
	return fmt.Errorf(`%w: each file stays open until all are written, and %d have used up the limit; raise it with "ulimit -n", `+
		"and repeat the command", err, len(s.filesByPath))
}

func (s *Staging) setFile(path string, file *UnnamedFile) error {
	err := s.removeFile(path)
	if s.filesByPath == nil {
		s.filesByPath = map[string]*UnnamedFile{}
	}
	s.filesByPath[path] = file
	return err
}

func (s *Staging) removeFile(path string) error {
	file := s.filesByPath[path]
	if file == nil {
		return nil
	}
	delete(s.filesByPath, path)
	return file.Close()
}
