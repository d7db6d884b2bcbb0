package main

import (
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	"sigs.k8s.io/yaml"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

func TestProxyDeploymentExamplesBecomeReadyWithDocumentedMetrics(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, localcluster.Config{TLS: true})
	var pod corev1.Pod
	require.NoError(t, yaml.UnmarshalStrict([]byte(readRepositoryFile(t, "deploy/proxy-static-pod.yaml")), &pod))
	unit := strings.ReplaceAll(readRepositoryFile(t, "deploy/revstore-proxy.service"), "\\\n", "")
	for name, command := range map[string][]string{
		"StaticPod": pod.Spec.Containers[0].Command,
		"Systemd":   strings.Fields(regexp.MustCompile(`(?m)^ExecStart=(.*)`).FindStringSubmatch(unit)[1]),
	} {
		t.Run(name, func(t *testing.T) {
			metricsAddress := reserveAddress(t)
			localSettings := strings.NewReplacer(
				"127.0.0.1:23790", reserveAddress(t), "127.0.0.1:23810", metricsAddress, "/var/cache/revstore-proxy", t.TempDir())
			var arguments []string
			for _, argument := range command[1:] {
				if strings.HasPrefix(argument, "--endpoints=") {
					argument = "--endpoints=" + cluster.GetEndpoints()[0]
				}
				require.NotContains(t, argument, "10.0.0.")
				arguments = append(arguments, replaceCertificatePath(localSettings.Replace(argument), cluster.Certificates))
			}
			startRevstore(t, nil, arguments...)
			waitUntilSucceeds(t, func() error {
				_, err := fetchURL(http.DefaultClient, "http://"+metricsAddress+"/readyz")
				return err
			})
			exported, err := fetchURL(http.DefaultClient, "http://"+metricsAddress+"/metrics")
			require.NoError(t, err)
			requireMetricsExported(t, readRepositoryFile(t, "docs/proxy.md"), exported)
		})
	}
}

func TestManualListsEveryProxyFlag(t *testing.T) {
	t.Parallel()
	manual := readRepositoryFile(t, "docs/proxy.md") + readRepositoryFile(t, "docs/configuration.md")
	newProxyCommand().Flags().VisitAll(func(flag *pflag.Flag) {
		require.Contains(t, manual, "`--"+flag.Name+"`")
	})
}
