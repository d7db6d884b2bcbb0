package memfs

import (
	"maps"
	"slices"
)

// Image is an immutable copy of the visible state of a file system.
type Image struct{ root *inode }

// CopyImage returns a copy of every file and directory.
func (f *FS) CopyImage() *Image {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return &Image{root: f.root.cloneTree(map[*inode]*inode{})}
}

// RestoreImage kills the process and rolls back the block device: inodes and change times are those of image, and
// the file system is mounted again.
func (f *FS) RestoreImage(image *Image) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.replaceTree(image)
	f.mountNumber++
}

// RestoreFiles kills the process and copies image over the files in place: the mount and the inodes stay, and the
// change time of every file is the current time.
func (f *FS) RestoreFiles(image *Image) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.replaceTree(image)
	f.root.visitTree(map[*inode]bool{}, func(node *inode) { node.changeTime = f.readWall() })
}

// RecreateFiles is RestoreFiles into an empty directory: every file also has the current time as its birth time.
func (f *FS) RecreateFiles(image *Image) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.replaceTree(image)
	f.root.visitTree(map[*inode]bool{}, func(node *inode) { node.birthTime, node.changeTime = f.readWall(), f.readWall() })
}

func (f *FS) replaceTree(image *Image) {
	f.endProcess()
	f.root, f.unsyncedNames = image.root.cloneTree(map[*inode]*inode{}), nil
}

// cloneTree returns a durable copy of the visible state under n. The map preserves hard links.
func (n *inode) cloneTree(clones map[*inode]*inode) *inode {
	if clone := clones[n]; clone != nil {
		return clone
	}
	clone := &inode{
		number: n.number, birthTime: n.birthTime, changeTime: n.changeTime, moveTime: n.moveTime,
		children: maps.Clone(n.children), data: slices.Clone(n.data), durableData: slices.Clone(n.data),
	}
	clones[n] = clone
	for name, child := range n.children {
		clone.children[name] = child.cloneTree(clones)
	}
	clone.durableChildren = maps.Clone(clone.children)
	return clone
}

// ListFiles returns the sorted paths of all files, without running the hook.
func (f *FS) ListFiles() []string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.root.appendPaths(nil, "")
}

func (n *inode) appendPaths(paths []string, path string) []string {
	if !n.isDirectory() {
		return append(paths, path)
	}
	for _, name := range n.listNames() {
		paths = n.children[name].appendPaths(paths, path+"/"+name)
	}
	return paths
}
