package kubernetes

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

const (
	pollInterval    = 100 * time.Millisecond
	failureLogBytes = 4 << 10
)

// controlPlane is an API server and a controller manager on a cluster with mutual TLS. PodTemplates are encrypted
// at rest, so that tests have both encrypted and plain values.
type controlPlane struct {
	cluster   *localcluster.Cluster
	programs  *localcluster.ControlPlane
	directory string
	// environment configures kubectl and revctl.
	environment []string
}

func startControlPlane(t *testing.T, cluster *localcluster.Cluster, extraArguments ...string) *controlPlane {
	plane := startAPIServer(t, cluster, extraArguments...)
	startControllers(t, plane)
	return plane
}

func startControllers(t *testing.T, plane *controlPlane) {
	require.NoError(t, plane.programs.StartControllers(clustertest.NewContext(t)))
}

func findControlPlanePrograms(t *testing.T) {
	for _, program := range localcluster.ControlPlanePrograms {
		clustertest.FindTool(t, program)
	}
}

// formatPathVariable returns the PATH that includes revctl.
func formatPathVariable(t *testing.T) string {
	directory := filepath.Dir(clustertest.BuildProgram(t, "revctl"))
	return "PATH=" + directory + string(os.PathListSeparator) + os.Getenv("PATH")
}

// startAPIServer starts a control plane without controllers. extraArguments override the API server's other flags.
// If the cluster has proxies, the API server and revctl use only the last.
func startAPIServer(t *testing.T, cluster *localcluster.Cluster, extraArguments ...string) *controlPlane {
	findControlPlanePrograms(t)
	plane := &controlPlane{cluster: cluster, directory: t.TempDir()}
	programs, err := cluster.PrepareControlPlane(plane.directory)
	require.NoError(t, err)
	t.Cleanup(func() {
		for program, process := range programs.Processes {
			stopProcess(t, program, process, programs.GetLogPath(program))
		}
	})
	certificates := cluster.Certificates
	plane.programs, plane.environment = programs, []string{
		formatPathVariable(t), "HOME=" + plane.directory, "KUBECONFIG=" + programs.Kubeconfig,
		"ETCDCTL_ENDPOINTS=" + strings.Join(programs.StoreEndpoints, ","), "ETCDCTL_CACERT=" + certificates.CAFile,
		"ETCDCTL_CERT=" + certificates.CertFile, "ETCDCTL_KEY=" + certificates.KeyFile,
	}
	encryption := fmt.Sprintf(`{apiVersion: apiserver.config.k8s.io/v1, kind: EncryptionConfiguration,
  resources: [{resources: [podtemplates], providers: [{aescbc: {keys: [{name: test, secret: %q}]}}]}]}`,
		base64.StdEncoding.EncodeToString([]byte(rand.Text()[:16])))
	arguments := []string{"--encryption-provider-config=" + plane.writeFile(t, "encryption", "# YAML\n"+encryption)}
	require.NoError(t, programs.StartAPIServer(clustertest.NewContext(t), append(arguments, extraArguments...)...))
	return plane
}

