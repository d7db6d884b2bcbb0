// Package doctor finds the usual mistakes in the setup of a cluster, and names their remedies.
package doctor

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

const (
	// maxClockDistance is the distance from which the leader distrusts a clock.
	maxClockDistance       = 250 * time.Millisecond
	minCertificateValidity = 30 * 24 * time.Hour
)

// Finding is one mistake.
type Finding struct {
	Check string `json:"check"`
	// Subject is a member's name, or another part of the setup.
	Subject string `json:"subject"`
	Problem string `json:"problem"`
	Remedy  string `json:"remedy"`
}

// Member is a running member, with two of its scrapes.
type Member struct {
	Name          string
	Before, After Scrape
}

// Cluster is what CheckCluster judges.
type Cluster struct {
	Members []Member
	// PeerURLs has the URLs of each member by its name, also of those that do not run.
	PeerURLs map[string][]string
	// WindowAge is the age of the oldest revision.
	WindowAge time.Duration
}

// CheckCluster returns the findings of all checks but those of kubeadm.
func CheckCluster(cluster Cluster) []Finding {
	findings := slices.Concat(checkBuilds(cluster.Members), checkClocks(cluster.Members))
	for _, member := range cluster.Members {
		findings = slices.Concat(findings, checkCertificates(member), checkFileSystem(member),
			checkInitialCluster(member, cluster.PeerURLs), checkSpace(member, cluster.WindowAge))
	}
	return findings
}

func checkBuilds(members []Member) []Finding {
	versions, descriptions := map[string]bool{}, []string{}
	for _, member := range members {
		version := cmp.Or(member.After.ListLabels("revstore_build_info", "version")...)
		versions[version] = true
		descriptions = append(descriptions, member.Name+" "+cmp.Or(version, "an earlier release"))
	}
	if len(versions) <= 1 {
		return nil
	}
	return []Finding{{
		"builds", "cluster", "The members run different builds: " + strings.Join(descriptions, ", "),
		"Finish the upgrade, one member at a time",
	}}
}

// checkClocks compares each clock with the median. It reports only a distance that no delay of a scrape explains.
func checkClocks(members []Member) (findings []Finding) {
	members = slices.DeleteFunc(slices.Clone(members), func(member Member) bool { return !member.After.has(clockMetric) })
	slices.SortFunc(members, func(a, b Member) int { return cmp.Compare(a.After.getClockOffset(), b.After.getClockOffset()) })
	for _, member := range members {
		median := members[len(members)/2]
		distance := (member.After.getClockOffset() - median.After.getClockOffset()).Abs()
		if distance-(member.After.Duration+median.After.Duration)/2 > maxClockDistance {
			findings = append(findings, Finding{
				"clocks", member.Name, fmt.Sprintf("Its clock is %s from that of %s", distance.Round(time.Millisecond), median.Name),
				"Synchronize the clocks with NTP; times in the history become uncertain otherwise",
			})
		}
	}
	return findings
}

func checkCertificates(member Member) (findings []Finding) {
	for _, sample := range member.After.families["revstore_certificate_expiry_timestamp_seconds"].GetMetric() {
		expiry := time.Unix(int64(sample.GetGauge().GetValue()), 0)
		if expiry.Sub(member.After.StartTime) < minCertificateValidity {
			findings = append(findings, Finding{
				"certificates", member.Name,
				fmt.Sprintf("Its %s certificate expires at %s", sample.GetLabel()[0].GetValue(), expiry.UTC().Format(time.RFC3339)),
				`Overwrite the files, as "kubeadm certs renew all" does for all but an authority; no restart is needed`,
			})
		}
	}
	return findings
}

func checkFileSystem(member Member) []Finding {
	if member.After.getValue("revstore_disk_volatile") == 1 {
		return []Finding{{
			"file system", member.Name,
			"Its --data-dir is in memory (tmpfs or ramfs), so no write survives a power loss",
			"Restart it with an empty --data-dir on ext4 or XFS, one member at a time; " +
				"for a sole voter, restore a backup there",
		}}
	}
	const metric = "revstore_disk_verifiable"
	if !member.After.has(metric) || member.After.getValue(metric) == 1 {
		return nil
	}
	return []Finding{{
		"file system", member.Name, "Its file system can hide a rollback, so a crash of the process counts as a reboot",
		"Put --data-dir on ext4 or XFS",
	}}
}

func checkInitialCluster(member Member, peerURLs map[string][]string) []Finding {
	listedURLs := member.After.ListLabels("revstore_initial_cluster_info", "peer_url")
	var missingNames, elements []string
	for name, urls := range peerURLs {
		if !slices.ContainsFunc(urls, func(url string) bool { return slices.Contains(listedURLs, url) }) {
			missingNames = append(missingNames, name)
		}
		for _, url := range urls {
			elements = append(elements, name+"="+url)
		}
	}
	if len(missingNames) == 0 || len(listedURLs) == 0 {
		return nil
	}
	slices.Sort(missingNames)
	slices.Sort(elements)
	return []Finding{{
		"--initial-cluster", member.Name,
		"It omits " + strings.Join(missingNames, ", ") + ", so a replacement of its machine may not find the cluster",
		"Set --initial-cluster=" + strings.Join(elements, ","),
	}}
}

// checkSpace extrapolates the growth between the two scrapes until the window is full.
func checkSpace(member Member, windowAge time.Duration) []Finding {
	const sizeMetric = "etcd_mvcc_db_total_size_in_bytes"
	before, after := member.Before, member.After
	remainingSeconds := max(0, after.getValue("revstore_history_retention_seconds")-windowAge.Seconds())
	bytesPerSecond := (after.getValue(sizeMetric) - before.getValue(sizeMetric)) / after.StartTime.Sub(before.StartTime).Seconds()
	expectedBytes := after.getValue(sizeMetric) + max(0, bytesPerSecond)*remainingSeconds
	limitBytes := min(after.getValue("etcd_server_quota_backend_bytes"),
		after.getValue(sizeMetric)+max(0, after.getValue("revstore_disk_free_bytes")-after.getValue("revstore_disk_reserve_bytes")))
	const maxShare = 0.8
	if expectedBytes <= maxShare*limitBytes {
		return nil
	}
	return []Finding{{
		"space", member.Name,
		fmt.Sprintf("At the current write rate a full window takes %s, and writes stop at %s",
			humanize.IBytes(uint64(expectedBytes)), humanize.IBytes(uint64(limitBytes))),
		"Enlarge the disk or --quota-backend-bytes, or shorten --history-retention",
	}}
}
