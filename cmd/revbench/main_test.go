package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/bench/result"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/internal/stage"
)

const smallLoad = " --objects 600 --resources 2 --streams 10 --connections 3 --rate 100 --duration 1s --warmup 0 "

// runCommand splits commandLine at spaces, appends arguments and returns the standard output.
func runCommand(t *testing.T, commandLine string, arguments ...string) (string, error) {
	var output bytes.Buffer
	command := newRootCommand()
	command.SetArgs(append(strings.Fields(commandLine), arguments...))
	command.SetOut(&output)
	command.SetErr(io.Discard)
	err := command.ExecuteContext(clustertest.NewContext(t))
	return output.String(), err
}

// runShares repeats a run whose start time was too early for a loaded machine.
func runShares(t *testing.T, endpoint string, paths []string) {
	for delay := 2 * time.Second; ; delay *= 2 {
		startTime, errs := time.Now().Add(delay).Format(time.RFC3339Nano), make([]error, len(paths))
		var shares sync.WaitGroup
		for index, path := range paths {
			commandLine := fmt.Sprintf("run storm-mixed %s --endpoints %s --shares %d --share %d --start-time %s --list-interval 1s", smallLoad, endpoint, len(paths), index, startTime)
			shares.Go(func() { _, errs[index] = runCommand(t, commandLine, "--rate", "200", "-o", path) })
		}
		shares.Wait()
		if err := errors.Join(errs...); err == nil || !strings.Contains(err.Error(), "start time") {
			require.NoError(t, err)
			return
		}
	}
}

func TestDistributedRunMergesAndPlots(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	paths := []string{filepath.Join(directory, "0"), filepath.Join(directory, "1"), filepath.Join(directory, "2")}
	runShares(t, clustertest.StartCluster(t, localcluster.Config{}).GetEndpoints()[0], paths)

	_, err := runCommand(t, "merge", paths[:2]...)
	require.ErrorContains(t, err, "1 of 3 shares are missing, with the indexes [2]")
	resultPath, plotPath := filepath.Join(directory, "result.json"), filepath.Join(directory, "plot.svg")
	output, err := runCommand(t, "merge --label example -o", append([]string{resultPath}, paths...)...)
	require.NoError(t, err)
	require.Contains(t, output, "events on 10 streams")
	merged, err := result.ReadResult(resultPath)
	require.NoError(t, err)
	require.Len(t, merged.Steps, 2)
	require.InEpsilon(t, 200, merged.Steps[1].Write.Count, 0.4)

	_, err = runCommand(t, "plot -o", plotPath, resultPath)
	require.NoError(t, err)
	svg, err := os.ReadFile(plotPath)
	require.NoError(t, err)
	require.Contains(t, string(svg), ">example</text>")

	output, err = runCommand(t, "table", resultPath, resultPath)
	require.NoError(t, err)
	require.Contains(t, output, "### example (runs: 2)")
}

func TestStopAboveSkipsRemainingRates(t *testing.T) {
	t.Parallel()
	endpoint := clustertest.StartCluster(t, localcluster.Config{}).GetEndpoints()[0]
	for limit, expectedStepCount := range map[string]int{"1ns": 1, "1h": 2} {
		path := filepath.Join(t.TempDir(), "result.json")
		_, err := runCommand(t, "run storm"+smallLoad+"--rate 200", "--endpoints", endpoint, "--stop-above", limit, "-o", path)
		require.NoError(t, err)
		actual, err := result.ReadResult(path)
		require.NoError(t, err)
		require.Len(t, actual.Steps, expectedStepCount, "limit %s", limit)
	}
}

func TestStagesAreReportedForEachMember(t *testing.T) {
	t.Parallel()
	endpoints := strings.Join(clustertest.StartCluster(t, localcluster.Config{MemberCount: 3}).GetEndpoints(), ",")
	path := filepath.Join(t.TempDir(), "result.json")
	output, err := runCommand(t, "run storm"+smallLoad+"--rate 1500 --stages", "--endpoints", endpoints, "-o", path)
	require.NoError(t, err)
	require.Contains(t, output, "REPLICATE")
	actual, err := result.ReadResult(path)
	require.NoError(t, err)
	step := actual.Steps[len(actual.Steps)-1]
	require.Len(t, step.Members, 3)
	sampleCounts := map[stage.Name]uint64{}
	for _, member := range step.Members {
		for name, latency := range member.Stages {
			sampleCounts[name] += latency.Count
		}
	}
	for _, name := range stage.Names {
		require.Positive(t, sampleCounts[name], "stage %s", name)
	}
	// The counts are equal only while no command is in flight, and members also propose their own.
	admitCount := countStageSamples(t, endpoints, stage.Admit)
	for attempt := 1; admitCount != countStageSamples(t, endpoints, stage.Apply); attempt++ {
		require.Less(t, attempt, 50, "the count of apply differs from that of admit, %d", admitCount)
		time.Sleep(100 * time.Millisecond)
		admitCount = countStageSamples(t, endpoints, stage.Admit)
	}
	require.LessOrEqual(t, max(sampleCounts[stage.Admit], sampleCounts[stage.Apply]), admitCount)
}

