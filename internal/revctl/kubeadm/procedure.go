package kubeadm

import (
	"fmt"
	"regexp"
	"strings"
)

const (
	certificateDirectory = "/etc/kubernetes/pki/etcd"
	manifestDirectory    = "/etc/kubernetes/manifests"
	// stoppedDirectory holds the manifests that the kubelet must not run.
	stoppedDirectory = "/etc/kubernetes/stopped-manifests"

	kubectl    = "kubectl --kubeconfig /etc/kubernetes/admin.conf"
	revctlTLS  = "--cacert " + certificateDirectory + "/ca.crt \\\n  --cert " + certificateDirectory + "/healthcheck-client.crt"
	revctlKeys = revctlTLS + " --key " + certificateDirectory + "/healthcheck-client.key"
)

// Step is shell code for root on one node. The next step may start once it has succeeded.
type Step struct {
	Node        string `json:"node"`
	Description string `json:"description"`
	Script      string `json:"script"`
}

// procedure collects the steps for a cluster.
type procedure struct {
	Cluster
	steps []Step
}

func (p *procedure) addStep(node Node, description string, commands ...string) {
	p.steps = append(p.steps, Step{node.Name, description, strings.Join(commands, "\n") + "\n"})
}

// PlanMigration replaces the running etcd, whose data is in etcdDirectory, without stopping the control plane.
func (c Cluster) PlanMigration(etcdDirectory string) ([]Step, error) {
	if strings.HasPrefix(c.DataDirectory+"/", etcdDirectory+"/") {
		return nil, fmt.Errorf("--data-dir is %s, expected a directory outside --etcd-data-dir %s", c.DataDirectory, etcdDirectory)
	}
	p, first := &procedure{Cluster: c}, c.Nodes[0]
	for _, node := range c.Nodes {
		var commands []string
		if len(c.Nodes) == 1 {
			commands = append(commands, fmt.Sprintf("mkdir -p -m 700 %[1]s && touch %[1]s/found-new-cluster", c.DataDirectory))
		}
		p.addStep(node, "Start revstore beside etcd, on ports 2479 to 2481.",
			append(commands, writeManifest("revstore", c.formatTemporaryManifest(node)))...)
	}
	migrateFlags := fmt.Sprintf("--work-dir /var/lib --from %s \\\n  --endpoints %s \\\n  %s",
		c.formatEndpoints(standardPorts.client), c.formatEndpoints(temporaryPorts.client), revctlKeys)
	const followLog = "/var/log/revctl-migrate.log"
	p.addStep(first, "Copy etcd, and keep following it until the cutover.", waitForMember(temporaryPorts),
		"setsid revctl migrate follow "+migrateFlags+" >"+followLog+" 2>&1 &",
		fmt.Sprintf("until grep 'Following etcd' %[1]s; do if grep ^Error %[1]s; then false; fi; sleep 1; done", followLog))
	p.moveAPIServers(temporaryPorts)
	p.addStep(first, "Cut over. If this fails, repeat it at once.", "revctl migrate cutover "+migrateFlags)
	p.editConfiguration()
	for _, node := range c.Nodes {
		p.addStep(node, "Retire etcd, so that nothing can start it on its outdated data.",
			stopManifest("etcd"), waitForExit(node, standardPorts),
			fmt.Sprintf("(cd %s && mkdir .retired && mv -- * .retired && touch member)", etcdDirectory))
	}
	for index, node := range c.Nodes {
		// The members before this one already have the standard ports.
		endpoints := c.formatEndpoints(temporaryPorts.client) + "," + c.formatEndpoints(standardPorts.client)
		p.addStep(node, "Move this member to ports 2379 to 2381, under the manifest that kubeadm expects.",
			fmt.Sprintf("revctl member update %s --peer-urls %s \\\n  --endpoints %s \\\n  %s",
				node.Name, node.formatURL(standardPorts.peer), endpoints, revctlKeys),
			stopManifest("revstore"), waitForExit(node, temporaryPorts),
			writeManifest("etcd", c.formatManifest(node, standardPorts)), waitForMember(standardPorts))
		// Now both the old and the new list have a running member, unless there is only one.
		if index == (len(c.Nodes)-1)/2 {
			p.moveAPIServers(standardPorts)
		}
	}
	p.checkSetup(etcdDirectory + "/.retired")
	return p.steps, nil
}

