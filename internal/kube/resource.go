package kube

import (
	"regexp"
	"slices"
	"strings"

	"k8s.io/apimachinery/pkg/runtime/schema"
)

// Storage paths of the resources that have rules of their own.
const (
	PathAPIServices         = "apiregistration.k8s.io/apiservices"
	PathCRDs                = "apiextensions.k8s.io/customresourcedefinitions"
	PathClaims              = "persistentvolumeclaims"
	PathConfigMaps          = "configmaps"
	PathControllerRevisions = "controllerrevisions"
	PathCronJobs            = "cronjobs"
	PathDaemonSets          = "daemonsets"
	PathDeployments         = "deployments"
	PathEndpoints           = "services/endpoints"
	PathEvents              = "events"
	PathIPAddresses         = "ipaddresses"
	PathJobs                = "jobs"
	PathLeases              = "leases"
	PathMutatingWebhooks    = "mutatingwebhookconfigurations"
	PathNamespaces          = "namespaces"
	PathNodes               = "minions"
	PathPods                = "pods"
	PathQuotas              = "resourcequotas"
	PathRanges              = "ranges"
	PathReplicaSets         = "replicasets"
	PathSecrets             = "secrets"
	PathServiceAccounts     = "serviceaccounts"
	PathServiceCIDRs        = "servicecidrs"
	PathServices            = "services/specs"
	PathStatefulSets        = "statefulsets"
	PathValidatingWebhooks  = "validatingwebhookconfigurations"
	PathVolumes             = "persistentvolumes"
)

const (
	groupAdmission = "admissionregistration.k8s.io"
	// GroupRBAC is the API group of roles and their bindings.
	GroupRBAC = "rbac.authorization.k8s.io"
)

