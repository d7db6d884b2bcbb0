package bootstrap

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/voskar-cloud/revstore/internal/consensus/membership"
	"github.com/voskar-cloud/revstore/internal/replica"
)

// readErrorDelay limits the rate of attempts to open unreadable data, and lets the other voters elect a leader.
const readErrorDelay = time.Second

// HandleReadError must be called after the replica has failed with cause, a vfs.ErrUnreadable, and is closed. It marks
// the data as damaged only if a majority of the voters serves without this member, and returns replica.ErrReopen.
//
// Each member stops serving before it asks, so members with simultaneous errors cannot discard a majority's data.
func (a *Agent) HandleReadError(ctx context.Context, cause error) error {
	if err := a.config.Environment.Sleep(ctx, readErrorDelay); err != nil {
		return errors.Join(cause, err)
	}
	// A founder's initial data cannot be set aside.
	if a.directory.record.Identity.IsFounder || !a.hasOtherServingMajority(a.pollOwnCluster(ctx)) {
		return fmt.Errorf("%w: its files are kept, because no majority serves without this member; check the disk: %w", replica.ErrReopen, cause)
	}
	if err := replica.MarkDamaged(a.directory.fileSystem, a.directory.ReplicaPath); err != nil {
		return errors.Join(cause, err)
	}
	return fmt.Errorf("%w: %w", replica.ErrReopen, cause)
}

// checkUnreadableIdentity lets an unreadable identity file count as damaged under the condition of HandleReadError.
func (a *Agent) checkUnreadableIdentity(ctx context.Context) error {
	cause := a.directory.readError
	if cause == nil {
		return nil
	}
	if err := a.config.Environment.Sleep(ctx, readErrorDelay); err != nil {
		return errors.Join(cause, err)
	}
	_, recorded, _ := a.loadMemberFile() // The file only adds peers to ask.
	if !a.hasOtherServingMajority(selectClusterReplies(a.pollKnownPeers(ctx, recorded.Members), 0)) {
		return fmt.Errorf("its files are kept, because no majority serves without this member; check the disk: %w", cause)
	}
	return nil
}

// hasOtherServingMajority reports whether replies, a result of selectClusterReplies, show that a majority of the voters
// serves under one leader that is not this member.
func (a *Agent) hasOtherServingMajority(replies []reply) bool {
	replies = slices.DeleteFunc(replies, func(r reply) bool {
		return r.LeaderID == 0 || r.LeaderID == findMember(r.Members, a.config.Self.URLs).GetID()
	})
	if len(replies) == 0 {
		return false
	}
	newest := replies[0]
	voterCount, servingCount := 0, 0
	for _, member := range newest.Members {
		if member.GetIsLearner() {
			continue
		}
		voterCount++
		if slices.ContainsFunc(replies, func(r reply) bool { return r.LeaderID == newest.LeaderID && hasPeerURL(member, r.peer.URLs) }) {
			servingCount++
		}
	}
	return servingCount >= membership.GetMajority(voterCount)
}
