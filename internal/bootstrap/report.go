package bootstrap

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/consensus/rejoin"
)

// Path is the path of the Agent on the peer listener. It contains the version of the wire format.
const Path = "/revstore/bootstrap/v1"

const requestTimeout = time.Second

// listVersion identifies the last entry that a member list reflects. An index alone orders no lists, because a later
// epoch reuses the indexes of the entries that it has given up.
type listVersion struct {
	AppliedEpoch uint64 `json:"appliedEpoch,omitempty,string"`
	AppliedIndex uint64 `json:"appliedIndex,omitempty,string"`
}

func (v listVersion) compareTo(other listVersion) int {
	return cmp.Or(cmp.Compare(v.AppliedEpoch, other.AppliedEpoch), cmp.Compare(v.AppliedIndex, other.AppliedIndex))
}

// report is what a member tells its peers about itself.
type report struct {
	Name string `json:"name"`

	// Before a member has a cluster, it reports these fields.
	Nonce          string `json:"nonce,omitempty"`
	Token          string `json:"token,omitempty"`
	InitialCluster string `json:"initialCluster,omitempty"`
	SeedDigest     string `json:"seedDigest,omitempty"`
	StartRevision  int64  `json:"startRevision,omitempty,string"`
	TentativeID    uint64 `json:"tentativeID,omitempty,string"`

	// Afterwards it reports these. Members is as of listVersion.
	Cluster *Cluster     `json:"cluster,omitempty"`
	Members []*pb.Member `json:"members,omitempty"`
	listVersion
	// PendingMembers is the list after the changes that are logged and not applied, if there are any.
	PendingMembers []*pb.Member `json:"pendingMembers,omitempty"`
	// IsStarting reports that the replica is not open, so its log may hold a newer list.
	IsStarting bool `json:"isStarting,omitempty"`
	// IsEmpty reports that the open replica has no state.
	IsEmpty bool `json:"isEmpty,omitempty"`
	// LeaderID is Replica.GetServingLeaderID.
	LeaderID uint64 `json:"leaderID,omitempty,string"`
}

// reply is the outcome of asking one peer for its report. The report is zero if err is set.
type reply struct {
	report
	peer Peer
	err  error
}

func (r reply) isFromInitialCluster() bool { return r.peer.Name != "" }

func (a *Agent) setReplica(replica Replica) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.replica, a.report.IsStarting = replica, replica == nil
}

func (a *Agent) publishReport(current report) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.report = current
	a.report.Name = a.config.Self.Name
}

func (a *Agent) publishIdentity(identity *Identity) {
	if a.directory.record.IsAdopted {
		a.tentativeIndex.Store(identity.MembersIndex + 1)
	}
	a.publishReport(report{Cluster: &identity.Cluster, Members: identity.Members, listVersion: identity.getListVersion(), IsStarting: true})
}

// refreshReport returns the current report, once the member file covers it. So a new member cannot learn its id from
// this one before this one has recorded it.
func (a *Agent) refreshReport() report {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.replica == nil {
		return a.report
	}
	applied, pending, position := a.replica.ListMemberVersions()
	version := listVersion{rejoin.GetEpoch(position.Term), position.Index}
	// A replica that is catching up can be behind the list with which the member joined.
	if position.Index > 0 && version.compareTo(a.report.listVersion) >= 0 {
		a.report.Members, a.report.PendingMembers, a.report.listVersion = applied, pending, version
	}
	a.memberFile.update(a.report)
	current := a.report
	current.LeaderID, current.IsEmpty = a.replica.GetServingLeaderID(), position.Index == 0
	return current
}

// EncodeReport returns the answer to a peer's poll.
func (a *Agent) EncodeReport() ([]byte, error) { return json.Marshal(a.refreshReport()) }

// ServeHTTP answers a peer's poll.
func (a *Agent) ServeHTTP(writer http.ResponseWriter, _ *http.Request) {
	body, err := a.EncodeReport()
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	_, _ = writer.Write(body) // The peer polls again after a failure.
}

// pollPeers returns the replies of peers in the order of arrival. It returns early with the first reply for which
// isDecisive is true.
func (a *Agent) pollPeers(ctx context.Context, peers []Peer, timeout time.Duration, isDecisive func(reply) bool) (replies []reply) {
	for response := range a.config.Environment.FetchReports(ctx, peers, timeout) {
		result := decodeReply(response)
		replies = append(replies, result)
		if isDecisive != nil && isDecisive(result) {
			break
		}
	}
	return replies
}

func decodeReply(response Response) reply {
	if response.Err != nil {
		return reply{peer: response.Peer, err: response.Err}
	}
	var decoded report
	err := json.Unmarshal(response.Body, &decoded)
	if err != nil {
		return reply{peer: response.Peer, err: fmt.Errorf("decode report of %v: %w", response.Peer.URLs, err)}
	}
	return reply{report: decoded, peer: response.Peer}
}
