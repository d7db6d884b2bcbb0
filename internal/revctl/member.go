package revctl

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	clientv3 "go.etcd.io/etcd/client/v3"
)

type memberRecord struct {
	Name       string   `json:"name,omitempty"`
	ID         string   `json:"id"`
	IsLearner  bool     `json:"learner"`
	PeerURLs   []string `json:"peer_urls,omitempty"`
	ClientURLs []string `json:"client_urls,omitempty"`
}

func newMemberRecord(member *pb.Member) memberRecord {
	return memberRecord{
		Name: member.Name, ID: formatID(member.ID), IsLearner: member.IsLearner, PeerURLs: member.PeerURLs, ClientURLs: member.ClientURLs,
	}
}

func formatID(id uint64) string { return types.ID(id).String() }

func describeMember(member *pb.Member) string {
	if member.Name == "" {
		return formatID(member.ID) + " (unnamed until its first start)"
	}
	return fmt.Sprintf("%s (%s)", member.Name, formatID(member.ID))
}

func (a *app) newMemberCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "member",
		Aliases: []string{"members"},
		Short:   "List and change the members of the cluster",
		Long:    "List and change the members of the cluster. MEMBER is a name or a hexadecimal id.",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	remove := a.newMemberChangeCommand("remove", "Remove a member permanently", "Removed member %s.\n",
		func(ctx context.Context, member *pb.Member) error {
			if err := a.requestConfirmation(ctx, "Remove member "+describeMember(member)+" permanently?"); err != nil {
				return err
			}
			ctx, cancel := a.client.LimitContext(ctx)
			defer cancel()
			_, err := a.client.MemberRemove(ctx, member.ID)
			return err
		})
	command.AddCommand(
		&cobra.Command{Use: "list", Short: "List the members", Args: requireArguments(0, 0), RunE: a.runConnected(a.printMembers)},
		a.newMemberAddCommand(),
		a.newMemberChangeCommand("promote", "Make a learner that has caught up a voter", "Member %s is a voter.\n", a.promoteMember),
		remove,
		a.newMemberUpdateCommand(),
		a.newMemberChangeCommand("move-leader", "Transfer leadership to a voter", "Member %s is the leader.\n", a.moveLeader),
		a.newAttestCommand(),
	)
	return command
}

// listMembers returns the members, sorted by name.
func (a *app) listMembers(ctx context.Context, options ...clientv3.OpOption) ([]*pb.Member, error) {
	ctx, cancel := a.client.LimitContext(ctx)
	defer cancel()
	response, err := a.client.MemberList(ctx, options...)
	if err != nil {
		return nil, fmt.Errorf("list members: %w", err)
	}
	slices.SortStableFunc(response.Members, func(a, b *pb.Member) int { return cmp.Compare(a.Name, b.Name) })
	return response.Members, nil
}

func (a *app) printMembers(ctx context.Context, _ []string) error {
	members, err := a.listMembers(ctx, clientv3.WithSerializable())
	if err != nil {
		return err
	}
	var records []memberRecord
	var rows [][]string
	for _, member := range members {
		role := "voter"
		if member.IsLearner {
			role = roleLearner
		}
		records = append(records, newMemberRecord(member))
		rows = append(rows, []string{member.Name, formatID(member.ID), role, strings.Join(member.PeerURLs, ","), strings.Join(member.ClientURLs, ",")})
	}
	return a.printResult(records, formatTableRows([]string{"NAME", "ID", "ROLE", "PEER URLS", "CLIENT URLS"}, rows))
}

func (a *app) newMemberChangeCommand(verb, summary, outcomeFormat string, change func(context.Context, *pb.Member) error) *cobra.Command {
	return &cobra.Command{
		Use:   verb + " MEMBER",
		Short: summary,
		Args:  requireArguments(1, 1),
		RunE: a.runConnected(func(ctx context.Context, arguments []string) error {
			member, err := a.findMember(ctx, arguments[0])
			if err != nil {
				return err
			}
			if err := change(ctx, member); err != nil {
				return fmt.Errorf("%s %s: %w", verb, describeMember(member), err)
			}
			return a.printResult(newMemberRecord(member), fmt.Sprintf(outcomeFormat, describeMember(member)))
		}),
	}
}

func (a *app) findMember(ctx context.Context, nameOrID string) (*pb.Member, error) {
	members, err := a.listMembers(ctx, clientv3.WithSerializable())
	if err != nil {
		return nil, err
	}
	nameOrID = strings.TrimSpace(nameOrID)
	memberID, _ := strconv.ParseUint(strings.TrimPrefix(strings.ToLower(nameOrID), "0x"), 16, 64)
	var matches []*pb.Member
	var descriptions []string
	for _, member := range members {
		if member.ID == memberID || member.Name != "" && strings.EqualFold(member.Name, nameOrID) {
			matches = append(matches, member)
		}
		descriptions = append(descriptions, describeMember(member))
	}
	if len(matches) != 1 {
		return nil, fmt.Errorf("%q matches %s, expected one of %s", nameOrID, formatCount(len(matches), "member"), strings.Join(descriptions, ", "))
	}
	return matches[0], nil
}

func (a *app) promoteMember(ctx context.Context, member *pb.Member) error {
	ctx, cancel := a.client.LimitContext(ctx)
	defer cancel()
	_, err := a.client.MemberPromote(ctx, member.ID)
	member.IsLearner = false
	return err
}

