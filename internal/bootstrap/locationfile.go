package bootstrap

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/voskar-cloud/revstore/internal/vfs"
)

// locationRecord is the content of a location file, which is outside the data directory. Without it, a directory that was
// left untouched while the member ran on a copy would look like the one that the member wrote last.
type locationRecord struct {
	// Location is vfs.Inode.ID of the log's directory at the last start.
	Location string `json:"location"`
	// Token is empty until Location first changes, and is replaced at each change.
	Token string `json:"token,omitempty"`
}

// RecordLocation implements wal.Options.RecordLocation.
func (a *Agent) RecordLocation(location string) (token string, err error) {
	var paths, missingPaths []string
	var records []locationRecord
	for _, directory := range a.config.MemberFileDirectories {
		path := filepath.Join(directory, fmt.Sprintf(".revstore-location-%016x.json", deriveID(a.config.Self.URLs...)))
		paths = append(paths, path)
		if record, exists := readLocationRecord(a.config.MemberFileFS, path); exists {
			records = append(records, record)
		} else {
			missingPaths = append(missingPaths, path)
		}
	}
	current, outdatedPaths := locationRecord{Location: location}, missingPaths
	if len(records) > 0 {
		current.Token = records[0].Token
	}
	if slices.ContainsFunc(records, func(record locationRecord) bool { return record != current }) {
		current.Token, outdatedPaths = a.config.Environment.GenerateNonce(), paths
	}
	encoded, err := json.Marshal(current)
	if err != nil {
		return "", err
	}
	// Each directory gets the file, because the next start can have only some of them.
	var errs []error
	for _, path := range outdatedPaths {
		if err := vfs.ReplaceFile(a.config.MemberFileFS, path, encoded); err != nil {
			errs = append(errs, err)
		}
	}
	if len(errs) > 0 && len(errs) == len(paths) {
		a.config.Logger.Info("no directory accepts the location file, so a return to an earlier --data-dir is not detected",
			"error", errors.Join(errs...))
	}
	return current.Token, nil
}

// readLocationRecord returns the zero record, which matches no location, for a damaged file.
func readLocationRecord(fileSystem vfs.FS, path string) (record locationRecord, exists bool) {
	encoded, err := vfs.ReadFile(fileSystem, path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return record, false
	}
	if err != nil || json.Unmarshal(encoded, &record) != nil {
		return locationRecord{}, true
	}
	return record, true
}
