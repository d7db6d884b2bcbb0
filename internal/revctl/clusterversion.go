package revctl

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/versionpb"
)

var errNoVersionService = errors.New("no endpoint has the ClusterVersion service: " +
	`give --endpoints an upgraded member, or see the cluster version with "revctl status"`)

type memberVersionRecord struct {
	Name string `json:"name,omitempty"`
	ID   string `json:"id"`
	// MaxVersion is absent if the member is unreachable.
	MaxVersion int32 `json:"max_cluster_version,omitempty"`
	IsHolding  bool  `json:"is_holding,omitempty"`
}

type clusterVersionRecord struct {
	Version int32                 `json:"cluster_version"`
	Members []memberVersionRecord `json:"members"`

	// maxVersion is the highest that a member supports.
	maxVersion int32
}

func newClusterVersionRecord(state *versionpb.State) clusterVersionRecord {
	record := clusterVersionRecord{Version: state.GetVersion()}
	for _, member := range state.GetMembers() {
		record.maxVersion = max(record.maxVersion, member.MaxVersion)
		record.Members = append(record.Members, memberVersionRecord{
			Name: member.Name, ID: formatID(member.Id), MaxVersion: member.MaxVersion, IsHolding: member.IsHolding,
		})
	}
	slices.SortStableFunc(record.Members, func(a, b memberVersionRecord) int { return cmp.Compare(a.Name, b.Name) })
	return record
}

// listBlockers returns the names of the selected members, or nil if no member supports a higher version.
func (r clusterVersionRecord) listBlockers(isSelected func(memberVersionRecord) bool) (names []string) {
	for _, member := range r.Members {
		if r.Version < r.maxVersion && isSelected(member) {
			names = append(names, cmp.Or(member.Name, member.ID))
		}
	}
	return names
}

func (r clusterVersionRecord) listHolders() []string {
	return r.listBlockers(func(member memberVersionRecord) bool { return member.IsHolding })
}

func formatClusterVersion(version int32, holders []string) string {
	text := fmt.Sprintf("The cluster version is %d.\n", version)
	if len(holders) > 0 {
		text += fmt.Sprintf("It is held by --hold-cluster-version on %s, until \"revctl cluster-version finalize\".\n",
			strings.Join(holders, ", "))
	}
	return text
}

func (r clusterVersionRecord) String() string {
	var rows [][]string
	for _, member := range r.Members {
		supported, holds := fmt.Sprint(member.MaxVersion), "no"
		if member.MaxVersion == 0 {
			supported, holds = roleUnreachable, ""
		} else if member.IsHolding {
			holds = "yes"
		}
		rows = append(rows, []string{member.Name, member.ID, supported, holds})
	}
	text := formatTableRows([]string{"NAME", "ID", "SUPPORTS", "HOLDS"}, rows)
	text += formatClusterVersion(r.Version, r.listHolders())
	awaited := r.listBlockers(func(member memberVersionRecord) bool { return member.MaxVersion < r.maxVersion })
	if len(awaited) > 0 {
		text += fmt.Sprintf("Version %d needs %s to be upgraded and running.\n", r.maxVersion, strings.Join(awaited, ", "))
	}
	return text
}

func (a *app) newClusterVersionCommand() *cobra.Command {
	showVersion := a.runConnected(func(ctx context.Context, _ []string) error {
		record, _, err := a.readClusterVersion(ctx)
		if err != nil {
			return err
		}
		return a.printResult(record, record.String())
	})
	command := &cobra.Command{
		Use:   "cluster-version [show | finalize]",
		Short: "Show the cluster version, or complete an upgrade",
		Args:  requireArguments(0, 0),
		RunE:  showVersion,
	}
	command.AddCommand(&cobra.Command{
		Use:   "show",
		Short: "Show the cluster version, and the highest that each member supports",
		Args:  requireArguments(0, 0),
		RunE:  showVersion,
	}, &cobra.Command{
		Use:   "finalize",
		Short: "Raise a held cluster version, after which no member can return to the previous release",
		Args:  requireArguments(0, 0),
		RunE:  a.runConnected(func(ctx context.Context, _ []string) error { return a.finalizeClusterVersion(ctx) }),
	})
	return command
}

func (a *app) finalizeClusterVersion(ctx context.Context) error {
	record, endpoint, err := a.readClusterVersion(ctx)
	if err != nil {
		return err
	}
	if record.Version >= record.maxVersion {
		return a.printResult(record, fmt.Sprintf("The cluster version is already %d.\n", record.Version))
	}
	question := fmt.Sprintf("The previous release will open neither the members' data nor later backups.\n"+
		"Irreversibly raise the cluster version from %d to %d?", record.Version, record.maxVersion)
	if err := a.requestConfirmation(ctx, record.String()+question); err != nil {
		return err
	}
	record, err = a.callVersionService(ctx, endpoint,
		versionpb.ClusterVersion_Finalize_FullMethodName, &versionpb.FinalizeRequest{})
	if err != nil {
		return err
	}
	return a.printResult(record, formatClusterVersion(record.Version, nil))
}

// readClusterVersion returns the first answer of an endpoint. It asks all of them, because during an upgrade some run
// the previous release or are down.
func (a *app) readClusterVersion(ctx context.Context) (_ clusterVersionRecord, endpoint string, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		record   clusterVersionRecord
		endpoint string
		err      error
	}
	endpoints := a.client.Endpoints()
	answers := make(chan answer, len(endpoints))
	for _, endpoint := range endpoints {
		go func() {
			record, err := a.callVersionService(ctx, endpoint,
				versionpb.ClusterVersion_GetState_FullMethodName, &versionpb.GetStateRequest{})
			answers <- answer{record, endpoint, err}
		}()
	}
	err := errNoVersionService
	for range endpoints {
		received := <-answers
		if received.err == nil {
			return received.record, received.endpoint, nil
		}
		if status.Code(received.err) != codes.Unimplemented {
			err = received.err
		}
	}
	return clusterVersionRecord{}, "", err
}

func (a *app) callVersionService(
	ctx context.Context, endpoint, method string, request any,
) (clusterVersionRecord, error) {
	connection, _, err := a.connection.dialEndpoints(ctx, []string{endpoint})
	if err != nil {
		return clusterVersionRecord{}, err
	}
	defer connection.Close()
	ctx, cancel := a.client.LimitContext(ctx)
	defer cancel()
	state := &versionpb.State{}
	err = connection.ActiveConnection().Invoke(ctx, method, request, state)
	return newClusterVersionRecord(state), clientv3.ContextError(ctx, err)
}
