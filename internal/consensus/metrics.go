package consensus

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/voskar-cloud/revstore/internal/consensus/outlier"
)

// metrics uses etcd's names where the meaning is the same.
type metrics struct {
	applySeconds                                       prometheus.Observer
	syncSeconds, proposalSeconds, checkpointSeconds    prometheus.Histogram
	failedProposals, leaderChanges, installedSnapshots prometheus.Counter
	catchUpEntries, droppedAppends, preparedCommands   prometheus.Counter
	previewedResults, pulledEntries                    prometheus.Counter
	hasLeader, isLeader, isLearner, isTrusted          prometheus.Gauge
	commitIndex, appliedIndex, pendingProposals        prometheus.Gauge
	isOverloaded                                       prometheus.Gauge
	takeovers                                          prometheus.Counter
	slowCauses                                         map[outlier.Cause]prometheus.Gauge
	omittedBytes, requestedBytes                       prometheus.Counter
	stages                                             *stageTimer
	lastLeaderTerm                                     uint64
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newHistogram := func(name, help string) prometheus.Histogram {
		buckets := prometheus.ExponentialBuckets(0.001/32, 2, 19)
		return factory.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: buckets})
	}
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	}
	// etcd's commit delays writes, as applying does here. A checkpoint does not, and would trigger etcd's alert.
	commitSeconds := newHistogram("etcd_disk_backend_commit_duration_seconds", "The same as revstore_apply_duration_seconds.")
	applySeconds := newHistogram("revstore_apply_duration_seconds", "Time to apply one run of committed entries.")
	observeApply := func(seconds float64) {
		applySeconds.Observe(seconds)
		commitSeconds.Observe(seconds)
	}
	slowGauges := factory.NewGaugeVec(prometheus.GaugeOpts{
		Name: "revstore_member_slow", Help: "1 while this member is much slower than a majority, for that cause.",
	}, []string{"cause"})
	slowCauses := map[outlier.Cause]prometheus.Gauge{}
	for _, cause := range outlier.Causes {
		slowCauses[cause] = slowGauges.WithLabelValues(cause.String())
	}
	return &metrics{
		slowCauses:         slowCauses,
		stages:             newStageTimer(registerer),
		takeovers:          newCounter("revstore_leader_takeovers_total", "Campaigns of this member against a slow leader."),
		syncSeconds:        newHistogram("etcd_disk_wal_fsync_duration_seconds", "Time to write and sync one group of log entries."),
		checkpointSeconds:  newHistogram("revstore_checkpoint_duration_seconds", "Time to persist one checkpoint."),
		applySeconds:       prometheus.ObserverFunc(observeApply),
		proposalSeconds:    newHistogram("revstore_proposal_duration_seconds", "Time from a local proposal to its application."),
		failedProposals:    newCounter("etcd_server_proposals_failed_total", "Proposals that were refused or timed out."),
		preparedCommands:   newCounter("revstore_prepared_commands_total", "Commands that were prepared before the serial apply step."),
		catchUpEntries:     newCounter("revstore_catch_up_entries_total", "Entries that were sent to followers far behind."),
		pulledEntries:      newCounter("revstore_pulled_entries_total", "Entries that waited for a pull from other members while this one was far behind."),
		previewedResults:   newCounter("revstore_renewals_before_apply_total", "Renewals that were answered while earlier entries waited for apply."),
		droppedAppends:     newCounter("revstore_dropped_appends_total", "Appends that were dropped because an earlier one could not be sent or restored."),
		omittedBytes:       newCounter("revstore_omitted_record_bytes_total", "Bytes of entries that were not sent to followers that had them."),
		requestedBytes:     newCounter("revstore_requested_record_bytes_total", "Omitted bytes that followers had to request after all."),
		leaderChanges:      newCounter("etcd_server_leader_changes_seen_total", "Terms in which this member has known a leader."),
		installedSnapshots: newCounter("revstore_snapshots_installed_total", "Snapshots installed from other members."),
		hasLeader:          newGauge("etcd_server_has_leader", "1 if this member knows a leader."),
		isLeader:           newGauge("etcd_server_is_leader", "1 if this member is the leader."),
		isLearner:          newGauge("etcd_server_is_learner", "1 if this member is a learner."),
		isTrusted:          newGauge("revstore_log_trusted", "1 if this member's log is known to be complete."),
		isOverloaded:       newGauge("revstore_election_timeouts_extended", "1 while this member is overloaded and waits longer for its peers."),
		commitIndex:        newGauge("etcd_server_proposals_committed_total", "Index of the last committed log entry."),
		appliedIndex:       newGauge("etcd_server_proposals_applied_total", "Index of the last applied log entry."),
		pendingProposals:   newGauge("etcd_server_proposals_pending", "Local proposals that are not applied yet."),
	}
}

func (m *metrics) recordLeader(term uint64) {
	if term != m.lastLeaderTerm {
		m.lastLeaderTerm = term
		m.leaderChanges.Inc()
	}
}

func (m *metrics) recordStatus(status *Status, memberID uint64, pendingCount int, isOverloaded bool) {
	setFlag := func(gauge prometheus.Gauge, isSet bool) {
		if isSet {
			gauge.Set(1)
		} else {
			gauge.Set(0)
		}
	}
	member, _ := status.Membership.FindMember(memberID)
	setFlag(m.hasLeader, status.LeaderID != 0)
	setFlag(m.isLeader, status.LeaderID == memberID)
	setFlag(m.isLearner, member.IsLearner)
	setFlag(m.isTrusted, status.IsTrusted)
	setFlag(m.isOverloaded, isOverloaded)
	for _, cause := range outlier.Causes {
		setFlag(m.slowCauses[cause], status.Verdict.Cause == cause)
	}
	m.commitIndex.Set(float64(status.CommitIndex))
	m.appliedIndex.Set(float64(status.AppliedIndex))
	m.pendingProposals.Set(float64(pendingCount))
}
