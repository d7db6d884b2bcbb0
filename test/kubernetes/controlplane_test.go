package kubernetes

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"net"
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
	certificates := plane.cluster.Certificates
	plane.startProcess(t, "kube-controller-manager", "--kubeconfig="+filepath.Join(plane.directory, "kubeconfig"), "--secure-port=0",
		"--root-ca-file="+certificates.CAFile, "--service-account-private-key-file="+certificates.KeyFile,
		"--flex-volume-plugin-dir="+filepath.Join(plane.directory, "plugins"),
		"--kube-api-qps=500", "--kube-api-burst=1000", "--concurrent-namespace-syncs=20")
	admin := &operator{t: t, plane: plane}
	admin.waitForOutput("kubectl get serviceaccount/default -o name", "serviceaccount/default")
}

// startAPIServer starts a control plane without controllers. extraArguments override the API server's other flags.
// If the cluster has proxies, the API server and revctl use only the last.
func startAPIServer(t *testing.T, cluster *localcluster.Cluster, extraArguments ...string) *controlPlane {
	for _, tool := range []string{"kube-apiserver", "kube-controller-manager", "kubectl"} {
		clustertest.FindTool(t, tool)
	}
	plane := &controlPlane{cluster: cluster, directory: t.TempDir()}
	address, release, err := localcluster.ReserveAddress()
	require.NoError(t, err)
	t.Cleanup(release)
	host, port, err := net.SplitHostPort(address)
	require.NoError(t, err)
	certificates, endpoints, token := plane.cluster.Certificates, strings.Join(plane.cluster.GetEndpoints(), ","), rand.Text()
	for _, proxy := range cluster.GetProxies() {
		endpoints = proxy.ClientURL
	}
	kubeconfig := plane.writeFile(t, "kubeconfig", fmt.Sprintf(`{apiVersion: v1, kind: Config, current-context: test,
  clusters: [{name: test, cluster: {server: "https://%s", certificate-authority: %q}}],
  users: [{name: test, user: {token: %q}}], contexts: [{name: test, context: {cluster: test, user: test}}]}`,
		address, certificates.CAFile, token))
	plane.environment = []string{
		"PATH=" + filepath.Dir(clustertest.BuildProgram(t, "revctl")) + string(os.PathListSeparator) + os.Getenv("PATH"),
		"HOME=" + plane.directory, "KUBECONFIG=" + kubeconfig, "ETCDCTL_ENDPOINTS=" + endpoints,
		"ETCDCTL_CACERT=" + certificates.CAFile, "ETCDCTL_CERT=" + certificates.CertFile, "ETCDCTL_KEY=" + certificates.KeyFile,
	}
	encryption := fmt.Sprintf(`{apiVersion: apiserver.config.k8s.io/v1, kind: EncryptionConfiguration,
  resources: [{resources: [podtemplates], providers: [{aescbc: {keys: [{name: test, secret: %q}]}}]}]}`,
		base64.StdEncoding.EncodeToString([]byte(rand.Text()[:16])))
	plane.startProcess(t, "kube-apiserver", append([]string{
		"--etcd-servers=" + endpoints, "--etcd-cafile=" + certificates.CAFile,
		"--etcd-certfile=" + certificates.CertFile, "--etcd-keyfile=" + certificates.KeyFile,
		"--bind-address=" + host, "--advertise-address=" + host, "--secure-port=" + port, "--endpoint-reconciler-type=none",
		"--tls-cert-file=" + certificates.CertFile, "--tls-private-key-file=" + certificates.KeyFile,
		"--token-auth-file=" + plane.writeFile(t, "tokens", token+",admin,admin,system:masters\n"), "--authorization-mode=RBAC",
		"--service-account-issuer=https://localhost", "--service-account-key-file=" + certificates.CertFile,
		"--service-account-signing-key-file=" + certificates.KeyFile, "--service-cluster-ip-range=10.96.0.0/16",
		"--encryption-provider-config=" + plane.writeFile(t, "encryption", "# YAML\n"+encryption),
	}, extraArguments...)...)
	admin := &operator{t: t, plane: plane}
	admin.waitForOutput("kubectl get --raw /readyz", "ok")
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
	t.Cleanup(func() {
		assert.True(t, process.IsRunning(), "%s exited before the end of the test", program)
		assert.NoError(t, process.Kill())
		if t.Failed() {
			t.Logf("log of %s:\n%s", program, localcluster.ReadLogTail(logPath, failureLogBytes))
		}
	})
	return logPath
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
