package revctl

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/internal/clusterversion"
)

const erasePollInterval = 200 * time.Millisecond

type purgeRecord struct {
	OldestRevision int64 `json:"oldest_revision"`
	// PendingMembers have not confirmed that they erased the purged versions from their files.
	PendingMembers []string `json:"pending_members,omitempty"`
}

func (a *app) newPurgeCommand() *cobra.Command {
	var (
		revision     revisionFlags
		purgesAll    bool
		eraseTimeout time.Duration
		location     string
	)
	command := &cobra.Command{
		Use:   "purge (--revision N | --at TIME | --all) [--archive URL]",
		Short: "Discard history irreversibly, for a leaked secret or a full disk",
		Long: "Discard the history of all keys before a revision, and wait until every member has erased it from its files.\n" +
			"The versions that are current at that revision remain, so replace or delete a leaked secret first.\n" +
			"Watchers that are further behind must list again.\n\n" + timeHelp,
		Example: "  revctl purge --all\n  revctl purge --at 20m",
		Args:    requireArguments(0, 0),
	}
	revision.registerFlags(command, "discard the history before")
	command.Flags().BoolVar(&purgesAll, "all", false, "discard all history, and keep only the current state")
	command.Flags().DurationVar(&eraseTimeout, "wait", 5*time.Minute, "time to wait for the members to erase their files; 0 does not wait")
	command.Flags().StringVar(&location, "archive", "",
		"also have the archiver of `URL` replace all its points by a new base")
	command.RunE = a.runConnected(func(ctx context.Context, _ []string) error {
		hasArchive := command.Flags().Changed("archive")
		purgeRevision, resolveErr := revision.resolveRevision(ctx, a)
		window, err := a.getWindow(ctx)
		if hasArchive && revision.isBeforeWindow(resolveErr, window) {
			purgeRevision, resolveErr = window.OldestRevision, nil
		}
		if err := cmp.Or(resolveErr, err); err != nil {
			return err
		}
		if purgesAll == (purgeRevision != 0) {
			return errors.New("give exactly one of --revision N, --at TIME and --all")
		}
		if purgesAll {
			purgeRevision = window.Revision
		}
		question := fmt.Sprintf("%s\nIrreversibly discard the history of all keys before revision %d?", window, purgeRevision)
		purgeArchive := func(int64) error { return nil }
		if hasArchive {
			var warning string
			if purgeArchive, warning, err = a.prepareArchivePurge(ctx, location, eraseTimeout); err != nil {
				return err
			}
			question = warning + "\n" + question
		}
		if err := a.requestConfirmation(ctx, question); err != nil {
			return err
		}
		record, err := a.purgeHistory(ctx, purgeRevision)
		// Members can still have expired versions in the files that a base copies, so the purge follows the window.
		for hasArchive && errors.Is(err, rpctypes.ErrCompacted) {
			advanced, windowErr := a.getWindow(ctx)
			if windowErr != nil || advanced.OldestRevision <= purgeRevision {
				break
			}
			purgeRevision = advanced.OldestRevision
			record, err = a.purgeHistory(ctx, purgeRevision)
		}
		if err != nil {
			return err
		}
		if hasArchive {
			a.printNote("The purge does not reach backups: delete those that have the discarded versions.")
		} else {
			a.printNote("The purge does not reach backups or an archive: delete the backups that have the discarded " +
				"versions, and repeat it with --archive URL.")
		}
		if err := a.waitForErasure(ctx, record, purgeRevision, eraseTimeout); err != nil {
			return err
		}
		if !window.clusterVersion.Has(clusterversion.PurgeRequestRevision) {
			return purgeArchive(0)
		}
		return purgeArchive(purgeRevision)
	})
	return command
}

// prepareArchivePurge returns the function to call once every member has erased its files, and the warning for it.
func (a *app) prepareArchivePurge(
	ctx context.Context, location string, timeout time.Duration,
) (purgeArchive func(revision int64) error, warning string, _ error) {
	if timeout <= 0 {
		return nil, "", errors.New("--archive needs a positive --wait, because its new base must follow the erasure")
	}
	stored, status, err := a.readArchiveStatus(ctx, location)
	if err == nil {
		err = a.checkArchivedCluster(ctx, status)
	}
	if err != nil {
		return nil, "", fmt.Errorf("--archive: %w", err)
	}
	purgeArchive = func(revision int64) error {
		purgeNumber, err := stored.RequestPurge(ctx, revision)
		if err != nil {
			return fmt.Errorf("the archive is not purged: %w", err)
		}
		a.printNote("Waiting for the archiver to store a new base, and to delete the earlier files.")
		waitCtx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		if err := stored.WaitForPurge(waitCtx, purgeNumber, status.Newest.ClusterID); waitCtx.Err() != nil {
			return fmt.Errorf("the archive is not purged after %s (--wait); an archiver will do so once it runs, and "+
				`"revctl archive status" then lists only its new base`, timeout)
		} else if err != nil {
			return fmt.Errorf("the purge of the archive is not confirmed: %w", err)
		}
		a.printText("The archive has no file from before the purge.\n")
		return nil
	}
	warning = fmt.Sprintf("The archive loses all its points, from %s on.", formatTime(status.Bases[0].Time))
	return purgeArchive, warning, nil
}

