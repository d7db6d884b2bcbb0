package kubernetes

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

var helmSequenceCount = flag.Uint64("helm.sequences", 2, "the number of random sequences of Helm commands")

// helmScripts change the release "web". $INSTALL needs more flags. With isBlocked, the chart has a Deployment that is
// never ready. With isInvalid, it has a Service that the API server refuses.
var helmScripts = []string{
	"$INSTALL", "$INSTALL", "$INSTALL --history-max 2", "$INSTALL --set isInvalid=true",
	"$INSTALL --set isInvalid=true --rollback-on-failure", "helm rollback web -n $NS", "helm uninstall web -n $NS",
	"helm uninstall web -n $NS --keep-history",
	`$INSTALL --set isBlocked=true --wait --debug >$NS-$VERSION.log 2>&1 &
while kill -0 $! && ! grep -qs 'waiting for resources' $NS-$VERSION.log; do sleep 0.1; done; kill -9 $!; wait`,
}

// helmStateQuery prints the status of the newest record and the numbers of the deployed ones, and then the objects.
const helmStateQuery = `kubectl get secrets -n $NS -l owner=helm -o go-template='{{range .items}}` +
	`{{.metadata.labels.version}} {{.metadata.labels.status}}{{"\n"}}{{end}}' | sort -n |
awk '$2 == "deployed" {print} {newest = $0} END {print "newest: " newest}'
kubectl get configmaps -n $NS -l app=web -o jsonpath='{range .items[*]}{.metadata.name}={.data.version} {end}'`

// TestHelmSequences rewinds random Helm commands, of which some fail or are killed. A rewind must be refused without a
// write, or lead to a state that Helm has had between two commands, and from which it can upgrade.
func TestHelmSequences(t *testing.T) {
	t.Parallel()
	clustertest.FindTool(t, "helm")
	plane := startControlPlane(t, clustertest.StartCluster(t, localcluster.Config{TLS: true}))
	for seed := range *helmSequenceCount {
		t.Run(fmt.Sprint("Seed", seed), func(t *testing.T) {
			t.Parallel()
			runHelmSequence(plane.newOperator(t), rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

func runHelmSequence(o *operator, random *rand.Rand) {
	chart, err := filepath.Abs("testdata/failing-chart")
	require.NoError(o.t, err)
	formatVariables := func(version int) string {
		return fmt.Sprintf("VERSION=%d; INSTALL=\"helm upgrade --install web %s -n $NS --set version=%[1]d\"\n", version, chart)
	}
	getRevision := func() int {
		revision, err := strconv.Atoi(o.getRevision())
		require.NoError(o.t, err)
		return revision
	}
	firstRevision, states := getRevision(), []string{o.runScript(helmStateQuery)}
	for version := 1; version <= 12; version++ {
		script, commandRevision := helmScripts[random.IntN(len(helmScripts))], getRevision()
		output, err := o.executeScript(formatVariables(version) + script)
		o.t.Logf("$ %s\n%s\n%v", script, output, err)
		before, state := states[len(states)-1], o.runScript(helmStateQuery)
		if states = append(states, state); state == before || random.IntN(2) == 0 {
			continue
		}
		arguments, expectedStates, mayRefuse := "revert", []string{before}, true
		revision := firstRevision + 1 + random.IntN(getRevision()-firstRevision)
		switch random.IntN(4) {
		case 0:
			arguments, expectedStates = fmt.Sprint("restore --revision ", revision), states
		case 1:
			arguments, expectedStates = fmt.Sprint("revert ", revision), states
		case 2:
			arguments = fmt.Sprint("revert ", commandRevision+1, "..", getRevision())
			mayRefuse = strings.Contains(before, "pending")
		}
		output, err = o.executeScript("revctl " + arguments + " --helm-release web -n $NS --yes --wait 0 2>&1")
		o.t.Logf("$ revctl %s\n%s\n%v", arguments, output, err)
		result := o.runScript(helmStateQuery)
		if err != nil || strings.Contains(output, "Nothing to ") {
			require.Equal(o.t, state, result)
			require.True(o.t, mayRefuse, "the revert of one whole command has written nothing")
			continue
		}
		// A random revision can separate a failed upgrade from its automatic rollback.
		if len(expectedStates) == 1 || !strings.Contains(result, "failed") {
			require.True(o.t, slices.Contains(expectedStates, result), "%q is none of %q", result, expectedStates)
		}
		o.runScript(formatVariables(version) + "$INSTALL --dry-run=server >/dev/null")
		states = append(states, result)
	}
}
