package localcluster

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const controlPlanePollInterval = 100 * time.Millisecond

// ControlPlanePrograms must be on PATH for a ControlPlane.
var ControlPlanePrograms = []string{"kube-apiserver", "kube-controller-manager", "kubectl"}

// ControlPlane runs kube-apiserver and kube-controller-manager on a Cluster. It has no
// scheduler or kubelet. It is not safe for concurrent use.
type ControlPlane struct {
	// Kubeconfig is the path of an administrator's configuration.
	Kubeconfig string
	// StoreEndpoints are the client URLs that the API server uses: those of the last proxy, or else of the members.
	StoreEndpoints []string
	// Processes are those that have been started, by program.
	Processes map[string]*Process

	directory, address string
	// certificates are those of the API server, and storeCertificates those of the cluster, if it has TLS.
	certificates, storeCertificates CertificateFiles
}

// PrepareControlPlane reserves the next port of the cluster for an API server, and writes its credentials to directory.
// The caller must Close the result.
func (c *Cluster) PrepareControlPlane(directory string) (_ *ControlPlane, err error) {
	p := &ControlPlane{
		Kubeconfig: filepath.Join(directory, "kubeconfig"), StoreEndpoints: c.GetEndpoints(),
		Processes: map[string]*Process{}, directory: directory,
		certificates: c.Certificates, storeCertificates: c.Certificates,
	}
	for _, proxy := range c.GetProxies() {
		p.StoreEndpoints = []string{proxy.ClientURL}
	}
	if p.address, err = c.ports.allocateAddress(); err != nil {
		return nil, err
	}
	if c.Authority == nil {
		authority, err := NewAuthority()
		if err != nil {
			return nil, err
		}
		if p.certificates, err = authority.IssueCertificate(directory); err != nil {
			return nil, err
		}
	}
	token := rand.Text()
	kubeconfig := fmt.Appendf(nil, `{apiVersion: v1, kind: Config, current-context: local,
  clusters: [{name: local, cluster: {server: "https://%s", certificate-authority: %q}}],
  users: [{name: local, user: {token: %q}}], contexts: [{name: local, context: {cluster: local, user: local}}]}`,
		p.address, p.certificates.CAFile, token)
	return p, errors.Join(os.WriteFile(p.Kubeconfig, kubeconfig, 0o600),
		os.WriteFile(filepath.Join(directory, "tokens"), []byte(token+",admin,admin,system:masters\n"), 0o600))
}

// StartAPIServer starts kube-apiserver and waits until it is ready. extraArguments override its other flags.
func (p *ControlPlane) StartAPIServer(ctx context.Context, extraArguments ...string) error {
	host, port, err := net.SplitHostPort(p.address)
	if err != nil {
		return err
	}
	store, own := p.storeCertificates, p.certificates
	return p.startProgram(ctx, "kube-apiserver", "/readyz", append([]string{
		"--etcd-servers=" + strings.Join(p.StoreEndpoints, ","), "--etcd-cafile=" + store.CAFile,
		"--etcd-certfile=" + store.CertFile, "--etcd-keyfile=" + store.KeyFile,
		"--bind-address=" + host, "--advertise-address=" + host, "--secure-port=" + port,
		"--endpoint-reconciler-type=none", "--tls-cert-file=" + own.CertFile, "--tls-private-key-file=" + own.KeyFile,
		"--token-auth-file=" + filepath.Join(p.directory, "tokens"), "--authorization-mode=RBAC",
		"--service-account-issuer=https://localhost", "--service-account-key-file=" + own.CertFile,
		"--service-account-signing-key-file=" + own.KeyFile, "--service-cluster-ip-range=10.96.0.0/16",
	}, extraArguments...))
}

// StartControllers starts kube-controller-manager, and waits until the namespace default has its ServiceAccount.
// extraArguments override its other flags.
func (p *ControlPlane) StartControllers(ctx context.Context, extraArguments ...string) error {
	const readinessPath = "/api/v1/namespaces/default/serviceaccounts/default"
	return p.startProgram(ctx, "kube-controller-manager", readinessPath, append([]string{
		"--kubeconfig=" + p.Kubeconfig, "--secure-port=0", "--root-ca-file=" + p.certificates.CAFile,
		"--service-account-private-key-file=" + p.certificates.KeyFile,
		"--flex-volume-plugin-dir=" + filepath.Join(p.directory, "plugins"),
		"--kube-api-qps=500", "--kube-api-burst=1000", "--concurrent-namespace-syncs=20",
	}, extraArguments...))
}

// startProgram starts program, and waits until the API server answers a request for readinessPath.
func (p *ControlPlane) startProgram(ctx context.Context, program, readinessPath string, arguments []string) error {
	process, err := StartProcess(ProcessConfig{Binary: program, Arguments: arguments, LogPath: p.GetLogPath(program)})
	if err != nil {
		return err
	}
	p.Processes[program] = process
	for {
		if err = p.RunKubectl(ctx, nil, "get", "--raw", readinessPath); err == nil {
			return nil
		}
		select {
		case <-process.Exited:
			return fmt.Errorf("%s: %w", program, process.DescribeExit())
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready: %w; its log is %s", program, err, p.GetLogPath(program))
		case <-time.After(controlPlanePollInterval):
		}
	}
}

// GetLogPath returns the file with the output of program.
func (p *ControlPlane) GetLogPath(program string) string {
	return filepath.Join(p.directory, program+".log")
}

// RunKubectl runs kubectl as the administrator. input may be nil.
func (p *ControlPlane) RunKubectl(ctx context.Context, input io.Reader, arguments ...string) error {
	ownFlags := []string{"--kubeconfig", p.Kubeconfig, "--cache-dir", filepath.Join(p.directory, "cache")}
	command := exec.CommandContext(ctx, "kubectl", slices.Concat(ownFlags, arguments)...)
	command.Stdin = input
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("kubectl %s: %w: %s", strings.Join(arguments, " "), err, output)
	}
	return nil
}

// WatchExits returns a channel that describes the exit of each process that has been started.
func (p *ControlPlane) WatchExits() <-chan error {
	exits := make(chan error, len(p.Processes))
	for program, process := range p.Processes {
		go func() { exits <- fmt.Errorf("%s: %w", program, process.DescribeExit()) }()
	}
	return exits
}

// Close kills the processes. They hold no state, and an API server would wait for its watchers after SIGTERM. The
// receiver may be nil.
func (p *ControlPlane) Close() (err error) {
	if p == nil {
		return nil
	}
	for _, process := range p.Processes {
		err = errors.Join(err, process.Kill())
	}
	return err
}
