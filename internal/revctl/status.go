package revctl

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/voskar-cloud/revstore/api/migrationpb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
)

const (
	roleLeader      = "leader"
	roleFollower    = "follower"
	roleLearner     = "learner"
	roleUnreachable = "unreachable"
)

type windowRecord struct {
	Retention      string    `json:"retention"`
	OldestRevision int64     `json:"oldest_revision"`
	OldestTime     time.Time `json:"oldest_time,omitzero"`
	Revision       int64     `json:"revision"`
	Time           time.Time `json:"time,omitzero"`
	// These are the results of client.GetTimeUncertainty.
	OldestTimeUncertainty float64 `json:"oldest_time_uncertainty_seconds,omitempty"`
	TimeUncertainty       float64 `json:"time_uncertainty_seconds,omitempty"`

	clusterVersion clusterversion.Version
	hasArchive     bool
}

func (w windowRecord) String() string {
	formatBound := func(revision int64, commitTime time.Time) string {
		if commitTime.IsZero() {
			return fmt.Sprint(revision)
		}
		return fmt.Sprintf("%d (%s)", revision, formatCommitTime(commitTime))
	}
	bounds := formatBound(w.OldestRevision, w.OldestTime) + " to " + formatBound(w.Revision, w.Time)
	if w.hasArchive {
		return "With the archive, history holds revisions " + bounds + "."
	}
	return fmt.Sprintf("History holds revisions %s, with a retention of %s.", bounds, w.Retention)
}

func (a *app) getWindow(ctx context.Context) (windowRecord, error) {
	response, err := a.getHistoryClient().GetRetention(ctx)
	record := windowRecord{
		Retention:      time.Duration(response.GetRetentionNanos()).String(),
		OldestRevision: response.GetOldestRevision(), OldestTime: client.ConvertUnixNanos(response.GetOldestCommitUnixNanos()),
		Revision: response.GetRevision(), Time: client.ConvertUnixNanos(response.GetCommitUnixNanos()),
		clusterVersion: clusterversion.Version(response.GetClusterVersion()), hasArchive: a.archive != nil,
	}
	record.OldestTimeUncertainty = client.GetTimeUncertainty(record.OldestTime).Seconds()
	record.TimeUncertainty = client.GetTimeUncertainty(record.Time).Seconds()
	return record, err
}

type memberStatusRecord struct {
	Name      string   `json:"name,omitempty"`
	ID        string   `json:"id,omitempty"`
	Endpoint  string   `json:"endpoint,omitempty"`
	Role      string   `json:"role"`
	Revision  int64    `json:"revision,omitempty"`
	Term      uint64   `json:"term,omitempty"`
	DiskBytes int64    `json:"disk_bytes,omitempty"`
	Build     string   `json:"build,omitempty"`
	Problems  []string `json:"problems,omitempty"`

	clusterID uint64
	// members is this member's view of the membership, as of appliedIndex.
	members      []*pb.Member
	appliedIndex uint64
}

// migrationStatusRecord describes a migration from etcd before its cutover.
type migrationStatusRecord struct {
	Phase          string `json:"phase"`
	CopiedRevision int64  `json:"copied_revision"`
	// EtcdRevision is absent if the member could not read it, for the reason in EtcdError.
	EtcdRevision int64  `json:"etcd_revision,omitempty"`
	EtcdError    string `json:"etcd_error,omitempty"`
}

func (m *migrationStatusRecord) String() string {
	etcdState := fmt.Sprint("is at revision ", m.EtcdRevision)
	if m.EtcdError != "" {
		etcdState = "does not answer: " + m.EtcdError
	}
	return fmt.Sprintf("A migration from etcd is in phase %q: the copy is at revision %d, and etcd %s.\n"+
		"The members forward their clients' requests to etcd until \"revctl migrate cutover\".\n", m.Phase, m.CopiedRevision, etcdState)
}

type statusRecord struct {
	Members []memberStatusRecord `json:"members"`
	// The other fields are absent if the cluster cannot serve a linearizable read.
	History        windowRecord           `json:"history,omitzero"`
	ClusterVersion clusterversion.Version `json:"cluster_version,omitempty"`
	Migration      *migrationStatusRecord `json:"migration,omitempty"`
	IsExported     bool                   `json:"is_exported,omitempty"`
	// VersionHolders are the members whose --hold-cluster-version prevents a higher cluster version.
	VersionHolders []string `json:"cluster_version_held_by,omitempty"`
}

