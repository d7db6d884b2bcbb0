package replica

import (
	"cmp"
	"context"
	"fmt"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/consensus"
	"github.com/voskar-cloud/revstore/internal/consensus/rejoin"
)

// Attest ends this member's wait for unreachable members.
func (r *Replica) Attest(_ context.Context, request *historypb.AttestRequest) error {
	err := r.node.Attest(request.GetDiskNotRestored(), request.GetMembersLost())
	if err == nil {
		return nil
	}
	advice := "its status names the statement that it needs, if any"
	if wait := r.node.GetStatus().Wait; wait.Reason != "" {
		advice = r.formatAdvice(wait)
	}
	return grpcstatus.Errorf(codes.FailedPrecondition, "member %s %v; %s", r.config.Name, err, advice)
}

// GetAttestEvidence implements api.Member.
func (r *Replica) GetAttestEvidence() *historypb.AttestEvidence {
	wait, evidence := r.node.GetStatus().Wait, r.node.GetEvidence()
	return &historypb.AttestEvidence{
		WaitReason: wait.Reason, WaitsForDisk: wait.IsForDisk,
		IsOriginal: evidence.IsOriginal, LastEntryUnixNanos: evidence.LastUnixNanos,
	}
}

// formatAdvice returns what ends wait. The command comes last, so that it can be copied.
func (r *Replica) formatAdvice(wait consensus.Wait) string {
	if wait.Obstacle == rejoin.ObstacleNoStorage {
		return fmt.Sprintf("%s: put back the directory replica/storage of that member, and restart it. "+
			"If that directory is lost, put a copy of another member's in its place, made while that member is stopped. "+
			"Only if no copy ends this wait, move the member's data directory away, which gives up those entries", wait.Obstacle)
	}
	if wait.IsLearner && wait.Obstacle == "" {
		return "a learner needs a leader, so follow the advice of the voters"
	}
	advice, lossCondition := "start the unreachable members or, ", "they are lost for good"
	if wait.HearsAllVoters {
		advice, lossCondition = "", "no other member's disk can be attested"
	}
	if wait.AttestablePeers != "" && !wait.IsForDisk {
		advice += "first follow the advice of " + wait.AttestablePeers + ", which can end this wait without a loss; then, "
	}
	var lossRemedy string
	switch wait.Obstacle {
	case "":
		lossRemedy = "use the flag --members-lost instead"
	case rejoin.ObstacleNoData:
		lossRemedy = fmt.Sprintf("restore a backup, because %s", wait.Obstacle)
	default:
		lossRemedy = fmt.Sprintf(`restore a rescue backup from "revctl snapshot save --without-quorum", because %s`, wait.Obstacle)
	}
	formatCommand := func(flag string) string {
		return fmt.Sprintf("run: revctl member attest %s --endpoints %s", flag, cmp.Or(r.config.ClientURLs...))
	}
	if wait.IsForDisk && !wait.IsDiskOriginal {
		return fmt.Sprintf("%sif its directory, which was copied, moved or modified, has all of its last run (if not, and %s, %s), %s --latest-copy",
			advice, lossCondition, lossRemedy, formatCommand("--disk-not-restored"))
	}
	if wait.IsForDisk {
		return fmt.Sprintf("%sif its disk was not restored from a copy (if it was, and %s, %s), %s",
			advice, lossCondition, lossRemedy, formatCommand("--disk-not-restored"))
	}
	if wait.Obstacle == "" {
		lossRemedy = formatCommand("--members-lost")
	}
	return fmt.Sprintf("%sif %s, %s", advice, lossCondition, lossRemedy)
}
