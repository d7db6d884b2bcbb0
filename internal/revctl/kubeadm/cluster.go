// Package kubeadm writes the procedures that migrate or restore a stacked control plane of kubeadm, as shell code.
package kubeadm

import (
	"fmt"
	"net"
	"net/netip"
	"path"
	"regexp"
	"slices"
	"strings"
)

// These patterns admit nothing that a shell, sed or YAML would interpret.
var (
	namePattern       = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]*$`)
	pathPattern       = regexp.MustCompile(`^(/[\w.:+-]+)+$`)
	repositoryPattern = regexp.MustCompile(`^[a-z0-9][\w.:/-]*$`)
)

// Node is a control plane node.
type Node struct {
	Name    string
	Address netip.Addr
}

// Cluster describes a stacked control plane.
type Cluster struct {
	Nodes                          []Node
	ImageRepository, DataDirectory string
}

// NewCluster validates the flags of the same names. Each element of nodes is NAME=ADDRESS.
func NewCluster(nodes []string, imageRepository, dataDirectory string) (Cluster, error) {
	cluster := Cluster{ImageRepository: strings.TrimSuffix(strings.TrimSpace(imageRepository), "/")}
	if !repositoryPattern.MatchString(cluster.ImageRepository) || strings.Contains(path.Base(cluster.ImageRepository), "etcd:") {
		return cluster, fmt.Errorf("--image-repository is %q, expected one such as registry.example/revstore, "+
			"to which kubeadm appends /etcd:TAG", imageRepository)
	}
	for _, element := range strings.Fields(strings.Join(nodes, " ")) {
		name, addressText, _ := strings.Cut(strings.ToLower(element), "=")
		address, err := netip.ParseAddr(strings.Trim(addressText, "[]"))
		if err != nil || address.Zone() != "" || !namePattern.MatchString(name) {
			return cluster, fmt.Errorf("--nodes has %q, expected NAME=IP_ADDRESS without a port", element)
		}
		if slices.ContainsFunc(cluster.Nodes, func(other Node) bool { return other.Name == name || other.Address == address }) {
			return cluster, fmt.Errorf("--nodes repeats the name or the address of %q", element)
		}
		cluster.Nodes = append(cluster.Nodes, Node{name, address})
	}
	if len(cluster.Nodes) == 0 {
		return cluster, fmt.Errorf("--nodes is %q, expected every control plane node", nodes)
	}
	var err error
	cluster.DataDirectory, err = CleanPath("--data-dir", dataDirectory)
	return cluster, err
}

// CleanPath returns the value of flag in the form that the procedures need.
func CleanPath(flag, value string) (string, error) {
	cleaned := path.Clean(strings.TrimSpace(value))
	if !pathPattern.MatchString(cleaned) {
		return "", fmt.Errorf("%s is %q, expected an absolute path on the nodes, of letters, digits and . _ : + -", flag, value)
	}
	return cleaned, nil
}

func (n Node) formatURL(port string) string {
	return "https://" + net.JoinHostPort(n.Address.String(), port)
}

func (c Cluster) formatEndpoints(port string) string {
	var urls []string
	for _, node := range c.Nodes {
		urls = append(urls, node.formatURL(port))
	}
	return strings.Join(urls, ",")
}
