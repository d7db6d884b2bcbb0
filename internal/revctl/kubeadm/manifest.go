package kubeadm

import (
	"regexp"
	"strings"

	"github.com/voskar-cloud/revstore/deploy"
)

// ports are those of the client, peer and metrics listeners.
type ports struct{ client, peer, metrics string }

var (
	standardPorts = ports{"2379", "2380", "2381"}
	// temporaryPorts serve while etcd still has the standard ones.
	temporaryPorts = ports{"2479", "2480", "2481"}

	commentPattern        = regexp.MustCompile(`(?m)^#.*\n`)
	initialClusterPattern = regexp.MustCompile(`--initial-cluster=.*`)
	annotationPattern     = regexp.MustCompile(`(?m)^  annotations:\n.*\n`)
)

func (c Cluster) formatInitialCluster(used ports) string {
	var peers []string
	for _, peer := range c.Nodes {
		peers = append(peers, peer.Name+"="+peer.formatURL(used.peer))
	}
	return strings.Join(peers, ",")
}

func (c Cluster) formatManifest(node Node, used ports) string {
	manifest := strings.NewReplacer(
		"https://10.0.0.1:2379", node.formatURL(used.client), "https://10.0.0.1:2380", node.formatURL(used.peer),
		"2379", used.client, "2381", used.metrics, "--name=cp1", "--name="+node.Name,
		"registry.example/revstore", c.ImageRepository, "/var/lib/revstore", c.DataDirectory,
	).Replace(commentPattern.ReplaceAllString(deploy.StaticPod, ""))
	return initialClusterPattern.ReplaceAllLiteralString(manifest, "--initial-cluster="+c.formatInitialCluster(used))
}

// formatTemporaryManifest returns a Pod that runs beside etcd's, and that kubeadm does not take for a member of etcd.
func (c Cluster) formatTemporaryManifest(node Node) string {
	const lastFlag = "        - --history-retention=1h\n"
	return strings.NewReplacer(
		"metadata:\n  name: etcd", "metadata:\n  name: revstore", "component: etcd", "component: revstore",
		lastFlag, lastFlag+
			"        - --etcd-cafile="+certificateDirectory+"/ca.crt\n"+
			"        - --etcd-certfile="+certificateDirectory+"/healthcheck-client.crt\n"+
			"        - --etcd-keyfile="+certificateDirectory+"/healthcheck-client.key\n",
	).Replace(annotationPattern.ReplaceAllString(c.formatManifest(node, temporaryPorts), ""))
}
