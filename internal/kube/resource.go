package kube

import (
	"slices"
	"strings"

	"k8s.io/apimachinery/pkg/runtime/schema"
)

// Storage paths of the resources that have rules of their own.
const (
	pathCRDs        = "apiextensions.k8s.io/customresourcedefinitions"
	pathClaims      = "persistentvolumeclaims"
	pathConfigMaps  = "configmaps"
	pathEndpoints   = "services/endpoints"
	pathEvents      = "events"
	pathIPAddresses = "ipaddresses"
	pathLeases      = "leases"
	pathNamespaces  = "namespaces"
	pathRanges      = "ranges"
	pathSecrets     = "secrets"
	pathServices    = "services/specs"
	pathVolumes     = "persistentvolumes"
)

const (
	groupAdmission = "admissionregistration.k8s.io"
	groupRBAC      = "rbac.authorization.k8s.io"
)

// Resource is a type of object, such as Deployment.
type Resource struct {
	schema.GroupKind
	Plural     string
	Aliases    []string
	Namespaced bool
	// Path is the part of a key between the API server's prefix and the namespace or name.
	Path string
}

type scope bool

const (
	namespaced  scope = true
	clusterWide scope = false
)

func defineResource(group, kind, plural string, resourceScope scope, aliases ...string) Resource {
	return Resource{
		GroupKind: schema.GroupKind{Group: group, Kind: kind}, Plural: plural, Aliases: aliases,
		Namespaced: bool(resourceScope), Path: plural,
	}
}

func (r Resource) setPath(path string) Resource {
	r.Path = path
	return r
}

