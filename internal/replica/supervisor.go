package replica

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/consensus"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

const (
	// TickInterval is the period at which Replica.Tick must be called.
	TickInterval = 25 * time.Millisecond

	reportInterval = 250 * time.Millisecond
	// maxReportAge is the age at which a member's report no longer shows that it is running.
	maxReportAge = 3 * time.Second
	// maxReserveBytes is the free space below which a disk counts as full. It leaves room for deletes and expiry.
	maxReserveBytes = 256 << 20
)

// memberReport is what each member regularly tells all others, outside the log.
type memberReport struct {
	Retention  time.Duration `json:"retention"`
	QuotaBytes int64         `json:"quotaBytes"`
	// IsFull reports that the storage exceeds the quota or that the disk is nearly full.
	IsFull bool `json:"isFull,omitempty"`
	// IsStalled reports that a write waits for space.
	IsStalled   bool         `json:"isStalled,omitempty"`
	HashSamples []hashSample `json:"hashSamples,omitempty"`

	receiveTime time.Duration
}

// supervisor is the state of Replica.Tick.
type supervisor struct {
	// isAnnounced is set once this process has published the member's name and client URLs through the log.
	isAnnounced atomic.Bool
	// isProposing limits the supervisor to one proposal at a time.
	isProposing atomic.Bool
	// isQuorumStalled reports that too many voters wait for space for any entry to commit, even an alarm.
	isQuorumStalled atomic.Bool
	problems        atomic.Pointer[[]string]
	erasedRevision  atomic.Int64

	// mutex guards reports, which includes this member's own.
	mutex   sync.Mutex
	reports map[uint64]memberReport

	// Only Tick uses the remaining fields.
	nextReportTime      time.Duration
	isQuarantineRemoved bool
}

func (r *Replica) receiveGossip(from uint64, payload []byte) {
	var report memberReport
	if err := json.Unmarshal(payload, &report); err != nil {
		r.config.Logger.Warn("dropping a malformed member report", "error", err)
		return
	}
	report.receiveTime = r.config.Clock.ReadMonotonic()
	r.supervisor.mutex.Lock()
	defer r.supervisor.mutex.Unlock()
	r.supervisor.reports[from] = report
}

// clusterView is the input of the supervisor's decisions.
type clusterView struct {
	*consensus.Status
	now      time.Duration
	reports  map[uint64]memberReport
	voterIDs []uint64
}

func (v clusterView) getMajority() int { return len(v.voterIDs)/2 + 1 }

func (r *Replica) getClusterView() clusterView {
	current := r.node.GetStatus()
	r.supervisor.mutex.Lock()
	defer r.supervisor.mutex.Unlock()
	return clusterView{current, r.config.Clock.ReadMonotonic(), maps.Clone(r.supervisor.reports), current.Membership.ListVoterIDs()}
}

// Tick does the replica's periodic supervision. It is called from one goroutine.
func (r *Replica) Tick() {
	state := &r.supervisor
	isReportDue := r.config.Clock.ReadMonotonic() >= state.nextReportTime
	if !isReportDue && state.isAnnounced.Load() {
		return
	}
	if isReportDue {
		state.nextReportTime = r.config.Clock.ReadMonotonic() + reportInterval
		r.broadcastReport()
	}
	view := r.getClusterView()
	r.node.SetUnfitLeaders(view.listUnfitLeaders())
	state.isQuorumStalled.Store(view.isQuorumStalled())
	r.updateProblems(view)
	r.erasePurgedData()
	if view.LeaderID != 0 && view.IsTrusted && !state.isProposing.Load() {
		r.proposeNextUpdate(view)
	}
}

func (r *Replica) broadcastReport() {
	payload, _ := json.Marshal(memberReport{ // The type has no field that can fail to encode.
		Retention:   r.config.Policy.Retention,
		QuotaBytes:  r.config.Policy.QuotaBytes,
		IsFull:      r.isFull(r.getClusterView().reports[r.config.MemberID].IsFull),
		IsStalled:   r.fileSystem.isWaiting(),
		HashSamples: r.machine.listHashSamples(),
	})
	r.receiveGossip(r.config.MemberID, payload)
	r.node.Broadcast(payload)
}

