package kubernetes

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

// startDev runs "revstore dev --kubernetes" on free ports until it is ready. The operator has only the variables that
// the command prints.
func startDev(t *testing.T, temporaryDirectory string) (*localcluster.Process, *operator) {
	directory := t.TempDir()
	for {
		basePort := fmt.Sprint(10000 + rand.IntN(1900)) // localcluster chooses its free ports above this range.
		config := localcluster.ProcessConfig{
			Binary: clustertest.BuildProgram(t, "revstore"), Environment: []string{"TMPDIR=" + temporaryDirectory},
			Arguments: []string{"dev", "--kubernetes", "--base-port", basePort},
			LogPath:   filepath.Join(t.TempDir(), "output"),
		}
		process, err := localcluster.StartProcess(config)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, process.Kill()) })
		readOutput := func() string { return localcluster.ReadLogTail(config.LogPath, failureLogBytes) }
		hasStarted := func() bool { return !process.IsRunning() || strings.Contains(readOutput(), "Press Ctrl-C") }
		require.Eventually(t, hasStarted, clustertest.Timeout, pollInterval)
		if strings.Contains(readOutput(), localcluster.ErrPortUnavailable.Error()) {
			continue
		}
		match := regexp.MustCompile(`export KUBECONFIG='(.*)' (REVCTL_ENDPOINTS=.*)`).FindStringSubmatch(readOutput())
		require.NotNil(t, match, readOutput())
		environment := []string{formatPathVariable(t), "HOME=" + directory, "KUBECONFIG=" + match[1], match[2]}
		plane := &controlPlane{directory: directory, environment: environment}
		return process, &operator{t: t, plane: plane, namespace: "shop"}
	}
}

func TestReadmeCommands(t *testing.T) {
	t.Parallel()
	findControlPlanePrograms(t)
	readme, err := os.ReadFile("../../README.md")
	require.NoError(t, err)
	require.Contains(t, string(readme), "\nrevstore dev --kubernetes")
	commands := regexp.MustCompile("```sh\n(kubectl [^`]*)```").FindSubmatch(readme)
	require.NotNil(t, commands)
	temporaryDirectory := t.TempDir()
	process, o := startDev(t, temporaryDirectory)
	o.waitForOutput(podImagesQuery, "web:1 web:1 web:1")

	output := o.runScript(string(commands[1]))
	require.Contains(t, output, `image: "web:broken" -> "web:1"`)
	require.Contains(t, output, `namespace "shop" deleted`)
	o.waitForOutput(podImagesQuery, "web:1 web:1 web:1")
	require.Equal(t, "EUR c2FtcGxl", o.getField("configmap/settings secret/db", "{.items[*].data.*}"))

	addresses := o.runScript(`kubectl config view -o jsonpath='{..server}'; echo ",$REVCTL_ENDPOINTS"`)
	require.NoError(t, process.SendSignal(os.Interrupt))
	require.Zero(t, process.WaitForExitCode())
	for address := range strings.SplitSeq(addresses, ",") {
		listener, err := net.Listen("tcp", address[strings.LastIndex(address, "/")+1:])
		require.NoError(t, err, "a process still listens")
		require.NoError(t, listener.Close())
	}
	remainingFiles, err := os.ReadDir(temporaryDirectory)
	require.NoError(t, err)
	require.Empty(t, remainingFiles)
}
