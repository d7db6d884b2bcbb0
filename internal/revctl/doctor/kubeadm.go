package doctor

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"strings"

	"k8s.io/apimachinery/pkg/util/version"
	"sigs.k8s.io/yaml"
)

const (
	editAdvice = `Run "kubectl -n kube-system edit configmap kubeadm-config", and `
	// configurationSubject is the Finding.Subject for kubeadm's ConfigMap.
	configurationSubject = "configmap/kubeadm-config"
)

// minSafeTag is above every version of etcd.
var minSafeTag = version.MustParseSemantic("100.0.0-0")

// Kubeadm is what kubeadm has stored in the cluster.
type Kubeadm struct {
	// ClusterConfiguration is that key of the ConfigMap kubeadm-config.
	ClusterConfiguration string
	// Images has the image of each mirror Pod of etcd's manifest, by the Pod's name.
	Images map[string]string
}

type clusterConfiguration struct {
	Etcd struct {
		Local    struct{ ImageRepository, ImageTag, DataDir string }
		External *struct{ Endpoints []string }
	}
}

// CheckKubeadm finds the settings with which "kubeadm upgrade" or "kubeadm join" would start etcd, or use other data.
func CheckKubeadm(kubeadm Kubeadm, members []Member) (findings []Finding) {
	addFinding := func(check, subject, problem, remedy string) {
		findings = append(findings, Finding{check, subject, problem, remedy})
	}
	var configuration clusterConfiguration
	if err := yaml.Unmarshal([]byte(kubeadm.ClusterConfiguration), &configuration); err != nil {
		addFinding("kubeadm", configurationSubject, "Its ClusterConfiguration is invalid: "+err.Error(), editAdvice+"correct it")
		return findings
	}
	if configuration.Etcd.External != nil {
		return nil
	}
	local := configuration.Etcd.Local
	configuredTag, err := version.ParseSemantic(local.ImageTag)
	if local.ImageRepository == "" || err != nil || configuredTag.LessThan(minSafeTag) {
		addFinding("kubeadm", configurationSubject,
			"Its etcd.local lacks an imageRepository or an imageTag above etcd's versions, "+
				"so an upgrade or a join can start stock etcd",
			editAdvice+"set the etcd section as in deploy/kubeadm.yaml")
		configuredTag = minSafeTag
	}
	dataDirectory := path.Clean(cmp.Or(local.DataDir, "/var/lib/etcd"))
	for _, member := range members {
		for _, used := range member.After.ListLabels("revstore_data_directory_info", "path") {
			if path.Clean(used) != dataDirectory {
				addFinding("kubeadm", member.Name,
					fmt.Sprintf("Its --data-dir is %s, and a manifest that kubeadm writes would have %s", used, dataDirectory),
					editAdvice+"set etcd.local.dataDir to "+used)
			}
		}
	}
	for name, image := range kubeadm.Images {
		_, tag, _ := strings.Cut(strings.Split(path.Base(image), "@")[0], ":")
		if parsed, err := version.ParseSemantic(tag); err != nil || parsed.LessThan(configuredTag) {
			addFinding("image tag", "pod/"+name,
				fmt.Sprintf(`The tag of %s is no version from %s on, so "kubeadm upgrade" fails or replaces the manifest`, image, configuredTag),
				"Use the tags of deploy/static-pod.yaml and deploy/kubeadm.yaml")
		}
	}
	slices.SortStableFunc(findings, func(a, b Finding) int { return cmp.Compare(a.Subject, b.Subject) })
	return findings
}