func (p *procedure) moveAPIServers(used ports) {
	const path, hiddenPath = manifestDirectory + "/kube-apiserver.yaml", manifestDirectory + "/.kube-apiserver.yaml"
	flag := "--etcd-servers=" + p.formatEndpoints(used.client)
	for _, node := range p.Nodes {
		p.addStep(node, "Restart the API server with revstore's port "+used.client+". Move any other client of etcd too.",
			fmt.Sprintf("sed 's|--etcd-servers=.*|%s|' %s >%s", flag, path, hiddenPath), "mv "+hiddenPath+" "+path,
			fmt.Sprintf("until pgrep -f '^[^ ]*kube-apiserver .*%s' >/dev/null; do sleep 1; done", regexp.QuoteMeta(flag)),
			waitForAPIServer(node))
	}
}

func (p *procedure) editConfiguration() {
	local := fmt.Sprintf(`  local:\n    dataDir: %s\n    imageRepository: %s\n    imageTag: 100.0.0-kubeadm`,
		p.DataDirectory, p.ImageRepository)
	p.addStep(p.Nodes[0], `Name revstore in kubeadm's configuration, or "kubeadm upgrade" and "kubeadm join" would install etcd.`,
		"configuration=$("+kubectl+" -n kube-system \\\n  get configmap kubeadm-config -o jsonpath='{.data.ClusterConfiguration}')",
		`configuration=$(echo "$configuration" | sed -E '/^etcd:/,/^[a-z]/ {`,
		`  /^    (dataDir|imageRepository|imageTag):/d`, `  s|^  local:.*|`+local+`|`, `}')`,
		kubectl+` -n kube-system create configmap kubeadm-config \`,
		`  --from-literal=ClusterConfiguration="$configuration" --dry-run=client -o yaml | `+kubectl+" replace -f -")
}

func (p *procedure) checkSetup(obsoletePath string) {
	p.addStep(p.Nodes[0], "Check the result. Once you have a new backup, delete "+obsoletePath+" and "+stoppedDirectory+" on every node.",
		"while "+kubectl+" -n kube-system get pods -l component=etcd \\\n"+
			`  -o jsonpath='{range .items[*]}{.spec.containers[0].image}{"\n"}{end}' | grep -vF `+p.ImageRepository+"/; do sleep 1; done",
		"revctl doctor --endpoints "+p.formatEndpoints(standardPorts.client)+" \\\n  "+revctlKeys)
}

// writeManifest writes under a hidden name first, which the kubelet ignores.
func writeManifest(name, content string) string {
	return fmt.Sprintf("cat >%[1]s/.%[2]s.yaml <<'END'\n%[3]sEND\nmv %[1]s/.%[2]s.yaml %[1]s/%[2]s.yaml", manifestDirectory, name, content)
}

func stopManifest(name string) string {
	return fmt.Sprintf("[ ! -e %[1]s/%[3]s.yaml ] || { mkdir -p %[2]s; mv %[1]s/%[3]s.yaml %[2]s; }", manifestDirectory, stoppedDirectory, name)
}

func startManifest(name string) string {
	return fmt.Sprintf("mv %s/%s.yaml %s", stoppedDirectory, name, manifestDirectory)
}

func waitForExit(node Node, used ports) string {
	flag := regexp.QuoteMeta("--listen-peer-urls=" + node.formatURL(used.peer))
	return fmt.Sprintf("while pgrep -f '^[^ ]*etcd .*%s' >/dev/null; do sleep 1; done", flag)
}

func waitForMember(used ports) string {
	return "until curl -fs --noproxy '*' http://127.0.0.1:" + used.metrics + "/readyz; do sleep 1; done"
}

func waitForAPIServer(node Node) string {
	return fmt.Sprintf("until %s --server %s get --raw /readyz; do sleep 1; done", kubectl, node.formatURL("6443"))
}
