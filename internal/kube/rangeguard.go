package kube

import (
	"context"
	"maps"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"
	"k8s.io/apimachinery/pkg/types"

	"github.com/voskar-cloud/revstore/api/historypb"
)

func newRangeGuard(prefix string, guard *historypb.RangeGuard) *historypb.RestoreWrite {
	guard.RangeEnd = []byte(clientv3.GetPrefixRangeEnd(prefix))
	return &historypb.RestoreWrite{Key: []byte(prefix), Action: &historypb.RestoreWrite_RangeGuard{RangeGuard: guard}}
}

// listRangeGuards returns the guards on the keys that the evaluation of steps has searched, and that are not known by name.
func (p *Plan) listRangeGuards(steps []*Step) (writes []*historypb.RestoreWrite) {
	guards := map[string]*historypb.RangeGuard{}
	if uids := p.dependents.listDeletedUIDs(steps); len(uids) > 0 {
		revision := p.dependents.indexedRevision
		guards[p.dependents.selection.Keys.Key] = &historypb.RangeGuard{Revision: revision, Updates: true, Substrings: uids}
		// The server cannot find a UID in an encrypted value, so any update that writes one counts.
		for _, prefix := range p.dependents.resourcePrefixes {
			guards[prefix] = &historypb.RangeGuard{Revision: revision, UpdatedValuePrefix: []byte(encryptedPrefix)}
		}
	}
	for _, step := range steps {
		if prefix := step.Ref.getResourcePrefix(); step.allocationRevision != 0 {
			if guards[prefix] == nil {
				guards[prefix] = &historypb.RangeGuard{Revision: step.allocationRevision}
			}
			guards[prefix].Creations, guards[prefix].Revision = true, min(guards[prefix].Revision, step.allocationRevision)
		}
	}
	for _, prefix := range slices.Sorted(maps.Keys(guards)) {
		writes = append(writes, newRangeGuard(prefix, guards[prefix]))
	}
	return writes
}

// listDeletedUIDs returns the UIDs that an adoption by a pruned object, or by a descendant other than a Pod, adds to a value.
func (d *dependentIndex) listDeletedUIDs(steps []*Step) (encoded [][]byte) {
	var uids []types.UID
	for _, step := range steps {
		if d != nil && step.Action == ActionDelete && step.live.object != nil {
			uids = append(uids, step.live.object.metadata.GetUID())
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
			if object.ref.Path != pathPods {
				uids = append(uids, object.uid)
			}
		}
	}
	return encoded
}

// listResourcePrefixes returns the prefix of each resource in scope, other than excludedResources.
func (s *Store) listResourcePrefixes(ctx context.Context, scope Selection) ([]string, error) {
	firstRefs, err := s.listFirstRefs(ctx, scope.Keys.Key, 0)
	isCluster := scope.Namespace == ""
	return scanScope{
		prefix: scope.Keys.Key, namespaces: map[string]bool{scope.Namespace: true}, allNamespaces: isCluster, allPods: isCluster, clusterScoped: isCluster,
	}.listKeyPrefixes(firstRefs), err
}
