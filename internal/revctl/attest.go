package revctl

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
)

// attestTarget is the member at one endpoint. evidence is nil if err is set.
type attestTarget struct {
	endpoint string
	evidence *historypb.AttestEvidence
	err      error
}

func (a *app) newAttestCommand() *cobra.Command {
	var statement historypb.AttestRequest
	var isLatestCopy bool
	command := &cobra.Command{
		Use:   "attest --endpoints URLS (--disk-not-restored | --members-lost)",
		Short: "Let members vote that wait for unreachable members",
		Long: "Let members vote that wait for unreachable members, because they cannot prove that their disks are the ones\n" +
			"they last wrote. A false statement can lose acknowledged writes.\n" +
			"It checks each disk, and refuses a statement that the evidence contradicts.\n" +
			"With one endpoint and --latest-copy, it accepts a copied directory too.\n" +
			"If --members-lost may lose writes, the revision jumps and all watches end as compacted.",
		Args: requireArguments(0, 0),
		// The usual selection of endpoints would wait for the quorum that is missing.
		PreRun: func(*cobra.Command, []string) { a.connection.isWithoutQuorum = true },
	}
	flags := command.Flags()
	flags.BoolVar(&statement.DiskNotRestored, "disk-not-restored", false, "no data directory was restored from a copy, and the disks honor fsync")
	flags.BoolVar(&statement.MembersLost, "members-lost", false,
		"the unreachable members are permanently lost, with any writes that only they held")
	flags.BoolVar(&isLatestCopy, "latest-copy", false,
		"the directory of the only endpoint was copied, moved or modified, and has all of the member's last run")
	command.MarkFlagsOneRequired("disk-not-restored", "members-lost")
	command.RunE = a.runConnected(func(ctx context.Context, _ []string) error {
		if endpoints := a.connection.listEndpoints(); len(endpoints) == 1 {
			return a.attestMember(ctx, endpoints[0], &statement, isLatestCopy)
		}
		return a.attestCluster(ctx, &statement)
	})
	return command
}

func (a *app) attestMember(ctx context.Context, endpoint string, statement *historypb.AttestRequest, isLatestCopy bool) error {
	question := "A false statement can lose acknowledged writes. Attest for " + endpoint + "?"
	if target := a.listAttestTargets(ctx)[0]; statement.DiskNotRestored && target.isContradicted() {
		if !isLatestCopy {
			return fmt.Errorf("nothing was attested: the log of %s was %s. If it is an earlier copy, it lacks writes: follow \"revctl status\". "+
				"If it was copied after the member's last run, add --latest-copy", endpoint, target.describeDisk())
		}
		question = "The member's log was " + target.describeDisk() + ". " + question
	}
	if err := a.requestConfirmation(ctx, question); err != nil {
		return err
	}
	memberID, err := a.client.Attest(ctx, statement)
	if err != nil {
		return fmt.Errorf("attest: %w", err)
	}
	id := formatID(memberID)
	return a.printResult(map[string]string{"id": id}, "Member "+id+" accepted the statement.\n")
}

// attestCluster makes the statement about the disks first, so that no write is given up if that suffices.
func (a *app) attestCluster(ctx context.Context, statement *historypb.AttestRequest) error {
	targets := a.listAttestTargets(ctx)
	isServing := !slices.ContainsFunc(targets, attestTarget.isWaiting) && a.hasQuorumEndpoint(ctx)
	if !isServing {
		// The search for a quorum has taken --dial-timeout, in which a wait can have begun.
		targets = a.listAttestTargets(ctx)
	}
	fmt.Fprint(a.stderr, formatAttestTargets(targets))
	if !slices.ContainsFunc(targets, attestTarget.isWaiting) {
		return describeMissingWait(targets, isServing)
	}
	if index := slices.IndexFunc(targets, attestTarget.isContradicted); index >= 0 && statement.DiskNotRestored {
		return fmt.Errorf("nothing was attested: the log of %s was %s. If it is an earlier copy, omit that endpoint. "+
			"If it was copied after the member had stopped, attest with only that endpoint and --latest-copy",
			targets[index].endpoint, targets[index].describeDisk())
	}
	if err := a.requestConfirmation(ctx, describeAttestRisk(targets, statement)+" Attest?"); err != nil {
		return err
	}
	var attestedEndpoints []string
	var refusals []error
	for _, step := range []*historypb.AttestRequest{{DiskNotRestored: statement.DiskNotRestored}, {MembersLost: statement.MembersLost}} {
		if !step.DiskNotRestored && !step.MembersLost {
			continue
		}
		for _, target := range targets {
			if !target.isWaiting() || step.DiskNotRestored && !target.evidence.WaitsForDisk {
				continue
			}
			// An earlier statement can have ended this member's wait, so a refusal matters only without a quorum.
			if _, err := a.sendAttestRequest(ctx, target.endpoint, step); err != nil {
				refusals = append(refusals, fmt.Errorf("%s: %w", target.endpoint, err))
			} else if !slices.Contains(attestedEndpoints, target.endpoint) {
				attestedEndpoints = append(attestedEndpoints, target.endpoint)
			}
		}
		if a.hasQuorumEndpoint(ctx) {
			text := fmt.Sprintf("%s accepted the statement, and the cluster serves.\n", formatCount(len(attestedEndpoints), "member"))
			return a.printResult(map[string][]string{"attested_endpoints": attestedEndpoints}, text)
		}
	}
	return errors.Join(fmt.Errorf("%s accepted the statement, but no majority serves within %s (--dial-timeout); see \"revctl status\"",
		formatCount(len(attestedEndpoints), "member"), a.connection.dialTimeout), errors.Join(refusals...))
}