// readClusterState returns a statusRecord without members.
func (a *app) readClusterState(ctx context.Context) (statusRecord, error) {
	window, err := a.getWindow(ctx)
	record := statusRecord{History: window, ClusterVersion: window.clusterVersion}
	if err != nil {
		return record, err
	}
	version, _, err := a.readClusterVersion(ctx)
	if err != nil && !errors.Is(err, errNoVersionService) {
		return record, err
	}
	record.VersionHolders = version.listHolders()
	fences, err := a.listExportFences(ctx)
	if err != nil {
		return record, err
	}
	record.IsExported = len(fences) > 0
	record.Migration, err = a.readMigrationStatus(ctx)
	return record, err
}

// readMigrationStatus returns nil unless a migration awaits its cutover.
func (a *app) readMigrationStatus(ctx context.Context) (*migrationStatusRecord, error) {
	ctx, cancel := context.WithTimeout(ctx, a.client.RequestTimeout)
	defer cancel()
	state, err := migrationpb.NewMigrationClient(a.client.ActiveConnection()).GetState(ctx, &migrationpb.GetStateRequest{})
	if !state.GetPhase().IsForwarding() {
		return nil, err
	}
	record := &migrationStatusRecord{Phase: strings.ToLower(strings.TrimPrefix(state.Phase.String(), "PHASE_")), CopiedRevision: state.Revision}
	// The member forwards this read to etcd.
	response, err := pb.NewKVClient(a.client.ActiveConnection()).Range(ctx, &pb.RangeRequest{Key: []byte{0}, CountOnly: true})
	record.EtcdRevision = response.GetHeader().GetRevision()
	if err != nil {
		record.EtcdError = errorPrefixPattern.ReplaceAllString(err.Error(), "")
	}
	return record, nil
}

func (r *statusRecord) formatClusterState() string {
	text := r.History.String() + "\n" + formatClusterVersion(int32(r.ClusterVersion), r.VersionHolders)
	if r.Migration != nil {
		text += r.Migration.String()
	}
	if r.IsExported {
		text += exportFenceText
	}
	return text
}

func (a *app) newStatusCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "status",
		Short: "Show the members and the history window",
		Long:  "Show the members and the history window. The exit code is 1 if the cluster cannot serve a linearizable read.",
		Args:  requireArguments(0, 0),
		RunE: a.runConnected(func(ctx context.Context, _ []string) error {
			// A status is asked for when something is wrong, so it must not wait long for a quorum.
			a.client.RequestTimeout = a.connection.dialTimeout
			var record statusRecord
			var stateErr error
			var group sync.WaitGroup
			group.Go(func() { record, stateErr = a.readClusterState(ctx) })
			members := a.listMemberStatuses(ctx, nil)
			group.Wait()
			record.Members = members
			var rows [][]string
			for _, member := range record.Members {
				rows = append(rows, []string{
					member.Name, member.ID, member.Endpoint, member.Role, formatNumber(member.Revision),
					formatNumber(member.Term), formatBytes(member.DiskBytes), member.Build, strings.Join(member.Problems, "; "),
				})
			}
			header := []string{"NAME", "ID", "ENDPOINT", "ROLE", "REVISION", "TERM", "DISK", "BUILD", "PROBLEMS"}
			text := formatTableRows(header, rows)
			if stateErr == nil {
				return a.printResult(record, text+record.formatClusterState())
			}
			if errors.Is(stateErr, context.DeadlineExceeded) {
				stateErr = fmt.Errorf("no linearizable read within %s: no majority of the members is reachable and able to vote", a.client.RequestTimeout)
			}
			return errors.Join(a.printResult(statusRecord{Members: record.Members}, text), stateErr)
		}),
	}
}

// listMemberStatuses asks the endpoints, and then the remaining members at their advertised URLs. If members is nil, it
// uses the newest view that an endpoint has, which needs no quorum.
func (a *app) listMemberStatuses(ctx context.Context, members []*pb.Member) []memberStatusRecord {
	records := a.getStatuses(ctx, a.connection.listEndpoints())
	newest := slices.MaxFunc(records, func(a, b memberStatusRecord) int {
		// An index can be that of an entry which the cluster has given up. Its revision has then jumped.
		return cmp.Or(cmp.Compare(min(len(a.members), 1), min(len(b.members), 1)),
			cmp.Compare(a.Revision, b.Revision), cmp.Compare(a.appliedIndex, b.appliedIndex))
	})
	if members == nil {
		members = newest.members
	}
	var otherEndpoints, otherIDs []string
	for _, member := range members {
		if slices.ContainsFunc(records, func(record memberStatusRecord) bool { return record.describesMember(member) }) {
			continue
		}
		if len(member.ClientURLs) > 0 {
			otherEndpoints, otherIDs = append(otherEndpoints, member.ClientURLs[0]), append(otherIDs, formatID(member.ID))
		} else {
			problem := "its client URL is unknown: it has never started, or no endpoint has the cluster's data"
			records = append(records, memberStatusRecord{ID: formatID(member.ID), Role: roleUnreachable, Problems: []string{problem}})
		}
	}
	for index, record := range a.getStatuses(ctx, otherEndpoints) {
		if err := checkMemberID(record.Endpoint, record.ID, otherIDs[index]); err != nil {
			record = newUnreachableRecord(record.Endpoint, err)
		}
		record.ID = otherIDs[index]
		records = append(records, record)
	}
	for index := range records {
		record := &records[index]
		if record.clusterID != 0 && newest.clusterID != 0 && record.clusterID != newest.clusterID {
			record.Problems = append(record.Problems, fmt.Sprintf("belongs to cluster %x, but %s belongs to %x", record.clusterID, newest.Endpoint, newest.clusterID))
		} else if memberIndex := slices.IndexFunc(members, record.describesMember); memberIndex >= 0 {
			record.Name, record.ID = members[memberIndex].Name, formatID(members[memberIndex].ID)
		}
	}
	slices.SortStableFunc(records, func(a, b memberStatusRecord) int { return cmp.Compare(a.Name, b.Name) })
	return records
}

