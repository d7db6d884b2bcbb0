package apply

import (
	"context"
	"maps"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"
	"k8s.io/apimachinery/pkg/types"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
	"github.com/voskar-cloud/revstore/internal/kube/scan"
)

func newRangeGuard(prefix string, guard *historypb.RangeGuard) *historypb.RestoreWrite {
	guard.RangeEnd = []byte(clientv3.GetPrefixRangeEnd(prefix))
	return &historypb.RestoreWrite{Key: []byte(prefix), Action: &historypb.RestoreWrite_RangeGuard{RangeGuard: guard}}
}

// listRangeGuards returns the guards on the keys that the evaluation of steps has searched, and that are not known by
// name.
func (p *Plan) listRangeGuards(steps []*plan.Step) (writes []*historypb.RestoreWrite) {
	guards := map[string]*historypb.RangeGuard{}
	if uids := p.dependents.listDeletedUIDs(steps); len(uids) > 0 {
		revision := p.dependents.indexedRevision
		guards[p.dependents.selection.Keys.Key] = &historypb.RangeGuard{
			Revision:   revision,
			Updates:    true,
			Substrings: uids,
		}
		// The server cannot find a UID in an encrypted value, so any update that writes one counts.
		for _, prefix := range p.dependents.resourcePrefixes {
			guards[prefix] = &historypb.RangeGuard{Revision: revision, UpdatedValuePrefix: []byte(kube.EncryptedPrefix)}
		}
	}
	for _, step := range steps {
		if prefix := step.Ref.GetResourcePrefix(); step.AllocationRevision != 0 {
			if guards[prefix] == nil {
				guards[prefix] = &historypb.RangeGuard{Revision: step.AllocationRevision}
			}
			guards[prefix].Creations, guards[prefix].Revision = true, min(guards[prefix].Revision,
				step.AllocationRevision)
		}
	}
	for _, prefix := range slices.Sorted(maps.Keys(guards)) {
		writes = append(writes, newRangeGuard(prefix, guards[prefix]))
	}
	return writes
}

// listDeletedUIDs returns the UIDs that an adoption by a pruned object, or by a descendant other than a Pod, adds to a
// value.
func (d *dependentIndex) listDeletedUIDs(steps []*plan.Step) (encoded [][]byte) {
	var uids []types.UID
	for _, step := range steps {
		if d != nil && step.Action == kube.ActionDelete && step.Live.Object != nil {
			uids = append(uids, step.Live.Object.Metadata.GetUID())
		}
	}
	// The limit keeps the guard below the size of one request.
	isListed := map[types.UID]bool{"": true}
	for ; len(uids) > 0 && len(encoded) < historypb.MaxRestoreKeys; uids = uids[1:] {
		if isListed[uids[0]] {
			continue
		}
		isListed[uids[0]], encoded = true, append(encoded, []byte(uids[0]))
		for _, object := range d.byOwner[uids[0]] {
			if object.ref.Path != kube.PathPods {
				uids = append(uids, object.uid)
			}
		}
	}
	return encoded
}

// listResourcePrefixes returns the prefix of each resource in scope, other than ExcludedResources.
func listResourcePrefixes(ctx context.Context, s *scan.Store, scope kube.Selection) ([]string, error) {
	firstRefs, err := s.ListFirstRefs(ctx, scope.Keys.Key, 0)
	isCluster := scope.Namespace == ""
	return scan.Scope{
		Prefix:        scope.Keys.Key,
		Namespaces:    map[string]bool{scope.Namespace: true},
		AllNamespaces: isCluster,
		AllPods:       isCluster,
		ClusterScoped: isCluster,
	}.ListKeyPrefixes(firstRefs), err
}