// describeMissingWait returns the error for targets of which none reports a wait.
func describeMissingWait(targets []attestTarget, isServing bool) error {
	if isServing {
		return errors.New("no member at --endpoints waits for a statement, and the cluster serves")
	}
	errs := []error{errors.New("no majority serves, but no member at --endpoints has reported a wait. A member does so " +
		"after five election timeouts without a leader, so repeat the command; see \"revctl status\"")}
	for _, target := range targets {
		if target.evidence == nil {
			errs = append(errs, fmt.Errorf("%s gave no evidence: if it runs c534272, attest with only that endpoint", target.endpoint))
		}
	}
	return errors.Join(errs...)
}

func (a *app) listAttestTargets(ctx context.Context) []attestTarget {
	endpoints := a.connection.listEndpoints()
	targets := make([]attestTarget, len(endpoints))
	var group sync.WaitGroup
	for index, endpoint := range endpoints {
		group.Go(func() {
			response, err := a.sendAttestRequest(ctx, endpoint, &historypb.AttestRequest{Describe: true})
			targets[index] = attestTarget{endpoint: endpoint, evidence: response.GetEvidence(), err: err}
		})
	}
	group.Wait()
	return targets
}

func (a *app) sendAttestRequest(
	ctx context.Context, endpoint string, request *historypb.AttestRequest,
) (*historypb.AttestResponse, error) {
	connection, _, err := a.connection.dialEndpoints(ctx, []string{endpoint})
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	ctx, cancel := connection.LimitContext(ctx)
	defer cancel()
	return historypb.NewHistoryClient(connection.ActiveConnection()).Attest(ctx, request)
}

func (t attestTarget) isWaiting() bool { return t.evidence.GetWaitReason() != "" }

func (t attestTarget) isContradicted() bool {
	return t.evidence.GetWaitsForDisk() && !t.evidence.GetIsOriginal()
}

func (t attestTarget) describeDisk() string {
	switch {
	case t.err != nil:
		return "unknown: " + errorPrefixPattern.ReplaceAllString(t.err.Error(), "")
	case !t.isWaiting():
		return "not waiting"
	case !t.evidence.WaitsForDisk:
		return "cannot be attested: " + t.evidence.WaitReason
	case t.evidence.IsOriginal:
		return "original files; a snapshot of the disk would look the same"
	default:
		return "copied, moved or modified after its last write"
	}
}

func formatAttestTargets(targets []attestTarget) string {
	var rows [][]string
	for _, target := range targets {
		lastEntryTime := ""
		if unixNanos := target.evidence.GetLastEntryUnixNanos(); unixNanos != 0 {
			lastEntryTime = formatTime(client.ConvertUnixNanos(unixNanos))
		}
		rows = append(rows, []string{target.endpoint, lastEntryTime, target.describeDisk()})
	}
	return formatTableRows([]string{"ENDPOINT", "LOG ENDS", "DISK"}, rows)
}

func describeAttestRisk(targets []attestTarget, statement *historypb.AttestRequest) string {
	var newestUnixNanos int64
	for _, target := range targets {
		newestUnixNanos = max(newestUnixNanos, target.evidence.GetLastEntryUnixNanos())
	}
	writes := "writes that only the unreachable members hold"
	if newestUnixNanos != 0 {
		writes += ", made after " + formatTime(client.ConvertUnixNanos(newestUnixNanos)) + ","
	}
	var sentences []string
	if statement.DiskNotRestored {
		sentences = append(sentences, "If one of these disks was rolled back, "+writes+" are lost.")
	}
	if statement.MembersLost {
		sentences = append(sentences, "With --members-lost, any "+writes+" are lost, and the revision can jump.")
	}
	return strings.Join(sentences, " ")
}
