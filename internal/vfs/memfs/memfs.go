package memfs

import (
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/voskar-cloud/revstore/internal/vfs"
)

const defaultCapacityBytes = 1 << 40

// FS is a simulated disk, and a vfs.FS that stays usable across simulated crashes.
type FS struct {
	handle

	mutex         sync.Mutex // guards the fields below and every inode
	random        *rand.Rand
	readWall      func() time.Time
	root          *inode
	unsyncedNames []nameChange // in the order of execution
	inodeCount    uint64
	mountNumber   uint64
	processID     uint64 // increases with each crash, which invalidates files and process handles
	capacityBytes int64

	hook           Hook
	operationCount int
	crashOperation int // the value of operationCount at which the process crashes; 0 for none
	hasCrashed     bool
}

// handle implements vfs.FS.
type handle struct {
	disk      *FS
	processID uint64 // 0 if the handle survives crashes
}

// New returns an empty file system whose faults are drawn from seed.
func New(seed uint64) *FS {
	disk := &FS{random: rand.New(rand.NewPCG(seed, 0)), readWall: time.Now, processID: 1, capacityBytes: defaultCapacityBytes}
	disk.mountNumber = seed // It tells two disks apart.
	disk.handle = handle{disk: disk}
	disk.root = disk.newInode(true)
	return disk
}

// NewProcessHandle returns a vfs.FS that fails with ErrCrashed from the next simulated crash on, so that the
// remaining goroutines of a crashed process cannot affect its successor.
func (f *FS) NewProcessHandle() vfs.FS {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return handle{disk: f, processID: f.processID}
}

// SetClock sets the source of change times. The default is the system clock.
func (f *FS) SetClock(source interface{ ReadWall() time.Time }) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.readWall = source.ReadWall
}

func splitPath(name string) []string {
	return strings.FieldsFunc(path.Clean("/"+name), func(r rune) bool { return r == '/' })
}

func (f *FS) findInode(components []string) *inode {
	node := f.root
	for _, component := range components {
		if node = node.children[component]; node == nil {
			return nil
		}
	}
	return node
}

// findSlot returns the directory entry for name, which may be vacant.
func (f *FS) findSlot(name string) (slot, error) {
	components := splitPath(name)
	if len(components) == 0 {
		return slot{}, fs.ErrInvalid
	}
	directory, err := f.findDirectory(components[:len(components)-1])
	return slot{directory, components[len(components)-1]}, err
}

func (f *FS) findDirectory(components []string) (*inode, error) {
	switch node := f.findInode(components); {
	case node == nil:
		return nil, syscall.ENOENT
	case !node.isDirectory():
		return nil, syscall.ENOTDIR
	default:
		return node, nil
	}
}

func (f *FS) findFile(name string) (*inode, error) {
	switch node := f.findInode(splitPath(name)); {
	case node == nil:
		return nil, syscall.ENOENT
	case node.isDirectory():
		return nil, syscall.EISDIR
	default:
		return node, nil
	}
}

func (h handle) Create(name string) (opened vfs.File, err error) {
	err = h.runOperation(OperationCreate, name, func() error {
		target, err := h.disk.findSlot(name)
		if err != nil {
			return err
		}
		node := target.getInode()
		switch {
		case node == nil:
			node = h.disk.newInode(false)
			h.disk.changeNames(assignment{target, node})
		case node.isDirectory():
			return syscall.EISDIR
		default:
			h.disk.changeContent(node, contentChange{isTruncation: true})
		}
		opened = h.disk.newFile(node, name)
		return nil
	})
	return opened, err
}

func (h handle) Open(name string) (opened vfs.File, err error) {
	err = h.runOperation(OperationOpen, name, func() error {
		node, err := h.disk.findFile(name)
		if err == nil {
			opened = h.disk.newFile(node, name)
		}
		return err
	})
	return opened, err
}

func (h handle) Remove(name string) error {
	return h.runOperation(OperationRemove, name, func() error {
		if target, err := h.disk.findSlot(name); err == nil {
			h.disk.removeTree(target)
		}
		return nil
	})
}

// removeTree removes each name separately, so that a power loss can leave part of a directory.
func (f *FS) removeTree(target slot) {
	node := target.getInode()
	if node == nil {
		return
	}
	for _, name := range node.listNames() {
		f.removeTree(slot{node, name})
	}
	f.changeNames(assignment{target, nil})
}

func (h handle) Rename(oldPath, newPath string) error {
	return h.runOperation(OperationRename, oldPath, func() error {
		source, err := h.disk.findSlot(oldPath)
		if err != nil {
			return err
		}
		target, err := h.disk.findSlot(newPath)
		if err != nil {
			return err
		}
		node, replaced := source.getInode(), target.getInode()
		switch {
		case node == nil:
			return syscall.ENOENT
		case replaced != nil && replaced.isDirectory():
			return syscall.EEXIST
		case replaced != nil && node.isDirectory():
			return syscall.ENOTDIR
		case replaced == node:
			return nil
		}
		h.disk.changeNames(assignment{source, nil}, assignment{target, node})
		if node.isDirectory() {
			node.moveTime = node.changeTime
		}
		return nil
	})
}