// countStageSamples returns the sum of the members' counts since their start.
func countStageSamples(t *testing.T, endpoints string, name stage.Name) (sampleCount uint64) {
	pattern := regexp.MustCompile(stage.MetricName + `_count\{\w+="` + string(name) + `"\} (\d+)`)
	for endpoint := range strings.SplitSeq(endpoints, ",") {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, endpoint+"/metrics", nil)
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		match := pattern.FindSubmatch(body)
		require.NotNil(t, match, "stage %s on %s", name, endpoint)
		memberCount, err := strconv.ParseUint(string(match[1]), 10, 64)
		require.NoError(t, err)
		sampleCount += memberCount
	}
	return sampleCount
}

func TestScenariosReportMeasurements(t *testing.T) {
	t.Parallel()
	binary := clustertest.BuildProgram(t, "revstore")
	var subtests sync.WaitGroup // They mostly sleep, so the limit of t.Parallel would only slow them.
	defer subtests.Wait()
	for commandLine, expected := range map[string]string{
		"catch-up --nodes 1 --backlog 200 --lagging 2 --stalled 3":              "lagging: seconds_until_current",
		"LIST --nodes 1 --tls --replicas 1":                                     "list-past: key_count = 600",
		"reconnect --nodes 1 --absence 1s":                                      "reconnect: seconds_until_current",
		"resume --nodes 1 --backlog 50 --client clientv3":                       "resume: seconds_until_current",
		"resume --nodes 1 --backlog 50 --proxies 1":                             "resume: seconds_until_current",
		"relist burst --nodes 1":                                                "and 3 lists",
		"proxy-latency --nodes 1 --proxies 1":                                   "proxy-latency: added_p50_ms",
		"member-loss --nodes 3 --proxies 1 --link Member":                       "member-cut-off: seconds_until_continued",
		"overload --nodes 1 --capacity 100":                                     "after: elections_since_baseline = 0",
		"history --nodes 1":                                                     "restore-key: p99_ms",
		"failover --nodes 3":                                                    "leader-stopped: errors_on_surviving_nodes",
		"peak-failover --nodes 3 --capacity 200":                                "leader-killed: errors_on_surviving_nodes",
		"fill return-late --nodes 3 --fill 300 --backlog-rate 200 --absence 1s": "return-late: seconds_until_default_read",
		"silent-leader --nodes 3 --capacity 200":                                "leader-cannot-receive: errors_on_surviving_nodes",
		"restart return-empty --nodes 3":                                        "return-empty: seconds_until_default_read",
	} {
		subtests.Go(func() {
			t.Run(strings.Fields(commandLine)[0], func(t *testing.T) {
				directory := t.TempDir()
				output, err := runCommand(t, "scenario --repeat 1"+smallLoad+commandLine, "--server", binary, "--data-dir", directory)
				require.NoError(t, err)
				require.Contains(t, output, expected)
				entries, err := os.ReadDir(directory)
				require.NoError(t, err)
				require.Empty(t, entries)
			})
		})
	}
}

func TestBadInputNamesTheCause(t *testing.T) {
	for commandLine, expected := range map[string]string{
		"run storm":                                          "--endpoints",
		"run strom":                                          `unknown workload "strom"`,
		"run trace":                                          "trace file",
		"run storm --rate -1":                                "rate -1",
		"run storm --duration 25h":                           "duration 25h",
		"run storm --duration 1s,2s":                         "2 durations are given for 1 rates",
		"table main.go":                                      "read result file main.go",
		"run storm --objects 0":                              "object count 0",
		"run storm --objects 99999999999":                    "object count 99999999999",
		"run storm --endpoints no-port":                      `endpoint "no-port"`,
		"run storm --server no-such-program":                 "no-such-program",
		"run storm --server no-such-program --nodes 0":       "0 nodes",
		"run storm --server x --watch-endpoints y":           "need --endpoints",
		"faults --server x --sync-delay -1s":                 "--sync-delay is -1s",
		"faults --endpoints a:1 --peer-round-trip 1s":        "need --server",
		"run storm --server x --cacert y":                    "need --endpoints",
		"run storm --server x --cert y":                      "need --endpoints",
		"run storm --server x --key y":                       "need --endpoints",
		"run storm --shares 2":                               "distributed run",
		"run storm --shares 2 -o x":                          "distributed run",
		"run storm --start-time yesterday":                   "RFC 3339",
		"run storm --start-time 5":                           "not within the next",
		"run storm -o no-such-directory/x":                   "no-such-directory",
		"run storm --stop-above -1s":                         "--stop-above -1s",
		"run storm --shares 2 -o x --endpoints a:1":          "--run-id",
		"run storm --shares 2 -o x --endpoints a:1 --search": "--search is not possible",
		"run storm --everything-shares 1":                    "--everything-shares [1]",
		"run storm --client curl":                            `unknown client "curl"`,
		"run storm --server x --proxies -1":                  "--proxies is -1",
		"run storm --server x --proxy-flag=y":                "need --proxies",
		"run storm --server x --link-mbit 1":                 "need --link",
		"run storm --server x --link wifi":                   `unknown --link "wifi"`,
		"scenario proxy-latency --server x":                  "needs --proxies",
		"scenario nothing":                                   "catch-up",
		"scenario restart":                                   "--server",
		"faults --faults meteor":                             `unknown fault "meteor"`,
		"faults --faults Kill":                               "--server",
		"faults --workload large-cluster":                    `unsupported workload "large-cluster"`,
		"merge main.go":                                      "read share file main.go",
		"plot main.go":                                       "read result file main.go",
	} {
		_, err := runCommand(t, commandLine)
		require.ErrorContains(t, err, expected, commandLine)
	}
}