func (p *controlPlane) writeFile(t *testing.T, name, content string) string {
	path := filepath.Join(p.directory, name)
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func (p *controlPlane) startProcess(t *testing.T, program string, arguments ...string) (logPath string) {
	logPath = filepath.Join(t.TempDir(), filepath.Base(program)+".log")
	process, err := localcluster.StartProcess(localcluster.ProcessConfig{
		Binary: program, Arguments: arguments, Environment: p.environment, LogPath: logPath,
	})
	require.NoError(t, err)
	t.Cleanup(func() { stopProcess(t, program, process, logPath) })
	return logPath
}

func stopProcess(t *testing.T, program string, process *localcluster.Process, logPath string) {
	assert.True(t, process.IsRunning(), "%s exited before the end of the test", program)
	assert.NoError(t, process.Kill())
	if t.Failed() {
		t.Logf("log of %s:\n%s", program, localcluster.ReadLogTail(logPath, failureLogBytes))
	}
}

// operator runs shell commands against the control plane, with $NS set to the test's own namespace.
type operator struct {
	t         *testing.T
	plane     *controlPlane
	namespace string
}

func (p *controlPlane) newOperator(t *testing.T) *operator {
	o := &operator{t: t, plane: p, namespace: strings.ToLower(filepath.Base(t.Name()))}
	o.runScript("kubectl create namespace $NS")
	o.waitForOutput("kubectl get serviceaccount/default -n $NS -o name", "serviceaccount/default")
	return o
}

// executeScript returns standard output, and an error that includes standard error.
func (o *operator) executeScript(script string) (string, error) {
	command := exec.CommandContext(clustertest.NewContext(o.t), "sh", "-ec", script)
	command.Env = append([]string{"NS=" + o.namespace}, o.plane.environment...)
	command.Dir = o.plane.directory
	var stderr bytes.Buffer
	command.Stderr = &stderr
	stdout, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%w\n%s%s", err, stdout, &stderr)
	}
	return strings.TrimSpace(string(stdout)), err
}

func (o *operator) runScript(script string) string {
	o.t.Helper()
	output, err := o.executeScript(script)
	require.NoError(o.t, err, script)
	o.t.Logf("$ %s\n%s", script, output)
	return output
}

func (o *operator) requireFailure(script, expectedText string) {
	o.t.Helper()
	_, err := o.executeScript(script)
	require.ErrorContains(o.t, err, expectedText, script)
	o.t.Logf("$ %s\n%v", script, err)
}

func (o *operator) waitForOutput(script, expected string) {
	o.t.Helper()
	require.EventuallyWithT(o.t, func(collect *assert.CollectT) {
		output, err := o.executeScript(script)
		require.NoError(collect, err)
		require.Equal(collect, expected, output)
	}, clustertest.Timeout, pollInterval, script)
}

func (o *operator) applyManifest(manifest string) {
	o.t.Helper()
	o.runScript("kubectl apply -n $NS -f - <<EOF\n# YAML\n" + manifest + "\nEOF")
}

// formatFieldQuery returns the command that prints a JSONPath template for the objects.
func formatFieldQuery(objects, template string) string {
	return fmt.Sprintf("kubectl get -n $NS %s -o jsonpath='%s'", objects, template)
}

func (o *operator) getField(objects, template string) string {
	o.t.Helper()
	return o.runScript(formatFieldQuery(objects, template))
}

func (o *operator) getRevision() string {
	o.t.Helper()
	response, err := clustertest.NewClient(o.t, o.plane.cluster).Get(clustertest.NewContext(o.t), "health")
	require.NoError(o.t, err)
	return fmt.Sprint(response.Header.Revision)
}

// runUndoCommand runs the command that the output of a restore suggests.
func (o *operator) runUndoCommand(output string, extraArguments ...string) (undoOutput string) {
	o.t.Helper()
	_, rest, hasUndo := strings.Cut(output, "To undo: ")
	require.True(o.t, hasUndo, output)
	command, _, _ := strings.Cut(rest, "\n")
	return o.runScript("echo yes | " + command + " " + strings.Join(extraArguments, " "))
}

// startWatch returns a function that waits until "kubectl get --watch" has printed exactly the expected lines, not
// counting repetitions, which status updates cause.
func (o *operator) startWatch(resource, objectPath string) (waitForLines func(expected ...string)) {
	logPath := o.plane.startProcess(o.t, "kubectl", "get", resource, "-n", o.namespace, "--watch", "--output-watch-events",
		"-o", `jsonpath={.type} {.object`+objectPath+`}{"\n"}`)
	return func(expected ...string) {
		o.t.Helper()
		o.waitForOutput("uniq "+logPath, strings.Join(expected, "\n"))
	}
}
