package bootstrap

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/voskar-cloud/revstore/internal/vfs"
)

const (
	formatVersion        = 3
	identityFileName     = "identity"
	replicaDirectoryName = "replica"
)

// CertificateDirectoryName is the subdirectory for self-signed certificates. The name is etcd's.
const CertificateDirectoryName = "fixtures"

// FoundingFileName is the file in the data directory by which an operator lets a single member found a cluster, once.
const FoundingFileName = "found-new-cluster"

// record is the content of the identity file.
type record struct {
	Version int `json:"version"`
	// Nonce is empty only in memory, when the file is missing or damaged.
	Nonce string `json:"nonce,omitempty"`
	// SeedDigest identifies the initial state of a founder. It is empty for an empty store.
	SeedDigest string `json:"seedDigest,omitempty"`
	// StartRevision is Seed.StartRevision.
	StartRevision int64 `json:"startRevision,omitempty,string"`
	// SeedRevision is Seed.Revision.
	SeedRevision int64 `json:"seedRevision,omitempty,string"`
	// MinVoterCount is Seed.MinVoterCount.
	MinVoterCount int `json:"minVoterCount,omitempty"`
	// Identity is nil until the second phase is complete.
	Identity *Identity `json:"identity,omitempty"`
	// IsTentative is set from a start without state until a leader has confirmed Identity.MemberID.
	IsTentative bool `json:"isTentative,omitempty"`
	// IsAdopted is set if Identity.MemberID comes from a peer's list, until a leader has first confirmed it.
	IsAdopted bool `json:"isAdopted,omitempty"`
	// ClaimantURLs are the peer URLs of another cluster's member that listed this member as its own.
	ClaimantURLs []string `json:"claimantURLs,omitempty"`
}

// Directory is a data directory.
type Directory struct {
	// ReplicaPath is the subdirectory for the Raft log and the storage engine. It need not exist.
	ReplicaPath string

	fileSystem vfs.FS
	path       string
	unlock     func() error
	record     record
	// readError is set if the identity file is unreadable. It then counts as damaged.
	readError error
}

// OpenDirectory creates the directory at path if necessary, locks it until Close or the end of the process, and loads it.
func OpenDirectory(path string) (*Directory, error) {
	unlock, err := LockDirectory(path)
	if err != nil {
		return nil, err
	}
	directory, err := LoadDirectory(vfs.OS{}, path)
	if err != nil {
		return nil, errors.Join(err, unlock())
	}
	directory.unlock = unlock
	return directory, nil
}

// LockDirectory creates the directory at path if necessary, and locks it until unlock or the end of the process.
func LockDirectory(path string) (unlock func() error, err error) {
	err = vfs.OS{}.MakeDirectory(path)
	if err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	lock, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("open data directory: %w", err)
	}
	err = syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		err = errors.New("locked by another process; each member or proxy needs its own --data-dir")
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("lock data directory %s: %w", path, err), lock.Close())
	}
	// Closing alone would leave the lock with a child process that was forked and has not executed yet.
	return func() error { return errors.Join(syscall.Flock(int(lock.Fd()), syscall.LOCK_UN), lock.Close()) }, nil
}

// LoadDirectory reads the existing directory at path without locking it. It modifies nothing, and refuses a directory
// that belongs to another program or a later format version.
func LoadDirectory(fileSystem vfs.FS, path string) (*Directory, error) {
	directory := &Directory{ReplicaPath: filepath.Join(path, replicaDirectoryName), fileSystem: fileSystem, path: path}
	err := directory.loadRecord()
	if err == nil {
		err = directory.syncContent()
	}
	if err != nil {
		return nil, fmt.Errorf("data directory %s: %w", path, err)
	}
	return directory, nil
}

func (d *Directory) getIdentityPath() string { return filepath.Join(d.path, identityFileName) }

// syncContent makes the existing files durable. Tools such as cp and rsync leave a copied directory in the page cache,
// and the member would vote and acknowledge writes on top of data that a power loss erases.
func (d *Directory) syncContent() error {
	return errors.Join(
		vfs.SyncTree(d.fileSystem, d.ReplicaPath), vfs.SyncTree(d.fileSystem, d.getIdentityPath()), d.fileSystem.SyncDirectory(d.path))
}

// Close releases the lock of OpenDirectory.
func (d *Directory) Close() error { return d.unlock() }

// Seed describes the initial state of a founder.
type Seed struct {
	// Digest identifies the state. Only members with equal digests found a cluster together.
	Digest string
	// StartRevision, if not zero, is this founder's lower bound for Cluster.StartRevision.
	StartRevision int64
	// Revision is that of a state which needs no StartRevision, and otherwise zero.
	Revision int64
	// MinVoterCount is the least number of members that may found the cluster.
	MinVoterCount int
}

