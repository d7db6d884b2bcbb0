package kube

import (
	"bytes"
	"compress/gzip"
	"encoding/base64"
	"encoding/json"
	"io"
	"maps"
	"regexp"
	"slices"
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
	Key      string
	Revision int64
	Number   uint64
	// Record is nil for a deletion.
	Record                 *Object
	IsRestored, IsCreation bool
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

const helmSuperseded = "superseded"

// HelmStatuses holds the status of each record under its Helm revision.
type HelmStatuses map[uint64]string

// SetRecord sets the status of number to that of record, or removes it if record is nil.
func (s HelmStatuses) SetRecord(number uint64, record *Object) {
	if s[number] = GetHelmStatus(record); record == nil {
		delete(s, number)
	}
}

// GetNewestNumber returns the highest Helm revision, or zero.
func (s HelmStatuses) GetNewestNumber() (newest uint64) {
	for number := range s {
		newest = max(newest, number)
	}
	return newest
}

// IsSettled reports whether Helm can leave these records between two commands.
func (s HelmStatuses) IsSettled() bool {
	status := s[s.GetNewestNumber()]
	return helmVerbs[status] == "" && status != helmSuperseded
}

// FindHelmOperations returns the operations that began in writes. Both are ordered oldest first. Helm gives the newest
// record a transient status before it writes any object, and replaces that status after the last. Just before, it can
// supersede or prune the preceding record, and just after, it can supersede earlier ones.
func FindHelmOperations(writes []HelmWrite) (operations []HelmOperation) {
	var last *HelmOperation
	// changes are the writes that have changed a status since the end of last.
	var changes []HelmWrite
	statuses := HelmStatuses{}
	for _, write := range writes {
		status, isPending := GetHelmStatus(write.Record), last != nil && last.LastRevision == 0
		// "helm test" and the rotation of an encryption key write records too.
		if status == statuses[write.Number] && !write.IsRestored && !write.IsCreation {
			continue
		}
		// Helm creates the newest record, so higher ones were lost without a deletion, as in a gap of an archive.
		if write.IsCreation && !write.IsRestored {
			maps.DeleteFunc(statuses, func(number uint64, _ string) bool { return number > write.Number })
		}
		statuses.SetRecord(write.Number, write.Record)
		verb := helmVerbs[status]
		if write.IsRestored || write.Number < statuses.GetNewestNumber() {
			verb = ""
		}
		switch {
		case isPending && (verb != "" || write.IsRestored || write.Number > last.Number):
			last.LastRevision = write.Revision - 1
		case isPending && write.Number == last.Number:
			last.LastRevision, last.HasFailed = write.Revision, status == "failed"
		case isPending:
		case last != nil && len(changes) == 0 && status == helmSuperseded && write.Number < last.Number && !write.IsRestored:
			last.LastRevision = write.Revision
		case verb == "":
			changes = append(changes, write)
		}
		if verb != "" {
			operations = append(operations,
				HelmOperation{Verb: verb, Number: write.Number, FirstRevision: findFirstRevision(write, changes)})
			last, changes = &operations[len(operations)-1], nil
		}
	}
	return operations
}

// findFirstRevision returns the first revision of the operation that has given its record a transient status in start.
// Helm derives the number of that record from the preceding one, so the operation has superseded or pruned that.
func findFirstRevision(start HelmWrite, earlierChanges []HelmWrite) int64 {
	for _, change := range slices.Backward(earlierChanges) {
		if change.IsRestored || change.Record != nil && GetHelmStatus(change.Record) != helmSuperseded {
			break
		} else if change.Number+1 == start.Number && helmVerbs[GetHelmStatus(start.Record)] != "uninstall" {
			return change.Revision
		}
	}
	return start.Revision
}

// Overlaps reports whether the operation has begun by lastRevision, and has not ended before firstRevision.
func (o HelmOperation) Overlaps(firstRevision, lastRevision int64) bool {
	return o.FirstRevision <= lastRevision && (o.LastRevision == 0 || o.LastRevision >= firstRevision)
}
