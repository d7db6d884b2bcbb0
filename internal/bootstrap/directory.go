package bootstrap

import (
	"bytes"
	"crypto/rand"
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
	formatVersion         = 1
	identityFileName      = "identity"
	temporaryIdentityName = identityFileName + vfs.TemporarySuffix
	replicaDirectoryName  = "replica"
)

// record is the content of the identity file.
type record struct {
	Version int `json:"version"`
	// Nonce is empty only in memory, when the file is missing or damaged.
	Nonce string `json:"nonce,omitempty"`
	// SeedDigest identifies the initial state of a founder. It is empty for an empty store.
	SeedDigest string `json:"seedDigest,omitempty"`
	// Identity is nil until the second phase is complete.
	Identity *Identity `json:"identity,omitempty"`
	// ClaimantURLs are the peer URLs of another cluster's member that listed this member as its own.
	ClaimantURLs []string `json:"claimantURLs,omitempty"`
}

// Directory is a locked data directory.
type Directory struct {
	// ReplicaPath is the subdirectory for the Raft log and the storage engine. It need not exist.
	ReplicaPath string

	path   string
	lock   *os.File
	record record
}

// OpenDirectory creates the directory at path if necessary, and locks it until Close or the end of the process. It
// modifies no existing directory, and refuses one that belongs to another program or format version.
func OpenDirectory(path string) (*Directory, error) {
	if err := (vfs.OS{}).MakeDirectory(path); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	lock, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("open data directory: %w", err)
	}
	directory := &Directory{ReplicaPath: filepath.Join(path, replicaDirectoryName), path: path, lock: lock}
	if err = directory.lockAndLoad(); err == nil {
		err = directory.syncContent()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("data directory %s: %w", path, err), directory.Close())
	}
	return directory, nil
}

// syncContent makes the existing files durable. Tools such as cp and rsync leave a copied directory in the page cache,
// and the member would vote and acknowledge writes on top of data that a power loss erases.
func (d *Directory) syncContent() error {
	return errors.Join(vfs.SyncTree(vfs.OS{}, d.ReplicaPath), vfs.SyncTree(vfs.OS{}, filepath.Join(d.path, identityFileName)), d.lock.Sync())
}

// Close releases the lock.
func (d *Directory) Close() error {
	// Closing alone would leave the lock with a child process that was forked and has not executed yet.
	return errors.Join(syscall.Flock(int(d.lock.Fd()), syscall.LOCK_UN), d.lock.Close())
}

// SeedState makes an empty directory a founder of a cluster with an initial state, such as a restored backup. The function
// writeState must durably write that state under replicaPath and return a digest of it. Only members with equal
// digests found a cluster together. After a failure or a crash, the directory cannot found one.
func (d *Directory) SeedState(writeState func(replicaPath string) (digest string, err error)) error {
	if d.record.Version != 0 || d.hasReplicaState() {
		return fmt.Errorf("data directory %s is not empty", d.path)
	}
	digest, err := writeState(d.ReplicaPath)
	if err != nil {
		return errors.Join(err, d.removeReplicaState())
	}
	return d.writeNonce(digest)
}

func (d *Directory) writeNonce(seedDigest string) error {
	return d.writeRecord(record{Nonce: rand.Text(), SeedDigest: seedDigest})
}

func (d *Directory) hasReplicaState() bool {
	_, err := os.Lstat(d.ReplicaPath)
	return !errors.Is(err, fs.ErrNotExist)
}

func (d *Directory) lockAndLoad() error {
	if err := syscall.Flock(int(d.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); errors.Is(err, syscall.EWOULDBLOCK) {
		return errors.New("locked by another process; each member needs its own --data-dir")
	} else if err != nil {
		return fmt.Errorf("lock: %w", err)
	}
	names, err := d.lock.Readdirnames(0)
	if err != nil {
		return err
	}
	if slices.Contains(names, "member") {
		return errors.New(`it holds etcd's data ("member"); use another --data-dir, and "revctl import" to migrate`)
	}
	content, err := os.ReadFile(filepath.Join(d.path, identityFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if d.record, err = decodeRecord(content); err != nil || d.record.Version != 0 {
		return err
	}
	ownNames := []string{identityFileName, temporaryIdentityName, replicaDirectoryName, "lost+found"}
	slices.Sort(names)
	for _, name := range names {
		if !slices.Contains(ownNames, name) && !strings.HasPrefix(name, ".") {
			return fmt.Errorf("it is neither empty nor a revstore data directory: it contains %q", name)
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
	if decoded.Version != formatVersion {
		return record{}, fmt.Errorf("format version is %d, but this build reads only version %d",
			decoded.Version, formatVersion)
	}
	return decoded, err
}

func (d *Directory) writeRecord(updated record) error {
	updated.Version = formatVersion
	payload, err := json.Marshal(updated)
	if err != nil {
		return err
	}
	content := slices.Concat(payload, []byte("\n"), encodeChecksum(payload))
	if err := vfs.ReplaceFile(vfs.OS{}, filepath.Join(d.path, identityFileName), content); err != nil {
		return fmt.Errorf("write identity file: %w", err)
	}
	d.record = updated
	return nil
}

// removeReplicaState durably removes ReplicaPath.
func (d *Directory) removeReplicaState() error {
	if err := os.RemoveAll(d.ReplicaPath); err != nil {
		return err
	}
	return d.lock.Sync()
}