// isFull has hysteresis, so that the alarm does not flap.
func (r *Replica) isFull(wasFull bool) bool {
	storageBytes, quotaBytes := r.machine.getStats().DiskBytes, r.GetStore().GetPolicy().QuotaBytes
	freeBytes, err := r.fileSystem.GetFreeBytes(r.config.Directory)
	if err != nil {
		return wasFull
	}
	reserveBytes := min(maxReserveBytes, (freeBytes+storageBytes+r.log.GetDiskBytes())/8)
	if wasFull {
		reserveBytes += reserveBytes / 2
		quotaBytes -= quotaBytes / 20
	}
	return r.fileSystem.isWaiting() || freeBytes < reserveBytes || quotaBytes > 0 && storageBytes > quotaBytes
}

// listUnfitLeaders returns the full voters, unless those with space are too few to elect another leader.
func (v clusterView) listUnfitLeaders() []uint64 {
	if fullIDs, spaceCount := v.surveySpace(); spaceCount >= v.getMajority() {
		return fullIDs
	}
	return nil
}

func (v clusterView) isQuorumStalled() bool {
	fullIDs, spaceCount := v.surveySpace()
	stalledIDs := slices.DeleteFunc(slices.Clone(fullIDs), func(id uint64) bool { return !v.reports[id].IsStalled })
	return len(stalledIDs) > 0 && spaceCount+len(fullIDs)-len(stalledIDs) < v.getMajority()
}

// surveySpace returns the running voters that are full, and the number of those that are not.
func (v clusterView) surveySpace() (fullIDs []uint64, spaceCount int) {
	for _, id := range v.voterIDs {
		switch report, found := v.reports[id]; {
		case !found || v.now-report.receiveTime > maxReportAge:
		case report.IsFull:
			fullIDs = append(fullIDs, id)
		default:
			spaceCount++
		}
	}
	return fullIDs, spaceCount
}

func (r *Replica) proposeNextUpdate(view clusterView) {
	state := &r.supervisor
	var command []byte
	if view.LeaderID == r.config.MemberID {
		if policy, isKnown := view.getMajorityPolicy(); isKnown && policy != r.GetStore().GetPolicy() {
			command = mvcc.EncodePolicy(policy)
		} else if request := view.getAlarmChange(r.GetStore().GetAlarms()); request != nil {
			r.config.Logger.Warn("changing the space alarm", "action", request.GetAction(), "member", types.ID(request.GetMemberID()).String())
			command = mvcc.EncodeAlarm(request)
		}
	}
	// A failed proposal is repeated by a later tick.
	switch {
	case command != nil:
		state.isProposing.Store(true)
		r.node.Propose(command, func(any, error) { state.isProposing.Store(false) })
	case !state.isAnnounced.Load():
		state.isProposing.Store(true)
		member := consensus.Member{ID: r.config.MemberID, Name: r.config.Name, ClientURLs: r.config.ClientURLs}
		r.node.ProposeChange(consensus.Change{Operation: consensus.OperationPublish, Member: member}, func(err error) {
			if err == nil {
				r.config.Logger.Info("ready to serve client requests")
				state.isAnnounced.Store(true)
			}
			state.isProposing.Store(false)
		})
	}
}

// getMajorityPolicy returns the lowest retention and quota that a majority of the voters allows, so that a minority
// with wrong flags can neither expire history nor stop writes.
func (v clusterView) getMajorityPolicy() (policy mvcc.Policy, isKnown bool) {
	var retentions []time.Duration
	var quotas []uint64
	for _, id := range v.voterIDs {
		if report, found := v.reports[id]; found {
			retentions = append(retentions, report.Retention)
			// Zero means no quota and must sort last.
			quotas = append(quotas, uint64(report.QuotaBytes)-1)
		}
	}
	if len(retentions) < v.getMajority() {
		return mvcc.Policy{}, false
	}
	slices.Sort(retentions)
	slices.Sort(quotas)
	return mvcc.Policy{Retention: retentions[v.getMajority()-1], QuotaBytes: int64(quotas[v.getMajority()-1] + 1)}, true
}

