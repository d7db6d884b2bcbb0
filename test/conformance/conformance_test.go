package conformance

import (
	"flag"
	"fmt"
	"go/build"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"k8s.io/apiserver/pkg/features"
	"k8s.io/apiserver/pkg/storage"
	etcdfeature "k8s.io/apiserver/pkg/storage/feature"
	"k8s.io/apiserver/pkg/util/feature"
	featuretesting "k8s.io/component-base/featuregate/testing"
	"k8s.io/klog/v2"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

var useEtcd = flag.Bool("etcd", false, "run against the etcd on PATH instead of revstore")

func TestMain(m *testing.M) {
	// Many functions provoke errors on purpose, and Kubernetes logs each of them.
	klog.LogToStderr(false)
	klog.SetOutput(io.Discard)
	os.Exit(m.Run())
}

// arrangement is one combination of server flags and client layers.
type arrangement struct {
	keepsHistory bool
	usesCache    bool
	usesProxy    bool
}

var arrangements = map[string]arrangement{
	"retention=0":                   {},
	"retention=0,cache":             {usesCache: true},
	"retention=default":             {keepsHistory: true},
	"retention=default,cache":       {keepsHistory: true, usesCache: true},
	"retention=0,proxy":             {usesProxy: true},
	"retention=default,cache,proxy": {keepsHistory: true, usesCache: true, usesProxy: true},
}

func (a arrangement) supportsCase(c testCase) bool {
	switch {
	case a.keepsHistory && (*useEtcd || c.hasRequirement(needsDiscard)), a.usesProxy && *useEtcd:
		return false
	case a.usesCache:
		return !c.hasRequirement(needsNoCache)
	default:
		return !c.hasRequirement(needsCache)
	}
}

func (a arrangement) runCase(t *testing.T, c testCase) {
	if !c.hasRequirement(needsSerialRun) {
		t.Parallel()
	}
	var config localcluster.Config
	if *useEtcd {
		config.Binary = clustertest.FindTool(t, "etcd")
	} else if !a.keepsHistory {
		config.ExtraFlags = append(config.ExtraFlags, "--history-retention=0")
	}
	var proxyConfig localcluster.ProxyConfig
	if c.hasRequirement(needsFastProgress) {
		proxyConfig.ExtraFlags = []string{"--watch-progress-notify-interval=1s"}
		config.ExtraFlags = append(config.ExtraFlags, proxyConfig.ExtraFlags...)
	}
	cluster := clustertest.StartCluster(t, config)
	client := clustertest.NewClient(t, cluster)
	if a.usesProxy {
		client = clustertest.NewProxyClient(t, clustertest.AddProxy(t, cluster, proxyConfig))
	}
	f := startFixture(t, client)
	if a.usesCache {
		// Without progress requests, the cache would pass consistent lists to the store.
		require.Eventually(t, func() bool {
			return etcdfeature.DefaultFeatureSupportChecker.Supports(storage.RequestWatchProgress)
		}, clustertest.Timeout, pollInterval)
		f.startCache(t, c.hasRequirement(needsClusterScope))
	}
	c.run(t.Context(), t, f)
}

// TestStorageConformance groups the cases by feature gates, which are global. A group runs its cases in parallel.
func TestStorageConformance(t *testing.T) {
	for _, usesRangeStream := range []bool{true, false} {
		for _, allowsUnsafeDeletion := range []bool{false, true} {
			t.Run(fmt.Sprintf("rangeStream=%t,unsafeDeletion=%t", usesRangeStream, allowsUnsafeDeletion), func(t *testing.T) {
				featuretesting.SetFeatureGatesDuringTest(t, feature.DefaultFeatureGate, featuretesting.FeatureOverrides{
					features.EtcdRangeStream:                    usesRangeStream,
					features.AllowUnsafeMalformedObjectDeletion: allowsUnsafeDeletion,
				})
				for _, c := range testCases {
					for name, arrangement := range arrangements {
						if arrangement.supportsCase(c) && c.hasRequirement(needsUnsafeDeletion) == allowsUnsafeDeletion {
							t.Run(c.name+","+name, func(t *testing.T) { arrangement.runCase(t, c) })
						}
					}
				}
			})
		}
	}
}

func TestEveryFunctionOfTheSuiteHasACase(t *testing.T) {
	suite, err := build.Import("k8s.io/apiserver/pkg/storage/testing", ".", 0)
	require.NoError(t, err)
	declaration := regexp.MustCompile(`(?m)^func (Run\w+)`)
	var exportedNames, coveredNames []string
	for _, fileName := range suite.GoFiles {
		source, err := os.ReadFile(filepath.Join(suite.Dir, fileName))
		require.NoError(t, err)
		for _, match := range declaration.FindAllStringSubmatch(string(source), -1) {
			if !strings.HasPrefix(match[1], "RunBenchmark") {
				exportedNames = append(exportedNames, match[1])
			}
		}
	}
	for _, c := range testCases {
		coveredNames = append(coveredNames, c.name)
	}
	require.ElementsMatch(t, exportedNames, coveredNames)
	require.Len(t, coveredNames, 60)
}