// builtinResources lists what kube-apiserver stores. The API server is not asked, because a rewind must work while
// it is down. A test compares the list with a real server's discovery.
var builtinResources = []Resource{
	defineResource("", "ConfigMap", "configmaps", namespaced, "cm"),
	defineResource("", "Endpoints", "endpoints", namespaced, "ep").setPath(pathEndpoints),
	defineResource("", "Event", "events", namespaced, "ev"),
	defineResource("", "LimitRange", "limitranges", namespaced, "limits"),
	defineResource("", "Namespace", "namespaces", clusterWide, "ns"),
	defineResource("", "Node", "nodes", clusterWide, "no").setPath("minions"),
	defineResource("", "PersistentVolume", "persistentvolumes", clusterWide, "pv"),
	defineResource("", "PersistentVolumeClaim", "persistentvolumeclaims", namespaced, "pvc"),
	defineResource("", "Pod", "pods", namespaced, "po"),
	defineResource("", "PodTemplate", "podtemplates", namespaced),
	defineResource("", "ReplicationController", "replicationcontrollers", namespaced, "rc").setPath("controllers"),
	defineResource("", "ResourceQuota", "resourcequotas", namespaced, "quota"),
	defineResource("", "Secret", "secrets", namespaced),
	defineResource("", "Service", "services", namespaced, "svc").setPath(pathServices),
	defineResource("", "ServiceAccount", "serviceaccounts", namespaced, "sa"),
	defineResource(groupAdmission, "MutatingAdmissionPolicy", "mutatingadmissionpolicies", clusterWide),
	defineResource(groupAdmission, "MutatingAdmissionPolicyBinding", "mutatingadmissionpolicybindings", clusterWide),
	defineResource(groupAdmission, "MutatingWebhookConfiguration", "mutatingwebhookconfigurations", clusterWide),
	defineResource(groupAdmission, "ValidatingAdmissionPolicy", "validatingadmissionpolicies", clusterWide),
	defineResource(groupAdmission, "ValidatingAdmissionPolicyBinding", "validatingadmissionpolicybindings", clusterWide),
	defineResource(groupAdmission, "ValidatingWebhookConfiguration", "validatingwebhookconfigurations", clusterWide),
	defineResource("apiextensions.k8s.io", "CustomResourceDefinition", "customresourcedefinitions", clusterWide, "crd", "crds").setPath(pathCRDs),
	defineResource("apiregistration.k8s.io", "APIService", "apiservices", clusterWide).setPath("apiregistration.k8s.io/apiservices"),
	defineResource("apps", "ControllerRevision", "controllerrevisions", namespaced),
	defineResource("apps", "DaemonSet", "daemonsets", namespaced, "ds"),
	defineResource("apps", "Deployment", "deployments", namespaced, "deploy"),
	defineResource("apps", "ReplicaSet", "replicasets", namespaced, "rs"),
	defineResource("apps", "StatefulSet", "statefulsets", namespaced, "sts"),
	defineResource("autoscaling", "HorizontalPodAutoscaler", "horizontalpodautoscalers", namespaced, "hpa"),
	defineResource("batch", "CronJob", "cronjobs", namespaced, "cj"),
	defineResource("batch", "Job", "jobs", namespaced),
	defineResource("certificates.k8s.io", "CertificateSigningRequest", "certificatesigningrequests", clusterWide, "csr"),
	defineResource("certificates.k8s.io", "ClusterTrustBundle", "clustertrustbundles", clusterWide),
	defineResource("certificates.k8s.io", "PodCertificateRequest", "podcertificaterequests", namespaced),
	defineResource("coordination.k8s.io", "Lease", "leases", namespaced),
	defineResource("coordination.k8s.io", "LeaseCandidate", "leasecandidates", namespaced),
	defineResource("discovery.k8s.io", "EndpointSlice", "endpointslices", namespaced),
	defineResource("flowcontrol.apiserver.k8s.io", "FlowSchema", "flowschemas", clusterWide),
	defineResource("flowcontrol.apiserver.k8s.io", "PriorityLevelConfiguration", "prioritylevelconfigurations", clusterWide),
	defineResource("networking.k8s.io", "IPAddress", "ipaddresses", clusterWide, "ip"),
	defineResource("networking.k8s.io", "Ingress", "ingresses", namespaced, "ing").setPath("ingress"),
	defineResource("networking.k8s.io", "IngressClass", "ingressclasses", clusterWide),
	defineResource("networking.k8s.io", "NetworkPolicy", "networkpolicies", namespaced, "netpol"),
	defineResource("networking.k8s.io", "ServiceCIDR", "servicecidrs", clusterWide),
	defineResource("node.k8s.io", "RuntimeClass", "runtimeclasses", clusterWide),
	defineResource("policy", "PodDisruptionBudget", "poddisruptionbudgets", namespaced, "pdb"),
	defineResource(groupRBAC, "ClusterRole", "clusterroles", clusterWide),
	defineResource(groupRBAC, "ClusterRoleBinding", "clusterrolebindings", clusterWide),
	defineResource(groupRBAC, "Role", "roles", namespaced),
	defineResource(groupRBAC, "RoleBinding", "rolebindings", namespaced),
	defineResource("resource.k8s.io", "DeviceClass", "deviceclasses", clusterWide),
	defineResource("resource.k8s.io", "DeviceTaintRule", "devicetaintrules", clusterWide),
	defineResource("resource.k8s.io", "ResourceClaim", "resourceclaims", namespaced),
	defineResource("resource.k8s.io", "ResourceClaimTemplate", "resourceclaimtemplates", namespaced),
	defineResource("resource.k8s.io", "ResourceSlice", "resourceslices", clusterWide),
	defineResource("scheduling.k8s.io", "PriorityClass", "priorityclasses", clusterWide, "pc"),
	defineResource("storage.k8s.io", "CSIDriver", "csidrivers", clusterWide),
	defineResource("storage.k8s.io", "CSINode", "csinodes", clusterWide),
	defineResource("storage.k8s.io", "CSIStorageCapacity", "csistoragecapacities", namespaced),
	defineResource("storage.k8s.io", "StorageClass", "storageclasses", clusterWide, "sc"),
	defineResource("storage.k8s.io", "VolumeAttachment", "volumeattachments", clusterWide),
	defineResource("storage.k8s.io", "VolumeAttributesClass", "volumeattributesclasses", clusterWide, "vac"),
}

func findBuiltinResource(matches func(*Resource) bool) *Resource {
	for index := range builtinResources {
		if matches(&builtinResources[index]) {
			return &builtinResources[index]
		}
	}
	return nil
}

func findResourceByPath(path string) *Resource {
	return findBuiltinResource(func(resource *Resource) bool { return resource.Path == path })
}

