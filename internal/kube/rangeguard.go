package kube

import (
	"bytes"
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
		for _, prefix := range p.dependents.encryptedPrefixes {
			guards[prefix] = &historypb.RangeGuard{Revision: revision, Updates: true}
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

// listEncryptedDataPrefixes returns the prefixes of the encrypted dataResources in scope. The server cannot find a UID in
// their values, so any update fails their guard. Status updates would always fail such a guard on other resources.
func (e *evaluation) listEncryptedDataPrefixes(ctx context.Context, scope Selection) (prefixes []string) {
	for _, path := range dataResources {
		if e.request.AllowUnchecked || path == pathVolumes && scope.Namespace != "" {
			continue
		}
		ref := Ref{Prefix: scope.Keys.Key, Path: path, Namespace: scope.Namespace}
		if bytes.HasPrefix(e.readFirstValue(ctx, ref.GetKey()).GetValue(), []byte(encryptedPrefix)) {
			prefixes = append(prefixes, ref.GetKey())
		}
	}
	return prefixes
}
