package kube

import (
	"bytes"
	"compress/gzip"
	"encoding/base64"
	"encoding/json"
	"io"
	"regexp"
	"strconv"
	"strings"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/runtime/schema"
)

const (
	helmNameAnnotation   = "meta.helm.sh/release-name"
	helmPolicyAnnotation = "helm.sh/resource-policy"
	helmRecordPrefix     = "sh.helm.release.v1."
	// maxHelmRecordBytes bounds the decompressed content of a record.
	maxHelmRecordBytes = 64 << 20
)

// These patterns avoid parsing megabytes of YAML. The first also matches the namespaces that an object only refers to.
var (
	manifestNamespacePattern = regexp.MustCompile(`namespace["']?\s*:\s*["']?([a-z0-9-]+)(:?)`)
	namespaceKindPattern     = regexp.MustCompile(`kind["']?\s*:\s*["']?Namespace\b`)
	manifestKindPattern      = regexp.MustCompile(`(?m)^kind: *["']?(\w+)`)
	manifestVersionPattern   = regexp.MustCompile(`(?m)^apiVersion: *["']?([\w./-]+)`)
)

// HelmScope tells where the objects of a release can be. A greater value includes the lesser ones.
type HelmScope int

// The values of HelmScope.
const (
	HelmScopeNamespace HelmScope = iota
	HelmScopeClusterScoped
	HelmScopeAll
)

// HelmRelease identifies the objects that Helm has annotated for a release, and its records. A record is the Secret or
// ConfigMap that describes one Helm revision.
type HelmRelease struct{ Namespace, Name string }

// ListRecordPrefixes returns the Refs whose keys are prefixes of those of the records.
func (r HelmRelease) ListRecordPrefixes(prefix string) []Ref {
	ref := Ref{Prefix: prefix, Path: PathSecrets, Namespace: r.Namespace, Name: helmRecordPrefix + r.Name + ".v"}
	return []Ref{ref, ref.ReplacePath(PathConfigMaps)}
}

// GetRecordNumber returns the Helm revision that the object of ref records, or zero.
func (r HelmRelease) GetRecordNumber(ref Ref) uint64 {
	for _, prefix := range r.ListRecordPrefixes(ref.Prefix) {
		if suffix, hasPrefix := strings.CutPrefix(ref.GetKey(), prefix.GetKey()); hasPrefix {
			number, _ := strconv.ParseUint(suffix, 10, 64) // The suffix of another release's record is no number.
			return number
		}
	}
	return 0
}

// FindHelmRelease returns the release for which Helm has annotated object, which may be nil.
func FindHelmRelease(object *Object) (release HelmRelease, isFound bool) {
	if object != nil {
		annotations := object.Metadata.GetAnnotations()
		release = HelmRelease{annotations[helmNamespaceAnnotation], annotations[helmNameAnnotation]}
	}
	return release, release.Name != ""
}

// IsKeptByHelm reports whether object, which may be nil, has the policy under which Helm never deletes it.
func IsKeptByHelm(object *Object) bool {
	return object != nil &&
		strings.EqualFold(strings.TrimSpace(object.Metadata.GetAnnotations()[helmPolicyAnnotation]), "keep")
}

// GetHelmStatus returns the status of record, or "" for nil.
func GetHelmStatus(record *Object) string {
	if record == nil {
		return ""
	}
	return record.Metadata.GetLabels()["status"]
}

func (r HelmRelease) containsObject(object *Object) bool {
	release, _ := FindHelmRelease(object)
	return release == r || r.GetRecordNumber(object.InferRef("", "")) != 0
}

// FindScope returns a scope that includes the objects of the manifest in record.
func (r HelmRelease) FindScope(record *Object) HelmScope {
	encoded := []byte(ConvertObject[corev1.ConfigMap](record).Data["release"])
	if record.IsSecret() {
		encoded = ConvertObject[corev1.Secret](record).Data["release"]
	}
	var content struct{ Manifest string }
	reader, err := gzip.NewReader(base64.NewDecoder(base64.StdEncoding, bytes.NewReader(encoded)))
	if err != nil || json.NewDecoder(io.LimitReader(reader, maxHelmRecordBytes)).Decode(&content) != nil {
		return HelmScopeAll
	}
	// HelmScopeClusterScoped omits other Namespaces.
	if namespaceKindPattern.MatchString(content.Manifest) {
		return HelmScopeAll
	}
	for _, match := range manifestNamespacePattern.FindAllStringSubmatch(content.Manifest, -1) {
		// With a colon, the word is the next key, as in the schema of a CRD.
		if match[1] != r.Namespace && match[2] == "" {
			return HelmScopeAll
		}
	}
	for document := range strings.SplitSeq(strings.TrimPrefix(content.Manifest, "---"), "\n---") {
		kind := manifestKindPattern.FindStringSubmatch(document)
		version := manifestVersionPattern.FindStringSubmatch(document)
		if kind == nil || version == nil {
			return HelmScopeClusterScoped
		}
		resource := FindResourceByKind(schema.FromAPIVersionAndKind(version[1], kind[1]).GroupKind())
		if resource == nil || !resource.Namespaced {
			return HelmScopeClusterScoped
		}
	}
	return HelmScopeNamespace
}

// HelmWrite is one write of a record.
type HelmWrite struct {
	Revision int64
	Number   uint64
	// Record is nil for a deletion.
	Record     *Object
	IsRestored bool
}

// HelmOperation is one install, upgrade, rollback or uninstall.
type HelmOperation struct {
	// Verb is the Helm command, and Number the Helm revision that it has created or uninstalled.
	Verb   string
	Number uint64
	// FirstRevision and LastRevision enclose its writes. LastRevision is zero while it is pending.
	FirstRevision, LastRevision int64
	HasFailed                   bool
}

// helmVerbs holds the command that gives a record each transient status.
var helmVerbs = map[string]string{
	"pending-install": "install", "pending-upgrade": "upgrade", "pending-rollback": "rollback",
	"uninstalling": "uninstall",
}

// FindHelmOperations returns the operations that began in writes. Both are ordered oldest first. Helm gives a record a
// transient status before it writes any object, and replaces that status last.
func FindHelmOperations(writes []HelmWrite) (operations []HelmOperation) {
	var pending *HelmOperation
	for _, write := range writes {
		var verb string
		if !write.IsRestored {
			verb = helmVerbs[GetHelmStatus(write.Record)]
		}
		switch {
		case pending == nil:
		case verb == pending.Verb && write.Number == pending.Number:
			continue
		case verb != "" || write.IsRestored:
			pending.LastRevision, pending = write.Revision-1, nil
		case write.Number == pending.Number:
			pending.HasFailed = GetHelmStatus(write.Record) == "failed"
			pending.LastRevision, pending = write.Revision, nil
		}
		if verb != "" {
			operations = append(operations,
				HelmOperation{Verb: verb, Number: write.Number, FirstRevision: write.Revision})
			pending = &operations[len(operations)-1]
		}
	}
	return operations
}

// Overlaps reports whether the operation has begun by lastRevision, and has not ended before firstRevision.
func (o HelmOperation) Overlaps(firstRevision, lastRevision int64) bool {
	return o.FirstRevision <= lastRevision && (o.LastRevision == 0 || o.LastRevision >= firstRevision)
}
