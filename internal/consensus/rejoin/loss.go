package rejoin

import (
	"maps"
	"slices"
	"time"

	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/consensus/membership"
)

const (
	// epochShift is the position of the epoch in a term. Elections alone never reach it.
	epochShift = 32
	// epochOrigin is the Unix time of the start of 2026.
	epochOrigin = 1_767_225_600
	// maxClockEpoch leaves room for later epochs if a clock is far ahead.
	maxClockEpoch = 1 << 30
)

// GetEpoch returns the epoch of term. A log whose epoch rises may lack entries that were committed in an earlier one.
func GetEpoch(term uint64) uint64 { return term >> epochShift }

// GetFirstTerm returns the lowest term of epoch.
func GetFirstTerm(epoch uint64) uint64 { return epoch << epochShift }

// Obstacle is the reason for which the running members cannot continue without the others. It is empty if they can.
type Obstacle string

// The obstacles, in the order in which they are checked.
const (
	ObstacleNoStorage  Obstacle = "a running member without its storage has a log with entries that all others lack"
	ObstacleLearner    Obstacle = "a running member that is no voter has entries that all running voters lack"
	ObstacleNoData     Obstacle = "no running member has data"
	ObstacleNoMajority Obstacle = "the running voters are no majority"
	ObstacleNoJump     Obstacle = "the revision cannot jump below cluster version 6, or before the cutover of a migration"
)

// Loss is an operator's statement that the voters in LostIDs never return.
type Loss struct {
	LostIDs []uint64
	// SurvivorIDs are the members that were running at that time.
	SurvivorIDs []uint64
	// Time is the wall time of the statement.
	Time time.Time
}

// chooseFenceTerm returns the first term of an epoch after maxTerm. The lost members can hold an epoch that no reporter
// knows, and terms that identify other entries there must not be used again. So the epoch is at least the seconds since
// epochOrigin.
func (l *Loss) chooseFenceTerm(maxTerm uint64) uint64 {
	seconds := min(max(0, l.Time.Unix()-epochOrigin), maxClockEpoch)
	return GetFirstTerm(max(GetEpoch(maxTerm)+1, uint64(seconds)))
}

// AcceptLoss makes an untrusted member accept the reports of all other members in place of a covering set.
func (r *Recovery) AcceptLoss(loss Loss) { r.loss = &loss }

// FindObstacle returns what the recent reports hold against AcceptLoss.
func (r *Recovery) FindObstacle() Obstacle { return findObstacle(r.reports) }

// ListAttestableIDs returns the other reporters that await a statement about their disks, in ascending order.
func (r *Recovery) ListAttestableIDs() []uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.reports)), func(id uint64) bool {
		return id == r.config.MemberID || !r.reports[id].AwaitsAttestation
	})
}

// ListReportedRules returns the rules that can be in force according to the recent reports.
func (r *Recovery) ListReportedRules() []membership.QuorumRule { return listPossibleRules(r.reports) }

// isSatisfiedBy reports whether reports include every member that is not lost, and allow a continuation. l may be nil.
func (l *Loss) isSatisfiedBy(reports map[uint64]Report) bool {
	if l == nil {
		return false
	}
	for _, id := range slices.Concat(l.SurvivorIDs, membership.ListVoterIDs(listPossibleRules(reports))) {
		if _, hasReported := reports[id]; !hasReported && !slices.Contains(l.LostIDs, id) {
			return false
		}
	}
	return findObstacle(reports) == ""
}

func findObstacle(reports map[uint64]Report) Obstacle {
	rules := listPossibleRules(reports)
	lacksMajority := func(rule membership.QuorumRule) bool {
		reporterCount := 0
		for _, id := range rule.VoterIDs {
			if _, hasReported := reports[id]; hasReported {
				reporterCount++
			}
		}
		return reporterCount < membership.GetMajority(len(rule.VoterIDs))
	}
	floor, obstacle := findFloor(reports), ObstacleNoJump
	var last, detachedLast logentry.Position
	for _, answer := range reports {
		if last.IsBefore(answer.Last) {
			last = answer.Last
		}
		if detachedLast.IsBefore(answer.DetachedLast) {
			detachedLast = answer.DetachedLast
		}
		if answer.Last == floor && answer.CanJump {
			obstacle = ""
		}
	}
	switch {
	case last.IsBefore(detachedLast):
		return ObstacleNoStorage
	case floor.IsBefore(last):
		return ObstacleLearner
	case floor.Index == 0:
		return ObstacleNoData
	case slices.ContainsFunc(rules, lacksMajority):
		return ObstacleNoMajority
	default:
		return obstacle
	}
}