// Resource is a type of object, such as Deployment.
type Resource struct {
	schema.GroupKind
	Plural     string
	Aliases    []string
	Namespaced bool
	// Path is the part of a key between the API server's prefix and the namespace or name.
	Path string
	// singular is that of a CRD, which can differ from its kind.
	singular string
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
// it is down. Tests compare the list with k8s.io/api and with a real server's discovery. Before adding a resource, ask what
// it allocates, counts, authorizes or runs: journal/kubernetes-resources.md has the answers for these.
var builtinResources = []Resource{
	defineResource("", "ConfigMap", "configmaps", namespaced, "cm"),
	defineResource("", "Endpoints", "endpoints", namespaced, "ep").setPath(PathEndpoints),
	defineResource("", "Event", "events", namespaced, "ev"),
	defineResource("", "LimitRange", "limitranges", namespaced, "limits"),
	defineResource("", "Namespace", "namespaces", clusterWide, "ns"),
	defineResource("", "Node", "nodes", clusterWide, "no").setPath(PathNodes),
	defineResource("", "PersistentVolume", "persistentvolumes", clusterWide, "pv"),
	defineResource("", "PersistentVolumeClaim", "persistentvolumeclaims", namespaced, "pvc"),
	defineResource("", "Pod", "pods", namespaced, "po"),
	defineResource("", "PodTemplate", "podtemplates", namespaced),
	defineResource("", "ReplicationController", "replicationcontrollers", namespaced, "rc").setPath("controllers"),
	defineResource("", "ResourceQuota", "resourcequotas", namespaced, "quota"),
	defineResource("", "Secret", "secrets", namespaced),
	defineResource("", "Service", "services", namespaced, "svc").setPath(PathServices),
	defineResource("", "ServiceAccount", "serviceaccounts", namespaced, "sa"),
	defineResource(groupAdmission, "MutatingAdmissionPolicy", "mutatingadmissionpolicies", clusterWide),
	defineResource(groupAdmission, "MutatingAdmissionPolicyBinding", "mutatingadmissionpolicybindings", clusterWide),
	defineResource(groupAdmission, "MutatingWebhookConfiguration", "mutatingwebhookconfigurations", clusterWide),
	defineResource(groupAdmission, "ValidatingAdmissionPolicy", "validatingadmissionpolicies", clusterWide),
	defineResource(groupAdmission, "ValidatingAdmissionPolicyBinding", "validatingadmissionpolicybindings", clusterWide),
	defineResource(groupAdmission, "ValidatingWebhookConfiguration", "validatingwebhookconfigurations", clusterWide),
	defineResource("apiextensions.k8s.io", "CustomResourceDefinition", "customresourcedefinitions", clusterWide, "crd", "crds").setPath(PathCRDs),
	defineResource("apiregistration.k8s.io", "APIService", "apiservices", clusterWide).setPath(PathAPIServices),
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
	defineResource("internal.apiserver.k8s.io", "StorageVersion", "storageversions", clusterWide),
	defineResource("lifecycle.k8s.io", "Eviction", "evictions", namespaced),
	defineResource("lifecycle.k8s.io", "EvictionRequest", "evictionrequests", namespaced),
	defineResource("networking.k8s.io", "IPAddress", "ipaddresses", clusterWide, "ip"),
	defineResource("networking.k8s.io", "Ingress", "ingresses", namespaced, "ing").setPath("ingress"),
	defineResource("networking.k8s.io", "IngressClass", "ingressclasses", clusterWide),
	defineResource("networking.k8s.io", "NetworkPolicy", "networkpolicies", namespaced, "netpol"),
	defineResource("networking.k8s.io", "ServiceCIDR", "servicecidrs", clusterWide),
	defineResource("node.k8s.io", "RuntimeClass", "runtimeclasses", clusterWide),
	defineResource("policy", "PodDisruptionBudget", "poddisruptionbudgets", namespaced, "pdb"),
	defineResource(GroupRBAC, "ClusterRole", "clusterroles", clusterWide),
	defineResource(GroupRBAC, "ClusterRoleBinding", "clusterrolebindings", clusterWide),
	defineResource(GroupRBAC, "Role", "roles", namespaced),
	defineResource(GroupRBAC, "RoleBinding", "rolebindings", namespaced),
	defineResource("resource.k8s.io", "DeviceClass", "deviceclasses", clusterWide),
	defineResource("resource.k8s.io", "DeviceTaintRule", "devicetaintrules", clusterWide),
	defineResource("resource.k8s.io", "ResourceClaim", "resourceclaims", namespaced),
	defineResource("resource.k8s.io", "ResourceClaimTemplate", "resourceclaimtemplates", namespaced),
	defineResource("resource.k8s.io", "ResourcePoolStatusRequest", "resourcepoolstatusrequests", clusterWide),
	defineResource("resource.k8s.io", "ResourceSlice", "resourceslices", clusterWide),
	defineResource("scheduling.k8s.io", "CompositePodGroup", "compositepodgroups", namespaced),
	defineResource("scheduling.k8s.io", "PodGroup", "podgroups", namespaced),
	defineResource("scheduling.k8s.io", "PriorityClass", "priorityclasses", clusterWide, "pc"),
	defineResource("scheduling.k8s.io", "Workload", "workloads", namespaced),
	defineResource("storage.k8s.io", "CSIDriver", "csidrivers", clusterWide),
	defineResource("storage.k8s.io", "CSINode", "csinodes", clusterWide),
	defineResource("storage.k8s.io", "CSIStorageCapacity", "csistoragecapacities", namespaced),
	defineResource("storage.k8s.io", "StorageClass", "storageclasses", clusterWide, "sc"),
	defineResource("storage.k8s.io", "VolumeAttachment", "volumeattachments", clusterWide),
	defineResource("storage.k8s.io", "VolumeAttributesClass", "volumeattributesclasses", clusterWide, "vac"),
	defineResource("storagemigration.k8s.io", "StorageVersionMigration", "storageversionmigrations", clusterWide),
}

// OptionalResources are absent from the API servers of some Kubernetes versions since 1.28, or without a feature gate.
var OptionalResources = []string{
	"clustertrustbundles", "compositepodgroups", "deviceclasses", "devicetaintrules", "evictionrequests", "evictions", PathIPAddresses,
	"leasecandidates", "mutatingadmissionpolicies", "mutatingadmissionpolicybindings", "podcertificaterequests", "podgroups",
	"resourceclaims", "resourceclaimtemplates", "resourcepoolstatusrequests", "resourceslices", PathServiceCIDRs, "storageversionmigrations",
	"storageversions", "validatingadmissionpolicies", "validatingadmissionpolicybindings", "volumeattributesclasses", "workloads",
}

// FindBuiltinResource returns the first built-in resource that matches, or nil.
func FindBuiltinResource(matches func(*Resource) bool) *Resource {
	for index := range builtinResources {
		if matches(&builtinResources[index]) {
			return &builtinResources[index]
		}
	}
	return nil
}

// FindResourceByPath returns the built-in resource with the storage path, or nil.
func FindResourceByPath(path string) *Resource {
	return FindBuiltinResource(func(resource *Resource) bool { return resource.Path == path })
}

// FindGroupResource returns the name that the API gives the resource with the storage path. isKnown is false if that is
// neither built in nor custom.
func FindGroupResource(path string) (resource schema.GroupResource, isKnown bool) {
	if builtin := FindResourceByPath(path); builtin != nil {
		return schema.GroupResource{Group: builtin.Group, Resource: builtin.Plural}, true
	}
	return schema.ParseGroupResource(Ref{Path: path}.GetTypeName()), strings.Contains(path, ".")
}

// FindResourceByKind returns the built-in resource of kind, or nil.
func FindResourceByKind(kind schema.GroupKind) *Resource {
	return FindBuiltinResource(func(resource *Resource) bool { return resource.GroupKind == kind })
}

// HasFullName reports whether name denotes the resource, other than as a short name.
func (r *Resource) HasFullName(name string) bool {
	return name == r.Plural || name == strings.ToLower(r.Kind) || name != "" && name == r.singular
}

var versionPattern = regexp.MustCompile(`^v\d`)

// MatchesName reports whether typeName, in kubectl's lower-case NAME[[.VERSION].GROUP] form, denotes the resource.
func (r *Resource) MatchesName(typeName string) bool {
	name, qualifier, isQualified := strings.Cut(typeName, ".")
	if !r.HasFullName(name) && !slices.Contains(r.Aliases, name) {
		return false
	}
	if !isQualified || strings.HasPrefix(r.Group+".", qualifier+".") {
		return true
	}
	version, group, _ := strings.Cut(qualifier, ".")
	return versionPattern.MatchString(version) && group == r.Group
}

// ListTypeNames returns the plural names of the built-in resources.
func ListTypeNames() []string {
	names := make([]string, len(builtinResources))
	for index, resource := range builtinResources {
		names[index] = resource.Plural
	}
	return names
}
