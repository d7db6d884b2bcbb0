package replica

import (
	"sync/atomic"
	"time"

	"github.com/voskar-cloud/revstore/internal/vfs"
)

const spaceRetryInterval = 100 * time.Millisecond

// spaceWaitingFS makes a full disk look like a stalled one: an operation that fails for lack of space is repeated
// until it succeeds. The member keeps answering reads meanwhile and continues when space returns. A failed sync is
// never repeated, because the kernel may have dropped the data.
type spaceWaitingFS struct {
	vfs.FS
	// isEnabled is set only while Run is active, so that opening, stopping and simulating never block.
	isEnabled    atomic.Bool
	waitingCount atomic.Int32
}

func (s *spaceWaitingFS) isWaiting() bool { return s.waitingCount.Load() > 0 }

func (s *spaceWaitingFS) retryWhileFull(operation func() error) error {
	err := operation()
	if !vfs.IsDiskFull(err) {
		return err
	}
	s.waitingCount.Add(1)
	defer s.waitingCount.Add(-1)
	for vfs.IsDiskFull(err) && s.isEnabled.Load() {
		time.Sleep(spaceRetryInterval)
		err = operation()
	}
	return err
}

func (s *spaceWaitingFS) openFile(open func(string) (vfs.File, error), path string) (vfs.File, error) {
	var file vfs.File
	err := s.retryWhileFull(func() (err error) {
		file, err = open(path)
		return err
	})
	if err != nil {
		return nil, err
	}
	return &spaceWaitingFile{File: file, fileSystem: s}, nil
}

func (s *spaceWaitingFS) Create(path string) (vfs.File, error) { return s.openFile(s.FS.Create, path) }

func (s *spaceWaitingFS) Open(path string) (vfs.File, error) { return s.openFile(s.FS.Open, path) }

func (s *spaceWaitingFS) Rename(oldPath, newPath string) error {
	return s.retryWhileFull(func() error { return s.FS.Rename(oldPath, newPath) })
}

func (s *spaceWaitingFS) Link(oldPath, newPath string) error {
	return s.retryWhileFull(func() error { return s.FS.Link(oldPath, newPath) })
}

func (s *spaceWaitingFS) MakeDirectory(path string) error {
	return s.retryWhileFull(func() error { return s.FS.MakeDirectory(path) })
}

type spaceWaitingFile struct {
	vfs.File
	fileSystem *spaceWaitingFS
}

func (f *spaceWaitingFile) WriteAt(data []byte, offset int64) (count int, err error) {
	err = f.fileSystem.retryWhileFull(func() error {
		count, err = f.File.WriteAt(data, offset)
		return err
	})
	return count, err
}
