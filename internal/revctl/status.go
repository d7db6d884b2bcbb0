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
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/client"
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
}

func (w windowRecord) String() string {
	formatBound := func(revision int64, commitTime time.Time) string {
		if commitTime.IsZero() {
			return fmt.Sprint(revision)
		}
		return fmt.Sprintf("%d (%s)", revision, formatTime(commitTime))
	}
	return fmt.Sprintf("History holds revisions %s to %s, with a retention of %s.",
		formatBound(w.OldestRevision, w.OldestTime), formatBound(w.Revision, w.Time), w.Retention)
}

func (a *app) getWindow(ctx context.Context) (windowRecord, error) {
	response, err := a.client.GetRetention(ctx)
	return windowRecord{
		Retention:      time.Duration(response.GetRetentionNanos()).String(),
		OldestRevision: response.GetOldestRevision(), OldestTime: client.ConvertUnixNanos(response.GetOldestCommitUnixNanos()),
		Revision: response.GetRevision(), Time: client.ConvertUnixNanos(response.GetCommitUnixNanos()),
	}, err
}

type memberStatusRecord struct {
	Name      string   `json:"name,omitempty"`
	ID        string   `json:"id,omitempty"`
	Endpoint  string   `json:"endpoint,omitempty"`
	Role      string   `json:"role"`
	Revision  int64    `json:"revision,omitempty"`
	Term      uint64   `json:"term,omitempty"`
	DiskBytes int64    `json:"disk_bytes,omitempty"`
	Problems  []string `json:"problems,omitempty"`
}

type statusRecord struct {
	Members []memberStatusRecord `json:"members"`
	// History is absent if the cluster cannot serve a linearizable read.
	History windowRecord `json:"history,omitzero"`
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
			var windowErr error
			var group sync.WaitGroup
			group.Go(func() { record.History, windowErr = a.getWindow(ctx) })
			record.Members = a.listMemberStatuses(ctx)
			group.Wait()
			var rows [][]string
			for _, member := range record.Members {
				rows = append(rows, []string{
					member.Name, member.ID, member.Endpoint, member.Role, formatNumber(member.Revision),
					formatNumber(member.Term), formatBytes(member.DiskBytes), strings.Join(member.Problems, "; "),
				})
			}
			text := formatTableRows([]string{"NAME", "ID", "ENDPOINT", "ROLE", "REVISION", "TERM", "DISK", "PROBLEMS"}, rows)
			if windowErr == nil {
				return a.printResult(record, text+record.History.String()+"\n")
			}
			if errors.Is(windowErr, context.DeadlineExceeded) {
				windowErr = fmt.Errorf("no linearizable read within %s: no majority of the members is reachable and able to vote", a.client.RequestTimeout)
			}
			return errors.Join(a.printResult(statusRecord{Members: record.Members}, text), windowErr)
		}),
	}
}

func formatBytes(byteCount int64) string {
	switch {
	case byteCount == 0:
		return ""
	case byteCount < 1<<20:
		return fmt.Sprintf("%.1f KiB", float64(byteCount)/(1<<10))
	default:
		return fmt.Sprintf("%.1f MiB", float64(byteCount)/(1<<20))
	}
}

// listMemberStatuses asks the endpoints, and then the remaining members at their advertised URLs.
func (a *app) listMemberStatuses(ctx context.Context) []memberStatusRecord {
	var members []*pb.Member
	var group sync.WaitGroup
	group.Go(func() { members, _ = a.listMembers(ctx) }) // Without the list, the endpoints' own statuses still help.
	records := a.getStatuses(ctx, a.connection.listEndpoints())
	group.Wait()
	findRecord := func(member *pb.Member) int {
		return slices.IndexFunc(records, func(record memberStatusRecord) bool {
			return record.ID == formatMemberID(member.ID) || slices.ContainsFunc(member.ClientURLs, func(url string) bool {
				return url == record.Endpoint || strings.HasSuffix(url, "://"+record.Endpoint)
			})
		})
	}
	var otherEndpoints []string
	for _, member := range members {
		if findRecord(member) < 0 && len(member.ClientURLs) > 0 {
			otherEndpoints = append(otherEndpoints, member.ClientURLs[0])
		}
	}
	records = append(records, a.getStatuses(ctx, otherEndpoints)...)
	for _, member := range members {
		index := findRecord(member)
		if index < 0 {
			index, records = len(records), append(records, memberStatusRecord{Role: roleUnreachable, Problems: []string{"has never started"}})
		}
		records[index].Name, records[index].ID = member.Name, formatMemberID(member.ID)
	}
	slices.SortStableFunc(records, func(a, b memberStatusRecord) int { return cmp.Compare(a.Name, b.Name) })
	return records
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
	connection, status, err := a.connection.dial(ctx, []string{endpoint})
	if err != nil {
		return memberStatusRecord{Endpoint: endpoint, Role: roleUnreachable, Problems: []string{err.Error()}}
	}
	defer connection.Close()
	record := memberStatusRecord{
		ID: formatMemberID(status.Header.GetMemberId()), Endpoint: endpoint, Role: roleFollower,
		Revision: status.Header.GetRevision(), Term: status.RaftTerm, DiskBytes: status.DbSize, Problems: listProblems(status),
	}
	if status.IsLearner {
		record.Role = roleLearner
	} else if status.Leader != 0 && status.Leader == status.Header.GetMemberId() {
		record.Role = roleLeader
	}
	return record
}

// listProblems returns a member's errors with only its own alarms. As in etcd, its status has those of all members.
func listProblems(status *pb.StatusResponse) []string {
	var problems []string
	ownAlarmPrefix := fmt.Sprintf("memberID:%d alarm:", status.Header.GetMemberId())
	for _, message := range status.Errors {
		if alarm, isOwnAlarm := strings.CutPrefix(message, ownAlarmPrefix); isOwnAlarm {
			problems = append(problems, strings.TrimSpace(alarm)+" alarm")
		} else if !strings.HasPrefix(message, "memberID:") {
			problems = append(problems, errorPrefixPattern.ReplaceAllString(message, ""))
		}
	}
	return problems
}

// listMembers returns one member's view of the membership, which needs no quorum.
func (a *app) listMembers(ctx context.Context) ([]*pb.Member, error) {
	ctx, cancel := a.client.LimitContext(ctx)
	defer cancel()
	response, err := a.client.MemberList(ctx, clientv3.WithSerializable())
	if err != nil {
		return nil, fmt.Errorf("list members: %w", err)
	}
	slices.SortStableFunc(response.Members, func(a, b *pb.Member) int { return cmp.Compare(a.Name, b.Name) })
	return response.Members, nil
}
