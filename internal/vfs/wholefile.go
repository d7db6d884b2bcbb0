package vfs

import (
	"errors"
	"path/filepath"
)

// TemporarySuffix ends the name under which ReplaceFile writes. A crash can leave that file behind.
const TemporarySuffix = ".tmp"

// ReadFile returns the content of the file at path.
func ReadFile(fileSystem FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	sizeBytes, err := file.GetSize()
	content := make([]byte, sizeBytes)
	if err == nil && sizeBytes > 0 {
		_, err = file.ReadAt(content, 0)
	}
	return content, errors.Join(err, file.Close())
}

// WriteFile creates or truncates the file at path and makes content durable, but not the name.
func WriteFile(fileSystem FS, path string, content []byte) error {
	file, err := fileSystem.Create(path)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(content, 0); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// ReplaceFile durably sets the content of the file at path. A crash leaves either the old or the new content.
func ReplaceFile(fileSystem FS, path string, content []byte) error {
	if err := WriteFile(fileSystem, path+TemporarySuffix, content); err != nil {
		return err
	}
	if err := fileSystem.Rename(path+TemporarySuffix, path); err != nil {
		return err
	}
	return fileSystem.SyncDirectory(filepath.Dir(path))
}