// getAlarmChange returns the next change to the NOSPACE alarms, or nil. Writes are refused only while the voters
// with space are no majority: a single full disk costs one member, not the cluster.
func (v clusterView) getAlarmChange(alarms []mvcc.Alarm) *pb.AlarmRequest {
	fullIDs, spaceCount := v.surveySpace()
	hasSpace := spaceCount >= v.getMajority()
	for _, alarm := range alarms {
		if alarm.Type != pb.AlarmType_NOSPACE {
			continue
		}
		id := alarm.MemberID
		if _, isMember := v.Membership.FindMember(id); hasSpace && (isMember || slices.Contains(v.Membership.RemovedIDs, id)) {
			return &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: id, Alarm: pb.AlarmType_NOSPACE}
		}
		fullIDs = slices.DeleteFunc(fullIDs, func(fullID uint64) bool { return fullID == id })
	}
	if hasSpace || len(fullIDs) == 0 {
		return nil
	}
	return &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: fullIDs[0], Alarm: pb.AlarmType_NOSPACE}
}

// countDifferingHashes returns the size of the largest group of voters that agree with each other, and not with
// sample, on the hash at sample's index.
func (v clusterView) countDifferingHashes(sample hashSample) (maxCount int) {
	counts := map[uint64]int{}
	for _, id := range v.voterIDs {
		for _, other := range v.reports[id].HashSamples {
			if other.Index == sample.Index && other.Hash != sample.Hash {
				counts[other.Hash]++
				maxCount = max(maxCount, counts[other.Hash])
			}
		}
	}
	return maxCount
}

// updateProblems stops a member that has diverged, and logs and publishes what an operator must know.
func (r *Replica) updateProblems(view clusterView) {
	var problems []string
	own := view.reports[r.config.MemberID]
	differingCount := 0
	for _, sample := range own.HashSamples {
		differingCount = max(differingCount, view.countDifferingHashes(sample))
	}
	switch {
	case differingCount >= view.getMajority():
		r.node.Stop(errDiverged)
	case differingCount > 0:
		problems = append(problems, "the state hash differs from another member's")
	}
	if own.IsFull {
		problems = append(problems, "the storage quota is exceeded or the disk is full")
	}
	if wait := view.Wait; wait.Reason != "" && view.AppliedIndex == 0 && len(view.voterIDs) == 1 {
		problems = append(problems, "this member has no data and knows no other member; if it was the only one, restore a backup")
	} else if wait.Reason != "" {
		condition, flag := "they are lost for good", "--members-lost"
		if wait.IsForDisk {
			condition, flag = "its disk was not restored from a copy", "--disk-not-restored"
		}
		problems = append(problems, fmt.Sprintf("%s; start them or, if %s, run: revctl member attest %s --endpoints %s",
			wait.Reason, condition, flag, cmp.Or(r.config.ClientURLs...)))
	}
	previous := r.supervisor.problems.Swap(&problems)
	for _, problem := range problems {
		if previous == nil || !slices.Contains(*previous, problem) {
			r.config.Logger.Warn(problem)
		}
	}
}

// erasePurgedData removes the copies of old data that the storage engine does not control.
func (r *Replica) erasePurgedData() {
	state := &r.supervisor
	if !state.isAnnounced.Load() {
		return
	}
	if !state.isQuarantineRemoved {
		state.isQuarantineRemoved = r.fileSystem.Remove(r.directory.getPath(quarantineName)) == nil
	}
	// The revision is read first: a purge between the two reads then has a log index that is still checked.
	erasedRevision := int64(r.machine.getStats().ErasedRevision)
	if purgeIndex := r.GetStore().GetPurgeIndex(); purgeIndex != 0 && r.node.EraseLog(purgeIndex) {
		state.erasedRevision.Store(erasedRevision)
	}
}