// moveLeader connects to the leader, because no other member accepts the request.
func (a *app) moveLeader(ctx context.Context, member *pb.Member) error {
	statuses := a.listMemberStatuses(ctx, nil)
	// A leader that has just been cut off still reports that role, in an earlier term.
	slices.SortStableFunc(statuses, func(a, b memberStatusRecord) int { return cmp.Compare(b.Term, a.Term) })
	index := slices.IndexFunc(statuses, func(status memberStatusRecord) bool { return status.Role == roleLeader })
	if index < 0 {
		return errors.New("no leader is reachable; see \"revctl status\"")
	}
	leader, _, err := a.connection.dialEndpoints(ctx, []string{statuses[index].Endpoint})
	if err != nil {
		return err
	}
	defer leader.Close()
	ctx, cancel := leader.LimitContext(ctx)
	defer cancel()
	_, err = leader.MoveLeader(ctx, member.ID)
	return err
}

func (a *app) newMemberAddCommand() *cobra.Command {
	var peerURLs []string
	var isLearner bool
	command := &cobra.Command{
		Use:     "add NAME --peer-urls URLS",
		Short:   "Add a learner, and print the flags to start it with",
		Example: "  revctl member add node6 --peer-urls https://10.0.0.6:2380",
		Args:    requireArguments(1, 1),
	}
	command.Flags().StringSliceVar(&peerURLs, "peer-urls", nil, "URLs at which the other members reach the new one")
	command.Flags().BoolVar(&isLearner, "learner", true, "add a non-voting member; with =false, it counts toward the quorum before it runs")
	_ = command.MarkFlagRequired("peer-urls")
	command.RunE = a.runConnected(func(ctx context.Context, arguments []string) error {
		name, addMember := arguments[0], a.client.MemberAdd
		if err := a.validateNewMember(ctx, name, peerURLs); err != nil {
			return err
		}
		if isLearner {
			addMember = a.client.MemberAddAsLearner
		}
		ctx, cancel := a.client.LimitContext(ctx)
		defer cancel()
		response, err := addMember(ctx, peerURLs)
		if err != nil {
			return fmt.Errorf("add member with --peer-urls %q: %w", peerURLs, err)
		}
		var initialCluster []string
		for _, member := range response.Members {
			if member.ID == response.Member.ID {
				member.Name = name
			}
			for _, url := range member.PeerURLs {
				initialCluster = append(initialCluster, cmp.Or(member.Name, formatID(member.ID))+"="+url)
			}
		}
		response.Member.Name = name
		record := struct {
			memberRecord
			Flags []string `json:"flags"`
		}{newMemberRecord(response.Member), []string{
			"--name=" + name, "--initial-cluster-state=existing",
			"--initial-advertise-peer-urls=" + strings.Join(response.Member.PeerURLs, ","), "--initial-cluster=" + strings.Join(initialCluster, ","),
		}}
		text := fmt.Sprintf("Added member %s. Start \"revstore serve\" with its listener and TLS flags, and:\n  %s\n", describeMember(response.Member), formatCommand(record.Flags))
		if isLearner {
			text += fmt.Sprintf("When it has caught up, \"revctl member promote %s\" makes it a voter.\n", name)
		}
		return a.printResult(record, text)
	})
	return command
}

// validateNewMember refuses a member that could be added, but not started with the printed flags.
func (a *app) validateNewMember(ctx context.Context, name string, peerURLs []string) error {
	if name == "" || strings.ContainsAny(name, ",= ") {
		return fmt.Errorf("NAME is %q, expected a name without commas, equals signs and spaces", name)
	}
	if err := validatePeerURLs(peerURLs); err != nil {
		return err
	}
	members, err := a.listMembers(ctx, clientv3.WithSerializable())
	for _, member := range members {
		if strings.EqualFold(member.Name, name) {
			return fmt.Errorf("member %s already has the name %q; remove it first, or choose another name", formatID(member.ID), name)
		}
	}
	return err
}

func validatePeerURLs(peerURLs []string) error {
	hasInvalidPort := func(peerURL url.URL) bool {
		port, err := strconv.ParseUint(peerURL.Port(), 10, 16)
		return err != nil || port == 0
	}
	if parsed, err := types.NewURLs(peerURLs); err != nil || slices.ContainsFunc(parsed, hasInvalidPort) {
		return fmt.Errorf("--peer-urls is %q, expected http://HOST:PORT or https://HOST:PORT with a port from 1 to 65535",
			strings.Join(peerURLs, ","))
	}
	return nil
}

func (a *app) newMemberUpdateCommand() *cobra.Command {
	var peerURLs []string
	const outcomeFormat = "Updated member %s. Restart it with these URLs in --listen-peer-urls, " +
		"--initial-advertise-peer-urls and --initial-cluster.\n"
	command := a.newMemberChangeCommand("update", "Change the peer URLs of a member", outcomeFormat,
		func(ctx context.Context, member *pb.Member) error {
			member.PeerURLs = strings.Fields(strings.Join(peerURLs, " "))
			if err := validatePeerURLs(member.PeerURLs); err != nil {
				return err
			}
			ctx, cancel := a.client.LimitContext(ctx)
			defer cancel()
			_, err := a.client.MemberUpdate(ctx, member.ID, member.PeerURLs)
			return err
		})
	command.Use += " --peer-urls URLS"
	command.Flags().StringSliceVar(&peerURLs, "peer-urls", nil, "URLs at which the other members reach this one")
	_ = command.MarkFlagRequired("peer-urls")
	return command
}
