package segment

import (
	"bytes"
	"crypto/sha256"
	"encoding"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io/fs"
	"math"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

// writeBackBytes is what a large manifest queues on the device at once, ahead of the syncs of the Raft log.
const writeBackBytes = 256 << 10

// directory is the engine's directory. It remembers a failed sync, after which nothing more may count as durable.
type directory struct {
	fileSystem vfs.FS
	path       string
	syncError  atomic.Pointer[error]
	latency    latencyMeter
	pageCache  pageCacheMonitor
}

func (d *directory) getPath(name string) string { return filepath.Join(d.path, name) }

func (d *directory) getFreeBytes() (int64, error) { return d.fileSystem.GetFreeBytes(d.path) }

func (d *directory) getSyncError() error {
	if err := d.syncError.Load(); err != nil {
		return *err
	}
	return nil
}

func (d *directory) runSync(syncFile func() error) error {
	if err := d.getSyncError(); err != nil {
		return err
	}
	err := syncFile()
	if err != nil {
		d.syncError.Store(&err)
	}
	return err
}

func (d *directory) syncNames() error {
	return d.runSync(func() error { return d.fileSystem.SyncDirectory(d.path) })
}

// writeWholeFile creates and syncs a file with the concatenation of parts.
func (d *directory) writeWholeFile(name string, parts ...[]byte) error {
	handle, err := d.fileSystem.Create(d.getPath(name))
	if err != nil {
		return err
	}
	defer handle.Close()
	var offset int64
	for _, part := range parts {
		if err := d.writeChunks(handle, part, offset, writeBackBytes); err != nil {
			return err
		}
		offset += int64(len(part))
	}
	// This sync has little to write.
	defer d.latency.startSample()()
	return d.runSync(handle.Sync)
}

// writeChunks writes data at offset, and waits for the device after each chunkBytes.
func (d *directory) writeChunks(handle vfs.File, data []byte, offset int64, chunkBytes int) error {
	for chunk := range slices.Chunk(data, chunkBytes) {
		if _, err := handle.WriteAt(chunk, offset); err != nil {
			return err
		}
		if offset += int64(len(chunk)); len(chunk) == chunkBytes {
			if err := d.runSync(handle.WriteBack); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d *directory) readWholeFile(name string) ([]byte, error) {
	file := storedFile{name: name}
	defer file.closeFile()
	if err := file.openFile(d, 0); err != nil {
		return nil, err
	}
	sizeBytes, err := file.handle.GetSize()
	if err != nil {
		return nil, err
	}
	content := make([]byte, sizeBytes)
	return content, readExactly(file.handle, content, 0)
}

// canMapFiles reports whether the file system has memory mappings.
func (d *directory) canMapFiles() bool {
	file := storedFile{name: manifestName}
	defer file.closeFile()
	if file.openFile(d, 1) == nil {
		file.mapContent()
	}
	return file.unmap != nil
}

// storedFile is an append-only file of frames. One goroutine at a time appends to it, and any may read it.
type storedFile struct {
	name      string
	handle    vfs.File
	sizeBytes atomic.Int64
	// hasher covers the written bytes until the file is complete. From then on, digest is set.
	hasher hash.Hash
	digest string
	// content is a mapping of the file, or the buffer of a log file that is not completely written. If it is nil,
	// reads use handle.
	content atomic.Pointer[[]byte]
	// mapping is nil until content is a mapping.
	mapping atomic.Pointer[[]byte]
	unmap   func() error
	// pageCache is that of the directory. It is set before mapping.
	pageCache *pageCacheMonitor
	// snapshotCount is the number of snapshots that keep the file open. Engine.mutex guards it.
	snapshotCount int
}

// openFile opens an existing file of at least sizeBytes.
func (f *storedFile) openFile(parent *directory, sizeBytes int64) error {
	handle, err := parent.fileSystem.Open(parent.getPath(f.name))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("file %s is missing: %w", f.name, storage.ErrCorrupt)
	} else if err != nil {
		return vfs.WrapDamage(err, storage.ErrCorrupt)
	}
	f.handle, f.pageCache = handle, &parent.pageCache
	f.sizeBytes.Store(sizeBytes)
	actualBytes, err := handle.GetSize()
	if err == nil && actualBytes < sizeBytes {
		return fmt.Errorf("file %s has %d bytes, expected %d: %w", f.name, actualBytes, sizeBytes, storage.ErrCorrupt)
	}
	return err
}

// appendDurably writes and syncs data, creating the file first if necessary. After a failure, it can be called again.
func (f *storedFile) appendDurably(parent *directory, data []byte) error {
	return f.appendChunksDurably(parent, data, math.MaxInt)
}

// appendChunksDurably is appendDurably with at most chunkBytes in the device's queue.
func (f *storedFile) appendChunksDurably(parent *directory, data []byte, chunkBytes int) error {
	if f.handle == nil {
		handle, err := parent.fileSystem.Create(parent.getPath(f.name))
		if err != nil {
			return err
		}
		f.handle, f.hasher, f.pageCache = handle, sha256.New(), &parent.pageCache
	}
	// The hash is computed while the disk works, and a failure restores its state. Some FIPS builds lack hash.Cloner.
	hashState, err := f.hasher.(encoding.BinaryMarshaler).MarshalBinary()
	if err != nil {
		return err
	}
	var hashing sync.WaitGroup
	hashing.Go(func() { f.hasher.Write(data) })
	if err = parent.writeChunks(f.handle, data, f.sizeBytes.Load(), chunkBytes); err == nil {
		err = parent.runSync(f.handle.Sync)
	}
	if hashing.Wait(); err != nil {
		return errors.Join(err, f.hasher.(encoding.BinaryUnmarshaler).UnmarshalBinary(hashState))
	}
	f.sizeBytes.Add(int64(len(data)))
	return nil
}

// completeFile ends the appends.
func (f *storedFile) completeFile() {
	f.digest, f.hasher = formatDigest(f.hasher), nil
	f.mapContent()
}

func formatDigest(hasher hash.Hash) string { return hex.EncodeToString(hasher.Sum(nil)) }

// mapContent switches reads to a mapping of the complete file, or to the handle if it cannot be mapped. A mapped
// file needs no descriptor, so their number does not grow with the store.
func (f *storedFile) mapContent() {
	content, unmap, err := f.handle.Map(f.sizeBytes.Load())
	if err != nil {
		f.content.Store(nil)
		return
	}
	f.unmap = unmap
	f.mapping.Store(&content)
	f.content.Store(&content)
	f.closeHandle()
}

// readFrame returns bytes that start with the unverified frame at offset.
func (f *storedFile) readFrame(offset int64) ([]byte, error) {
	if content := f.content.Load(); content != nil {
		data := (*content)[min(offset, int64(len(*content))):]
		if _, frameBytes := record.MeasureFrame(data); frameBytes >= minReadAheadBytes {
			f.startReadAhead(offset, offset+int64(frameBytes))
		}
		return data, nil
	}
	const firstReadBytes = 256
	remainingBytes := max(f.sizeBytes.Load()-offset, 0)
	data := make([]byte, min(firstReadBytes, remainingBytes))
	if err := readExactly(f.handle, data, offset); err != nil {
		return nil, err
	}
	if _, frameBytes := record.MeasureFrame(data); frameBytes > len(data) && int64(frameBytes) <= remainingBytes {
		data = make([]byte, frameBytes)
		return data, readExactly(f.handle, data, offset)
	}
	return data, nil
}

// readFrameBody returns the verified body of the frame at offset.
func (f *storedFile) readFrameBody(offset int64, seed uint32) (body []byte, frameBytes int, err error) {
	f.waitForFrame(offset, f.requestFrame(offset))
	frame, err := f.readFrame(offset)
	if err == nil {
		body, frameBytes, err = record.DecodeFrame(frame, seed)
	}
	if err != nil {
		return nil, 0, fmt.Errorf("read frame at offset %d of %s: %w", offset, f.name, err)
	}
	return body, frameBytes, nil
}

// closeFile releases the mapping and the handle. Errors are irrelevant, because whatever counts was synced.
func (f *storedFile) closeFile() {
	f.mapping.Store(nil)
	f.content.Store(nil)
	if f.unmap != nil {
		_ = f.unmap()
	}
	f.closeHandle()
}

func (f *storedFile) closeHandle() {
	if f.handle != nil {
		_ = f.handle.Close()
		f.handle = nil
	}
}

// bulkReader reads written bytes of a file with system calls while it has a name. A page fault in its mapping would
// occupy one of the runtime's processors for as long as the disk takes.
type bulkReader struct {
	engine *Engine
	file   *storedFile
}

func (r bulkReader) ReadAt(buffer []byte, offset int64) (readBytes int, err error) {
	e, content := r.engine, r.file.content.Load()
	if content == nil {
		return r.file.handle.ReadAt(buffer, offset)
	}
	handle, err := e.directory.fileSystem.Open(e.directory.getPath(r.file.name))
	if err == nil {
		defer handle.Close()
		// After Close, the name can belong to another file.
		e.mutex.Lock()
		isClosed := e.isClosed
		e.mutex.Unlock()
		if !isClosed {
			return handle.ReadAt(buffer, offset)
		}
	}
	err = catchFault(func() (err error) {
		readBytes, err = bytes.NewReader(*content).ReadAt(buffer, offset)
		return err
	})
	return readBytes, err
}

// catchFault runs read, and reports a fault in a mapping, which is how an unreadable sector or a truncated file
// appears, as vfs.ErrUnreadable and storage.ErrCorrupt.
func catchFault(read func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case interface{ Addr() uintptr }:
			err = fmt.Errorf("mapped file is unreadable at memory address %#x: %w, or %w", cause.Addr(), vfs.ErrUnreadable, storage.ErrCorrupt)
		default:
			panic(cause)
		}
	}()
	return read()
}
