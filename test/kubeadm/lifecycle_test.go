//go:build linux

package kubeadm

import (
	"encoding/json"
	"flag"
	"fmt"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	procedures "github.com/voskar-cloud/revstore/internal/revctl/kubeadm"
)

var isEnabled = flag.Bool("kubeadm", false, "run kubeadm in Linux namespaces, which needs root")

const waitForAPIServer = "until kubectl --request-timeout 2s get --raw /readyz; do sleep 0.5; done\n"

// controlPlane is a stacked cluster. Its first node holds the bridge and is the control plane's endpoint.
type controlPlane struct {
	t     *testing.T
	nodes []*node
}

// initControlPlane runs the phases of "kubeadm init" that need no kubelet. etcdSection is that part of its configuration.
func initControlPlane(t *testing.T, etcdSection, preparation string) *controlPlane {
	if !*isEnabled {
		t.Skip("needs -kubeadm")
	}
	t.Parallel()
	first := startNode(t, 1)
	first.runScript(`ip link add bridge0 type bridge; ip address add %[1]s/24 dev bridge0; ip link set bridge0 up
ip route add default via 10.211.0.254
cat >/etc/kubeadm.yaml <<END
apiVersion: kubeadm.k8s.io/v1beta4
kind: InitConfiguration
localAPIEndpoint: {advertiseAddress: %[1]s}
nodeRegistration: {name: cp1, criSocket: "unix:///unused.sock"}
---
apiVersion: kubeadm.k8s.io/v1beta4
kind: ClusterConfiguration
kubernetesVersion: $(kubeadm version -o short)
controlPlaneEndpoint: %[1]s:6443
%[2]s
END
%[3]s
for phase in "certs all" "kubeconfig all" "etcd local" "control-plane all"; do kubeadm init phase $phase --config /etc/kubeadm.yaml; done
KUBECONFIG=/etc/kubernetes/super-admin.conf
`+waitForAPIServer+`
for phase in "upload-config kubeadm" bootstrap-token; do kubeadm init phase $phase --config /etc/kubeadm.yaml; done
kubectl -n kube-system create configmap kubelet-config \
  --from-literal=kubelet=$'apiVersion: kubelet.config.k8s.io/v1beta1\nkind: KubeletConfiguration'
until kubectl -n kube-system get pod etcd-cp1; do sleep 0.5; done`, first.address, etcdSection, preparation)
	return &controlPlane{t: t, nodes: []*node{first}}
}

func (p *controlPlane) joinNode() {
	first, joining := p.nodes[0], startNode(p.t, len(p.nodes)+1)
	// The process ids of the test's namespace are not visible on a node.
	link := fmt.Sprintf("--net=/proc/%d/ns/net ip link add %s master bridge0 up type veth peer name eth0 netns %d",
		first.holder.Process.Pid, joining.name, joining.holder.Process.Pid)
	output, err := exec.CommandContext(p.t.Context(), "nsenter", strings.Fields(link)...).CombinedOutput()
	require.NoError(p.t, err, string(output))
	joining.runScript(`ip address add %[1]s/24 dev eth0; ip link set eth0 up; ip route add default via 10.211.0.254
cd %[2]s/etc/kubernetes; cp admin.conf /etc/discovery.conf
cp --parents pki/ca.* pki/sa.* pki/front-proxy-ca.* pki/etcd/ca.* /etc/kubernetes
cat >/etc/kubeadm.yaml <<END
apiVersion: kubeadm.k8s.io/v1beta4
kind: JoinConfiguration
controlPlane: {localAPIEndpoint: {advertiseAddress: %[1]s}}
nodeRegistration: {name: %[3]s, criSocket: "unix:///unused.sock"}
discovery: {file: {kubeConfigPath: /etc/discovery.conf}}
END
for phase in certs kubeconfig control-plane; do kubeadm join phase control-plane-prepare $phase --config /etc/kubeadm.yaml; done
kubeadm join phase etcd-join --config /etc/kubeadm.yaml
until kubectl -n kube-system get pod etcd-%[3]s; do sleep 0.5; done`, joining.address, first.directory, joining.name)
	p.nodes = append(p.nodes, joining)
}

// runProcedure runs every step that "revctl kubeadm" prints for arguments.
func (p *controlPlane) runProcedure(arguments string) {
	nodesByName, nodeFlags := map[string]*node{}, ""
	for _, member := range p.nodes {
		nodesByName[member.name], nodeFlags = member, nodeFlags+" --nodes "+member.name+"="+member.address
	}
	var steps []procedures.Step
	printed := p.nodes[0].runScript("revctl kubeadm %s %s --image-repository %s -o json", arguments, nodeFlags, imageRepository)
	require.NoError(p.t, json.Unmarshal([]byte(printed), &steps))
	assignment := ""
	for _, step := range steps[:len(steps)-1] {
		output := nodesByName[step.Node].runScript("%s\n%s", assignment, step.Script)
		assignment += regexp.MustCompile(`export REVISION=\d+( POINT=\d+)?`).FindString(output)
	}
	// The last step is "revctl doctor", which can also report the test machine's file system and space.
	findings, _ := p.nodes[0].executeScript(steps[len(steps)-1].Script)
	require.Regexp(p.t, `No problem was found|\((file system|space)\)`, findings)
	require.NotRegexp(p.t, `\((status|metrics|kubeadm|image tag|--initial-cluster)\)`, findings)
}

