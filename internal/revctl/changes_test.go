package revctl_test

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/internal/revctl"
)

// putManagedConfigMap writes a ConfigMap in the namespace "shop" whose only field manager is manager.
func (term *terminal) putManagedConfigMap(name, manager string) (revision int64) {
	metadata := kubetest.NewMetadata(name)
	metadata.ManagedFields = []metav1.ManagedFieldsEntry{{Manager: manager, Time: new(metav1.Unix(1, 0))}}
	return term.putValue("/registry/configmaps/shop/"+name, kubetest.Encode(&corev1.ConfigMap{ObjectMeta: metadata}))
}

func (term *terminal) listChangedNames(format string, values ...any) string {
	term.t.Helper()
	var changes keyList
	term.decodeOutput(&changes, format, values...)
	return changes.formatNames()
}

func TestChangesAreSelectedByPeriodAndManager(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	term.putNamespace("shop", "shop")
	start := formatCurrentTime()
	term.putManagedConfigMap("first", "helm")
	middle := formatCurrentTime()
	term.putManagedConfigMap("second", "kubectl-edit")
	end := formatCurrentTime()
	term.putManagedConfigMap("third", "helm")
	term.deletePrefix("/registry/configmaps/shop/second")

	for flags, expectedNames := range map[string]string{
		"--until " + middle:                          "first",
		"--since " + middle + " --until " + end:      "second",
		"--since " + end + " --until " + end:         "",
		"--manager Helm":                             "first third",
		"--manager helm --limit 1":                   "third",
		"--manager helm,kubectl-edit --until " + end: "first second",
		"--manager unknown":                          "second",
		"--manager kubectl":                          "",
	} {
		require.Equal(t, expectedNames, term.listChangedNames("changes configmaps %s", flags), flags)
	}
	require.Equal(t, "first", term.listChangedNames("history configmaps --until %s", middle))
	term.requireFailure("is before --since", "changes --since %s --until %s", end, start)
	term.requireFailure("--until", "changes --until tomorrowish")
	term.requireFailure("none of the others can be", "changes --watch --until 1m")
}

func TestHistoryHidesStatusUpdates(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	deployment := &appsv1.Deployment{ObjectMeta: kubetest.NewMetadata("web")}
	var revisions []int64
	for _, edit := range []func(){
		func() {}, func() { deployment.Status.Replicas = 1 },
		func() { deployment.Status.Replicas, deployment.Spec.Paused = 2, true },
	} {
		edit()
		revisions = append(revisions, term.putValue("/registry/deployments/shop/web", kubetest.Encode(deployment)))
	}
	var versions []struct{ Revision int64 }
	term.decodeOutput(&versions, "history deploy/web -n shop --hide-status")
	require.Equal(t, []struct{ Revision int64 }{{revisions[2]}, {revisions[0]}}, versions)
}

func TestSummaryCountsEachChangeOnce(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	term.putNamespace("shop", "shop")
	for index := range 20 {
		term.putManagedConfigMap(fmt.Sprint("settings-", index), fmt.Sprint("tool-", max(index, 2)))
	}
	term.putConfigMap("shop/settings-0", "", "changed")
	term.deletePrefix("/registry/configmaps/shop/settings-2")
	type group struct {
		Name                             string
		Total, Creates, Updates, Deletes int
	}
	var summary struct {
		Total                       int
		Namespaces, Kinds, Managers []group
		Histogram                   []struct {
			Total         int
			FirstRevision int64 `json:"first_revision"`
		}
	}
	term.decodeOutput(&summary, "changes --summary")
	require.Equal(t, 23, summary.Total)
	require.Equal(t, []group{{"shop", 22, 20, 1, 1}, {"(cluster)", 1, 1, 0, 0}}, summary.Namespaces)
	require.Equal(t, []group{{"configmap", 22, 20, 1, 1}, {"namespace", 1, 1, 0, 0}}, summary.Kinds)
	require.Equal(t, []group{{"tool-2", 3, 3, 0, 0}, {"unknown", 3, 1, 1, 1}}, summary.Managers[:2])
	histogramTotal := 0
	for _, interval := range summary.Histogram {
		histogramTotal += interval.Total
	}
	require.Equal(t, summary.Total, histogramTotal)
	require.EqualValues(t, 2, summary.Histogram[0].FirstRevision)
	require.Regexp(t, `(?s)shop +22 +20 +1 +1\n.*\(5 more\) +5 .*FIRST REVISION.*#{40}`,
		term.requireSuccess("changes --summary"))
	require.Empty(t, term.requireSuccess("changes --summary --manager absent"))
}

// startWatch runs changes --watch. Its output is unbuffered, so the command blocks until each line is read.
func (term *terminal) startWatch(flags string) (readLine func() string, stopWatch func() (exitCode int)) {
	ctx, cancel := context.WithCancel(clustertest.NewContext(term.t))
	output, stdout := io.Pipe()
	exitCodes := make(chan int, 1)
	go func() {
		arguments := strings.Fields("changes --watch " + flags + " --endpoints " + term.cluster.GetEndpoints()[0])
		exitCodes <- revctl.Run(ctx, arguments, nil, stdout, io.Discard)
		_ = stdout.Close()
	}()
	lines := bufio.NewReaderSize(iotest.OneByteReader(output), 16)
	readLine = func() string {
		line, _ := lines.ReadString('\n')
		return line
	}
	return readLine, func() int {
		cancel()
		return <-exitCodes
	}
}

func TestWatchPrintsEachChangeOnceInOrder(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	term.putNamespace("shop", "shop")
	revisions := []int64{term.putManagedConfigMap("first", "helm"), term.putManagedConfigMap("second", "helm")}
	readLine, stopWatch := term.startWatch("-n shop --manager helm -o json")
	for index := range 5 {
		var record struct{ Revision int64 }
		require.NoError(t, json.Unmarshal([]byte(readLine()), &record))
		require.Equal(t, revisions[index], record.Revision)
		if len(revisions) < 5 {
			term.putManagedConfigMap(fmt.Sprint("other-", index), "kubectl")
			revisions = append(revisions, term.putManagedConfigMap(fmt.Sprint("later-", index), "helm"))
		}
	}
	require.Zero(t, stopWatch())
}

func TestWatchFailsInsteadOfSkippingChanges(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	term.putManagedConfigMap("first", "helm\x1b[2J")
	readLine, stopWatch := term.startWatch("")
	require.Regexp(t, `^REVISION +TIME +OPERATION +NAMESPACE +OBJECT +SIZE +MANAGER\n`, readLine())
	term.putManagedConfigMap("lost", "helm")
	_, err := client.Wrap(term.client).Purge(t.Context(), term.putManagedConfigMap("last", "helm"))
	require.NoError(t, err)
	require.Regexp(t, `create +shop +configmap/first +\d+ +helm\\x1b\[2J\n`, readLine())
	require.Empty(t, readLine())
	require.Equal(t, 1, stopWatch())
}
