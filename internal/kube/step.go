package kube

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"

	"k8s.io/apimachinery/pkg/types"
)

// Action is what a Step does.
type Action string

// The actions, of which the first three write.
const (
	ActionCreate Action = "create"
	ActionUpdate Action = "update"
	ActionDelete Action = "delete"
	// ActionUnchanged marks a key that is already in the requested state.
	ActionUnchanged Action = "unchanged"
	// ActionSkip marks a key that a restore leaves out by design.
	ActionSkip Action = "skip"
	// ActionConflict marks a key that should be restored, but cannot be restored safely.
	ActionConflict Action = "conflict"
)

// IsWrite reports whether the action changes its key.
func (a Action) IsWrite() bool { return a == ActionCreate || a == ActionUpdate || a == ActionDelete }

// Step is the decision about one key.
type Step struct {
	Key    string
	Ref    Ref
	Action Action
	// Details gives the reason for a skip or conflict, and what an operator should know about a write.
	Details []string
	// Fields lists the paths that an update changes.
	Fields []string

	// source is the version to restore, as read at readRevision. It is nil if the key was absent or is excluded.
	source       *entry
	readRevision int64
	// sourceUID and ownerUIDs describe the version at readRevision, even if it is excluded.
	sourceUID types.UID
	ownerUIDs []types.UID
	// deletionRevision is that of the key's last deletion after readRevision, or zero. isModified is true if the key may
	// also have been put after readRevision.
	deletionRevision int64
	isModified       bool
	// latest is the last version of an absent object before its deletion began, or nil if that is the source.
	latest       *Object
	isLatestRead bool
	// isLatestExpired is true if the object was deleted after the backup and before the cluster's window.
	isLatestExpired bool
	labelMatch      labelMatch
	// isLastVersion is true if readRevision was chosen as the last one before the deletion.
	isLastVersion bool
	// cascadeOwner is set for a key outside the selection, and names the selected object with which it was deleted.
	cascadeOwner *Step
	// newUID is the UID with which the object is recreated, or empty if it keeps its own.
	newUID types.UID
	// isNamed marks the key that the request names: a skip of it is a conflict. isFinal marks a decision that does not
	// depend on the live state.
	isNamed, isFinal bool
	// hasRebuiltOwner keeps a result of isDataOfRebuiltOwner, because the owner's versions can leave the window.
	hasRebuiltOwner bool
	// writtenRevision is the revision at which Apply wrote the step, or zero.
	writtenRevision int64
	// live is the current version, and merged the source adapted to it, or nil if the source needs no adaptation.
	live     *entry
	merged   []byte
	mergeErr error
	// value and guards are results of the last evaluation. A nil value copies the source.
	value  []byte
	guards map[string]int64
}

// GetSourceRevision returns the revision that wrote the version to restore, or zero.
func (s *Step) GetSourceRevision() int64 { return s.source.getModRevision() }

func (s *Step) getReadRevision() int64 { return s.readRevision }

func (s *Step) getLatest() *Object { return cmp.Or(s.latest, s.source.object) }

// setLive does the costly part of evaluating an update, because it runs in parallel and once per live version.
func (s *Step) setLive(live *entry) {
	s.live, s.merged, s.mergeErr = live, nil, nil
	if s.source.getObject() == nil || live.getObject() == nil || live.isEquivalent(s.source) {
		return
	}
	s.merged, s.mergeErr = mergeWithLive(s.source.object, live.object)
	if merged, err := Decode(s.Key, s.merged); err == nil && s.Fields == nil {
		s.Fields = DescribeChange(live.object, merged).Fields
	}
	if bytes.Equal(s.merged, s.source.object.value) {
		s.merged = nil
	}
}

func (s *Step) setAction(action Action, format string, arguments ...any) {
	if action == ActionSkip && s.isNamed {
		action = ActionConflict
	}
	s.Action, s.Details = action, []string{fmt.Sprintf(format, arguments...)}
}

func (s *Step) addDetail(format string, arguments ...any) {
	s.Details = append(s.Details, fmt.Sprintf(format, arguments...))
}

// writeOrder lists the resources that others need, in the order in which they are written. The remaining ones follow.
// ServiceAccounts come early, before the controller can create a new "default" account in a restored Namespace.
var writeOrder = []string{
	pathCRDs, pathNamespaces, pathServiceAccounts, "clusterroles", "roles", "clusterrolebindings", "rolebindings",
	"priorityclasses", "storageclasses", "limitranges", "resourcequotas", "networkpolicies", pathServiceCIDRs,
	pathConfigMaps, pathSecrets, pathVolumes, pathClaims, pathServices,
}

// sortSteps puts owners before their dependents, then follows writeOrder. Keys without a source come last.
func sortSteps(steps []*Step) {
	const maxOwnerDepth = 16 // Ends the walk if owner references form a cycle.
	objects := map[types.UID]*Object{}
	for _, step := range steps {
		if object := step.source.getObject(); object != nil {
			objects[object.metadata.GetUID()] = object
		}
	}
	depths := map[*Object]int{}
	for range maxOwnerDepth {
		for _, object := range objects {
			for _, reference := range object.metadata.GetOwnerReferences() {
				if owner := objects[reference.UID]; owner != nil {
					depths[object] = max(depths[object], depths[owner]+1)
				}
			}
		}
	}
	ranks := make(map[*Step][2]int, len(steps))
	for _, step := range steps {
		order := slices.Index(writeOrder, step.Ref.Path)
		if order < 0 {
			order = len(writeOrder)
		}
		ranks[step] = [2]int{depths[step.source.getObject()], order}
		if step.source == nil && !step.isNamed {
			ranks[step] = [2]int{math.MaxInt, -order}
		}
	}
	slices.SortFunc(steps, func(a, b *Step) int {
		rankA, rankB := ranks[a], ranks[b]
		return cmp.Or(slices.Compare(rankA[:], rankB[:]), cmp.Compare(a.Key, b.Key))
	})
}
