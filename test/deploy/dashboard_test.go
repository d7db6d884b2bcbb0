package deploy_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

// startPrometheus returns the URL of a server that scrapes the members under the job name kube-etcd.
func startPrometheus(t *testing.T, members []*localcluster.Member) string {
	var targets []string
	for _, member := range members {
		targets = append(targets, fmt.Sprintf("%q", strings.TrimPrefix(member.MetricsURL, "http://")))
	}
	directory, address := t.TempDir(), processtest.ReserveAddress(t)
	configuration := fmt.Sprintf("scrape_configs: [{job_name: kube-etcd, scrape_interval: 1s, static_configs: [{targets: [%s]}]}]",
		strings.Join(targets, ","))
	configurationPath := filepath.Join(directory, "prometheus.yaml")
	require.NoError(t, os.WriteFile(configurationPath, []byte(configuration), 0o600))
	command := exec.CommandContext(t.Context(), clustertest.FindTool(t, "prometheus"), "--config.file", configurationPath,
		"--storage.tsdb.path", filepath.Join(directory, "data"), "--web.listen-address", address)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The context has killed it.
	return "http://" + address
}

func TestEveryDashboardQueryHasData(t *testing.T) {
	t.Parallel()
	cluster := processtest.StartCluster(t, localcluster.Config{MemberCount: 2, TLS: true})
	prometheusURL := startPrometheus(t, cluster.Members)
	defer cluster.StartWriters()()
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	require.NoError(t, json.Unmarshal([]byte(processtest.ReadRepositoryFile(t, "deploy/dashboard.json")), &dashboard))
	queries := []string{`etcd_mvcc_put_total > 0`, `etcd_mvcc_put_total <= etcd_debugging_mvcc_current_revision`}
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, strings.NewReplacer("$job", "kube-etcd", "$__rate_interval", "1m").Replace(target.Expr))
		}
	}
	require.Greater(t, len(queries), 20)
	for _, query := range queries {
		processtest.WaitUntilSucceeds(t, func() error {
			body, err := processtest.FetchURL(http.DefaultClient, prometheusURL+"/api/v1/query?query="+url.QueryEscape(query))
			if err == nil && (!strings.Contains(body, `"value"`) || strings.Contains(body, "NaN")) {
				err = fmt.Errorf("query %s has no data: %s", query, body)
			}
			return err
		})
	}
}
