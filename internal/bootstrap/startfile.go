package bootstrap

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/voskar-cloud/revstore/internal/vfs"
)

// startRecord is the content of the start file, which outlives the data directory. It describes the last cluster that
// this member has founded from a backup or an import.
type startRecord struct {
	ClusterID uint64 `json:"clusterID,string"`
	Revision  int64  `json:"revision,string"`
}

func (a *Agent) newStartRecord(cluster Cluster) startRecord {
	return startRecord{ClusterID: cluster.ID, Revision: cmp.Or(cluster.StartRevision, a.directory.record.SeedRevision)}
}

func (a *Agent) listStartFilePaths() (paths []string) {
	name := fmt.Sprintf("revstore-start-%016x.json", deriveID(a.config.Self.URLs...))
	for _, directory := range a.config.MemberFileDirectories {
		paths = append(paths, filepath.Join(directory, name))
	}
	return paths
}

// checkStartRevision fails if an earlier cluster has started at the same revision as cluster, as after a repeated
// command with --revision. No server could tell the revisions of the two apart.
func (a *Agent) checkStartRevision(cluster Cluster) error {
	current := a.newStartRecord(cluster)
	if current.Revision == 0 {
		return nil
	}
	for _, path := range a.listStartFilePaths() {
		var earlier startRecord
		encoded, err := vfs.ReadFile(a.config.MemberFileFS, path)
		if err != nil || json.Unmarshal(encoded, &earlier) != nil {
			continue
		}
		if earlier.Revision == current.Revision && earlier.ClusterID != current.ClusterID {
			return fmt.Errorf("cluster %x has already started at revision %d (%s), so its clients may have seen the "+
				"next ones; restore or import again, on the first member without --revision",
				earlier.ClusterID, earlier.Revision, path)
		}
	}
	return nil
}

// recordStartRevision writes the start file of a founder of cluster. A failure does not stop the member.
func (a *Agent) recordStartRevision(cluster Cluster) {
	current := a.newStartRecord(cluster)
	if current.Revision == 0 {
		return
	}
	encoded, _ := json.Marshal(current) // It has only integers.
	var errs []error
	for _, path := range a.listStartFilePaths() {
		err := vfs.ReplaceFile(a.config.MemberFileFS, path, encoded)
		if err == nil {
			return
		}
		errs = append(errs, err)
	}
	if errs != nil {
		a.config.Logger.Warn(
			"cannot record the start revision beside the data directory",
			"error",
			errors.Join(errs...),
		)
	}
}