func (a *app) purgeHistory(ctx context.Context, revision int64) (record purgeRecord, err error) {
	if record.OldestRevision, err = a.client.Purge(ctx, revision); err != nil {
		return record, fmt.Errorf("purge: %w", err)
	}
	a.printText(fmt.Sprintf("The oldest readable revision is %d.\n", record.OldestRevision))
	return record, nil
}

// waitForErasure prints record.
func (a *app) waitForErasure(
	ctx context.Context, record purgeRecord, revision int64, eraseTimeout time.Duration,
) error {
	if eraseTimeout <= 0 {
		return a.printResult(record, "")
	}
	a.printNote("Waiting for the members to erase their files.")
	deadline := time.Now().Add(eraseTimeout)
	// A member that is added during the wait can copy files that are not erased yet.
	var askedMembers []*pb.Member
	for len(record.PendingMembers) == 0 {
		members, err := a.listMembers(ctx)
		if err != nil {
			return errors.Join(a.printResult(record, ""), fmt.Errorf("the erasure is not confirmed: %w", err))
		}
		if slices.EqualFunc(members, askedMembers, func(a, b *pb.Member) bool { return a.ID == b.ID }) {
			return a.printResult(record, "Every member has erased the purged versions.\n")
		}
		askedMembers, record.PendingMembers = members, a.confirmErasure(ctx, members, revision, deadline, eraseTimeout)
	}
	err := fmt.Errorf("the purged versions may still be in the files of %s, until each has caught up and erased them",
		strings.Join(record.PendingMembers, ", "))
	return errors.Join(a.printResult(record, ""), err)
}

// confirmErasure returns the members that have not confirmed the erasure of revision by deadline, which ends eraseTimeout.
func (a *app) confirmErasure(
	ctx context.Context, members []*pb.Member, revision int64, deadline time.Time, eraseTimeout time.Duration,
) (pendingMembers []string) {
	// Each member has a record with its id. One without is an unreachable endpoint, such as that of a removed member.
	statuses := slices.DeleteFunc(a.listMemberStatuses(ctx, members), func(member memberStatusRecord) bool { return member.ID == "" })
	eraseErrors := make([]error, len(statuses))
	for _, member := range statuses {
		if member.Role == roleUnreachable {
			a.printNote("%s has not answered yet.", cmp.Or(member.Name, member.ID))
		}
	}
	// A member that has confirmed can install a snapshot from one that has not, so all must confirm without a wait.
	var hasWaited atomic.Bool
	for isFirstRound := true; isFirstRound || hasWaited.Swap(false) && cmp.Or(eraseErrors...) == nil; isFirstRound = false {
		var group sync.WaitGroup
		for index, member := range statuses {
			endpoints := []string{member.Endpoint}
			if memberIndex := slices.IndexFunc(members, member.describesMember); memberIndex >= 0 {
				endpoints = append(endpoints, members[memberIndex].ClientURLs...)
			}
			group.Go(func() {
				eraseErrors[index] = a.waitUntilErased(ctx, member.ID, endpoints, revision, func() error {
					hasWaited.Store(true)
					if time.Now().After(deadline) {
						return fmt.Errorf("not finished within %s (--wait)", eraseTimeout)
					}
					return nil
				})
			})
		}
		group.Wait()
	}
	for index, member := range statuses {
		if eraseErrors[index] != nil {
			pendingMembers = append(pendingMembers, cmp.Or(member.Name, member.ID))
			a.printNote("%s: %v", pendingMembers[len(pendingMembers)-1], eraseErrors[index])
		}
	}
	return pendingMembers
}

// waitUntilErased asks the first of endpoints, and the next once another member answers there, as through a proxy. It calls
// checkDeadline after each answer that is no confirmation.
func (a *app) waitUntilErased(ctx context.Context, expectedID string, endpoints []string, revision int64, checkDeadline func() error) error {
	if endpoints[0] == "" {
		// A member receives data before it publishes its client URLs.
		return errors.New("it has published no client URL; start or remove it")
	}
	for ; ; time.Sleep(erasePollInterval) {
		memberID, erasedRevision, readErr := a.readErasedRevision(ctx, endpoints[0])
		err := cmp.Or(ctx.Err(), checkMemberID(endpoints[0], memberID, expectedID))
		switch {
		case err != nil && ctx.Err() == nil && len(endpoints) > 1:
			endpoints = endpoints[1:]
		case err != nil || erasedRevision >= revision:
			return err
		default:
			if err := checkDeadline(); err != nil {
				return errors.Join(err, readErr)
			}
		}
	}
}

// readErasedRevision connects for each call, because the member may have restarted. memberID is empty if it did not answer.
func (a *app) readErasedRevision(ctx context.Context, endpoint string) (memberID string, erasedRevision int64, err error) {
	member, memberStatus, err := a.connection.dialEndpoints(ctx, []string{endpoint})
	if err != nil {
		return "", 0, err
	}
	defer member.Close()
	retention, err := member.GetRetention(ctx)
	return formatID(cmp.Or(retention.GetMemberId(), memberStatus.Header.GetMemberId())), retention.GetErasedRevision(), err
}