func findResourceByKind(kind schema.GroupKind) *Resource {
	return findBuiltinResource(func(resource *Resource) bool { return resource.GroupKind == kind })
}

// matchesName reports whether typeName, in kubectl's lower-case NAME[[.VERSION].GROUP] form, denotes the resource.
func (r *Resource) matchesName(typeName string) bool {
	name, qualifier, isQualified := strings.Cut(typeName, ".")
	if name != r.Plural && name != strings.ToLower(r.Kind) && !slices.Contains(r.Aliases, name) {
		return false
	}
	if !isQualified || strings.HasPrefix(r.Group+".", qualifier+".") {
		return true
	}
	version, group, _ := strings.Cut(qualifier, ".")
	return strings.HasPrefix(version, "v") && group == r.Group
}

// Ref identifies an object by the parts of its key.
type Ref struct {
	// Prefix is the API server's --etcd-prefix, with a trailing slash.
	Prefix string
	// Path is the Resource's storage path. It is empty for a key that no API server wrote.
	Path      string
	Namespace string
	Name      string
}

// GetNamespaceRef returns the Ref of a Namespace object.
func GetNamespaceRef(prefix, namespace string) Ref {
	return Ref{Prefix: prefix, Path: pathNamespaces, Name: namespace}
}

// parseKey splits key, and returns the zero Ref unless it has the layout that an API server with prefix writes.
func parseKey(prefix, key string) Ref {
	rest, hasPrefix := strings.CutPrefix(key, prefix)
	segments := strings.Split(rest, "/")
	pathLength := 1
	if segments[0] == "services" || strings.Contains(segments[0], ".") {
		pathLength = 2
	}
	if !hasPrefix || len(segments) <= pathLength || len(segments) > pathLength+2 || slices.Contains(segments, "") {
		return Ref{}
	}
	ref := Ref{Prefix: prefix, Path: strings.Join(segments[:pathLength], "/"), Name: segments[len(segments)-1]}
	if len(segments) == pathLength+2 {
		ref.Namespace = segments[pathLength]
	}
	return ref
}

// GetKey returns the object's key. Without a Name, it returns the common prefix of the keys that match the Ref.
func (r Ref) GetKey() string {
	key := r.Prefix + r.Path + "/"
	if r.Namespace != "" {
		key += r.Namespace + "/"
	}
	return key + r.Name
}

// GetTypeName returns the name of the object's type in a form that kubectl accepts.
func (r Ref) GetTypeName() string {
	if resource := findResourceByPath(r.Path); resource != nil {
		return strings.ToLower(resource.Kind)
	}
	if group, plural, isCustom := strings.Cut(r.Path, "/"); isCustom {
		return plural + "." + group
	}
	return r.Path
}

// String returns kubectl's TYPE/NAME form.
func (r Ref) String() string { return r.GetTypeName() + "/" + r.Name }

// HasContent reports whether other objects are deleted with this one because it is their Namespace or CRD.
func (r Ref) HasContent() bool { return r.Path == pathNamespaces || r.Path == pathCRDs }

// getContent selects the objects of a Ref that HasContent.
func (r Ref) getContent() Selection {
	if r.Path == pathNamespaces {
		return SelectNamespace(r.Prefix, r.Name)
	}
	plural, group, _ := strings.Cut(r.Name, ".")
	return selectRef(Ref{Prefix: r.Prefix, Path: group + "/" + plural})
}

// listContainers returns the Namespace and the CRD without which the API server cannot serve the object.
func (r Ref) listContainers() []Ref {
	var containers []Ref
	if r.Namespace != "" {
		containers = append(containers, GetNamespaceRef(r.Prefix, r.Namespace))
	}
	if strings.Contains(r.Path, "/") && findResourceByPath(r.Path) == nil {
		containers = append(containers, Ref{Prefix: r.Prefix, Path: pathCRDs, Name: r.GetTypeName()})
	}
	return containers
}

// ListTypeNames returns the plural names of the built-in resources.
func ListTypeNames() []string {
	names := make([]string, len(builtinResources))
	for index, resource := range builtinResources {
		names[index] = resource.Plural
	}
	return names
}