func (h handle) Link(oldPath, newPath string) error {
	return h.runOperation(OperationLink, newPath, func() error {
		node, err := h.disk.findFile(oldPath)
		if err != nil {
			return err
		}
		target, err := h.disk.findSlot(newPath)
		if err != nil {
			return err
		}
		if target.getInode() != nil {
			return syscall.EEXIST
		}
		h.disk.changeNames(assignment{target, node})
		return nil
	})
}

func (h handle) MakeDirectory(name string) error {
	return h.runOperation(OperationMakeDirectory, name, func() error {
		directory := h.disk.root
		components := splitPath(name)
		for i, component := range components {
			isMissing := directory.children[component] == nil
			if isMissing {
				h.disk.changeNames(assignment{slot{directory, component}, h.disk.newInode(true)})
			}
			if isMissing || i == len(components)-1 {
				h.disk.syncNames(directory)
			}
			if directory = directory.children[component]; !directory.isDirectory() {
				return syscall.ENOTDIR
			}
		}
		return nil
	})
}

func (h handle) List(name string) (names []string, err error) {
	err = h.runOperation(OperationList, name, func() error {
		directory, err := h.disk.findDirectory(splitPath(name))
		if err == nil {
			names = directory.listNames()
		}
		return err
	})
	return names, err
}

func (h handle) SyncDirectory(name string) error {
	return h.runOperation(OperationSyncDirectory, name, func() error {
		directory, err := h.disk.findDirectory(splitPath(name))
		if err == nil {
			h.disk.syncNames(directory)
		}
		return err
	})
}

func (h handle) GetFreeBytes(name string) (freeBytes int64, err error) {
	err = h.runOperation(OperationStat, name, func() error {
		freeBytes = h.disk.computeFreeBytes()
		return nil
	})
	return freeBytes, err
}

func (f *FS) computeFreeBytes() int64 {
	return max(0, f.capacityBytes-f.computeUsedBytes())
}

func (f *FS) computeUsedBytes() (usedBytes int64) {
	f.root.visitTree(map[*inode]bool{}, func(node *inode) { usedBytes += int64(len(node.data)) })
	return usedBytes
}

func (h handle) GetInode(name string) (vfs.Inode, error) {
	identity, birthTime, err := h.getMetadata(name)
	_, withoutMount, _ := strings.Cut(identity.Location, ", ")
	return vfs.Inode{ID: withoutMount, ChangeTime: identity.ChangeTime, BirthTime: birthTime}, err
}

func (h handle) GetIdentity(name string) (vfs.Identity, error) {
	identity, _, err := h.getMetadata(name)
	return identity, err
}

func (h handle) getMetadata(name string) (identity vfs.Identity, birthTime time.Time, err error) {
	err = h.runOperation(OperationStat, name, func() error {
		node := h.disk.root
		for _, component := range splitPath(name) {
			if node = node.children[component]; node == nil {
				return syscall.ENOENT
			}
			if node.moveTime.After(identity.MoveTime) {
				identity.MoveTime = node.moveTime
			}
		}
		identity.Location = fmt.Sprintf("mount %d, path %s, inode %d", h.disk.mountNumber, path.Clean(name), node.number)
		identity.ChangeTime, birthTime = node.changeTime, node.birthTime
		return nil
	})
	return identity, birthTime, err
}

// inode is a file or a directory.
type inode struct {
	number                          uint64
	birthTime, changeTime, moveTime time.Time

	children, durableChildren map[string]*inode // nil for a file

	data, durableData []byte
	unsyncedContent   []contentChange // in the order of execution
}

func (f *FS) newInode(isDirectory bool) *inode {
	f.inodeCount++
	node := &inode{number: f.inodeCount, birthTime: f.readWall(), changeTime: f.readWall()}
	if isDirectory {
		node.children, node.durableChildren = map[string]*inode{}, map[string]*inode{}
	}
	return node
}

func (n *inode) isDirectory() bool { return n.children != nil }

func (n *inode) listNames() []string { return slices.Sorted(maps.Keys(n.children)) }

// visitTree calls visit once for each inode under n, in a fixed order, and on a directory before its children.
func (n *inode) visitTree(visited map[*inode]bool, visit func(*inode)) {
	if visited[n] {
		return
	}
	visited[n] = true
	visit(n)
	if n.isDirectory() {
		for _, name := range n.listNames() {
			n.children[name].visitTree(visited, visit)
		}
	}
}