// upgradeNodes requires that "kubeadm upgrade" leaves revstore on its data.
func (p *controlPlane) upgradeNodes() {
	for _, member := range p.nodes {
		member.runScript(`echo 'containerRuntimeEndpoint: unix:///unused.sock' >/var/lib/kubelet/instance-config.yaml
echo '{"apiVersion":"v1","kind":"Node","metadata":{"name":"%[1]s"}}' | kubectl apply -f -
kubeadm init phase kubeconfig kubelet --node-name %[1]s --control-plane-endpoint 10.211.0.1:6443 \
  --kubernetes-version $(kubeadm version -o short) 2>&1 || test -e /etc/kubernetes/kubelet.conf
for name in kube-controller-manager kube-scheduler; do
  kubectl -n kube-system get pod $name-%[1]s || kubectl -n kube-system run $name-%[1]s --image unused \
    -l component=$name,tier=control-plane --annotations kubernetes.io/config.mirror=0 --overrides '{"spec":{"nodeName":"%[1]s"}}'
done
kubeadm upgrade node phase control-plane --certificate-renewal=false
`+waitForAPIServer, member.name)
		require.Contains(p.t, member.readManifest("etcd"), "image: "+imageRepository)
		require.Contains(p.t, member.readManifest("etcd"), "--data-dir=/var/lib/revstore")
	}
}

func (p *controlPlane) createNamespace(name string) {
	p.nodes[0].runScript(waitForAPIServer+"kubectl create namespace %s", name)
}

func (p *controlPlane) requireNamespaces(expected string) {
	for _, member := range p.nodes {
		output := member.runScript(`server="--server https://%s:6443"
until kubectl $server get --raw /readyz >/dev/null 2>&1; do sleep 0.5; done
kubectl $server get namespaces -o name | sed -n 's|namespace/test-||p'`, member.address)
		require.Equal(p.t, expected, strings.Join(strings.Fields(output), " "), member.name)
	}
}

func (p *controlPlane) saveBackup() (path string) {
	path = p.nodes[0].directory + "/revstore.backup"
	p.nodes[0].runScript(`cd /etc/kubernetes/pki/etcd
revctl snapshot save %s --endpoints https://127.0.0.1:2379 --cacert ca.crt --cert peer.crt --key peer.key`, path)
	return path
}

func (p *controlPlane) saveArchive() (directory string) {
	directory = p.nodes[0].directory + "/archive"
	p.nodes[0].runScript(`cd /etc/kubernetes/pki/etcd
revctl archive run --to %[1]s --allow-unencrypted \
  --endpoints https://127.0.0.1:2379 --cacert ca.crt --cert peer.crt --key peer.key >/dev/null 2>&1 &
until revctl archive status %[1]s; do sleep 0.5; done
kill $!; wait`, directory)
	return directory
}

func TestMigrationFromEtcdSurvivesUpgradeAndRestore(t *testing.T) {
	plane := initControlPlane(t, "", "")
	plane.joinNode()
	plane.joinNode()
	plane.createNamespace("test-1")
	plane.runProcedure("migrate")
	plane.createNamespace("test-2")
	plane.upgradeNodes()
	plane.requireNamespaces("1 2")
	backupPath := plane.saveBackup()
	plane.createNamespace("test-3")
	plane.runProcedure("restore " + backupPath)
	plane.requireNamespaces("1 2")
}

func TestSingleNodeMigratesAndThenGrows(t *testing.T) {
	plane := initControlPlane(t, "", "")
	plane.createNamespace("test-1")
	plane.runProcedure("migrate")
	plane.joinNode()
	require.Contains(t, plane.nodes[1].readManifest("etcd"), "image: "+imageRepository)
	plane.requireNamespaces("1")
}

func TestInitAndJoinOnRevstore(t *testing.T) {
	plane := initControlPlane(t,
		"etcd: {local: {imageRepository: "+imageRepository+", imageTag: 100.0.0-kubeadm, dataDir: /var/lib/revstore}}",
		"mkdir -m 700 /var/lib/revstore; touch /var/lib/revstore/found-new-cluster")
	plane.createNamespace("test-1")
	plane.joinNode()
	plane.joinNode()
	plane.upgradeNodes()
	plane.requireNamespaces("1")
	archiveDirectory := plane.saveArchive()
	plane.createNamespace("test-2")
	plane.runProcedure("restore --archive " + archiveDirectory)
	plane.requireNamespaces("1")
	require.Contains(t, plane.nodes[1].readManifest("etcd"), "100.0.0-kubeadm", "the manifest of kubeadm was replaced")
}
