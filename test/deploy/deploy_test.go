package deploy

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	"sigs.k8s.io/yaml"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/node"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

func TestAlertsAndManualNameOnlyExportedMetrics(t *testing.T) {
	t.Parallel()
	cluster := processtest.StartCluster(t, localcluster.Config{MemberCount: 2, TLS: true})
	exported, err := processtest.FetchURL(http.DefaultClient, cluster.Members[0].MetricsURL+"/metrics")
	require.NoError(t, err)

	var file struct {
		Groups []struct {
			Rules []struct{ Alert, Expr string }
		}
	}
	require.NoError(t, yaml.Unmarshal([]byte(processtest.ReadRepositoryFile(t, "deploy/alerts.yaml")), &file))
	require.NotEmpty(t, file.Groups[0].Rules)
	text := processtest.ReadRepositoryFile(t, "docs/metrics.md")
	for _, rule := range file.Groups[0].Rules {
		require.NotEmpty(t, rule.Expr, rule.Alert)
		// test/archive checks the metrics of archivers.
		text += " " + strings.ReplaceAll(rule.Expr, "revstore_archive_", "")
	}
	requireMetricsExported(t, text, exported)
}

func requireMetricsExported(t *testing.T, text, exported string) {
	for _, name := range regexp.MustCompile(`\b(etcd|revstore|grpc_server)_\w+`).FindAllString(text, -1) {
		require.Regexp(t, `(?m)^(# TYPE )?`+name+`[ {]`, exported)
	}
}

// deploymentExample configures the first member of a cluster. Member N has the address 10.0.0.N and the name namePrefix+N.
type deploymentExample struct {
	arguments, environment []string
	namePrefix             string
	memberCount            int
}

func readDeploymentExamples(t *testing.T) map[string]deploymentExample {
	var pod corev1.Pod
	require.NoError(t, yaml.UnmarshalStrict([]byte(processtest.ReadRepositoryFile(t, "deploy/static-pod.yaml")), &pod))
	unitCommand := regexp.MustCompile(`(?m)^ExecStart=(.*)`).FindStringSubmatch(processtest.ReadRepositoryFile(t, "deploy/revstore.service"))[1]
	variables := regexp.MustCompile(`(?m)^\w+=.*`).FindAllString(processtest.ReadRepositoryFile(t, "deploy/revstore.env"), -1)
	return map[string]deploymentExample{
		"StaticPod": {arguments: pod.Spec.Containers[0].Command[1:], namePrefix: "cp", memberCount: 3},
		"Systemd":   {arguments: strings.Fields(unitCommand)[1:], environment: variables, namePrefix: "node", memberCount: 5},
	}
}

// startMembers runs the example with only its addresses and paths replaced, and returns the metrics URLs.
func (e deploymentExample) startMembers(t *testing.T, extraVariables ...string) (metricsURLs []string) {
	authority, err := localcluster.NewAuthority()
	require.NoError(t, err)
	files, err := authority.IssueCertificate(t.TempDir())
	require.NoError(t, err)
	var peerAddresses []string
	for index := range e.memberCount {
		peerAddresses = append(peerAddresses, fmt.Sprintf("10.0.0.%d:2380", index+1), processtest.ReserveAddress(t))
	}
	for index := range e.memberCount {
		metricsAddress := processtest.ReserveAddress(t)
		metricsURLs = append(metricsURLs, "http://"+metricsAddress)
		ownSettings := strings.NewReplacer(
			"10.0.0.1:2379", processtest.ReserveAddress(t), "127.0.0.1:2379", processtest.ReserveAddress(t), "10.0.0.1:2380", peerAddresses[2*index+1],
			"10.0.0.1:2381", metricsAddress, "127.0.0.1:2381", metricsAddress,
			"="+e.namePrefix+"1", fmt.Sprint("=", e.namePrefix, index+1), "/var/lib/revstore", t.TempDir())
		localize := func(settings []string) (localized []string) {
			for _, setting := range settings {
				switch name, _, _ := strings.Cut(setting, "="); name {
				case "--initial-cluster", "ETCD_INITIAL_CLUSTER":
					setting = strings.NewReplacer(peerAddresses...).Replace(setting)
				default:
					setting = replaceCertificatePath(ownSettings.Replace(setting), files)
				}
				require.NotContains(t, setting, "10.0.0.")
				localized = append(localized, setting)
			}
			return localized
		}
		processtest.StartRevstore(t, append(localize(e.environment), extraVariables...), localize(e.arguments)...)
	}
	return metricsURLs
}

func replaceCertificatePath(setting string, files localcluster.CertificateFiles) string {
	switch name, _, _ := strings.Cut(setting, "="); {
	case strings.HasSuffix(setting, "ca.crt"):
		return name + "=" + files.CAFile
	case strings.HasSuffix(setting, ".crt"):
		return name + "=" + files.CertFile
	case strings.HasSuffix(setting, ".key"):
		return name + "=" + files.KeyFile
	default:
		return setting
	}
}

func TestDeploymentExamplesBecomeReady(t *testing.T) {
	t.Parallel()
	notifySocket, variable := processtest.ListenForNotifications(t)
	for name, example := range readDeploymentExamples(t) {
		t.Run(name, func(t *testing.T) {
			for _, metricsURL := range example.startMembers(t, variable) {
				processtest.RequireReadyNotification(t, notifySocket)
				processtest.WaitUntilSucceeds(t, func() error {
					_, err := processtest.FetchURL(http.DefaultClient, metricsURL+"/readyz")
					return err
				})
			}
		})
	}
}

func TestDeploymentExamplesAreValidConfigurations(t *testing.T) {
	t.Parallel()
	for name, example := range readDeploymentExamples(t) {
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

func TestShellCompletionOffersFlags(t *testing.T) {
	t.Parallel()
	process, _ := processtest.StartRevstore(t, nil, "__complete", "serve", "--hist")
	processtest.RequireExit(t, process, 0, "--history-retention")
	process, outputPath := processtest.StartRevstore(t, nil, "completion", "bash")
	require.Zero(t, process.WaitForExitCode())
	processtest.WaitUntilLogged(t, outputPath, "__start_revstore")
}
