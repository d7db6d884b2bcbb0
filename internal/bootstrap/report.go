package bootstrap

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// Path is the path of the Agent on the peer listener. It contains the version of the wire format.
const Path = "/revstore/bootstrap/v1"

const (
	requestTimeout = time.Second
	maxReportBytes = 1 << 20
)

// report is what a member tells its peers about itself.
type report struct {
	Name string `json:"name"`

	// Before a member has a cluster, it reports these fields.
	Nonce          string `json:"nonce,omitempty"`
	Token          string `json:"token,omitempty"`
	InitialCluster string `json:"initialCluster,omitempty"`
	SeedDigest     string `json:"seedDigest,omitempty"`
	TentativeID    uint64 `json:"tentativeID,omitempty,string"`

	// Afterwards it reports these. Members is as of AppliedIndex.
	Cluster      *Cluster     `json:"cluster,omitempty"`
	Members      []*pb.Member `json:"members,omitempty"`
	AppliedIndex uint64       `json:"appliedIndex,omitempty,string"`
}

// reply is the outcome of asking one peer for its report. The report is zero if err is set.
type reply struct {
	report
	peer Peer
	err  error
}

// MembershipSource returns the current members and the index of the last applied log entry.
type MembershipSource func() (members []*pb.Member, appliedIndex uint64)

// SetMembershipSource supplies the member list that the agent reports while a replica is running. Nil unsets it.
func (a *Agent) SetMembershipSource(source MembershipSource) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.membershipSource = source
}

func (a *Agent) publishReport(current report) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.report = current
	a.report.Name = a.config.Self.Name
}

// ServeHTTP answers a peer's poll.
func (a *Agent) ServeHTTP(writer http.ResponseWriter, _ *http.Request) {
	a.mutex.Lock()
	current := a.report
	if a.membershipSource != nil {
		// A replica that has applied nothing may not know the members yet.
		if members, appliedIndex := a.membershipSource(); len(members) > 0 {
			current.Members, current.AppliedIndex = members, appliedIndex
		}
	}
	a.mutex.Unlock()
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(current) // The peer polls again after a failure.
}

// pollPeers asks peers concurrently and returns their replies in the order of arrival. It returns early with the
// first reply for which isDecisive is true.
func (a *Agent) pollPeers(ctx context.Context, peers []Peer, isDecisive func(reply) bool) []reply {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	arrivals := make(chan reply, len(peers))
	for _, peer := range peers {
		go func() {
			result := reply{peer: peer, err: errors.New("no peer URL")}
			for _, url := range peer.URLs {
				if result.report, result.err = a.fetchReport(ctx, url); result.err == nil {
					break
				}
			}
			arrivals <- result
		}()
	}
	var replies []reply
	for range peers {
		result := <-arrivals
		replies = append(replies, result)
		if isDecisive != nil && isDecisive(result) {
			break
		}
	}
	return replies
}

func (a *Agent) fetchReport(ctx context.Context, peerURL string) (report, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, peerURL+Path, nil)
	if err != nil {
		return report{}, err
	}
	response, err := a.config.Client.Do(request)
	if err != nil {
		return report{}, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return report{}, fmt.Errorf("%s is not the peer URL of a revstore member: status %s", peerURL, response.Status)
	}
	var decoded report
	if err := json.NewDecoder(io.LimitReader(response.Body, maxReportBytes)).Decode(&decoded); err != nil {
		return report{}, fmt.Errorf("decode report of %s: %w", peerURL, err)
	}
	return decoded, nil
}