// SeedState makes an empty directory a founder of a cluster with an initial state, such as a restored backup. The function
// writeState must durably write that state under replicaPath. A failure leaves the directory empty, and after a
// crash it cannot found a cluster.
func (d *Directory) SeedState(writeState func(replicaPath string) (Seed, error)) error {
	// A killed call leaves only directories.
	if d.record.Version != 0 || hasFile(d.fileSystem, d.ReplicaPath) {
		return fmt.Errorf("data directory %s is not empty", d.path)
	}
	seed, err := writeState(d.ReplicaPath)
	if err != nil {
		return errors.Join(err, d.removeReplicaState())
	}
	return d.writeRecord(record{
		Nonce: System{}.GenerateNonce(), SeedDigest: seed.Digest, SeedRevision: seed.Revision,
		StartRevision: seed.StartRevision, MinVoterCount: seed.MinVoterCount,
	})
}

// hasFile reports whether path is a file or has one below it. What cannot be listed counts as a file.
func hasFile(fileSystem vfs.FS, path string) bool {
	names, err := fileSystem.List(path)
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist)
	}
	return slices.ContainsFunc(names, func(name string) bool { return hasFile(fileSystem, filepath.Join(path, name)) })
}

func (d *Directory) hasReplicaState() bool {
	names, err := d.fileSystem.List(d.path)
	return err != nil || slices.Contains(names, replicaDirectoryName)
}

func (d *Directory) hasLostIdentity() bool { return d.record.Version == 0 && d.hasReplicaState() }

func (d *Directory) loadRecord() error {
	names, err := d.fileSystem.List(d.path)
	if err != nil {
		return err
	}
	if slices.Contains(names, "member") {
		return errors.New(`it holds etcd's data ("member"); use another --data-dir, and "revctl import" to migrate`)
	}
	content, err := vfs.ReadFile(d.fileSystem, d.getIdentityPath())
	if vfs.IsUnreadable(err) {
		content, d.readError = nil, fmt.Errorf("data directory %s: %w", d.path, err)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	d.record, err = decodeRecord(content)
	if err != nil || d.record.Version != 0 || len(content) == 0 && !slices.Contains(names, replicaDirectoryName) {
		return err
	}
	// A start would replace these two names, which can belong to another program if there are foreign ones too.
	ownNames := []string{identityFileName, identityFileName + vfs.TemporarySuffix, replicaDirectoryName, CertificateDirectoryName, FoundingFileName, "lost+found"}
	slices.Sort(names)
	for _, name := range names {
		if !slices.Contains(ownNames, name) && !strings.HasPrefix(name, ".") {
			return fmt.Errorf("it has no intact identity file, and it contains %q, so its %q or %q may belong to another program",
				name, identityFileName, replicaDirectoryName)
		}
	}
	return nil
}

// encodeChecksum returns the line that follows payload in the file.
func encodeChecksum(payload []byte) []byte { return fmt.Appendf(nil, "%x\n", sha256.Sum256(payload)) }

// decodeRecord returns the zero record for content that is empty or fails its checksum.
func decodeRecord(content []byte) (record, error) {
	payload, checksum, _ := bytes.Cut(content, []byte("\n"))
	if !bytes.Equal(checksum, encodeChecksum(payload)) {
		return record{}, nil
	}
	var decoded record
	// A later version may change the types of other fields, so the version is checked before the error.
	err := json.Unmarshal(payload, &decoded)
	if decoded.Version < 1 || decoded.Version > formatVersion {
		return record{}, fmt.Errorf("format version is %d, but this build reads only versions 1 to %d",
			decoded.Version, formatVersion)
	}
	return decoded, err
}

func (d *Directory) writeRecord(updated record) error {
	// Version 1 keeps the way back from a rolling upgrade open.
	updated.Version = 1
	if updated.IsTentative {
		updated.Version = 2
	}
	if updated.StartRevision != 0 {
		updated.Version = formatVersion
	}
	payload, err := json.Marshal(updated)
	if err != nil {
		return err
	}
	content := slices.Concat(payload, []byte("\n"), encodeChecksum(payload))
	err = vfs.ReplaceFile(d.fileSystem, d.getIdentityPath(), content)
	if err != nil {
		return fmt.Errorf("write identity file: %w", err)
	}
	d.record = updated
	return nil
}

// removeReplicaState durably removes ReplicaPath.
func (d *Directory) removeReplicaState() error {
	err := d.fileSystem.Remove(d.ReplicaPath)
	if err != nil {
		return err
	}
	return d.fileSystem.SyncDirectory(d.path)
}

// checkFoundingFile returns nil if the founding file exists, and otherwise an error with the command that creates it.
func (d *Directory) checkFoundingFile() error {
	names, err := d.fileSystem.List(d.path)
	if err != nil || slices.Contains(names, FoundingFileName) {
		return err
	}
	path, err := filepath.Abs(filepath.Join(d.path, FoundingFileName))
	return errors.Join(err, fmt.Errorf("--initial-cluster lists only this member, and its data directory is empty, as after the loss of "+
		"its disk; if no cluster exists yet, found a new, empty one by running: touch %s", quoteShellWord(path)))
}

// removeFoundingFile precedes the write of the identity, whose sync of the directory makes it durable.
func (d *Directory) removeFoundingFile() error {
	return d.fileSystem.Remove(filepath.Join(d.path, FoundingFileName))
}
