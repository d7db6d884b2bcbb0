package main

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	"sigs.k8s.io/yaml"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/internal/node"
)

func readRepositoryFile(t *testing.T, path string) string {
	content, err := os.ReadFile(filepath.Join(clustertest.GetRepositoryRoot(), path))
	require.NoError(t, err)
	return string(content)
}

func TestAlertsAndManualNameOnlyExportedMetrics(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{MemberCount: 2, TLS: true})
	exported, err := fetchURL(http.DefaultClient, cluster.members[0].MetricsURL+"/metrics")
	require.NoError(t, err)

	var file struct {
		Groups []struct {
			Rules []struct{ Alert, Expr string }
		}
	}
	require.NoError(t, yaml.Unmarshal([]byte(readRepositoryFile(t, "deploy/alerts.yaml")), &file))
	require.NotEmpty(t, file.Groups[0].Rules)
	text := readRepositoryFile(t, "docs/metrics.md")
	for _, rule := range file.Groups[0].Rules {
		require.NotEmpty(t, rule.Expr, rule.Alert)
		text += " " + rule.Expr
	}
	for _, name := range regexp.MustCompile(`\b(etcd|revstore|grpc_server)_\w+`).FindAllString(text, -1) {
		require.Regexp(t, `(?m)^(# TYPE )?`+name+`[ {]`, exported)
	}
}

func TestDeploymentExamplesAreValidConfigurations(t *testing.T) {
	t.Parallel()
	var pod corev1.Pod
	require.NoError(t, yaml.UnmarshalStrict([]byte(readRepositoryFile(t, "deploy/static-pod.yaml")), &pod))
	environment := strings.Split(readRepositoryFile(t, "deploy/revstore.env"), "\n")
	for name, example := range map[string]struct{ arguments, environment []string }{
		"static pod": {arguments: pod.Spec.Containers[0].Command[1:]},
		"systemd":    {environment: environment},
	} {
		var config node.Config
		flags := pflag.NewFlagSet(name, pflag.ContinueOnError)
		config.RegisterFlags(flags)
		require.NoError(t, flags.Parse(example.arguments), name)
		unknownNames, err := node.ApplyEnvironment(flags, example.environment)
		require.NoError(t, err, name)
		require.Empty(t, unknownNames, name)
		require.NoError(t, config.Validate(), name)
	}
}

func TestAlternativeSpellingsOfFlagsTakeEffect(t *testing.T) {
	t.Parallel()
	flags := newServeCommand().Flags()
	require.NoError(t, flags.Parse([]string{
		"--experimental-watch-progress-notify-interval=5s", "--history-retention=1H 30M", "--quota-backend-bytes=8 GiB",
	}))
	require.Equal(t, "1h30m0s", flags.Lookup("history-retention").Value.String())
	require.Equal(t, "8589934592", flags.Lookup("quota-backend-bytes").Value.String())
	require.Equal(t, "5s", flags.Lookup("watch-progress-notify-interval").Value.String())
	require.Empty(t, node.ListIgnoredFlags(flags))
}

func TestManualListsEveryFlag(t *testing.T) {
	t.Parallel()
	manual := readRepositoryFile(t, "docs/configuration.md")
	newServeCommand().Flags().VisitAll(func(flag *pflag.Flag) {
		require.Contains(t, manual, "`--"+flag.Name+"`")
	})
}

func TestShellCompletionOffersFlags(t *testing.T) {
	t.Parallel()
	process, _ := startRevstore(t, nil, "__complete", "serve", "--hist")
	requireExit(t, process, 0, "--history-retention")
	process, outputPath := startRevstore(t, nil, "completion", "bash")
	require.Zero(t, process.WaitForExitCode())
	waitUntilLogged(t, outputPath, "__start_revstore")
}
