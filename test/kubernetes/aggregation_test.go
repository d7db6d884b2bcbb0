package kubernetes

import (
	"encoding/base64"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	appsv1 "k8s.io/api/apps/v1"
	"k8s.io/apimachinery/pkg/util/yaml"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

// aggregatedPlane is a control plane with deploy/rewind-apiserver.yaml, whose users have client certificates.
type aggregatedPlane struct {
	*controlPlane
	userAuthority *localcluster.Authority
	// serverURL reaches rewind-apiserver without the aggregator.
	serverURL string
}

func issueCertificate(t *testing.T, name string) (*localcluster.Authority, localcluster.CertificateFiles) {
	authority, err := localcluster.NewAuthority()
	require.NoError(t, err)
	files, err := authority.IssueNamedCertificate(t.TempDir(), name, name, "127.0.0.1")
	require.NoError(t, err)
	return authority, files
}

func startAggregatedPlane(t *testing.T, cluster *localcluster.Cluster) *aggregatedPlane {
	userAuthority, userFiles := issueCertificate(t, "nobody")
	_, proxyFiles := issueCertificate(t, "front-proxy-client")
	plane := &aggregatedPlane{userAuthority: userAuthority, controlPlane: startControlPlane(t, cluster,
		"--client-ca-file="+userFiles.CAFile, "--requestheader-client-ca-file="+proxyFiles.CAFile,
		"--proxy-client-cert-file="+proxyFiles.CertFile, "--proxy-client-key-file="+proxyFiles.KeyFile,
		"--requestheader-allowed-names=front-proxy-client", "--requestheader-username-headers=X-Remote-User",
		"--requestheader-group-headers=X-Remote-Group", "--requestheader-extra-headers-prefix=X-Remote-Extra-")}
	clustertest.BuildModuleProgram(t, "rewind", "kubectl-rewind") // It is beside revctl, and so on PATH.
	(&operator{t: t, plane: plane.controlPlane}).startArchiver()
	plane.startRewindServer(t)
	return plane
}

// startRewindServer runs the manifest's command as a process with the manifest's ServiceAccount, because there is no
// kubelet. Only the Service, the addresses and the paths differ.
func (p *aggregatedPlane) startRewindServer(t *testing.T) {
	address, release, err := localcluster.ReserveAddress()
	require.NoError(t, err)
	t.Cleanup(release)
	host, port, err := net.SplitHostPort(address)
	require.NoError(t, err)
	_, servingFiles := issueCertificate(t, "rewind-apiserver.kube-system.svc")
	authority, err := os.ReadFile(servingFiles.CAFile)
	require.NoError(t, err)
	manifest, err := os.ReadFile(filepath.Join(clustertest.GetRepositoryRoot(), "deploy/rewind-apiserver.yaml"))
	require.NoError(t, err)
	admin := &operator{t: t, plane: p.controlPlane}
	admin.runScript("kubectl apply -f " + p.writeFile(t, "rewind.yaml", strings.NewReplacer(
		"CA_BUNDLE", base64.StdEncoding.EncodeToString(authority), "port: 443}", "port: "+port+"}",
		"spec: {selector: {app: rewind-apiserver},", "spec: {type: ExternalName, externalName: "+host+",",
	).Replace(string(manifest))))

	var deployment appsv1.Deployment
	require.NoError(
		t,
		yaml.Unmarshal([]byte(admin.runScript("kubectl get deploy/rewind-apiserver -n kube-system -o json")),
			&deployment),
	)
	command, storeFiles := deployment.Spec.Template.Spec.Containers[0].Command, p.cluster.Certificates
	localize := strings.NewReplacer(
		"/etc/rewind/tls",
		filepath.Dir(servingFiles.CertFile),
		"/etc/rewind/store/ca.crt",
		storeFiles.CAFile,
		"/etc/rewind/store/client.crt",
		storeFiles.CertFile,
		"/etc/rewind/store/client.key",
		storeFiles.KeyFile,
		"https://10.0.0.1:2379,https://10.0.0.2:2379,https://10.0.0.3:2379",
		strings.Join(p.cluster.GetEndpoints(), ","),
	)
	arguments := strings.Fields(localize.Replace(strings.Join(command[1:], " ")))
	require.NotContains(t, strings.Join(arguments, " "), "10.0.0.")
	token, err := admin.executeScript("kubectl create token rewind-apiserver -n kube-system")
	require.NoError(t, err)
	kubeconfig := p.writeKubeconfig(t, fmt.Sprintf("{token: %q}", token), "kube-system")
	p.startProcess(t, clustertest.BuildModuleProgram(t, "rewind", command[0]), slices.Concat(arguments, []string{
		"--bind-address=" + host, "--secure-port=" + port, "--authentication-kubeconfig=" + kubeconfig,
		"--authorization-kubeconfig=" + kubeconfig, "--encryption-config=" + filepath.Join(p.directory, "encryption"),
		"--archive=" + filepath.Join(p.directory, "archive"),
	})...)
	p.serverURL = "https://" + address
	// The aggregator checks again after a change of the APIService, and otherwise with a growing delay.
	admin.waitForOutput(`kubectl annotate apiservice/v1alpha1.rewind.revstore.io --overwrite checked=$$ >/dev/null
kubectl api-resources --api-group=rewind.revstore.io -o name`, "historyqueries.rewind.revstore.io")
}

func (p *aggregatedPlane) writeKubeconfig(t *testing.T, credentials, namespace string) string {
	server := (&operator{t: t, plane: p.controlPlane}).runScript("kubectl config view -o jsonpath='{..server}'")
	path := filepath.Join(t.TempDir(), "kubeconfig")
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, `{apiVersion: v1, kind: Config, current-context: test,
  clusters: [{name: test, cluster: {server: %q, certificate-authority: %q}}], users: [{name: test, user: %s}],
  contexts: [{name: test, context: {cluster: test, user: test, namespace: %q}}]}`,
		server, p.cluster.Certificates.CAFile, credentials, namespace), 0o600))
	return path
}

// newUser returns an operator in the namespace of admin that has only kubectl, and the permissions of clusterRoles
// there. Its name is that of the namespace, a hyphen, and suffix.
func (p *aggregatedPlane) newUser(admin *operator, suffix string, clusterRoles ...string) *operator {
	t, name := admin.t, admin.namespace+"-"+suffix
	files, err := p.userAuthority.IssueNamedCertificate(t.TempDir(), name)
	require.NoError(t, err)
	kubeconfig := p.writeKubeconfig(t,
		fmt.Sprintf("{client-certificate: %q, client-key: %q}", files.CertFile, files.KeyFile), admin.namespace)
	for _, role := range clusterRoles {
		admin.runScript(
			fmt.Sprintf("kubectl create rolebinding %s-%s -n $NS --clusterrole=%[2]s --user=%s", suffix, role, name),
		)
	}
	userPlane := *p.controlPlane
	userPlane.environment = []string{p.environment[0], "HOME=" + t.TempDir(), "KUBECONFIG=" + kubeconfig}
	user := &operator{t: t, plane: &userPlane, namespace: admin.namespace}
	if slices.Contains(clusterRoles, historyRole) {
		user.waitForOutput("kubectl auth can-i create historyqueries.rewind.revstore.io", "yes")
	}
	return user
}

// getAllOutput returns standard output and standard error, whatever the exit code is.
func (o *operator) getAllOutput(script string) string {
	o.t.Helper()
	return o.runScript("{ " + script + "; } 2>&1 || true")
}
