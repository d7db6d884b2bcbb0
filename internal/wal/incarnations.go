package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/voskar-cloud/revstore/internal/vfs"
)

const (
	incarnationsMagic       = "RVI1" // ends with the version of the record
	incarnationsHeaderBytes = 12     // magic, checksum, content size
	// incarnationsPaddingBytes divides the size of a file, which therefore rarely changes.
	incarnationsPaddingBytes = 256
)

// incarnationsNames are two copies of one record. They are overwritten in place, which needs no free space, and one at
// a time, so that a power loss tears at most one.
var incarnationsNames = [2]string{"incarnations-0", "incarnations-1"}

// GetIncarnations returns the last argument of StoreIncarnations before Open, or nil.
func (l *Log) GetIncarnations() []byte { return l.incarnations }

// GetPriorWriteUnixNanos returns the wall time of the last write before Open, or zero for a new log.
func (l *Log) GetPriorWriteUnixNanos() uint64 { return l.priorWriteUnixNanos }

// StoreIncarnations durably replaces the opaque result of GetIncarnations. It belongs to the writing goroutine.
func (l *Log) StoreIncarnations(content []byte) error {
	return l.writeIncarnations(content, incarnationsNames)
}

func encodeIncarnations(content []byte) []byte {
	body := append(byteOrder.AppendUint32(nil, uint32(len(content))), content...)
	record := append(byteOrder.AppendUint32([]byte(incarnationsMagic), computeChecksum(body)), body...)
	return append(record, make([]byte, incarnationsPaddingBytes-len(record)%incarnationsPaddingBytes)...)
}

func decodeIncarnations(record []byte) (content []byte, isIntact bool) {
	if len(record) < incarnationsHeaderBytes || !bytes.HasPrefix(record, []byte(incarnationsMagic)) {
		return nil, false
	}
	end := incarnationsHeaderBytes + int64(byteOrder.Uint32(record[8:]))
	if end > int64(len(record)) || byteOrder.Uint32(record[4:]) != computeChecksum(record[8:end]) {
		return nil, false
	}
	return record[incarnationsHeaderBytes:end], true
}

func (l *Log) writeIncarnations(content []byte, names [2]string) error {
	record := encodeIncarnations(content)
	for _, name := range names {
		path := filepath.Join(l.directory, name)
		file, err := l.fs.Open(path)
		if errors.Is(err, fs.ErrNotExist) {
			err = vfs.ReplaceFile(l.fs, path, record)
		} else if err == nil {
			err = errors.Join((&logFile{File: file}).writeDurably(record, 0), file.Close())
		}
		if err != nil {
			return fmt.Errorf("write %s: %w", name, err)
		}
	}
	return nil
}

// readIncarnations sets o.incarnations, and returns the order in which to repair the copies, if they differ.
func (o *opener) readIncarnations() (repairNames [2]string, err error) {
	var contents [2][]byte
	var areIntact [2]bool
	missingCount := 0
	for i, name := range incarnationsNames {
		record, err := vfs.ReadFile(o.fs, filepath.Join(o.directory, name))
		if errors.Is(err, fs.ErrNotExist) {
			missingCount++
		} else if err != nil {
			return repairNames, vfs.WrapDamage(err, ErrCorrupt)
		}
		contents[i], areIntact[i] = decodeIncarnations(record)
	}
	switch {
	case areIntact[0]:
		o.incarnations = contents[0]
		if !areIntact[1] || !bytes.Equal(contents[0], contents[1]) {
			repairNames = [2]string{incarnationsNames[1], incarnationsNames[0]}
		}
	case areIntact[1] || missingCount == len(incarnationsNames):
		o.incarnations, repairNames = contents[1], incarnationsNames
	default:
		return repairNames, fmt.Errorf("no copy of the incarnations is intact: %w", ErrCorrupt)
	}
	return repairNames, nil
}

// repairIncarnations leaves missing files to StoreIncarnations if the disk is full.
func (o *opener) repairIncarnations(names [2]string) error {
	if names == [2]string{} {
		return nil
	}
	if err := o.writeIncarnations(o.incarnations, names); !vfs.IsDiskFull(err) {
		return err
	}
	return nil
}
