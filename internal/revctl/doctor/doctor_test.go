package doctor_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/revctl/doctor"
)

// series maps a metric's name to its labels and value.
type series map[string]string

var startTime = time.Unix(1_000_000_000, 0)

func parseScrape(t *testing.T, scrapeTime time.Time, duration time.Duration, changes series) doctor.Scrape {
	all := series{
		"revstore_build_info": `{version="v1"} 1`, "revstore_time_seconds": " 1000000000", "revstore_disk_verifiable": " 1",
		"revstore_certificate_expiry_timestamp_seconds": `{role="peer"} 1010000000`,
		"revstore_initial_cluster_info":                 `{peer_url="http://a:1"} 1`,
		"revstore_data_directory_info":                  `{path="/var/lib/revstore/"} 1`,
		"etcd_mvcc_db_total_size_in_bytes":              " 1e9", "etcd_server_quota_backend_bytes": " 1e10",
		"revstore_disk_free_bytes": " 1e11", "revstore_history_retention_seconds": " 3600",
	}
	maps.Copy(all, changes)
	var text strings.Builder
	for name, value := range all {
		fmt.Fprintf(&text, "# TYPE %s gauge\n%s%s\n", name, name, value)
	}
	scrape, err := doctor.ParseScrape(strings.NewReader(text.String()), scrapeTime, duration)
	require.NoError(t, err)
	return scrape
}

func newMember(t *testing.T, name string, scrapeDuration time.Duration, changes series) doctor.Member {
	before := parseScrape(t, startTime.Add(-time.Second), 0, nil)
	return doctor.Member{Name: name, Before: before, After: parseScrape(t, startTime, scrapeDuration, changes)}
}

func listChecks(findings []doctor.Finding) string {
	var checks []string
	for _, finding := range findings {
		checks = append(checks, finding.Subject+": "+finding.Check)
	}
	return strings.Join(checks, ", ")
}

func TestEachMistakeOfMemberIsFound(t *testing.T) {
	for _, test := range []struct {
		changes                   series
		scrapeDuration, windowAge time.Duration
		expected                  string
	}{
		{},
		{changes: series{"revstore_build_info": `{version="v2"} 1`}, expected: "cluster: builds"},
		{changes: series{"revstore_time_seconds": " 1000000001"}, expected: "c: clocks"},
		{changes: series{"revstore_time_seconds": " 999999999"}, expected: "c: clocks"},
		{changes: series{"revstore_time_seconds": " 1000000002"}, scrapeDuration: 2 * time.Second},
		{changes: series{"revstore_certificate_expiry_timestamp_seconds": `{role="peer"} 1000086400`}, expected: "c: certificates"},
		{changes: series{"revstore_disk_verifiable": " 0"}, expected: "c: file system"},
		{changes: series{"revstore_disk_volatile": " 1"}, expected: "c: file system"},
		{changes: series{"revstore_initial_cluster_info": `{peer_url="http://c:1"} 1`}, expected: "c: --initial-cluster"},
		{changes: series{"etcd_mvcc_db_total_size_in_bytes": " 1.01e9"}, expected: "c: space"},
		{changes: series{"etcd_mvcc_db_total_size_in_bytes": " 1.01e9"}, windowAge: time.Hour},
		{changes: series{"revstore_disk_free_bytes": " 1e8"}, expected: "c: space"},
	} {
		members := []doctor.Member{
			newMember(t, "a", 0, nil), newMember(t, "b", 0, nil), newMember(t, "c", test.scrapeDuration, test.changes),
		}
		cluster := doctor.Cluster{Members: members, PeerURLs: map[string][]string{"a": {"http://a:1"}}, WindowAge: test.windowAge}
		require.Equal(t, test.expected, listChecks(doctor.CheckCluster(cluster)), "%v", test.changes)
	}
}

func TestEachMistakeOfKubeadmIsFound(t *testing.T) {
	const shipped = "etcd: {local: {imageRepository: r/s, imageTag: 100.0.0-kubeadm, dataDir: /var/lib/revstore}}"
	for _, test := range []struct{ configuration, image, expected string }{
		{shipped, "host:5000/r/etcd:100.0.0", ""},
		{shipped, "r/etcd:100.0.0-kubeadm@sha256:00", ""},
		{shipped, "r/etcd:latest", "pod/etcd-a: image tag"},
		{shipped, "r/etcd:1.0.0", "pod/etcd-a: image tag"},
		{"etcd: {external: {endpoints: [a]}}", "r/etcd:1.0.0", ""},
		{"etcd: {local: {dataDir: /var/lib/etcd}}", "r/etcd:100.0.0", "a: kubeadm, configmap/kubeadm-config: kubeadm"},
		{strings.Replace(shipped, "100.0.0-kubeadm", "3.6.4-0", 1), "r/etcd:100.0.0", "configmap/kubeadm-config: kubeadm"},
		{"etcd: [", "", "configmap/kubeadm-config: kubeadm"},
	} {
		kubeadm := doctor.Kubeadm{ClusterConfiguration: test.configuration, Images: map[string]string{"etcd-a": test.image}}
		findings := doctor.CheckKubeadm(kubeadm, []doctor.Member{newMember(t, "a", 0, nil)})
		require.Equal(t, test.expected, listChecks(findings), "%+v", test)
	}
}