func newUnreachableRecord(endpoint string, err error) memberStatusRecord {
	return memberStatusRecord{Endpoint: endpoint, Role: roleUnreachable, Problems: []string{err.Error()}}
}

// checkMemberID fails if endpoint leads to another member, as an advertised loopback address does. An empty id is unknown.
func checkMemberID(endpoint, actualID, expectedID string) error {
	if actualID == "" || expectedID == "" || actualID == expectedID {
		return nil
	}
	return fmt.Errorf("member %s answers at %s, expected %s; add that member's address to --endpoints", actualID, endpoint, expectedID)
}

// describesMember compares addresses only if the endpoint did not answer, because a member can reuse another's.
func (r *memberStatusRecord) describesMember(member *pb.Member) bool {
	if r.ID != "" {
		return r.ID == formatID(member.ID)
	}
	return slices.ContainsFunc(member.ClientURLs, func(url string) bool { return url == r.Endpoint || strings.HasSuffix(url, "://"+r.Endpoint) })
}

func (a *app) getStatuses(ctx context.Context, endpoints []string) []memberStatusRecord {
	records := make([]memberStatusRecord, len(endpoints))
	var group sync.WaitGroup
	for index, endpoint := range endpoints {
		group.Go(func() { records[index] = a.getStatus(ctx, endpoint) })
	}
	group.Wait()
	return records
}

func (a *app) getStatus(ctx context.Context, endpoint string) memberStatusRecord {
	connection, response, err := a.connection.dialEndpoints(ctx, []string{endpoint})
	if err != nil {
		return newUnreachableRecord(endpoint, err)
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(rpcmeta.AllowWithoutQuorum(ctx), a.connection.dialTimeout)
	defer cancel()
	// Without the list, the member's own status still helps.
	list, _ := pb.NewClusterClient(connection.ActiveConnection()).MemberList(ctx, &pb.MemberListRequest{})
	record := memberStatusRecord{
		ID: formatID(response.Header.GetMemberId()), Endpoint: endpoint, Role: roleFollower,
		Revision: response.Header.GetRevision(), Term: response.RaftTerm, DiskBytes: response.DbSize, Problems: listProblems(response),
		clusterID: response.Header.GetClusterId(), members: list.GetMembers(), appliedIndex: response.RaftAppliedIndex,
	}
	var header metadata.MD
	maintenance := pb.NewMaintenanceClient(connection.ActiveConnection())
	_, _ = maintenance.Status(ctx, &pb.StatusRequest{}, grpc.Header(&header)) // After an error, the build is unknown.
	record.Build = strings.Join(header.Get(rpcmeta.BuildKey), "")
	if response.IsLearner {
		record.Role = roleLearner
	} else if response.Leader != 0 && response.Leader == response.Header.GetMemberId() {
		record.Role = roleLeader
	}
	return record
}

// listProblems returns a member's errors with only its own alarms. As in etcd, its status has those of all members.
func listProblems(response *pb.StatusResponse) []string {
	var problems []string
	ownAlarmPrefix := fmt.Sprintf("memberID:%d alarm:", response.Header.GetMemberId())
	for _, message := range response.Errors {
		if alarm, isOwnAlarm := strings.CutPrefix(message, ownAlarmPrefix); isOwnAlarm {
			problems = append(problems, strings.TrimSpace(alarm)+" alarm")
		} else if !strings.HasPrefix(message, "memberID:") {
			problems = append(problems, errorPrefixPattern.ReplaceAllString(message, ""))
		}
	}
	return problems
}
