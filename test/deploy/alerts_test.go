package deploy_test

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"sigs.k8s.io/yaml"

	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

// seriesValues maps a series without the labels of its target to its values in promtool's notation, one per minute.
type seriesValues map[string]string

const fastSyncSeries = `etcd_disk_wal_fsync_duration_seconds_bucket{le="0.01"}`

var healthySeries = seriesValues{
	"up{}": "1x40", "etcd_server_has_leader{}": "1x40", "etcd_network_active_peers{}": "1x40",
	"etcd_server_leader_changes_seen_total{}": "1x40", "etcd_server_proposals_failed_total{}": "0x40",
	"etcd_mvcc_db_total_size_in_bytes{}": "10x40", "etcd_server_quota_backend_bytes{}": "100x40",
	fastSyncSeries: "0+9x40",
	`etcd_disk_wal_fsync_duration_seconds_bucket{le="1"}`:    "0+9x40",
	`etcd_disk_wal_fsync_duration_seconds_bucket{le="+Inf"}`: "0+9x40",

	"revstore_alarms{}": "0x40", "revstore_member_file_failing{}": "0x40", "revstore_serving{}": "1x40",
	"revstore_log_trusted{}": "1x40", "revstore_problems{}": "0x40", "revstore_disk_free_bytes{}": "1e11x40",
	"revstore_disk_reserve_bytes{}": "1e9x40", "revstore_certificate_expiry_timestamp_seconds{}": "1e8x40",
	"revstore_archive_point_timestamp_seconds{}": "0+60x40",
}

var faultsByAlert = map[string]seriesValues{
	"RevstoreTargetsMissing":        {"up{}": "1x5 stale", "revstore_log_trusted{}": "1x5 stale"},
	"RevstoreQuorumLost":            {"up{}": "1x5 0x35", "revstore_log_trusted{}": "1x5 stale"},
	"RevstoreMemberDown":            {"up{}": "1x5 0x35", "revstore_log_trusted{}": "1x5 stale"},
	"RevstoreNoLeader":              {"etcd_server_has_leader{}": "0x40"},
	"RevstoreAlarm":                 {"revstore_alarms{}": "1x40"},
	"RevstoreMemberFileFailing":     {"revstore_member_file_failing{}": "1x40"},
	"RevstoreMemberNotServing":      {"revstore_serving{}": "0x40"},
	"RevstoreMemberProblem":         {"revstore_problems{}": "1x40"},
	"RevstoreMemberSlow":            {`revstore_member_slow{cause="cpu"}`: "1x40"},
	"RevstorePeerUnreachable":       {"etcd_network_active_peers{}": "0x40"},
	"RevstoreFrequentLeaderChanges": {"etcd_server_leader_changes_seen_total{}": "0+1x40"},
	"RevstoreProposalsFailing":      {"etcd_server_proposals_failed_total{}": "0+120x40"},
	"RevstoreSlowDisk":              {fastSyncSeries: "0x40"},
	"RevstoreDiskFilling":           {"revstore_disk_free_bytes{}": "1e11-2e9x40"},
	"RevstoreQuotaNearlyReached":    {"etcd_mvcc_db_total_size_in_bytes{}": "90x40"},
	"RevstoreArchiveStale":          {"revstore_archive_point_timestamp_seconds{}": "0+60x5 stale"},
	"RevstoreCertificateExpiring":   {"revstore_certificate_expiry_timestamp_seconds{}": "86400x40"},
}

func getAlertsPath() string {
	return filepath.Join(clustertest.GetRepositoryRoot(), "deploy", "alerts.yaml")
}

// requireFiringCount counts the alerts that match selector after 40 minutes of healthySeries with changes.
func requireFiringCount(t *testing.T, job string, changes seriesValues, selector string, expectedCount int) {
	requireFiringCountAt(t, "40m", job, changes, selector, expectedCount)
}

func requireFiringCountAt(t *testing.T, evalTime, job string, changes seriesValues, selector string, expectedCount int) {
	type object = map[string]any
	series := maps.Clone(healthySeries)
	maps.Copy(series, changes)
	var inputs []object
	for name, values := range series {
		name = strings.Replace(name, "{", fmt.Sprintf(`{job=%q,instance="member",`, job), 1)
		inputs = append(inputs, object{"series": name, "values": values})
	}
	check := object{
		"expr":      `count(ALERTS{alertstate="firing",` + selector + `}) or vector(0)`,
		"eval_time": evalTime, "exp_samples": []object{{"labels": "{}", "value": expectedCount}},
	}
	content, err := yaml.Marshal(object{
		"rule_files": []string{getAlertsPath()},
		"tests":      []object{{"interval": "1m", "input_series": inputs, "promql_expr_test": []object{check}}},
	})
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "test.yaml")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	promtool := clustertest.FindTool(t, "promtool")
	output, err := exec.CommandContext(t.Context(), promtool, "test", "rules", path).CombinedOutput()
	require.NoError(t, err, string(output))
}

func TestEveryAlertFiresUnderAnyJobName(t *testing.T) {
	t.Parallel()
	rules, err := os.ReadFile(getAlertsPath())
	require.NoError(t, err)
	alerts := regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(string(rules), -1)
	require.Len(t, alerts, len(faultsByAlert))
	for _, job := range []string{"revstore", "kube-etcd"} {
		requireFiringCount(t, job, nil, "", 0)
		for _, alert := range alerts {
			requireFiringCount(t, job, faultsByAlert[alert[1]], fmt.Sprintf("alertname=%q,job=%q", alert[1], job), 1)
		}
	}
}

func TestArchiveAlertLastsUntilNewPoint(t *testing.T) {
	t.Parallel()
	const selector, seriesName = `alertname="RevstoreArchiveStale"`, "revstore_archive_point_timestamp_seconds{}"
	requireFiringCountAt(t, "50h", "archiver", seriesValues{seriesName: "0+60x5 stale"}, selector, 1)
	requireFiringCountAt(t, "50h", "archiver", seriesValues{seriesName: "0+60x5 stale _x2983 179400+60x20"}, selector, 0)
}

func TestJobWithoutMembersFiresOnlyTargetsMissing(t *testing.T) {
	t.Parallel()
	changes := seriesValues{"up{}": "0x40", "revstore_log_trusted{}": "_"}
	requireFiringCount(t, "other", changes, `job="other"`, 0)
	requireFiringCount(t, "other", changes, `alertname="RevstoreTargetsMissing"`, 1)
}
