package deploy

import (
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	"sigs.k8s.io/yaml"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

func TestProxyDeploymentExamplesBecomeReadyWithDocumentedMetrics(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, localcluster.Config{TLS: true})
	var pod corev1.Pod
	require.NoError(t, yaml.UnmarshalStrict([]byte(processtest.ReadRepositoryFile(t, "deploy/proxy-static-pod.yaml")), &pod))
	unit := strings.ReplaceAll(processtest.ReadRepositoryFile(t, "deploy/revstore-proxy.service"), "\\\n", "")
	for name, command := range map[string][]string{
		"StaticPod": pod.Spec.Containers[0].Command,
		"Systemd":   strings.Fields(regexp.MustCompile(`(?m)^ExecStart=(.*)`).FindStringSubmatch(unit)[1]),
	} {
		t.Run(name, func(t *testing.T) {
			metricsAddress := processtest.ReserveAddress(t)
			localSettings := strings.NewReplacer(
				"127.0.0.1:23790", processtest.ReserveAddress(t), "127.0.0.1:23810", metricsAddress, "/var/cache/revstore-proxy", t.TempDir())
			var arguments []string
			for _, argument := range command[1:] {
				// The member's port can be one that localSettings replaces.
				argument = localSettings.Replace(argument)
				if strings.HasPrefix(argument, "--endpoints=") {
					argument = "--endpoints=" + cluster.GetEndpoints()[0]
				}
				require.NotContains(t, argument, "10.0.0.")
				arguments = append(arguments, replaceCertificatePath(argument, cluster.Certificates))
			}
			processtest.StartRevstore(t, nil, arguments...)
			processtest.WaitUntilSucceeds(t, func() error {
				_, err := processtest.FetchURL(http.DefaultClient, "http://"+metricsAddress+"/readyz")
				return err
			})
			exported, err := processtest.FetchURL(http.DefaultClient, "http://"+metricsAddress+"/metrics")
			require.NoError(t, err)
			requireMetricsExported(t, processtest.ReadRepositoryFile(t, "docs/proxy.md"), exported)
		})
	}
}
