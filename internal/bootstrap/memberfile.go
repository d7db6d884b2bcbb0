package bootstrap

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/vfs"
)

const memberFileVersion = 1

// memberFile is the evidence of a cluster that outlives the data directory. It exists while the cluster has a member
// that --initial-cluster omits, without whose consent an empty member could found a cluster, or a voter that is no founder,
// which an old copy of the data can lack.
type memberFile struct {
	config Config
	// candidatePaths are in order of preference. path is the one that exists, or empty.
	candidatePaths []string
	path           string
	// content is zero if there is no readable file.
	content      memberList
	isFailing    bool
	failureGauge prometheus.Gauge
}

// memberList is the content of the member file.
type memberList struct {
	Version   int    `json:"version"`
	ClusterID uint64 `json:"clusterID,string"`
	listVersion
	// Members are the other members, including those whose addition is pending.
	Members []*pb.Member `json:"members"`
}

func (l memberList) isCoveredBy(peers []Peer) bool {
	return !slices.ContainsFunc(l.Members, func(member *pb.Member) bool { return !isListed(member, peers) })
}

func (l memberList) hasAddedVoter() bool {
	return slices.ContainsFunc(l.Members, func(member *pb.Member) bool {
		return !member.GetIsLearner() && member.GetID() != deriveFounderID(l.ClusterID, member.GetPeerURLs())
	})
}

func newMemberFile(config Config) *memberFile {
	file := &memberFile{config: config, failureGauge: prometheus.NewGauge(prometheus.GaugeOpts{
		Name: "revstore_member_file_failing", Help: "1 while the member cannot update its member file outside the data directory.",
	})}
	// Members can share a directory, and operators copy certificate directories between machines.
	name := fmt.Sprintf("revstore-members-%016x.json", deriveID(config.Self.URLs...))
	for _, directory := range config.MemberFileDirectories {
		file.candidatePaths = append(file.candidatePaths, filepath.Join(directory, name))
	}
	return file
}

// load returns an error if the file exists and cannot be read.
func (f *memberFile) load() error {
	f.path, f.content = "", memberList{}
	for _, path := range f.candidatePaths {
		encoded, err := vfs.ReadFile(f.config.MemberFileFS, path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		f.path = path
		if err == nil {
			f.content, err = decodeMemberList(encoded)
		}
		return err
	}
	return nil
}

func decodeMemberList(encoded []byte) (memberList, error) {
	var decoded memberList
	err := json.Unmarshal(encoded, &decoded)
	if err != nil {
		return memberList{}, err
	}
	if decoded.Version != memberFileVersion {
		return memberList{}, fmt.Errorf("format version is %d, expected %d", decoded.Version, memberFileVersion)
	}
	return decoded, nil
}

// update makes the file match current. A failure does not stop the member, whose data is intact.
func (f *memberFile) update(current report) {
	// A renewal of the certificates may have removed the file. An unreadable one is replaced.
	if f.path != "" {
		_ = f.load()
	}
	// A restarted replica passes through earlier lists while it replays its log.
	isSameCluster := current.Cluster.ID == f.content.ClusterID
	if isSameCluster && current.compareTo(f.content.listVersion) < 0 {
		return
	}
	updated := memberList{Version: memberFileVersion, ClusterID: current.Cluster.ID, listVersion: current.listVersion}
	for _, member := range slices.Concat(current.PendingMembers, current.Members) {
		if !hasPeerURL(member, f.config.Self.URLs) && findMember(updated.Members, listPeerURLs(member)) == nil {
			updated.Members = append(updated.Members, member)
		}
	}
	var err error
	switch {
	case updated.isCoveredBy(f.config.Peers) && !updated.hasAddedVoter():
		err = f.remove()
	case !isSameCluster || updated.AppliedEpoch != f.content.AppliedEpoch ||
		!slices.EqualFunc(updated.Members, f.content.Members, func(a, b *pb.Member) bool { return proto.Equal(a, b) }):
		err = f.write(updated)
	}
	// Without any file, --initial-cluster names the same members.
	if f.path == "" && updated.isCoveredBy(f.config.Peers) {
		err = nil
	}
	if err == nil {
		f.failureGauge.Set(0)
	} else if !f.isFailing {
		f.failureGauge.Set(1)
		f.config.Logger.Warn("cannot update the member file, which leads this member back to its cluster after a loss of its disk; "+
			"make one of the directories writable, or list all members in --initial-cluster", "error", err)
	}
	f.isFailing = err != nil
}

func (f *memberFile) write(updated memberList) error {
	encoded, err := json.Marshal(updated)
	if err != nil {
		return err
	}
	paths := f.candidatePaths
	if f.path != "" {
		paths = []string{f.path}
	}
	var errs []error
	for _, path := range paths {
		err := vfs.ReplaceFile(f.config.MemberFileFS, path, encoded)
		if err == nil {
			f.path, f.content = path, updated
			return nil
		}
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

func (f *memberFile) remove() error {
	if f.path == "" {
		return nil
	}
	err := errors.Join(f.config.MemberFileFS.Remove(f.path), f.config.MemberFileFS.SyncDirectory(filepath.Dir(f.path)))
	if err == nil {
		f.path, f.content = "", memberList{}
	}
	return err
}

func (a *Agent) loadMemberFile() (path string, content memberList, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	err = a.memberFile.load()
	return a.memberFile.path, a.memberFile.content, err
}
