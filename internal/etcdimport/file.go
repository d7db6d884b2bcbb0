package etcdimport

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
)

const (
	// A snapshot is a bbolt database, whose size is a multiple of blockBytes, followed by its SHA-256.
	blockBytes = 512
	// boltMagic follows the header of a database's first page, in the byte order of the machine that wrote it.
	boltMagic       = 0xed0cdaed
	boltMagicOffset = 16
	lockTimeout     = time.Second
)

var (
	// ErrNotSnapshot reports a file that is not a database of etcd's v3 API.
	ErrNotSnapshot = errors.New("not an etcd snapshot")
	// ErrMissingChecksum reports a truncated snapshot, or a database that was copied from etcd's data directory.
	ErrMissingChecksum = errors.New("the file has no checksum at its end")
	// ErrDamaged reports a snapshot that fails its checksum or has an invalid structure.
	ErrDamaged = errors.New("the file is damaged")
)

// verifyFile returns the SHA-256 of the database.
func verifyFile(path string, allowMissingChecksum bool) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	var magic [4]byte
	if _, err := file.ReadAt(magic[:], boltMagicOffset); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	} else if binary.NativeEndian.Uint32(magic[:]) != boltMagic {
		return nil, ErrNotSnapshot
	}
	databaseBytes := info.Size()
	if databaseBytes%blockBytes == sha256.Size {
		databaseBytes -= sha256.Size
	} else if !allowMissingChecksum {
		return nil, ErrMissingChecksum
	}
	hash := sha256.New()
	if _, err := io.CopyN(hash, file, databaseBytes); err != nil {
		return nil, err
	}
	trailer, err := io.ReadAll(file)
	if err == nil && len(trailer) != 0 && !bytes.Equal(trailer, hash.Sum(nil)) {
		err = fmt.Errorf("%w: SHA-256 mismatch", ErrDamaged)
	}
	return hash.Sum(nil), err
}

// readDatabase converts the panics and memory faults with which bbolt reacts to invalid pages into ErrDamaged.
func readDatabase(path string, read func(*bbolt.Tx) error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", ErrDamaged, cause)
		}
	}()
	database, err := bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true, Timeout: lockTimeout})
	if errors.Is(err, bolterrors.ErrTimeout) {
		return errors.New(`the file is locked: stop etcd, or import the file of "etcdctl snapshot save"`)
	} else if err != nil {
		return fmt.Errorf("open database: %w", err)
	}
	defer database.Close()
	return database.View(read)
}
